#include "fuse/request_handler.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cstdio>

namespace cleat::cleatfs {
namespace {

// The kernel rounds a timeout up by as much as two ticks of 10 ms, and starts it only when the
// caller's thread runs.
constexpr Duration kKernelTimeoutMargin = 50ms;
// A reply may be sent this long after its timeout was computed.
constexpr Duration kMaxReplyDelay = 10ms;

double ConvertToFuseTimeout(Duration timeout) {
  return std::chrono::duration<double>(timeout).count();
}

timespec ConvertToTimespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

struct stat MakeStat(const Metadata& metadata, InodeNumber number) {
  const Inode& inode = *metadata.FindInode(number);
  const bool is_linked_directory = inode.IsDirectory() && !metadata.IsOrphan(number);
  struct stat result = {};
  result.st_ino = number;
  result.st_nlink =
      is_linked_directory ? 2 + inode.subdirectory_count : inode.entry_reference_count;
  result.st_mode = inode.attributes.mode;
  result.st_uid = inode.attributes.uid;
  result.st_gid = inode.attributes.gid;
  result.st_size = static_cast<off_t>(inode.attributes.size_bytes);
  result.st_blksize = kExtentAlignmentBytes;  // Libraries size their buffers by it.
  result.st_blocks = static_cast<blkcnt_t>(inode.extents.GetMappedBytes() / S_BLKSIZE);
  result.st_atim = ConvertToTimespec(inode.attributes.access_time_ns);
  result.st_mtim = ConvertToTimespec(inode.attributes.modification_time_ns);
  result.st_ctim = ConvertToTimespec(inode.attributes.change_time_ns);
  return result;
}

}  // namespace

RequestHandler::RequestHandler(fuse_session* session, IoThread& thread,
                               const std::filesystem::path& directory, FileSystem& file_system,
                               Writer* writer)
    : session_(session),
      executor_(thread.GetRuntime().executor),
      clock_(thread.GetRuntime().clock),
      file_system_(file_system),
      writer_(writer),
      notifier_(session, thread.GetRuntime().executor),
      size_notifier_(notifier_, thread, file_system, directory),
      lease_(file_system, thread.GetRuntime().clock) {}

// libfuse 3.14 does not know FUSE_SYNCFS, and cannot delay its reply to FUSE_DESTROY.
void RequestHandler::StartRequest(fuse_session* session, const fuse_buf& request) {
  const auto& header = *static_cast<const fuse_in_header*>(request.mem);
  if (const auto reply = AnswerProbeRequest({static_cast<const char*>(request.mem), header.len})) {
    SendRawReply(header.unique, /*error=*/0, *reply);
    return;
  }
  size_notifier_.RecordRequest(static_cast<pid_t>(header.pid));
  if (writer_ == nullptr || (header.opcode != FUSE_SYNCFS && header.opcode != FUSE_DESTROY)) {
    fuse_session_process_buf(session, &request);
    return;
  }
  if (header.opcode == FUSE_SYNCFS) EnableWriteBehind();
  requests_.Add(CountAsActive(SyncFileSystem(header.unique)));
}

Task<> RequestHandler::SyncFileSystem(uint64_t request_id) {
  const Status status = co_await writer_->SyncAll();
  SendRawReply(request_id, status.ok() ? 0 : EIO);
}

void RequestHandler::SendRawReply(uint64_t request_id, Errno error, std::string_view body) {
  const fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(header) + body.size()),
                                  .error = -error,
                                  .unique = request_id};
  const std::string reply = std::string(ViewBytes(header)).append(body);
  // Fails only if the connection has ended.
  std::ignore = write(fuse_session_fd(session_), reply.data(), reply.size());
}

Task<> RequestHandler::StopNotifications() {
  co_await notifier_.StopNotifications();
  co_await size_notifier_.WaitForUpdates();
}

Task<> RequestHandler::WaitUntilIdle() {
  while (active_count_ > 0) co_await request_finished_.Wait();
}

Task<> RequestHandler::CountAsActive(Task<> request) {
  ++active_count_;
  co_await request;
  --active_count_;
  request_finished_.NotifyAll();
}

Task<> RequestHandler::ReplyWithResult(fuse_req_t request, Task<Errno> result) {
  if (const Errno error = co_await result; error != kReplied) fuse_reply_err(request, error);
}

Duration RequestHandler::GetCacheTimeout() const {
  if (writer_ == nullptr) return {};
  return std::max(Duration(), lease_.GetRemainingTime() - kKernelTimeoutMargin - kMaxReplyDelay);
}

void RequestHandler::RevokeIfLate(InodeNumber number, Duration timeout) {
  if (timeout == Duration() || timeout + kKernelTimeoutMargin <= lease_.GetRemainingTime()) return;
  notifier_.InvalidateAttributes(number);
}

Task<Errno> RequestHandler::Refresh(fuse_req_t request) {
  if (writer_ != nullptr) {
    if (const Errno error = co_await CancelIfKilled(request, lease_.Confirm())) co_return error;
  }
  co_return co_await CancelIfKilled(request, file_system_.Refresh());
}

Task<Errno> RequestHandler::RefreshInode(fuse_req_t request, InodeNumber number) {
  if (const Errno error = co_await Refresh(request)) co_return error;
  const Inode* inode = GetMetadata().FindInode(number);
  if (inode == nullptr) co_return ESTALE;
  // The kernel resolves ".." by itself, after it has asked for the directory's attributes.
  const auto known = known_directories_.find(number);
  co_return known != known_directories_.end() && known->second.parent != inode->parent ? ESTALE : 0;
}

Task<Errno> RequestHandler::FinishChange(InodeNumber number, Task<Errno> change) {
  if (const Errno error = co_await change) co_return error;
  co_return co_await writer_->SyncWithTimes(number);
}

InodeNumber RequestHandler::FindEntry(fuse_req_t request, const EntryName& entry) const {
  const InodeNumber reloaded = size_notifier_.FindReloadedInode(GetThreadId(request), entry.name);
  const Inode* directory = GetMetadata().FindInode(entry.directory);
  return reloaded != 0 || directory == nullptr ? reloaded : directory->FindEntry(entry.name);
}

Errno RequestHandler::ReplyWithEntry(fuse_req_t request, const EntryName& entry,
                                     std::optional<fuse_file_info> file) {
  if (GetMetadata().FindInode(entry.directory) == nullptr) return ESTALE;
  const InodeNumber number = FindEntry(request, entry);
  if (GetMetadata().FindInode(number) == nullptr) return ENOENT;
  const Duration timeout = GetCacheTimeout();
  const fuse_entry_param reply{.ino = number,
                               .attr = MakeStat(GetMetadata(), number),
                               .attr_timeout = ConvertToFuseTimeout(timeout),
                               .entry_timeout = ConvertToFuseTimeout(timeout)};
  const pid_t thread_id = GetThreadId(request);
  checker_.RecordLookup(thread_id, number, entry.name);
  if (file) PrepareOpenFile(number, *file);
  const int result = file ? SendOpenReply(request, &reply, *file, ChooseOpenExtensions(*file))
                          : fuse_reply_entry(request, &reply);
  RevokeIfLate(entry.directory, timeout);
  RevokeIfLate(number, timeout);
  if (result != 0 && file) ReleaseHandle(number, file->fh);
  if (result == 0 && writer_ != nullptr) writer_->AddReference(number);
  if (result == 0 && writer_ == nullptr)
    size_notifier_.RecordLookup(entry.directory, entry.name, number, thread_id);
  if (result == 0 && writer_ == nullptr && S_ISDIR(reply.attr.st_mode)) {
    KnownDirectory& known = known_directories_[number];
    known.parent = entry.directory;
    ++known.lookup_count;
  }
  return kReplied;
}

Task<Errno> RequestHandler::LookUp(fuse_req_t request, EntryName entry) {
  if (entry.name.size() > kMaxNameBytes && FindEntry(request, entry) == 0) co_return ENAMETOOLONG;
  if (const Errno error = co_await Refresh(request)) co_return error;
  // The caller may hold a lock of the directory that a reload needs, so this must not wait for one.
  // The kernel asks for the attributes again before it uses them.
  co_await size_notifier_.WaitForBarriers(FindEntry(request, entry));
  co_return ReplyWithEntry(request, entry);
}

void RequestHandler::Forget(InodeNumber number, uint64_t count) {
  if (const auto known = known_directories_.find(number); known != known_directories_.end()) {
    known->second.lookup_count -= count;
    if (known->second.lookup_count == 0) known_directories_.erase(known);
  }
  size_notifier_.RecordForget(number, count);
  if (writer_ != nullptr) writer_->DropReferences(number, count);
}

// The request has a handle for SEEK_END and for a read, but not for fstat(2).
Task<Errno> RequestHandler::GetAttributes(fuse_req_t request, InodeNumber number, bool has_handle) {
  if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  if (const Errno error =
          co_await size_notifier_.PrepareAttributeReply(number, GetThreadId(request), has_handle)) {
    co_return error;
  }
  co_return ReplyWithAttributes(request, number);
}

Errno RequestHandler::ReplyWithAttributes(fuse_req_t request, InodeNumber number) {
  if (GetMetadata().FindInode(number) == nullptr) return ESTALE;
  const struct stat attributes = MakeStat(GetMetadata(), number);
  if (writer_ == nullptr) size_notifier_.RecordAttributeReply(number, GetThreadId(request));
  const Duration timeout = GetCacheTimeout();
  fuse_reply_attr(request, &attributes, ConvertToFuseTimeout(timeout));
  RevokeIfLate(number, timeout);
  return kReplied;
}

Task<Errno> RequestHandler::ReadLink(fuse_req_t request, InodeNumber number) {
  if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  fuse_reply_readlink(request, GetMetadata().FindInode(number)->symlink_target.c_str());
  co_return kReplied;
}

Task<Errno> RequestHandler::OpenDirectory(fuse_req_t request, fuse_file_info file) {
  file.fh = next_handle_++;
  fuse_reply_open(request, &file);
  co_return kReplied;
}

// A handle lists the directory as of its first read, so concurrent changes skip no entry.
Task<Errno> RequestHandler::ReadDirectory(fuse_req_t request, InodeNumber number, FileHandle handle,
                                          size_t first_index, size_t max_bytes) {
  const bool needs_listing = first_index == 0 || !listings_.contains(handle);
  if (needs_listing || writer_ != nullptr) {
    if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  }
  if (needs_listing) {
    const Inode& directory = *GetMetadata().FindInode(number);
    std::vector<ListedEntry>& listing = listings_[handle];
    listing = {{".", number, S_IFDIR}, {"..", directory.parent, S_IFDIR}};
    for (const auto& [name, child] : directory.entries) {
      listing.push_back({name, child, GetMetadata().FindInode(child)->attributes.mode});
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

Task<Errno> RequestHandler::ReleaseDirectory(fuse_req_t /*request*/, FileHandle handle) {
  listings_.erase(handle);
  co_return kReplyWithSuccess;
}

Task<Errno> RequestHandler::GetUsage(fuse_req_t request) {
  if (const Errno error = co_await Refresh(request)) co_return error;
  const Usage usage = co_await file_system_.GetUsage();
  const struct statvfs reply = {.f_bsize = kBlockBytes,
                                .f_frsize = kBlockBytes,
                                .f_blocks = usage.total_bytes / kBlockBytes,
                                .f_bfree = usage.free_bytes / kBlockBytes,
                                .f_bavail = usage.free_bytes / kBlockBytes,
                                .f_files = usage.inode_count + usage.free_inode_count,
                                .f_ffree = usage.free_inode_count,
                                .f_namemax = kMaxNameBytes};
  fuse_reply_statfs(request, &reply);
  co_return kReplied;
}

Task<Errno> RequestHandler::Create(fuse_req_t request, EntryName entry, uint32_t mode,
                                   std::string target, std::optional<fuse_file_info> file) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  const NewInode inode{mode, caller.uid, caller.gid, std::move(target)};
  if (const Errno error = co_await FinishChange(entry.directory, writer_->Create(entry, inode))) {
    co_return error;
  }
  co_return ReplyWithEntry(request, entry, file);
}

Task<Errno> RequestHandler::Link(fuse_req_t request, EntryName entry, InodeNumber number) {
  if (const Errno error = co_await FinishChange(entry.directory, writer_->Link(entry, number))) {
    co_return error;
  }
  co_return ReplyWithEntry(request, entry);
}

Task<Errno> RequestHandler::Remove(fuse_req_t /*request*/, const EntryName& entry,
                                   bool is_directory) {
  return FinishChange(entry.directory, writer_->Remove(entry, is_directory));
}

Task<Errno> RequestHandler::Rename(fuse_req_t /*request*/, const EntryName& source,
                                   const EntryName& target, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE) return MakeCompletedTask(EINVAL);
  return FinishChange(source.directory,
                      writer_->Rename(source, target, /*may_replace=*/flags == 0));
}

Task<Errno> RequestHandler::ChangeAttributes(fuse_req_t request, InodeNumber number,
                                             AttributeChanges changes) {
  if (changes.size_bytes || changes.uid || changes.gid) {
    if (const uint32_t bits = FindRevokedModeBits(request, number)) {
      const uint32_t mode = GetMetadata().FindInode(number)->attributes.mode;
      changes.permissions = changes.permissions.value_or(mode) & ~bits;
    }
  }
  if (const Errno error = co_await FinishChange(
          number, CancelIfKilled(request, writer_->ChangeAttributes(number, changes)))) {
    co_return error;
  }
  if (const Errno error = co_await Refresh(request); error != 0 && error != EINTR) co_return error;
  co_return ReplyWithAttributes(request, number);
}

}  // namespace cleat::cleatfs
