#include "fuse/file_handler.h"

#include <fcntl.h>
#include <poll.h>

#include "fuse/protocol_extensions.h"

namespace cleat::cleatfs {
namespace {

// The kernel's O_LARGEFILE, which the C library defines as 0 for a 64-bit program.
constexpr int kLargeFileFlag = 0100000;

// A write with O_DIRECT waits for the volume, so it should not exclude others.
OpenExtensions ChooseOpenExtensions(const fuse_file_info& file) {
  return {.has_parallel_writes = file.direct_io != 0 && (file.flags & O_DIRECT) != 0};
}

bool IsReadWrite(int open_flags) { return (open_flags & O_ACCMODE) == O_RDWR; }
bool IsWritable(int open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

}  // namespace

FileHandler::FileHandler(RequestContext& context) : context_(context) {
  if (context.writer != nullptr) StartFenceMonitor();
}

void FileHandler::StartFenceMonitor() {
  fence_monitor_ =
      std::make_unique<FenceMonitor>(context_.notifier, context_.clock, *context_.writer);
  for (const auto& [handle, file] : open_files_) fence_monitor_->RecordOpen(file.number);
}

bool FileHandler::MayWriteThroughPageCache(InodeNumber number) const {
  return std::ranges::any_of(open_files_, [number](const auto& entry) {
    const OpenFile& file = entry.second;
    return file.number == number && IsWritable(file.flags) && !file.uses_direct_io;
  });
}

// Either `direct_io` or O_DIRECT bypasses the page cache. Only without the former does the kernel
// always advance the offset of an io_uring call, and ask for the size before a reader's AIO.
void FileHandler::PrepareOpenFile(InodeNumber number, fuse_file_info& file) {
  file.fh = next_handle_++;
  const PassthroughMode mode = ChoosePassthroughMode(number, file.flags);
  if (mode != PassthroughMode::kNone) passthrough_inodes_.insert(number);
  file.direct_io = (file.flags & O_DIRECT) == 0 || mode != PassthroughMode::kNone ||
                   (context_.writer != nullptr && context_.checker.SupportsIoUring(file.flags));
  open_files_[file.fh] = {number, file.flags, file.direct_io != 0, mode};
  if (file.direct_io) context_.checker.RecordDirectIoOpen(file.fh, mode == PassthroughMode::kFull);
  if (context_.writer == nullptr) {
    context_.size_notifier.RecordOpen(number, IsWritable(file.flags));
  } else {
    fence_monitor_->RecordOpen(number);
  }
}

void FileHandler::ReleaseHandle(InodeNumber number, FileHandle handle) {
  const OpenFile file = std::move(open_files_.extract(handle).mapped());
  if (file.passthrough_mode != PassthroughMode::kNone) passthrough_inodes_.extract(number);
  context_.mount.CloseFile(number, IsReadWrite(file.flags));
  context_.checker.RecordRelease(handle);
  if (backing_file_ != nullptr) backing_file_->RecordRelease(handle);
  context_.size_notifier.RecordRelease(number, IsWritable(file.flags));
  const auto is_same_file = [number](const auto& entry) { return entry.second.number == number; };
  if (context_.write_drainer.IsDraining(number) && std::ranges::none_of(open_files_, is_same_file))
    context_.write_drainer.RecordLastRelease(number);
  if (context_.writer == nullptr) return;
  fence_monitor_->RecordRelease(number);
  context_.writer->GetLocks().ReleaseHandle(number, handle);
}

// The backing file is too large for an open without O_LARGEFILE, and for appends. A file that can
// be read needs it nonetheless, so its appends fail with EFBIG.
PassthroughMode FileHandler::ChoosePassthroughMode(InodeNumber number, int open_flags) const {
  using enum PassthroughMode;
  if (backing_file_ == nullptr || (open_flags & kLargeFileFlag) == 0) return kNone;
  if (context_.writer != nullptr) return passthrough_inodes_.contains(number) ? kNominal : kNone;
  return (open_flags & O_ACCMODE) == O_WRONLY ? kNominal : kFull;
}

Errno FileHandler::CheckOpen(InodeNumber number, int open_flags) const {
  if (context_.HasUnconfirmedAttributes(number)) return ESTALE;  // The kernel repeats the lookup.
  // The open would have to name the backing file, and the kernel would fail it with EIO (K309).
  const bool needs_large_file_flag = passthrough_inodes_.contains(number);
  return needs_large_file_flag && (open_flags & kLargeFileFlag) == 0 ? EOVERFLOW : 0;
}

Task<Errno> FileHandler::Open(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  // Not cancelled, because it may have taken the reference.
  if (const Errno error = co_await context_.mount.OpenFile(number, IsReadWrite(file.flags))) {
    co_return error;
  }
  if (const Errno error = CheckOpen(number, file.flags)) {
    context_.mount.CloseFile(number, IsReadWrite(file.flags));
    co_return error;
  }
  PrepareOpenFile(number, file);
  // The replies of this call may have been discarded, and a splice may follow.
  if (co_await context_.size_notifier.RaiseSize(number) == 0 && context_.writer == nullptr) {
    context_.size_notifier.RecordAttributeReply(number,
                                                GetThreadId(request));  // Follows the notification.
  }
  // It does not count as active, because it may wait for a request that a stop leaves unread.
  open_replies_.Add(ReplyToOpen(request, number, file));
  co_return kReplied;
}

Task<> FileHandler::ReplyToOpen(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  const PassthroughMode mode = open_files_.at(file.fh).passthrough_mode;
  if (mode == PassthroughMode::kFull) file.direct_io = 0;  // It would override passthrough.
  const OpenExtensions extensions = ChooseOpenExtensions(file);
  const Task<int> reply =
      mode != PassthroughMode::kNone
          ? backing_file_->ReplyToOpen(request, number, file, extensions)
          : MakeCompletedTask(SendOpenReply(request, /*entry=*/nullptr, file, extensions));
  if (co_await reply != 0) ReleaseHandle(number, file.fh);
}

int FileHandler::ReplyToCreate(fuse_req_t request, const fuse_entry_param& entry,
                               fuse_file_info file) {
  context_.mount.AddReference(entry.ino);  // As OpenFile does for the writer.
  PrepareOpenFile(entry.ino, file);
  const int result = SendOpenReply(request, &entry, file, ChooseOpenExtensions(file));
  if (result != 0) ReleaseHandle(entry.ino, file.fh);
  return result;
}

Task<Errno> FileHandler::Release(fuse_req_t /*request*/, InodeNumber number, FileHandle handle) {
  ReleaseHandle(number, handle);
  if (context_.writer != nullptr) context_.writer->SaveTimes(number);
  co_return kReplyWithSuccess;
}

Task<Errno> FileHandler::Read(fuse_req_t request, InodeNumber number, ByteRange range,
                              fuse_file_info file) {
  const Transfer read = {GetThreadId(request), number, range, file};
  const ReadResult result = co_await ReadData(request, read);
  if (result.error != 0) co_return result.error;
  fuse_reply_buf(request, result.data.data(), result.data.size());
  co_return kReplied;
}

Task<ReadResult> FileHandler::ReadData(fuse_req_t request, Transfer read) {
  if (context_.writer != nullptr && co_await context_.writer->Refresh() != 0) co_return {EIO};
  // The check can wait for the caller to sleep, so it runs beside the read.
  const Task<Errno> check = context_.checker.CheckTransfer(read);
  if (read.UsesPageCache()) co_return {co_await check};
  const auto start_read = [&] {
    return context_.CancelIfKilled(request, context_.mount.Read(read.number, read.range));
  };
  ReadResult result = co_await start_read();
  if (const Errno error = co_await check) co_return {error};
  const auto is_empty = [&] { return result.error == 0 && result.data.empty(); };
  if (!is_empty() || open_files_.at(read.file.fh).uses_direct_io) co_return result;
  // The kernel has not applied a truncation yet, and would repeat the read through its page cache.
  if (context_.writer != nullptr) {
    if (const Errno error =
            co_await context_.CancelIfKilled(request, context_.writer->Sync(read.number))) {
      co_return {error};
    }
    co_return co_await start_read();
  }
  while (is_empty() &&
         !context_.size_notifier.AdmitEmptyRead(read.number, read.range.offset, read.thread_id)) {
    if (co_await context_.size_notifier.ReloadIfStale(read.number, read.thread_id) != 0) break;
    result = co_await start_read();
  }
  co_return result;
}

// io_uring polls a file before each read, and then ends the read at the cached size.
Task<Errno> FileHandler::Poll(fuse_req_t request, InodeNumber number, fuse_file_info file) {
  const OpenFile& open_file = open_files_.at(file.fh);
  if (context_.writer == nullptr && open_file.passthrough_mode != PassthroughMode::kFull &&
      open_file.uses_direct_io) {
    if (const Errno error = co_await context_.Refresh(request)) co_return error;
    if (const Errno error = co_await context_.size_notifier.RaiseSize(number)) co_return error;
  }
  context_.checker.RecordPoll(GetThreadId(request), file);
  fuse_reply_poll(request, POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM);
  co_return kReplied;
}

Task<Errno> FileHandler::Seek(fuse_req_t request, InodeNumber number, uint64_t offset, int whence) {
  if (const Errno error = co_await context_.RefreshInode(request, number)) co_return error;
  const Inode& inode = *context_.GetMetadata().FindInode(number);
  const uint64_t size_bytes = inode.attributes.size_bytes;
  if (offset >= size_bytes) co_return ENXIO;
  const uint64_t result = whence == SEEK_DATA
                              ? inode.extents.FindNextMappedOffset(offset)
                              : std::min(inode.extents.FindNextUnmappedOffset(offset), size_bytes);
  if (whence == SEEK_DATA && result >= size_bytes) co_return ENXIO;
  fuse_reply_lseek(request, static_cast<off_t>(result));
  co_return kReplied;
}

}  // namespace cleat::cleatfs
