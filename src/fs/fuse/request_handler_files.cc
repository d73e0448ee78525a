// The RequestHandler's operations on open files. journal/filesystem-kernel-cache.md has the kernel
// behavior that they rely on.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>

#include "fs/fuse/request_handler.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxCopyBytes = 1 * kMiB;
// Between the parts of a call that the mount cannot inspect.
constexpr Duration kMaxPartDelay = 1s;

}  // namespace

// With `direct_io`, a reader sees no stale data, and a write arrives as one request, which makes a
// page atomic. But the kernel then refuses shared mappings, which SQLite needs for its "-shm" file.
void RequestHandler::PrepareOpenFile(InodeNumber number, pid_t thread_id, fuse_file_info& file) {
  file.fh = next_handle_++;
  open_flags_[file.fh] = file.flags;
  file.keep_cache = cached_inodes_.contains(number);
  file.direct_io = !file.keep_cache && !IsSizeCheckedByKernel(file.flags);
  if (writer_ == nullptr) {
    size_notifier_.RecordOpen(number);
  } else {
    submitters_.RecordOpen(thread_id, file);
    page_invalidator_.RecordOpen(number, file.keep_cache);
    if (!file.keep_cache) return;
    page_invalidator_.RecordPages(number,
                                  {GetMetadata().FindInode(number)->attributes.size_bytes, 0});
  }
}

void RequestHandler::ReleaseHandle(InodeNumber number, FileHandle handle) {
  open_flags_.erase(handle);
  submitters_.RecordRelease(handle);
  position_guard_.RecordRelease(handle);
  split_reads_.RecordRelease(handle);
  replier_.RecordRelease(handle);
  if (backing_file_ != nullptr) backing_file_->RecordRelease(handle);
  size_notifier_.RecordRelease(number);
  page_invalidator_.RecordRelease(number);
  locks_.ReleaseHandle(number, handle);
  locks_changed_.NotifyAll();
}

// O_DIRECT bypasses the page cache by itself. Without `direct_io`, the kernel then asks for the
// size before a read. With it, an asynchronous read trusts the cached size.
bool RequestHandler::IsSizeCheckedByKernel(int open_flags) const {
  return writer_ == nullptr && backing_file_ == nullptr && (open_flags & O_DIRECT) != 0;
}

Task<Errno> RequestHandler::Open(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  if (const Errno error = co_await RefreshInode(request, number)) co_return error;
  PrepareOpenFile(number, GetThreadId(request), file);
  // The replies of this call may have been discarded, and a splice may follow.
  if (co_await size_notifier_.RaiseSize(number) == 0 && writer_ == nullptr) {
    size_notifier_.RecordAttributeReply(number, GetThreadId(request));  // Follows the notification.
  }
  // It does not count as active, because it may wait for a request that a stop leaves unread.
  requests_.Add(ReplyToOpen(request, number, file));
  co_return kReplied;
}

Task<> RequestHandler::ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  const Task<int> reply = backing_file_ != nullptr
                              ? backing_file_->ReplyToOpen(request, number, file.fh)
                              : MakeCompletedTask(fuse_reply_open(request, &file));
  if (co_await reply != 0) ReleaseHandle(number, file.fh);
}

Task<Errno> RequestHandler::Release(fuse_req_t /*request*/, InodeNumber number, FileHandle handle) {
  ReleaseHandle(number, handle);
  if (writer_ != nullptr) writer_->SaveTimes(number);
  co_return kReplyWithSuccess;
}

Task<Errno> RequestHandler::Read(fuse_req_t request, InodeNumber number, ByteRange range,
                                 fuse_file_info file) {
  TransferReplier::Transfer transfer = replier_.StartTransfer(request, file);
  const ReadResult result = co_await ReadData(request, number, range, file);
  const Task<> reply = replier_.FinishTransfer(std::move(transfer), [request, result] {
    result.error != 0 ? fuse_reply_err(request, result.error)
                      : fuse_reply_buf(request, result.data.data(), result.data.size());
  });
  co_await reply;
  co_return kReplied;
}

Task<ReadResult> RequestHandler::ReadInOrder(InodeNumber number, ByteRange range) {
  co_await pending_writes_.WaitForWrites(number, range);
  const Semaphore::Permit permit = co_await read_buffer_limit_.Acquire(range.length);
  co_return co_await file_system_.Read(number, range);
}

Task<ReadResult> RequestHandler::ReadData(fuse_req_t request, InodeNumber number, ByteRange range,
                                          fuse_file_info file) {
  // Only a read for the page cache has no lock owner.
  const bool is_fill = file.lock_owner == 0;
  // A reader does not learn of overwrites, and the kernel splices cached pages without a request.
  if (is_fill && writer_ == nullptr) co_return {EINVAL};
  const Task<Errno> check =
      position_guard_.CheckTransfer({GetThreadId(request), number, range}, file);
  const auto read_directly = [&] {
    return split_reads_.ReadRange(
        GetThreadId(request), file.fh, range,
        [this, number](ByteRange part) { return ReadInOrder(number, part); });
  };
  Task<ReadResult> read =
      is_fill ? page_invalidator_.ReadPages(number, range, GetThreadId(request)) : read_directly();
  ReadResult result = co_await CancelIfKilled(request, std::move(read));
  if (const Errno error = co_await check) co_return {error};
  while (result.error == 0 && result.data.empty() && IsSizeCheckedByKernel(open_flags_[file.fh]) &&
         !size_notifier_.AdmitEmptyRead(number, range.offset, GetThreadId(request))) {
    if (co_await size_notifier_.ReloadIfStale(number, GetThreadId(request)) != 0) break;
    result = co_await CancelIfKilled(request, read_directly());
  }
  co_return result;
}

// io_uring polls a file before each read, and then ends the read at the cached size.
Task<Errno> RequestHandler::Poll(fuse_req_t request, InodeNumber number, FileHandle handle) {
  if (writer_ != nullptr || backing_file_ != nullptr) co_return ENOSYS;  // The kernel stops asking.
  if (!IsSizeCheckedByKernel(open_flags_[handle])) {
    if (const Errno error = co_await Refresh(request)) co_return error;
    if (const Errno error = co_await size_notifier_.RaiseSize(number)) co_return error;
  }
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

Task<Errno> RequestHandler::Sync(fuse_req_t request, InodeNumber number, bool includes_times) {
  if (writer_ == nullptr) co_return kReplyWithSuccess;
  if (const Errno error = co_await WaitUnlessKilled(
          request, pending_writes_.WaitForWrites(number, {0, kMaxFileBytes}))) {
    co_return error;
  }
  co_return co_await CancelIfKilled(request, SyncInode(number, includes_times));
}

Task<Errno> RequestHandler::SyncInode(InodeNumber number, bool includes_times) {
  synced_inode_ = number;
  return includes_times ? writer_->SyncWithTimes(number) : writer_->Sync(number);
}

// Without the page cache, the kernel leaves this to the server.
Task<Errno> RequestHandler::ClearSetIdBits(InodeNumber number) {
  const Inode* inode = GetMetadata().FindInode(number);
  const uint32_t mode = inode == nullptr ? 0 : inode->attributes.mode;
  const uint32_t bits = mode & (mode & S_IXGRP ? S_ISUID | S_ISGID : S_ISUID);
  if (bits == 0) co_return 0;
  const Errno error = co_await writer_->ChangeAttributes(number, {.permissions = mode & ~bits});
  fuse_lowlevel_notify_inval_inode(session_, number, /*off=*/-1, 0);  // Only the attributes.
  co_return error;
}

Task<Errno> RequestHandler::CompletePage(fuse_req_t request, InodeNumber number, uint64_t offset,
                                         Buffer& data, fuse_file_info file) {
  const pid_t thread_id = GetThreadId(request);
  const SystemCall call = co_await WaitForSystemCall(proc_reader_, thread_id);
  if (call.IsWriteOfLength(data.size())) co_return 0;
  if (co_await submitters_.MayHaveBeenKilled(thread_id, number, file)) co_return EINTR;
  if (!call.HasManyBuffers()) co_return 0;
  const auto page = std::make_shared<std::string>(data.view());
  Callback<> read_page = [thread_id, offset, page, call] {
    *page = ReadVectoredPage(thread_id, call, offset, *page);
  };
  if (const Errno error = co_await notifier_.RunInThread(std::move(read_page))) co_return error;
  if (!page->empty()) data = Buffer::CopyFrom(*page);
  co_return 0;
}

Task<Errno> RequestHandler::CheckGap(pid_t thread_id, InodeNumber number, ByteRange range) {
  const ThreadStatus caller = co_await ReadThreadStatus(proc_reader_, thread_id);
  if (caller.is_killed) co_return EINTR;
  const auto entry = failed_appends_.extract(number);
  if (!entry) co_return 0;
  FailedAppend failure = entry.mapped();
  if (failure.thread_id != thread_id || failure.end_offset != range.offset) co_return 0;
  // A synchronous call ends at its first error.
  const SystemCall call = co_await WaitForSystemCall(proc_reader_, thread_id);
  if (call.MayTransfer(/*is_write=*/true, range.length) ||
      (call.number < 0 && clock_.Now() > failure.time + kMaxPartDelay)) {
    co_return 0;
  }
  failure.end_offset = range.end();
  failed_appends_[number] = failure;
  co_return failure.error;
}

Task<Errno> RequestHandler::Write(fuse_req_t request, InodeNumber number, uint64_t offset,
                                  Buffer data, fuse_file_info file) {
  TransferReplier::Transfer transfer = replier_.StartTransfer(request, file);
  const size_t request_bytes = data.size();
  const Errno error = co_await WriteData(request, number, offset, std::move(data), file);
  const Task<> reply = replier_.FinishTransfer(std::move(transfer), [=] {
    error != 0 ? fuse_reply_err(request, error) : fuse_reply_write(request, request_bytes);
  });
  co_await reply;
  co_return kReplied;
}

Task<Errno> RequestHandler::WriteData(fuse_req_t request, InodeNumber number, uint64_t offset,
                                      Buffer data, fuse_file_info file) {
  // The buffer exists already, so only WaitForBufferSpace waits for this.
  Task<Semaphore::Permit> reservation =
      write_buffer_limit_.Acquire(std::max<uint64_t>(data.size(), kMinWriteBufferBytes));
  const PendingWrites::Ticket ticket = pending_writes_.AddWrite(number, {offset, data.size()});
  absl::Cleanup remove_write = [&] { pending_writes_.RemoveWrite(ticket); };
  const Task<Errno> check = position_guard_.CheckTransfer(
      {GetThreadId(request), number, {offset, data.size()}, /*is_write=*/true}, file);
  if (const Errno error = co_await check) co_return error;
  if (!cached_inodes_.contains(number) && MayBePagePrefix({offset, data.size()})) {
    if (const Errno error = co_await CompletePage(request, number, offset, data, file))
      co_return error;
  }
  const ByteRange range = {offset, data.size()};
  if (fuse_req_ctx(request)->uid != 0) {
    if (const Errno error = co_await ClearSetIdBits(number)) co_return error;
  }
  const auto get_gap_offset = [&] {
    const Inode* current = GetMetadata().FindInode(number);
    return current == nullptr ? offset : std::min(offset, current->attributes.size_bytes);
  };
  // The parts of an asynchronous append arrive together. None may zero the range of an earlier one,
  // which is pending, or has failed.
  const ByteRange changed_range = ByteRange::FromBounds(get_gap_offset(), range.end());
  if (const Errno error = co_await WaitUnlessKilled(
          request, pending_writes_.WaitForEarlierWrites(ticket, changed_range))) {
    co_return error;
  }
  if (get_gap_offset() < offset && !cached_inodes_.contains(number)) {
    if (const Errno error = co_await CheckGap(GetThreadId(request), number, range)) co_return error;
  }
  const Inode* inode = GetMetadata().FindInode(number);
  const bool extends_file = inode != nullptr && range.end() > inode->attributes.size_bytes;
  // The kernel forgets the changes of a mapped page whose write-back has failed, or of which a
  // write(2) has. So every write within a cached file is a write-back. One can follow the last
  // close.
  const bool is_write_back =
      cached_inodes_.contains(number) && inode != nullptr && offset < inode->attributes.size_bytes;
  const Task<Errno> write =
      is_write_back ? writer_->WriteBack(number, offset, std::move(data))
                    : CancelIfKilled(request, writer_->Write(number, offset, std::move(data)));
  if (const Errno error = co_await write) {
    if (!extends_file || is_write_back) co_return error;
    const SystemCall call = co_await WaitForSystemCall(proc_reader_, GetThreadId(request));
    if (!call.MayTransfer(/*is_write=*/true, range.length)) {
      failed_appends_[number] = {GetThreadId(request), range.end(), error, clock_.Now()};
    }
    co_return error;
  }
  std::move(remove_write).Invoke();
  reservation = {};
  if (is_write_back || write_mode_ != WriteMode::kBehindUntilClose) {
    if (const Errno error = co_await FinishChange(number, MakeCompletedTask(0))) co_return error;
  }
  co_return co_await FinishWrite(request, number, range, file.flags, extends_file);
}

Task<Errno> RequestHandler::FinishWrite(fuse_req_t request, InodeNumber number, ByteRange range,
                                        int open_flags, bool extends_file) {
  if (cached_inodes_.contains(number)) {
    if (const Errno error = page_invalidator_.RecordPages(number, range)) co_return error;
  } else if (const Errno error = co_await page_invalidator_.DropOverwrittenPages(number, range)) {
    co_return error;
  }
  // Without the page cache, the kernel sends no fsync for O_DSYNC. O_SYNC includes that bit.
  if (open_flags & O_DSYNC) {
    const bool includes_times = (open_flags & O_SYNC) == O_SYNC;
    Task<Errno> sync = SyncInode(number, includes_times);
    if (!extends_file) sync = CancelIfKilled(request, std::move(sync));
    if (const Errno error = co_await sync) co_return error;
  } else if (number == synced_inode_) {
    // Probably a commit. The reply wakes the caller, which would delay the send by about 20 us. The
    // loop sends between these two. Other writes gain more from the early reply.
    synced_inode_ = 0;
    co_await executor_.Yield();
    co_await executor_.Yield();
  }
  co_return 0;
}

// The kernel's own implementation would read through the page cache.
Task<Errno> RequestHandler::CopyRange(fuse_req_t request, InodeNumber source, ByteRange range,
                                      InodeNumber target, uint64_t target_offset,
                                      FileHandle target_handle) {
  const ReadResult result = co_await CancelIfKilled(
      request, ReadInOrder(source, {range.offset, std::min(range.length, kMaxCopyBytes)}));
  if (result.error != 0) co_return result.error;
  const fuse_file_info file = {.flags = open_flags_[target_handle], .fh = target_handle};
  co_return co_await Write(request, target, target_offset, result.data, file);
}

Task<Errno> RequestHandler::Allocate(fuse_req_t request, InodeNumber number, int mode,
                                     ByteRange range) {
  if (const Errno error =
          co_await WaitUnlessKilled(request, pending_writes_.WaitForWrites(number, range))) {
    co_return error;
  }
  switch (mode) {
    case 0:
    case FALLOC_FL_KEEP_SIZE:
      co_return co_await FinishChange(
          number,
          CancelIfKilled(request, writer_->Allocate(number, range, /*keep_size=*/mode != 0)));
    case FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE:
      co_return co_await FinishChange(number,
                                      CancelIfKilled(request, writer_->PunchHole(number, range)));
    default:
      co_return EOPNOTSUPP;
  }
}

}  // namespace cleat::cleatfs
