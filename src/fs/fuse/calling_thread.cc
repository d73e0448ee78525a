#include "fs/fuse/calling_thread.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <array>
#include <charconv>

#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kRetryDelay = 50us;
constexpr size_t kMaxLineBytes = 256;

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

}  // namespace

Task<Result<FillCause>> FindFillCause(Clock& clock, pid_t thread_id) {
  while (true) {
    CLEAT_CO_ASSIGN_OR_RETURN(const std::string line, ReadSystemCallLine(thread_id));
    if (!line.starts_with("running")) co_return ParseFillCause(line);
    co_await Sleep(clock, kRetryDelay);  // It has queued the request, and is about to sleep.
  }
}

}  // namespace cleat::cleatfs
