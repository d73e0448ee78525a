#include "fs/fuse/cache_fill_gate.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <array>
#include <charconv>

#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kRetryDelay = 50us;
constexpr Duration kMaxWaitTime = 10s;
constexpr Duration kWarningInterval = 1min;
constexpr size_t kMaxLineBytes = 256;
// Marks the kernel's own open for execve(2). No process has a descriptor of that file.
constexpr int kExecuteFlag = 040;

enum class FillCause : uint8_t {
  kPageFault,  // An access to a mapping, directly or within a system call.
  kRead,
  kOther,  // Splicing, prefetching, and io_uring's workers.
};

// Returns "running", or the system call's number (-1 for none), its arguments, the stack pointer
// and the program counter. See proc(5).
Result<std::string> ReadSystemCallLine(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/syscall", thread_id);
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, kMaxLineBytes> line{};
  const ssize_t length = file ? read(file.get(), line.data(), line.size()) : -1;
  if (length < 0) return Status::FromErrno(errno, "cannot read " + path);
  return std::string(line.data(), length);
}

FillCause ParseFillCause(std::string_view line) {
  int number = 0;
  // A kernel thread has no program counter in user space.
  if (line.ends_with(" 0x0\n") ||
      std::from_chars(line.begin(), line.end(), number).ec != std::errc()) {
    return FillCause::kOther;
  }
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return FillCause::kRead;
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
    case SYS_readahead:
    case SYS_fadvise64:
      return FillCause::kOther;
    default:
      return FillCause::kPageFault;
  }
}

Task<Result<FillCause>> FindFillCause(Clock& clock, pid_t thread_id) {
  for (const Instant deadline = clock.Now() + kMaxWaitTime; clock.Now() < deadline;) {
    CLEAT_CO_ASSIGN_OR_RETURN(const std::string line, ReadSystemCallLine(thread_id));
    if (!line.starts_with("running")) co_return ParseFillCause(line);
    co_await Sleep(clock, kRetryDelay);  // It has queued the request, and is about to sleep.
  }
  co_return Status(StatusCode::kTimeout, "thread {} is not waiting for the mount", thread_id);
}

}  // namespace

Task<Errno> CacheFillGate::AdmitFill(CacheFill fill) {
  if (fill.open_flags & kExecuteFlag) co_return 0;
  const Result<FillCause> cause = co_await FindFillCause(clock_, fill.thread_id);
  if (!cause.ok()) {
    WarnOfRefusedMapping(cause.status().WithContext("the mount needs ptrace access to it"));
    co_return EINVAL;
  }
  if (!fill.allows_shared_mapping) co_return *cause == FillCause::kOther ? EINVAL : 0;
  if (*cause == FillCause::kPageFault) {
    WarnOfRefusedMapping(Status(StatusCode::kInvalidArgument, "it opened the file with O_DIRECT"));
  }
  // When a direct read ends before the cached size, the kernel tries the rest through the cache.
  const bool is_direct_read = *cause == FillCause::kRead && (fill.current_flags & O_DIRECT) != 0;
  co_return is_direct_read ? 0 : EINVAL;
}

void CacheFillGate::WarnOfRefusedMapping(const Status& reason) {
  if (clock_.Now() < next_warning_time_) return;
  next_warning_time_ = clock_.Now() + kWarningInterval;
  spdlog::warn("a process cannot use its mapping of a file, and gets SIGBUS: {}", reason);
}

}  // namespace cleat::cleatfs
