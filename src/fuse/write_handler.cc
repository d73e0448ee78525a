#include "fuse/write_handler.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/set_id_bits.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxCopyBytes = 1 * kMiB;
// The mount then writes through until the request succeeds.
constexpr Duration kWriteBehindRequestTimeout = 2s;

}  // namespace

Task<> WriteHandler::RequestWriteBehind() {
  if (!is_write_behind_ || context_.writer == nullptr) co_return;
  const Task<Status> request = context_.writer->RequestWriteBehind();
  co_await WaitWithTimeout(context_.clock, request, kWriteBehindRequestTimeout);
}

Task<Errno> WriteHandler::RefuseChange(fuse_req_t /*request*/, InodeNumber number, bool is_write) {
  co_await context_.size_notifier.PrepareRefusal(number, is_write);
  co_return EROFS;
}

Task<Errno> WriteHandler::Write(fuse_req_t request, InodeNumber number, uint64_t offset,
                                Buffer data, fuse_file_info file) {
  const ByteRange range = {offset, data.size()};
  const Transfer write = {GetThreadId(request), number, range, file, /*is_write=*/true};
  const bool is_permitted = context_.MayChangeFile(number);
  // Once fcntl(2) has cleared the O_DIRECT of open(2), as dd(1) does for its last block, the kernel
  // would keep the whole pages of a write, and some kernels even of a refused one. It has locked
  // the others.
  if (write.UsesPageCache() && file.writepage == 0) {
    const ByteRange pages = ByteRange::FromBounds(AlignUp(offset, getpagesize()),
                                                  AlignDown(range.end(), getpagesize()));
    if (!pages.empty()) {
      if (const Errno error = co_await context_.notifier.DropPages(number, pages)) co_return error;
    }
  }
  if (!is_permitted) co_return co_await RefuseChange(request, number, /*is_write=*/true);
  if (const Errno error = co_await context_.checker.CheckTransfer(write)) co_return error;
  // No FUSE_FLUSH may follow: the kernel sends none when io_uring closes a direct descriptor.
  // The mode and the lease can change during WriteData, so a skipped check counts as true.
  if (IsDurableOnReturn(file.flags) || context_.checker.MayBeIoUringWrite(write)) {
    file.flags |= O_DSYNC;
  }
  const bool extends_file = IsBeyondEnd(number, range.end());
  if (const Errno error = co_await WriteData(request, number, offset, std::move(data), file)) {
    co_return error;
  }
  // Linux 6.12 keeps its size after an asynchronous call with O_DIRECT, and 6.9 after any call.
  if (extends_file && files_.GetOpenFile(file.fh).passthrough_mode == PassthroughMode::kFull) {
    if (const Errno error = co_await context_.notifier.RaiseSize(number, range.end()))
      co_return error;
  }
  fuse_reply_write(request, range.length);
  co_return kReplied;
}

bool WriteHandler::IsBeyondEnd(InodeNumber number, uint64_t offset) const {
  const Inode* inode = context_.GetMetadata().FindInode(number);
  return inode != nullptr && offset > inode->attributes.size_bytes;
}

// With `direct_io`, the kernel sends no fsync for O_DSYNC, whose bit O_SYNC includes. A database
// on shared storage expects its other nodes to see a write with O_DIRECT that has returned.
// Without the lease, only the volume's reply shows whether the mount is fenced.
bool WriteHandler::IsDurableOnReturn(int flags) const {
  return !context_.writer->MayWriteBehind() || (flags & (O_DSYNC | O_DIRECT)) != 0 ||
         context_.writer->GetLease().GetRemainingTime() <= Duration();
}

Task<Errno> WriteHandler::WriteData(fuse_req_t request, InodeNumber number, uint64_t offset,
                                    Buffer data, fuse_file_info file) {
  if (data.empty()) co_return 0;
  if (const Errno error = co_await ClearSetIdBits(context_, request, number)) co_return error;
  const bool extends_file = IsBeyondEnd(number, offset + data.size());
  const Task<Errno> write =
      context_.CancelIfKilled(request, context_.writer->Write(number, offset, std::move(data)));
  if (const Errno error = co_await write) co_return error;
  if (IsDurableOnReturn(file.flags)) {
    // Without write-behind, no syncfs(2) arrives that would save the times.
    Task<Errno> sync = SyncInode(number, !is_write_behind_ || (file.flags & O_SYNC) == O_SYNC);
    if (!extends_file) sync = context_.CancelIfKilled(request, std::move(sync));
    if (const Errno error = co_await sync) co_return error;
  } else if (number == synced_inode_) {
    // Probably a commit. The reply wakes the caller, which would delay the send by about 20 us. The
    // loop sends between these two. Other writes gain more from the early reply.
    synced_inode_ = 0;
    co_await context_.executor.Yield();
    co_await context_.executor.Yield();
  }
  files_.GetOpenFile(file.fh).unsynced_writes[file.lock_owner] = ++write_count_;
  co_return 0;
}

// The kernel's own implementation would read through the page cache.
Task<Errno> WriteHandler::CopyRange(fuse_req_t request, InodeNumber source, ByteRange range,
                                    InodeNumber target, uint64_t target_offset,
                                    FileHandle target_handle) {
  const ReadResult result = co_await context_.CancelIfKilled(
      request, context_.mount.Read(source, {range.offset, std::min(range.length, kMaxCopyBytes)}));
  if (result.error != 0) co_return result.error;
  // The request has no flags, and fcntl(2) may have set O_DIRECT since open(2).
  const fuse_file_info file = {.flags = files_.GetOpenFile(target_handle).flags | O_DSYNC,
                               .fh = target_handle};
  if (const Errno error = co_await WriteData(request, target, target_offset, result.data, file)) {
    co_return error;
  }
  fuse_reply_write(request, result.data.size());
  co_return kReplied;
}

Task<Errno> WriteHandler::Allocate(fuse_req_t request, InodeNumber number, int mode,
                                   ByteRange range) {
  const bool is_punch = mode == (FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE);
  if (!is_punch && mode != 0 && mode != FALLOC_FL_KEEP_SIZE) co_return EOPNOTSUPP;
  if (const Errno error = co_await ClearSetIdBits(context_, request, number)) co_return error;
  Task<Errno> change = is_punch ? context_.writer->PunchHole(number, range)
                                : context_.writer->Allocate(number, range, /*keep_size=*/mode != 0);
  co_return co_await context_.FinishChange(number,
                                           context_.CancelIfKilled(request, std::move(change)));
}

Task<Errno> WriteHandler::Sync(fuse_req_t request, InodeNumber number, FileHandle handle,
                               bool includes_times) {
  if (context_.writer == nullptr) co_return kReplyWithSuccess;
  const Errno error = co_await context_.CancelIfKilled(request, SyncInode(number, includes_times));
  // The inode's lock has excluded writes. As on a local file system, an error is reported once.
  if (handle != 0 && includes_times && error != EINTR) {
    files_.GetOpenFile(handle).unsynced_writes.clear();
  }
  co_return error;
}

Task<Errno> WriteHandler::SyncInode(InodeNumber number, bool includes_times) {
  synced_inode_ = number;
  return context_.SyncInode(number, includes_times);
}

Task<Errno> WriteHandler::Flush(fuse_req_t /*request*/, InodeNumber number, FileHandle handle,
                                uint64_t lock_owner) {
  if (context_.writer == nullptr) co_return kReplyWithSuccess;  // ENOSYS would outlast a promotion.
  const Errno error = co_await context_.writer->GetLocks().TrySetLock(
      {.inode = number, .range = kWholeFileLockRange, .owner = lock_owner});
  std::map<uint64_t, uint64_t>& writes = files_.GetOpenFile(handle).unsynced_writes;
  if (error != 0 || !(writes.contains(lock_owner) || writes.contains(0))) co_return error;
  const uint64_t write_count = write_count_;
  if (const Errno sync_error = co_await context_.writer->SyncWithTimes(number))
    co_return sync_error;
  std::erase_if(writes, [write_count](const auto& entry) { return entry.second <= write_count; });
  co_return kReplyWithSuccess;
}

}  // namespace cleat::cleatfs
