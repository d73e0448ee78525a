#include "fuse/calling_thread.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <vector>

#include "base/units.h"
#include "guard/query.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

// A caller is about to wait, but the mount may have preempted it.
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 1ms;
constexpr Duration kMaxCpuTimeBeforeReturn = 2ms;
constexpr int kStatFlagsField = 9;

bool IsProcOfOwnNamespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

// Empty if /proc cannot show the thread.
std::string GetThreadFilePath(pid_t thread_id, std::string_view name) {
  static const bool kHasThreadFiles = IsProcOfOwnNamespace();
  if (!kHasThreadFiles || thread_id == 0) return {};
  return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
}

// Returns the start of the file, or an empty string. One read suffices, which matters on the path
// of a commit.
std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  const UniqueFd file(open(GetThreadFilePath(thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4 * kKiB> text{};
  const ssize_t length = file ? read(file.get(), text.data(), text.size()) : 0;
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

// `field` counts from 1, as in proc_pid_stat(5). Returns 0 if `text` lacks it.
uint64_t ParseStatField(const std::string& text, int field) {
  constexpr int kCommandField = 2;
  size_t index = text.rfind(')');
  for (; field > kCommandField && index != std::string::npos; --field) {
    index = text.find(' ', index + 1);
  }
  return index == std::string::npos ? 0 : std::strtoull(&text[index], nullptr, 10);
}

std::optional<uint64_t> ParseLabeledField(const std::string& text, std::string_view label,
                                          int base) {
  const size_t index = text.find(label);
  if (index == std::string::npos) return std::nullopt;
  return std::strtoull(&text[index + label.size()], nullptr, base);
}

}  // namespace

bool SystemCall::HasOneBuffer() const {
  return number == SYS_read || number == SYS_pread64 || number == SYS_write ||
         number == SYS_pwrite64;
}

bool SystemCall::HasBufferList() const {
  return number == SYS_readv || number == SYS_preadv || number == SYS_preadv2 ||
         number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2;
}

bool SystemCall::IsTransfer() const {
  return HasOneBuffer() || HasBufferList() || number == SYS_io_submit || number == SYS_sendfile ||
         number == SYS_splice || number == SYS_copy_file_range || number == SYS_execve ||
         number == SYS_execveat;
}

bool SystemCall::IsWrite() const {
  return number == SYS_write || number == SYS_pwrite64 || number == SYS_writev ||
         number == SYS_pwritev || number == SYS_pwritev2;
}

std::optional<ByteRange> SystemCall::GetFileRange() const {
  if (number != SYS_pread64 && number != SYS_pwrite64) return std::nullopt;
  return ByteRange{arguments[3], arguments[2]};
}

bool IsThreadHidden(pid_t thread_id) {
  if (access(GetThreadFilePath(thread_id, "status").c_str(), F_OK) == 0) return false;
  return thread_id == 0 || kill(thread_id, 0) == 0 || errno != ESRCH;
}

bool IsWaitUninterruptible(pid_t thread_id) {
  return ReadThreadFile(thread_id, "status").find("\nState:\tD") != std::string::npos;
}

// Any signal that ends a process without a core dump makes SIGKILL pending for each thread, until
// the thread starts to exit. A thread that writes a core dump has PF_SIGNALED too.
bool IsThreadKilled(pid_t thread_id) {
  constexpr int kPendingSignalsField = 31;
  constexpr uint64_t kSignaledFlag = 0x400;  // PF_SIGNALED.
  constexpr uint64_t kCoreDumpFlag = 0x200;  // PF_DUMPCORE.
  const std::string text = ReadThreadFile(thread_id, "stat");
  return (ParseStatField(text, kPendingSignalsField) & (1U << (SIGKILL - 1))) != 0 ||
         (ParseStatField(text, kStatFlagsField) & (kSignaledFlag | kCoreDumpFlag)) == kSignaledFlag;
}

std::optional<bool> IsIoUringWorker(pid_t thread_id) {
  constexpr uint64_t kIoWorkerFlag = 0x10;  // PF_IO_WORKER.
  const std::string text = ReadThreadFile(thread_id, "stat");
  if (text.empty()) return std::nullopt;
  return (ParseStatField(text, kStatFlagsField) & kIoWorkerFlag) != 0;
}

std::optional<bool> HasIoUringOnStack(pid_t thread_id) {
  const std::string text = ReadThreadFile(thread_id, "stack");
  if (text.empty()) return std::nullopt;
  return text.find(" io_read+") != std::string::npos ||
         text.find(" io_write+") != std::string::npos;
}

std::optional<bool> HasUsedIoUring(pid_t thread_id) {
  const UniqueFd directory(open(GetThreadFilePath(thread_id, ".").c_str(), O_RDONLY | O_CLOEXEC));
  const int answer = ioctl(directory.get(), kRingQueryCommand) == 0 ? 0 : errno;
  if (answer != kRingAnswer && answer != kNoRingAnswer) return std::nullopt;
  return answer == kRingAnswer;
}

bool MayHaveIoUringMapping(pid_t thread_id) {
  std::ifstream mappings(GetThreadFilePath(thread_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    if (line.ends_with("anon_inode:[io_uring]")) return true;
  }
  return !mappings.eof();
}

bool LacksCapability(pid_t thread_id, int capability) {
  const auto capabilities = ParseLabeledField(ReadThreadFile(thread_id, "status"), "\nCapEff:", 16);
  return capabilities && (*capabilities >> capability & 1) == 0;
}

uint64_t ReadInodeNumber(pid_t thread_id, int descriptor) {
  const std::string text = ReadThreadFile(thread_id, fmt::format("fdinfo/{}", descriptor));
  return ParseLabeledField(text, "\nino:", 10).value_or(0);
}

Task<std::optional<SystemCall>> ReadSystemCall(Clock& clock, pid_t thread_id) {
  std::string text = ReadThreadFile(thread_id, "syscall");
  for (Duration interval = kMinPollInterval; text.starts_with("running");) {
    co_await Sleep(clock, interval);
    interval = std::min(2 * interval, kMaxPollInterval);
    text = ReadThreadFile(thread_id, "syscall");
  }
  char* next = nullptr;
  SystemCall call = {.number = std::strtoll(text.c_str(), &next, 10)};
  if (call.number < 0) co_return call;
  for (uint64_t& argument : call.arguments) argument = std::strtoull(next, &next, 16);
  const uint64_t stack_pointer = std::strtoull(next, nullptr, 16);
  if (stack_pointer <= UINT32_MAX) co_return std::nullopt;
  co_return call;
}

uint64_t ReadTotalLength(pid_t thread_id, const SystemCall& call) {
  std::vector<iovec> buffers(std::min<uint64_t>(call.arguments[2], UIO_MAXIOV));
  const iovec target = {buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec source = {std::bit_cast<void*>(call.arguments[1]), target.iov_len};
  if (process_vm_readv(thread_id, &target, 1, &source, 1, 0) < 0) return 0;
  uint64_t length = 0;
  for (const iovec& buffer : buffers) length += buffer.iov_len;
  return length;
}

Task<> WaitUntilThreadHasRun(Clock& clock, pid_t thread_id) {
  // The first sample can lack the time since the last tick, which may precede the reply.
  std::optional<Duration> first_time;
  std::optional<Duration> start_time;
  while (ReadThreadFile(thread_id, "status").find("\nState:\tR") != std::string::npos) {
    const std::string text = ReadThreadFile(thread_id, "schedstat");
    const Duration cpu_time(std::strtoll(text.c_str(), nullptr, 10));
    if (!first_time) first_time = cpu_time;
    if (!start_time && cpu_time != first_time) start_time = cpu_time;
    if (text.empty() || cpu_time - start_time.value_or(cpu_time) > kMaxCpuTimeBeforeReturn) break;
    co_await Sleep(clock, kMaxPollInterval);
  }
}

}  // namespace cleat::cleatfs
