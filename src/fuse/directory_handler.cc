#include "fuse/directory_handler.h"

namespace cleat::cleatfs {

Task<Errno> DirectoryHandler::OpenDirectory(fuse_req_t request, fuse_file_info file) {
  file.fh = next_handle_++;
  fuse_reply_open(request, &file);
  co_return kReplied;
}

// A handle lists the directory as of its first read, so concurrent changes skip no entry.
Task<Errno> DirectoryHandler::ReadDirectory(fuse_req_t request, InodeNumber number,
                                            FileHandle handle, size_t first_index,
                                            size_t max_bytes) {
  const bool needs_listing = first_index == 0 || !listings_.contains(handle);
  if (needs_listing || context_.writer != nullptr) {
    if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  }
  if (needs_listing) {
    const Inode& directory = *context_.GetMetadata().FindInode(number);
    std::vector<ListedEntry>& listing = listings_[handle];
    listing = {{".", number, S_IFDIR}, {"..", directory.parent, S_IFDIR}};
    for (const auto& [name, child] : directory.entries) {
      listing.push_back({name, child, context_.GetMetadata().FindInode(child)->attributes.mode});
    }
  }
  const std::vector<ListedEntry>& listing = listings_[handle];
  const Buffer reply = Buffer::Allocate(max_bytes);
  size_t used_bytes = 0;
  for (size_t index = first_index; index < listing.size(); ++index) {
    const ListedEntry& entry = listing[index];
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
  listings_.erase(handle);
  co_return kReplyWithSuccess;
}

}  // namespace cleat::cleatfs
