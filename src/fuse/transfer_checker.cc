#include "fuse/transfer_checker.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include <bit>

#include "fuse/calling_thread.h"
#include "fuse/kernel_version.h"

namespace cleat::cleatfs {
namespace {

// Far below the time in which the kernel can reuse a thread ID.
constexpr Duration kThreadIdLifetime = 50ms;
// InnoDB repeats a failed page write without limit, and reports only the failure of other writes.
constexpr uint64_t kMaxRefusedWriteCount = 16;
constexpr Duration kLogInterval = 1min;

constexpr std::string_view kPageCacheReason =
    "a mount has no page cache, which mmap, running a program, readahead, and sendfile or splice "
    "without O_DIRECT need; use read, or a local file system on `cleat nbd`";
constexpr std::string_view kSharedMemoryReason =
    "a mount cannot map an -shm file; SQLite's WAL mode needs `PRAGMA locking_mode=EXCLUSIVE` "
    "before the first access";
constexpr std::string_view kIoUringReason =
    "on this kernel, io_uring needs O_DIRECT in the call of open, and the writer's mount; use "
    "that, pread and "
    "pwrite, or Linux AIO (for MariaDB, innodb_use_native_aio=0)";
constexpr std::string_view kUnknownCallerReason =
    "this kernel can misplace the data of io_uring calls, and the mount cannot tell whether this "
    "is one; run the mount as root in the caller's PID namespace or an outer one, or with "
    "--assume-no-io-uring";
constexpr std::string_view kSplitPageReason =
    "the kernel has split the call within a page, which could tear it; pass at most 64 buffers, or "
    "run `sysctl fs.fuse.max_pages_limit=2304` and mount again";

bool IsAtomicPage(ByteRange range) {
  return range.length <= kMaxAtomicPageBytes && std::has_single_bit(range.length) &&
         range.offset % range.length == 0;
}

// Whether the call's next request could have the rest of a page that must be atomic.
bool MayEndWithinPage(const Transfer& transfer) {
  const ByteRange range = transfer.range;
  if (transfer.is_write) return IsAtomicPage({range.offset, std::bit_ceil(range.length + 1)});
  return range.length >= kMinRequestPageCount && range.length < kMaxAtomicReadBytes &&
         range.end() % kMaxAtomicPageBytes != 0;
}

// False if the calling thread runs `transfer` for io_uring, in or after the system call `call`.
bool IsPartOfCall(const Transfer& transfer, const SystemCall& call) {
  if (!call.HasOneBuffer() && !call.HasBufferList()) return call.IsTransfer();
  if (call.IsWrite() != transfer.is_write) return false;
  const bool appends = transfer.is_write && (transfer.file.flags & O_APPEND) != 0;
  if (const std::optional<ByteRange> range = call.GetFileRange(); range && !appends) {
    return range->Intersect(transfer.range) == transfer.range;
  }
  // Zero if another thread has closed the descriptor.
  const uint64_t number = ReadInodeNumber(transfer.thread_id, static_cast<int>(call.arguments[0]));
  // An overlay with xino=on has the layer's index in the highest bits.
  constexpr uint64_t kLayerInodeNumberMask = UINT64_MAX >> 16;
  return number == 0 || ((number ^ transfer.number) & kLayerInodeNumberMask) == 0;
}

}  // namespace

void TransferChecker::SetIoUringSupport(IoUringSupport support) {
  io_uring_support_ = support;
  probed_.NotifyAll();
}

bool TransferChecker::SupportsIoUring(int open_flags) const {
  const IoUringSupport support = io_uring_support_.value_or(IoUringSupport());
  return (open_flags & O_DIRECT) != 0 ? support.with_direct_flag : support.without_direct_flag;
}

void TransferChecker::RecordRelease(uint64_t handle) {
  direct_io_files_.erase(handle);
  retrying_owners_.erase(handle);
  unfinished_writes_.erase(handle);
}

// poll(2), select(2) and epoll(7) always add further events.
void TransferChecker::RecordPoll(pid_t thread_id, const fuse_file_info& file) {
  const auto entry = direct_io_files_.find(file.fh);
  if (entry == direct_io_files_.end()) return;
  if (file.poll_events == POLLIN || file.poll_events == POLLOUT) {
    entry->second.io_uring_polls.emplace(thread_id, file.poll_events == POLLOUT);
  }
}

void TransferChecker::RecordLookup(pid_t thread_id, InodeNumber number, std::string_view name) {
  if (name.ends_with("-shm")) LogRefusal(thread_id, number, kSharedMemoryReason);
}

Task<Errno> TransferChecker::CheckTransfer(Transfer transfer) {
  if (transfer.is_write ? transfer.file.writepage != 0 : transfer.UsesPageCache()) {
    LogRefusal(transfer.thread_id, transfer.number, kPageCacheReason);
    // The kernel also repeats an empty read with O_DIRECT through its page cache, if it overlaps a
    // change of the size. The caller's next attempt is direct again.
    co_return (transfer.file.flags & O_DIRECT) != 0 ? EINTR : EINVAL;
  }
  const auto is_caller = [&](const auto& entry) {
    return entry.second == transfer.file.lock_owner;
  };
  if (transfer.is_write && std::ranges::any_of(retrying_owners_, is_caller)) {
    LogRefusal(transfer.thread_id, transfer.number, kIoUringReason);
    co_return EINVAL;
  }
  // The transfer keeps the file from being released.
  if (const auto entry = direct_io_files_.find(transfer.file.fh); entry != direct_io_files_.end()) {
    if (const Errno error = co_await CheckNotIoUring(transfer, entry->second)) co_return error;
  }
  if (transfer.UsesPageCache()) co_return co_await CheckPageCacheWrite(transfer);
  if (!MayEndWithinPage(transfer)) co_return 0;
  co_return co_await CheckNoPageIsSplit(transfer);
}

// The kernel sends such a call as one request for each partly written page, and holds the inode's
// lock meanwhile. Only the first has the offset that shows whether the call is an atomic page.
Task<Errno> TransferChecker::CheckPageCacheWrite(Transfer write) {
  const auto previous = unfinished_writes_.extract(write.file.fh);
  const std::optional<SystemCall> call = co_await ReadSystemCall(clock_, write.thread_id);
  UnfinishedWrite current = {write.thread_id, call.value_or(SystemCall())};
  if (previous && previous.mapped().thread_id == current.thread_id &&
      previous.mapped().call == current.call &&
      previous.mapped().remainder.offset == write.range.offset) {
    current.remainder = previous.mapped().remainder;
  } else {
    if (MayEndWithinPage(write)) {
      if (const Errno error = co_await CheckNoPageIsSplit(write)) co_return error;
    }
    if (!call) co_return 0;
    const std::optional<uint64_t> call_bytes = co_await ReadCallLength(write.thread_id, *call);
    current.remainder = {write.range.offset, call_bytes.value_or(0)};
  }
  current.remainder = ByteRange::FromBounds(write.range.end(), current.remainder.end());
  if (!current.remainder.empty()) unfinished_writes_[write.file.fh] = current;
  co_return 0;
}

Task<std::optional<uint64_t>> TransferChecker::ReadCallLength(pid_t thread_id, SystemCall call) {
  if (!call.HasBufferList()) co_return call.HasOneBuffer() ? call.arguments[2] : 0;
  const auto length = std::make_shared<uint64_t>();
  Callback<> read_length = [=] { *length = ReadTotalLength(thread_id, call); };
  if (co_await notifier_.RunInThread(std::move(read_length)) != 0) co_return std::nullopt;
  co_return *length;
}

// io_uring transfers in a worker thread or in the submitter, there at the end of any system call.
// Some kernels announce the latter with a poll, unless the file has O_NONBLOCK.
Task<Errno> TransferChecker::CheckNotIoUring(Transfer transfer, DirectIoFile& file) {
  if (!io_uring_support_) co_await probed_.Wait();
  const std::pair poll = {transfer.thread_id, transfer.is_write};
  if (SupportsIoUring(transfer.file.flags) &&
      (!file.uses_passthrough || SupportsIoUring(O_DIRECT))) {
    file.io_uring_polls.erase(poll);
    co_return 0;
  }
  const bool may_be_in_submitter = !transfer.is_write || (transfer.file.flags & O_DIRECT) != 0;
  // All callers outside the PID namespace share one thread ID.
  const bool has_polled = file.io_uring_polls.erase(poll) > 0 && transfer.thread_id != 0;
  CallerKind kind =
      has_polled && may_be_in_submitter ? CallerKind::kIoUring : ClassifyThread(transfer.thread_id);
  if (kind == CallerKind::kOther && may_be_in_submitter) {
    const std::optional<SystemCall> call = co_await ReadSystemCall(clock_, transfer.thread_id);
    const bool would_have_polled =
        io_uring_support_->polls_before_transfer && (transfer.file.flags & O_NONBLOCK) == 0;
    if (!call && !would_have_polled) kind = ClassifyUnknownCaller();
    if (call && !IsPartOfCall(transfer, *call)) kind = CallerKind::kIoUring;
    if (kind == CallerKind::kOther && !would_have_polled) {
      kind = co_await ClassifyExplainedTransfer(transfer);
    }
  }
  if (kind == CallerKind::kOther) co_return 0;
  if (kind == CallerKind::kIoUring && transfer.is_write && !transfer.UsesPageCache() &&
      ++file.refused_write_count > kMaxRefusedWriteCount) {
    retrying_owners_[transfer.file.fh] = transfer.file.lock_owner;
  }
  LogRefusal(transfer.thread_id, transfer.number,
             kind == CallerKind::kIoUring ? kIoUringReason : kUnknownCallerReason);
  co_return EINVAL;
}

// Without the thread's stack, only a caller that has no ring is known not to use io_uring. Only the
// guard shows that with certainty (K850).
Task<TransferChecker::CallerKind> TransferChecker::ClassifyExplainedTransfer(Transfer transfer) {
  if (const std::optional<bool> is_io_uring = HasIoUringOnStack(transfer.thread_id)) {
    co_return *is_io_uring ? CallerKind::kIoUring : CallerKind::kOther;
  }
  if (trusts_unknown_callers_) co_return CallerKind::kOther;
  if (const std::optional<bool> has_ring = HasUsedIoUring(transfer.thread_id)) {
    co_return *has_ring ? CallerKind::kUnknown : CallerKind::kOther;
  }
  // IORING_SETUP_NO_MMAP permits a ring that /proc does not show.
  static const bool kPermitsUnmappedRings = IsKernelAtLeast("6.5");
  if (kPermitsUnmappedRings && (transfer.file.flags & O_DIRECT) != 0)
    co_return CallerKind::kUnknown;
  const auto may_have_ring = std::make_shared<bool>(true);
  Callback<> search = [=] { *may_have_ring = MayHaveIoUringMapping(transfer.thread_id); };
  std::ignore = co_await notifier_.RunInThread(std::move(search));
  co_return *may_have_ring ? CallerKind::kUnknown : CallerKind::kOther;
}

bool TransferChecker::MayBeIoUringWrite(const Transfer& write) {
  return ClassifyThread(write.thread_id) != CallerKind::kOther;
}

TransferChecker::CallerKind TransferChecker::ClassifyThread(pid_t thread_id) {
  if (clock_.Now() >= user_thread_ids_expiry_time_) {
    user_thread_ids_.clear();
    user_thread_ids_expiry_time_ = clock_.Now() + kThreadIdLifetime;
  }
  if (user_thread_ids_.contains(thread_id)) return CallerKind::kOther;
  const std::optional<bool> is_worker = IsIoUringWorker(thread_id);
  if (!is_worker) return ClassifyUnknownCaller();
  if (*is_worker) return CallerKind::kIoUring;
  user_thread_ids_.insert(thread_id);
  return CallerKind::kOther;
}

// The kernel ends a request early if it is full of short buffers, or if the caller is killed during
// a page fault. The request does not show that, and /proc only for a synchronous call.
Task<Errno> TransferChecker::CheckNoPageIsSplit(Transfer transfer) {
  const pid_t thread_id = transfer.thread_id;
  const std::optional<SystemCall> call = co_await ReadSystemCall(clock_, thread_id);
  if (call && call->HasOneBuffer() && call->arguments[2] == transfer.range.length) co_return 0;
  if (transfer.is_write && IsThreadKilled(thread_id)) co_return EINTR;
  if ((!call || !(call->HasOneBuffer() || call->HasBufferList())) &&
      guard_.IsCallSplit({transfer.number, transfer.range.offset, transfer.range.length,
                          major(device_number_), minor(device_number_), transfer.is_write,
                          transfer.UsesPageCache()})) {
    LogRefusal(thread_id, transfer.number, kSplitPageReason);
    co_return EINVAL;
  }
  // A write through the page cache can also end at any page fault.
  if (!call || !(transfer.UsesPageCache() ||
                 (call->HasBufferList() && call->arguments[2] > kMaxUnsplitBufferCount))) {
    co_return 0;
  }
  const std::optional<uint64_t> length = co_await ReadCallLength(thread_id, *call);
  if (!length) co_return EIO;
  const uint64_t call_bytes = *length;
  const bool must_be_atomic = transfer.is_write ? IsAtomicPage({transfer.range.offset, call_bytes})
                                                : call_bytes <= kMaxAtomicReadBytes;
  if (call_bytes <= transfer.range.length || !must_be_atomic) co_return 0;
  LogRefusal(thread_id, transfer.number, kSplitPageReason);
  co_return EINVAL;
}

void TransferChecker::LogRefusal(pid_t thread_id, InodeNumber number, std::string_view reason) {
  const auto entry = next_log_times_.try_emplace(reason, clock_.Now()).first;
  if (clock_.Now() < entry->second) return;
  entry->second = clock_.Now() + kLogInterval;
  spdlog::warn("unsupported use of inode {} by thread {}: {}; see CHANGELOG.md", number, thread_id,
               reason);
}

}  // namespace cleat::cleatfs
