#include "fs/fuse/file_position_guard.h"

#include <fcntl.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "fs/fuse/calling_thread.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

// Bounds the cost for an open file whose ranges are repeated on purpose, such as a commit log.
constexpr int kMaxPassedCheckCount = 64;
// A thread that keeps running can reuse the entry.
constexpr Duration kMaxQueueScanDelay = 1ms;
// The kernel can split a longer call into several requests.
constexpr uint64_t kMaxUnsplitCallBytes = 512 * kKiB;
// The kernel's limit, with IORING_SETUP_SQE128.
constexpr uint64_t kMaxQueueEntryCount = 65536;

// Up to Linux 6.12, only calls with O_DIRECT lose the position.
bool IsPositionAdvanced(int open_flags) {
  static const bool kIsEarlierKernel = [] {
    utsname names = {};
    return uname(&names) == 0 && strverscmp(names.release, "6.13") < 0;
  }();
  return kIsEarlierKernel && (open_flags & O_DIRECT) == 0;
}

// An entry stays in its queue after its completion, until the process reuses it. Returns false if
// the process has a Linux AIO context, whose calls have no entries.
bool VisitQueueEntries(pid_t thread_id, const std::function<void(const io_uring_sqe&)>& visit) {
  std::ifstream mappings(fmt::format("/proc/{}/maps", thread_id));
  const UniqueFd memory(open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  for (std::string line; memory && std::getline(mappings, line);) {
    if (line.ends_with(" /[aio] (deleted)")) return false;
    if (!line.ends_with(" anon_inode:[io_uring]") || line.find('/') != std::string::npos) continue;
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> offset;
    if (offset != IORING_OFF_SQES) continue;
    std::vector<io_uring_sqe> entries(
        std::min((end - begin) / sizeof(io_uring_sqe), kMaxQueueEntryCount));
    if (lseek(memory.get(), static_cast<off_t>(begin), SEEK_SET) >= 0 &&
        read(memory.get(), entries.data(), entries.size() * sizeof(io_uring_sqe)) > 0) {
      std::ranges::for_each(entries, visit);
    }
  }
  return true;
}

// Whether `entry` would cause `transfer`, if it started at `call_offset` of that file.
bool MatchesEntry(const FilePositionGuard::Transfer& transfer, const io_uring_sqe& entry,
                  uint64_t call_offset) {
  const bool is_write = transfer.is_write;
  const bool is_vectored = entry.opcode == (is_write ? IORING_OP_WRITEV : IORING_OP_READV);
  if (!is_vectored && entry.opcode != (is_write ? IORING_OP_WRITE : IORING_OP_READ) &&
      entry.opcode != (is_write ? IORING_OP_WRITE_FIXED : IORING_OP_READ_FIXED)) {
    return false;
  }
  if (is_vectored) return call_offset <= transfer.range.offset;
  const ByteRange call_range = {call_offset, entry.len};
  return transfer.range ==
         (entry.len > kMaxUnsplitCallBytes ? call_range.Intersect(transfer.range) : call_range);
}

// Whether an entry with the offset -1 matches `transfer`, and none with an explicit offset does.
bool HasOnlyPositionEntry(const FilePositionGuard::Transfer& transfer, uint64_t min_call_offset) {
  const auto matches = [&](const io_uring_sqe& entry, uint64_t call_offset) {
    return call_offset >= min_call_offset && MatchesEntry(transfer, entry, call_offset);
  };
  std::vector<io_uring_sqe> position_entries;
  bool has_explicit_entry = false;
  const bool is_complete = VisitQueueEntries(transfer.thread_id, [&](const io_uring_sqe& entry) {
    if (entry.off != UINT64_MAX) {
      has_explicit_entry |= matches(entry, entry.off);
    } else if ((entry.flags & IOSQE_FIXED_FILE) == 0 && matches(entry, transfer.range.offset)) {
      position_entries.push_back(entry);
    }
  });
  if (!is_complete || has_explicit_entry) return false;
  return std::ranges::any_of(position_entries, [&](const io_uring_sqe& entry) {
    const auto status = ReadDescriptorStatus(transfer.thread_id, entry.fd);
    return status && status->inode_number == transfer.number && matches(entry, status->position);
  });
}

}  // namespace

Task<Errno> FilePositionGuard::CheckTransfer(Transfer transfer, fuse_file_info file) {
  const Inode* inode = file_system_.GetMetadata().FindInode(transfer.number);
  // Only a direct transfer has a lock owner.
  if (inode == nullptr || file.lock_owner == 0 || IsPositionAdvanced(file.flags)) co_return 0;
  OpenFile& state = files_[file.fh];  // The transfer keeps it from being released.
  const ByteRange recent = state.recent_range;
  const uint64_t offset = transfer.range.offset;
  // A reader's size may be outdated, so a read counts as at least one byte.
  const uint64_t end =
      transfer.is_write
          ? transfer.range.end()
          : std::max(offset + 1, std::min(transfer.range.end(), inode->attributes.size_bytes));
  state.recent_range = offset >= recent.offset && offset <= recent.end()
                           ? ByteRange::FromBounds(recent.offset, std::max(recent.end(), end))
                           : ByteRange::FromBounds(offset, end);
  const bool needs_check = recent.Overlaps({offset, 1}) || state.next_part_offset == offset;
  if (!needs_check || (transfer.is_write && (file.flags & O_APPEND) != 0)) co_return 0;
  if (transfer.range.length > kMaxUnsplitCallBytes) state.next_part_offset = transfer.range.end();
  const Semaphore::Permit permit = co_await state.check_limit.Acquire();
  if (state.passed_check_count == kMaxPassedCheckCount || transfer.thread_id == 0 ||
      !reader_.PrepareWorker())
    co_return 0;
  const std::optional<bool> uses_position = co_await UsesFilePosition(transfer, recent.offset);
  if (uses_position != true) {
    // After a blocked read, the next would block too.
    state.passed_check_count = uses_position ? state.passed_check_count + 1 : kMaxPassedCheckCount;
    co_return 0;
  }
  if (!std::exchange(state.has_warned, true)) {
    spdlog::warn(
        "refused an io_uring call of thread {} with the offset -1 on inode {}, because the kernel "
        "does not advance the file position; use explicit offsets",
        transfer.thread_id, transfer.number);
  }
  co_return EINVAL;
}

Task<std::optional<bool>> FilePositionGuard::UsesFilePosition(Transfer transfer,
                                                              uint64_t min_call_offset) {
  Task<SystemCall> wait = WaitForSystemCall(reader_, transfer.thread_id);
  std::optional<SystemCall> call;
  if (co_await WaitWithTimeout(reader_.GetClock(), wait, kMaxQueueScanDelay)) {
    call = wait.TakeResult();
    if (call->MayTransfer(transfer.is_write, transfer.range.length)) co_return false;
  }
  const Task<std::optional<bool>> scan =
      reader_.RunCheck([=] { return HasOnlyPositionEntry(transfer, min_call_offset); });
  if (const std::optional<bool> has_entry = co_await scan; has_entry != true) co_return has_entry;
  if (!call) call = co_await wait;
  co_return !call->MayTransfer(transfer.is_write, transfer.range.length);
}

}  // namespace cleat::cleatfs
