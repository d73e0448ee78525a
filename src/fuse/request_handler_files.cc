// The RequestHandler's operations on open files. journal/filesystem-kernel-cache.md has the kernel
// behavior that they rely on.

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <unistd.h>

#include <climits>

#include "fuse/request_handler.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxCopyBytes = 1 * kMiB;
// The kernel's O_LARGEFILE, which the C library defines as 0 for a 64-bit program.
constexpr int kLargeFileFlag = 0100000;

// False if that is unknown.
bool IsCallerInGroup(fuse_req_t request, gid_t gid) {
  if (fuse_req_ctx(request)->gid == gid) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(std::max(fuse_req_getgroups(request, NGROUPS_MAX, groups.data()), 0));
  return std::ranges::find(groups, gid) != groups.end();
}

}  // namespace

// Either `direct_io` or O_DIRECT bypasses the page cache. Only without the former does the kernel
// always advance the offset of an io_uring call, and ask for the size before a reader's AIO.
void RequestHandler::PrepareOpenFile(InodeNumber number, fuse_file_info& file) {
  file.fh = next_handle_++;
  file.direct_io = (file.flags & O_DIRECT) == 0 || backing_file_ != nullptr ||
                   (writer_ != nullptr && checker_.SupportsIoUring(file.flags));
  open_files_[file.fh] = {.flags = file.flags, .uses_direct_io = file.direct_io != 0};
  if (file.direct_io) checker_.RecordDirectIoOpen(file.fh);
  if (writer_ == nullptr) {
    size_notifier_.RecordOpen(number);
  } else {
    fence_monitor_.RecordOpen(number);
  }
}

void RequestHandler::ReleaseHandle(InodeNumber number, FileHandle handle) {
  open_files_.erase(handle);
  checker_.RecordRelease(handle);
  if (backing_file_ != nullptr) backing_file_->RecordRelease(handle);
  size_notifier_.RecordRelease(number);
  fence_monitor_.RecordRelease(number);
  locks_.ReleaseHandle(number, handle);
  locks_changed_.NotifyAll();
}

// A write with O_DIRECT waits for the volume, so it should not exclude others.
OpenExtensions RequestHandler::ChooseOpenExtensions(const fuse_file_info& file) {
  return {.has_parallel_writes = file.direct_io != 0 && (file.flags & O_DIRECT) != 0};
}

// The backing file is too large for an open without O_LARGEFILE.
bool RequestHandler::UsesPassthrough(int open_flags) const {
  return backing_file_ != nullptr && (open_flags & kLargeFileFlag) != 0;
}

Task<Errno> RequestHandler::Open(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  PrepareOpenFile(number, file);
  // The replies of this call may have been discarded, and a splice may follow.
  if (co_await size_notifier_.RaiseSize(number) == 0 && writer_ == nullptr) {
    size_notifier_.RecordAttributeReply(number, GetThreadId(request));  // Follows the notification.
  }
  // It does not count as active, because it may wait for a request that a stop leaves unread.
  requests_.Add(ReplyToOpen(request, number, file));
  co_return kReplied;
}

Task<> RequestHandler::ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  const Task<int> reply = UsesPassthrough(file.flags)
                              ? backing_file_->ReplyToOpen(request, number, file)
                              : MakeCompletedTask(SendOpenReply(request, /*entry=*/nullptr, file,
                                                                ChooseOpenExtensions(file)));
  if (co_await reply != 0) ReleaseHandle(number, file.fh);
}

Task<Errno> RequestHandler::Release(fuse_req_t /*request*/, InodeNumber number, FileHandle handle) {
  ReleaseHandle(number, handle);
  if (writer_ != nullptr) writer_->SaveTimes(number);
  co_return kReplyWithSuccess;
}

Task<Errno> RequestHandler::Read(fuse_req_t request, InodeNumber number, ByteRange range,
                                 fuse_file_info file) {
  const Transfer read = {GetThreadId(request), number, range, file};
  const ReadResult result = co_await ReadData(request, read);
  if (result.error != 0) co_return result.error;
  checker_.RecordReadResult(read, result.data.size());
  fuse_reply_buf(request, result.data.data(), result.data.size());
  co_return kReplied;
}

Task<ReadResult> RequestHandler::ReadData(fuse_req_t request, Transfer read) {
  if (writer_ != nullptr && co_await writer_->Refresh() != 0) co_return {EIO};
  // The check can wait for the caller to sleep, so it runs beside the read.
  const Task<Errno> check = checker_.CheckTransfer(read);
  if (read.UsesPageCache()) co_return {co_await check};
  const auto start_read = [&] {
    return CancelIfKilled(request, file_system_.Read(read.number, read.range));
  };
  ReadResult result = co_await start_read();
  if (const Errno error = co_await check) co_return {error};
  const auto is_empty = [&] { return result.error == 0 && result.data.empty(); };
  if (!is_empty() || open_files_.at(read.file.fh).uses_direct_io) co_return result;
  // The kernel has not applied a truncation yet, and would repeat the read through its page cache.
  if (writer_ != nullptr) {
    if (const Errno error = co_await CancelIfKilled(request, writer_->Sync(read.number))) {
      co_return {error};
    }
    co_return co_await start_read();
  }
  while (is_empty() &&
         !size_notifier_.AdmitEmptyRead(read.number, read.range.offset, read.thread_id)) {
    if (co_await size_notifier_.ReloadIfStale(read.number, read.thread_id) != 0) break;
    result = co_await start_read();
  }
  co_return result;
}

// io_uring polls a file before each read, and then ends the read at the cached size.
Task<Errno> RequestHandler::Poll(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  if (writer_ == nullptr && backing_file_ == nullptr && open_files_.at(file.fh).uses_direct_io) {
    if (const Errno error = co_await Refresh(request)) co_return error;
    if (const Errno error = co_await size_notifier_.RaiseSize(number)) co_return error;
  }
  checker_.RecordPoll(GetThreadId(request), file);
  fuse_reply_poll(request, POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM);
  co_return kReplied;
}

Task<Errno> RequestHandler::Seek(fuse_req_t request, InodeNumber number, uint64_t offset,
                                 int whence) {
  if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  const Inode& inode = *GetMetadata().FindInode(number);
  const uint64_t size_bytes = inode.attributes.size_bytes;
  if (offset >= size_bytes) co_return ENXIO;
  const uint64_t result = whence == SEEK_DATA
                              ? inode.extents.FindNextMappedOffset(offset)
                              : std::min(inode.extents.FindNextUnmappedOffset(offset), size_bytes);
  if (whence == SEEK_DATA && result >= size_bytes) co_return ENXIO;
  fuse_reply_lseek(request, static_cast<off_t>(result));
  co_return kReplied;
}

Task<Errno> RequestHandler::Sync(fuse_req_t request, InodeNumber number, FileHandle handle,
                                 bool includes_times) {
  if (writer_ == nullptr) co_return kReplyWithSuccess;
  const Errno error = co_await CancelIfKilled(request, SyncInode(number, includes_times));
  // The inode's lock has excluded writes. As on a local file system, an error is reported once.
  if (const auto file = open_files_.find(handle);
      file != open_files_.end() && includes_times && error != EINTR) {
    file->second.unsynced_writes.clear();
  }
  co_return error;
}

Task<Errno> RequestHandler::SyncInode(InodeNumber number, bool includes_times) {
  synced_inode_ = number;
  return includes_times ? writer_->SyncWithTimes(number) : writer_->Sync(number);
}

// The kernel does not clear them for a write with `direct_io`, and keeps a set-group-ID bit without
// group execution even for a caller outside the group.
uint32_t RequestHandler::FindRevokedModeBits(fuse_req_t request, InodeNumber number) const {
  const Inode* inode = GetMetadata().FindInode(number);
  if (inode == nullptr || !inode->IsRegularFile()) return 0;
  const uint32_t mode = inode->attributes.mode;
  if ((mode & (S_ISUID | S_ISGID)) == 0) return 0;
  if (fuse_req_ctx(request)->uid == 0 && !LacksCapability(GetThreadId(request), CAP_FSETID)) {
    return 0;
  }
  const bool keeps_group = (mode & S_IXGRP) == 0 && IsCallerInGroup(request, inode->attributes.gid);
  return mode & (keeps_group ? S_ISUID : S_ISUID | S_ISGID);
}

Task<Errno> RequestHandler::ClearSetIdBits(fuse_req_t request, InodeNumber number) {
  const uint32_t bits = FindRevokedModeBits(request, number);
  if (bits == 0) co_return 0;
  const uint32_t mode = GetMetadata().FindInode(number)->attributes.mode;
  // An overwrite is not ordered with the journal, so this must be durable first.
  const Errno error = co_await FinishChange(
      number, writer_->ChangeAttributes(number, {.permissions = mode & ~bits}));
  notifier_.InvalidateAttributes(number);
  co_return error;
}

Task<Errno> RequestHandler::Write(fuse_req_t request, InodeNumber number, uint64_t offset,
                                  Buffer data, fuse_file_info file) {
  const ByteRange range = {offset, data.size()};
  const Transfer write = {GetThreadId(request), number, range, file, /*is_write=*/true};
  if (const Errno error = co_await checker_.CheckTransfer(write)) co_return error;
  // Once fcntl(2) has cleared the O_DIRECT of open(2), as dd(1) does for its last block, the kernel
  // would keep the whole pages of a write. It has locked the others.
  if (write.UsesPageCache()) {
    const ByteRange pages = ByteRange::FromBounds(AlignUp(offset, getpagesize()),
                                                  AlignDown(range.end(), getpagesize()));
    if (!pages.empty()) {
      if (const Errno error = co_await notifier_.DropPages(number, pages)) co_return error;
    }
  }
  if (const Errno error = co_await WriteData(request, number, offset, std::move(data), file)) {
    co_return error;
  }
  fuse_reply_write(request, range.length);
  co_return kReplied;
}

Task<Errno> RequestHandler::WriteData(fuse_req_t request, InodeNumber number, uint64_t offset,
                                      Buffer data, fuse_file_info file) {
  if (data.empty()) co_return 0;
  if (const Errno error = co_await ClearSetIdBits(request, number)) co_return error;
  const Inode* inode = GetMetadata().FindInode(number);
  const bool extends_file = inode != nullptr && offset + data.size() > inode->attributes.size_bytes;
  const Task<Errno> write =
      CancelIfKilled(request, writer_->Write(number, offset, std::move(data)));
  if (const Errno error = co_await write) co_return error;
  // With `direct_io`, the kernel sends no fsync for O_DSYNC, whose bit O_SYNC includes. A database
  // on shared storage expects its other nodes to see a write with O_DIRECT that has returned.
  if (!is_write_behind_ || (file.flags & (O_DSYNC | O_DIRECT)) != 0) {
    // Without write-behind, no syncfs(2) arrives that would save the times.
    Task<Errno> sync = SyncInode(number, !is_write_behind_ || (file.flags & O_SYNC) == O_SYNC);
    if (!extends_file) sync = CancelIfKilled(request, std::move(sync));
    if (const Errno error = co_await sync) co_return error;
  } else if (number == synced_inode_) {
    // Probably a commit. The reply wakes the caller, which would delay the send by about 20 us. The
    // loop sends between these two. Other writes gain more from the early reply.
    synced_inode_ = 0;
    co_await executor_.Yield();
    co_await executor_.Yield();
  }
  open_files_.at(file.fh).unsynced_writes[file.lock_owner] = ++write_count_;
  co_return 0;
}

// The kernel's own implementation would read through the page cache.
Task<Errno> RequestHandler::CopyRange(fuse_req_t request, InodeNumber source, ByteRange range,
                                      InodeNumber target, uint64_t target_offset,
                                      FileHandle target_handle) {
  const ReadResult result = co_await CancelIfKilled(
      request, file_system_.Read(source, {range.offset, std::min(range.length, kMaxCopyBytes)}));
  if (result.error != 0) co_return result.error;
  const fuse_file_info file = {.flags = open_files_.at(target_handle).flags, .fh = target_handle};
  if (const Errno error = co_await WriteData(request, target, target_offset, result.data, file)) {
    co_return error;
  }
  fuse_reply_write(request, result.data.size());
  co_return kReplied;
}

Task<Errno> RequestHandler::Allocate(fuse_req_t request, InodeNumber number, int mode,
                                     ByteRange range) {
  const bool is_punch = mode == (FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE);
  if (!is_punch && mode != 0 && mode != FALLOC_FL_KEEP_SIZE) co_return EOPNOTSUPP;
  if (const Errno error = co_await ClearSetIdBits(request, number)) co_return error;
  Task<Errno> change = is_punch ? writer_->PunchHole(number, range)
                                : writer_->Allocate(number, range, /*keep_size=*/mode != 0);
  co_return co_await FinishChange(number, CancelIfKilled(request, std::move(change)));
}

}  // namespace cleat::cleatfs
