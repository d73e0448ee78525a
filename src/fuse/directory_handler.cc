#include "fuse/directory_handler.h"

namespace cleat::cleatfs {
namespace {

// A commit waits for one such slice at most.
constexpr size_t kEntriesPerSlice = 512;

}  // namespace

Task<Errno> DirectoryHandler::OpenDirectory(fuse_req_t request, fuse_file_info file) {
  file.fh = next_handle_++;
  fuse_reply_open(request, &file);
  co_return kReplied;
}

void DirectoryHandler::StartListing(InodeNumber number, FileHandle handle) {
  deallocations_.Add(FreeListing(handle));
  const Inode& directory = context_.GetMetadata().GetInode(number);
  listings_[handle] = {
      .entries = {{".", number, S_IFDIR}, {"..", directory.parent, S_IFDIR}},
      .max_name = directory.entries.empty() ? "" : directory.entries.rbegin()->first};
  ExtendListing(number, listings_[handle]);
}

void DirectoryHandler::ExtendListing(InodeNumber number, Listing& listing) const {
  const Metadata& metadata = context_.GetMetadata();
  const auto& entries = metadata.GetInode(number).entries;
  const auto end = entries.upper_bound(listing.max_name);
  auto entry = entries.upper_bound(listing.last_name);
  for (size_t count = 0; count < kEntriesPerSlice && entry != end; ++count, ++entry) {
    const auto& [name, child] = *entry;
    listing.entries.push_back({name, child, metadata.GetInode(child).attributes.mode});
  }
  listing.last_name = entry == end ? listing.max_name : listing.entries.back().name;
}

Task<> DirectoryHandler::FreeListing(FileHandle handle) {
  const auto listing = listings_.extract(handle);
  if (listing.empty()) co_return;
  for (auto& entries = listing.mapped().entries; entries.size() > kEntriesPerSlice;) {
    entries.resize(entries.size() - kEntriesPerSlice);
    co_await context_.executor.WaitForSlice(WorkClass::kBacklog);
  }
}

// The kernel sends one read of a handle at a time.
Task<Errno> DirectoryHandler::ReadDirectory(fuse_req_t request, InodeNumber number,
                                            FileHandle handle, size_t first_index,
                                            size_t max_bytes) {
  const bool needs_listing = first_index == 0 || !listings_.contains(handle);
  if (needs_listing || context_.writer != nullptr) {
    if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  }
  if (needs_listing) StartListing(number, handle);
  Listing& listing = listings_.at(handle);
  while (first_index >= listing.entries.size() && listing.last_name < listing.max_name) {
    co_await context_.executor.WaitForSlice(WorkClass::kBacklog);
    if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
    ExtendListing(number, listing);
  }
  const Buffer reply = Buffer::Allocate(max_bytes);
  size_t used_bytes = 0;
  for (size_t index = first_index; index < listing.entries.size(); ++index) {
    const ListedEntry& entry = listing.entries[index];
    const struct stat attributes = {.st_ino = entry.number, .st_mode = entry.mode};
    const size_t entry_bytes =
        fuse_add_direntry(request, reply.data() + used_bytes, max_bytes - used_bytes,
                          entry.name.c_str(), &attributes, static_cast<off_t>(index + 1));
    if (entry_bytes > max_bytes - used_bytes) break;
    used_bytes += entry_bytes;
  }
  fuse_reply_buf(request, reply.data(), used_bytes);
  co_return kReplied;
}

Task<Errno> DirectoryHandler::ReleaseDirectory(fuse_req_t /*request*/, FileHandle handle) {
  deallocations_.Add(FreeListing(handle));
  co_return kReplyWithSuccess;
}

}  // namespace cleat::cleatfs
