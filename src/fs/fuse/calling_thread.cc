#include "fs/fuse/calling_thread.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <csignal>
#include <filesystem>
#include <sstream>
#include <vector>

#include "base/units.h"

namespace cleat::cleatfs {
namespace {

// A request holds 256 parts of memory pages, and a short buffer takes one or two.
constexpr uint64_t kMaxBuffersPerRequest = 128 - kMaxAtomicPageBytes / (4 * kKiB) / 2;
constexpr uint64_t kMaxBuffersPerRead = (256 - 512 * kKiB / (4 * kKiB)) / 2;
// A caller is about to wait, but the mount may have preempted it.
constexpr Duration kMinCallerPollInterval = 10us;
constexpr Duration kMaxCallerPollInterval = 1ms;
// A thread that uses more has submitted its request asynchronously.
constexpr Duration kMaxCpuTimeBeforeWait = 2ms;
constexpr Duration kProcessExitTimeout = 250ms;
// Processes that are inspected at once, each of which takes a thread.
constexpr size_t kProcessBatchSize = 16;
constexpr int kStatFlagsField = 9;
constexpr int kStackAddressField = 28;

// Returns nothing for an append, whose offset only the kernel knows.
std::optional<uint64_t> FindCallOffset(pid_t thread_id, const SystemCall& call) {
  const auto status = ReadDescriptorStatus(thread_id, static_cast<int>(call.arguments[0]));
  if (!status || ((status->flags & O_APPEND) != 0 && !call.HasManyReadBuffers()) ||
      (call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0)) {
    return std::nullopt;
  }
  if (call.number != SYS_writev && call.number != SYS_readv && call.arguments[3] != UINT64_MAX)
    return call.arguments[3];
  // The kernel advances the position only at the end of the call.
  return status->position;
}

bool ReadThreadMemory(pid_t thread_id, const std::vector<iovec>& sources, iovec target) {
  return process_vm_readv(thread_id, &target, 1, sources.data(), sources.size(), 0) ==
         static_cast<ssize_t>(target.iov_len);
}

// Returns no buffers after an error.
std::vector<iovec> ReadBufferList(pid_t thread_id, const SystemCall& call) {
  std::vector<iovec> buffers(call.arguments[2]);
  const size_t vector_bytes = buffers.size() * sizeof(iovec);
  if (!ReadThreadMemory(thread_id, {{std::bit_cast<void*>(call.arguments[1]), vector_bytes}},
                        {buffers.data(), vector_bytes})) {
    return {};
  }
  return buffers;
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

std::string MakeStatPath(pid_t thread_id) { return fmt::format("task/{}/stat", thread_id); }

// Any signal that ends a process without a core dump makes SIGKILL pending for each thread, until
// the thread starts to exit. A thread that writes a core dump has PF_SIGNALED too.
bool HasFatalSignal(const std::string& text) {
  constexpr int kPendingSignalsField = 31;
  constexpr uint64_t kSignaledFlag = 0x400;  // PF_SIGNALED.
  constexpr uint64_t kCoreDumpFlag = 0x200;  // PF_DUMPCORE.
  return (ParseStatField(text, kPendingSignalsField) & (1U << (SIGKILL - 1))) != 0 ||
         (ParseStatField(text, kStatFlagsField) & (kSignaledFlag | kCoreDumpFlag)) == kSignaledFlag;
}

// These two take the text of /proc/THREAD_ID/syscall.
bool ShowsRunnableThread(const std::string& text) { return text.starts_with("running"); }

SystemCall ParseSystemCall(const std::string& text) {
  SystemCall call;
  if (text.empty()) return call;
  char* next = nullptr;
  call.number = std::strtoll(text.c_str(), &next, 10);
  for (uint64_t& argument : call.arguments) argument = std::strtoull(next, &next, 16);
  return call;
}

pid_t ParseProcessId(const std::string& text) {
  constexpr std::string_view kLabel = "\nTgid:";
  const size_t index = text.find(kLabel);
  if (index == std::string::npos) return 0;
  return static_cast<pid_t>(std::strtol(&text[index + kLabel.size()], nullptr, 10));
}

// Returns the first text of the file `name` for which `is_runnable` is false, an empty one if the
// thread keeps running, or nothing if a read blocks.
Task<std::optional<std::string>> ReadOnceAsleep(ProcReader& reader, pid_t thread_id,
                                                const char* name,
                                                bool (*is_runnable)(const std::string&)) {
  // The first sample can lack the time since the last tick, which may precede the request.
  std::optional<Duration> first_time;
  std::optional<Duration> start_time;
  for (Duration interval = kMinCallerPollInterval;;) {
    Task<std::optional<std::string>> read = reader.ReadFile(thread_id, name);
    const std::optional<std::string> result = co_await read;
    if (!result || !is_runnable(*result)) co_return result;
    read = reader.ReadFile(thread_id, "schedstat");
    const std::string text = (co_await read).value_or("");
    const Duration cpu_time(std::strtoll(text.c_str(), nullptr, 10));
    if (!first_time) first_time = cpu_time;
    if (!start_time && cpu_time != first_time) start_time = cpu_time;
    if (text.empty() || cpu_time - start_time.value_or(cpu_time) > kMaxCpuTimeBeforeWait) {
      co_return "";
    }
    co_await Sleep(reader.GetClock(), interval);
    interval = std::min(2 * interval, kMaxCallerPollInterval);
  }
}

// A process in execve(2) counts as exiting. It may still be exiting after a timeout.
Task<ThreadStatus> WaitWhileExiting(ProcReader& reader, pid_t process_id) {
  Clock& clock = reader.GetClock();
  for (std::optional<Instant> deadline;;) {
    Task<SystemCall> call = WaitForSystemCall(reader, process_id);
    const bool has_call = co_await WaitWithTimeout(clock, call, kProcessExitTimeout);
    if (!deadline) deadline = clock.Now() + kProcessExitTimeout;
    ThreadStatus status = co_await ReadThreadStatus(reader, process_id);
    if (has_call && call.TakeResult().IsExec()) status.state = ThreadState::kExiting;
    if (status.state != ThreadState::kExiting || clock.Now() > *deadline) co_return status;
    co_await Sleep(clock, kMaxCallerPollInterval);
  }
}

}  // namespace

bool SystemCall::IsWriteOfLength(uint64_t length) const {
  return (number == SYS_write || number == SYS_pwrite64) && arguments[2] == length;
}

bool SystemCall::MayTransfer(bool is_write, uint64_t length) const {
  if (number == SYS_read || number == SYS_pread64) return !is_write && arguments[2] >= length;
  if (number == SYS_write || number == SYS_pwrite64) return is_write && arguments[2] >= length;
  if (number == SYS_readv || number == SYS_preadv || number == SYS_preadv2) return !is_write;
  if (number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2) return is_write;
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range;
}

bool SystemCall::IsExec() const { return number == SYS_execve || number == SYS_execveat; }

bool SystemCall::HasManyBuffers() const {
  return (number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2) &&
         arguments[2] > kMaxBuffersPerRequest && arguments[2] <= UIO_MAXIOV;
}

bool SystemCall::HasManyReadBuffers() const {
  return (number == SYS_readv || number == SYS_preadv || number == SYS_preadv2) &&
         arguments[2] > kMaxBuffersPerRead && arguments[2] <= UIO_MAXIOV;
}

bool IsThreadKilled(pid_t thread_id) {
  return HasFatalSignal(ReadThreadFile(thread_id, MakeStatPath(thread_id)));
}

bool HasThreadExited(pid_t thread_id) {
  return thread_id != 0 && kill(thread_id, 0) != 0 && errno == ESRCH;
}

pid_t ReadProcessId(pid_t thread_id) { return ParseProcessId(ReadThreadFile(thread_id, "status")); }

uint64_t ReadStackAddress(pid_t thread_id) {
  return ParseStatField(ReadThreadFile(thread_id, MakeStatPath(thread_id)), kStackAddressField);
}

std::optional<DescriptorStatus> ReadDescriptorStatus(pid_t thread_id, int descriptor) {
  std::istringstream fields(ReadThreadFile(thread_id, fmt::format("fdinfo/{}", descriptor)));
  DescriptorStatus status;
  std::string label;
  uint64_t mount_id = 0;
  fields >> label >> status.position >> label >> std::oct >> status.flags >> std::dec >> label >>
      mount_id >> label >> status.inode_number;
  if (!fields || label != "ino:") return std::nullopt;
  return status;
}

bool MayHaveDescriptor(pid_t process_id, uint64_t inode_number) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", process_id), error),
       end;
       entry != end; entry.increment(error)) {
    const auto status = ReadDescriptorStatus(process_id, ParseEntryNumber(*entry));
    if (!status || status->inode_number == inode_number) return true;
  }
  return error && error != std::errc::no_such_file_or_directory;
}

Task<pid_t> ReadProcessId(ProcReader& reader, pid_t thread_id) {
  const Task<std::optional<std::string>> read = reader.ReadFile(thread_id, "status");
  co_return ParseProcessId((co_await read).value_or(""));
}

Task<SystemCall> WaitForSystemCall(ProcReader& reader, pid_t thread_id) {
  const std::optional<std::string> text =
      co_await ReadOnceAsleep(reader, thread_id, "syscall", ShowsRunnableThread);
  // Only the lock of that call blocks the read.
  co_return text ? ParseSystemCall(*text) : SystemCall{.number = SYS_execve};
}

Task<bool> IsThreadRunnable(ProcReader& reader, pid_t thread_id) {
  const Task<std::optional<std::string>> read = reader.ReadFile(thread_id, "syscall");
  co_return ShowsRunnableThread((co_await read).value_or(""));
}

// Unlike `syscall`, this file needs no ptrace access.
Task<> WaitUntilThreadHasRun(ProcReader& reader, pid_t thread_id) {
  const auto is_runnable = [](const std::string& text) {
    return text.find("\nState:\tR") != std::string::npos;
  };
  co_await ReadOnceAsleep(reader, thread_id, "status", is_runnable);
}

Task<ThreadStatus> ReadThreadStatus(ProcReader& reader, pid_t thread_id) {
  constexpr int kParentField = 4;
  constexpr int kThreadCountField = 20;
  constexpr int kStartTimeField = 22;
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING.
  const Task<std::optional<std::string>> read = reader.ReadFile(thread_id, MakeStatPath(thread_id));
  const std::optional<std::string> text = co_await read;
  if (!text) co_return {.state = ThreadState::kExiting, .is_killed = true};
  ThreadStatus status = {.is_killed = HasFatalSignal(*text),
                         .stack_address = ParseStatField(*text, kStackAddressField),
                         .parent_id = static_cast<pid_t>(ParseStatField(*text, kParentField)),
                         .thread_count = ParseStatField(*text, kThreadCountField),
                         .start_tick = ParseStatField(*text, kStartTimeField)};
  if (text->empty() ||
      (text->compare(text->rfind(')'), 3, ") Z") == 0 && status.thread_count <= 1)) {
    status.state = ThreadState::kEnded;
  } else if (status.is_killed || (ParseStatField(*text, kStatFlagsField) & kExitingFlag) != 0) {
    status.state = ThreadState::kExiting;
  }
  co_return status;
}

uint64_t GetCurrentTick() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)) /
         (Duration(1s) / sysconf(_SC_CLK_TCK));
}

Task<Status> WaitForProcessExits(ProcReader& reader, ChildStartTicks& child_start_ticks) {
  std::error_code error;
  std::map<pid_t, Task<ThreadStatus>> waits;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const pid_t process_id = ParseEntryNumber(*entry);
    if (process_id == 0) continue;
    waits[process_id] = WaitWhileExiting(reader, process_id);
    if (waits.size() % kProcessBatchSize == 0) {
      co_await WaitWithTimeout(reader.GetClock(), waits[process_id], kMaxCallerPollInterval);
    }
  }
  ChildStartTicks start_ticks;
  for (const auto& [process_id, wait] : waits) {
    const ThreadStatus status = co_await wait;
    if (status.state == ThreadState::kExiting) co_return Status(StatusCode::kTimeout);
    start_ticks[status.parent_id][process_id] = status.start_tick;
  }
  child_start_ticks = std::move(start_ticks);
  co_return error ? Status::FromErrno(error.value(), "cannot list /proc") : Status();
}

ByteRange FindVectoredRange(pid_t thread_id, const SystemCall& call) {
  const std::optional<uint64_t> offset = FindCallOffset(thread_id, call);
  if (!offset) return {};
  ByteRange range = {*offset, 0};
  for (const iovec& buffer : ReadBufferList(thread_id, call)) range.length += buffer.iov_len;
  return range;
}

bool MayBePagePrefix(ByteRange range) {
  return !range.empty() && range.length < kMaxAtomicPageBytes &&
         range.offset % std::bit_ceil(range.length + 1) == 0;
}

std::string ReadVectoredPage(pid_t thread_id, const SystemCall& call, uint64_t offset,
                             std::string_view prefix) {
  if (FindCallOffset(thread_id, call) != offset) return {};
  const std::vector<iovec> buffers = ReadBufferList(thread_id, call);
  uint64_t page_bytes = 0;
  for (const iovec& buffer : buffers)
    page_bytes += std::min(buffer.iov_len, kMaxAtomicPageBytes + 1);
  if (page_bytes <= prefix.size() || page_bytes > kMaxAtomicPageBytes ||
      !std::has_single_bit(page_bytes) || offset % page_bytes != 0) {
    return {};
  }
  // The kernel ends the call at that limit.
  if (rlimit limit{}; prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) == 0 &&
                      limit.rlim_cur < offset + page_bytes) {
    return {};
  }
  std::string page(page_bytes, '\0');
  if (!ReadThreadMemory(thread_id, buffers, {page.data(), page.size()})) return {};
  return page.starts_with(prefix) ? page : "";
}

}  // namespace cleat::cleatfs
