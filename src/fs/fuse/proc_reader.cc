#include "fs/fuse/proc_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "base/thread.h"
#include "base/units.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {
namespace {

// A read is blocked once this many checks have found its thread asleep in it. A timeout would also
// expire while that thread waits for a CPU, or the mount is paused.
constexpr int kBlockedCheckCount = 10;
constexpr Duration kBlockedCheckInterval = 100ms;

bool IsProcOfOwnNamespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

// A blocked thread outlives a kill of its process. If it shared the descriptors, the kernel would
// not fail the requests for which it waits. Executor::Post needs an eventfd.
void DropSharedDescriptors() {
#if __has_feature(thread_sanitizer)
  return;  // ThreadSanitizer assumes one descriptor table.
#endif
  if (close_range(UINT_MAX, UINT_MAX, CLOSE_RANGE_UNSHARE) != 0) return;
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/thread-self/fd", error), end; entry != end;
       entry.increment(error)) {
    if (std::filesystem::read_symlink(*entry, error) != "anon_inode:[eventfd]") {
      descriptors.push_back(ParseEntryNumber(*entry));
    }
  }
  for (const int descriptor : descriptors) {
    if (descriptor > STDERR_FILENO) close(descriptor);
  }
}

}  // namespace

int ParseEntryNumber(const std::filesystem::path& path) {
  return static_cast<int>(std::strtol(path.filename().c_str(), nullptr, 10));
}

// One read suffices, which matters on the path of a commit.
std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  static const bool kHasThreadFiles = IsProcOfOwnNamespace();
  if (!kHasThreadFiles) return {};
  const UniqueFd file(
      open(fmt::format("/proc/{}/{}", thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1 * kKiB> text{};
  const ssize_t length = file ? read(file.get(), text.data(), text.size()) : 0;
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

// Its thread is detached, because it may stay blocked until the connection has ended.
class ProcReader::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker() = default;
  Worker(const Worker&) = delete;
  ~Worker() {
    const std::scoped_lock lock(state_->mutex);
    state_->is_stopped = true;
    state_->changed.notify_one();
  }

  bool Start(Executor& executor) {
    Result<std::thread> thread =
        StartThread([state = state_, &executor, worker = weak_from_this()] {
          ServeReads(*state, executor, worker);
        });
    if (thread.ok()) thread->detach();
    return thread.ok();
  }

  Task<std::string> StartRead(Read read) {
    result_ = {};
    {
      const std::scoped_lock lock(state_->mutex);
      state_->read = std::move(read);
    }
    state_->changed.notify_one();
    return result_.GetTask();
  }

  // The files of an address space take the lock of execve(2) when they are opened.
  bool IsSleepingInRead() const {
    const std::string call = ReadThreadFile(state_->thread_id, "syscall");
    return call.starts_with(fmt::format("{} ", SYS_read)) ||
           call.starts_with(fmt::format("{} ", SYS_openat));
  }

 private:
  struct SharedState {
    std::atomic<pid_t> thread_id = 0;
    std::mutex mutex;  // Guards the rest.
    std::condition_variable changed;
    Read read;
    bool is_stopped = false;
  };

  static void ServeReads(SharedState& state, Executor& executor,
                         const std::weak_ptr<Worker>& worker) {
    DropSharedDescriptors();
    state.thread_id = gettid();
    std::unique_lock lock(state.mutex);
    while (!state.is_stopped) {
      const Read read = std::exchange(state.read, {});
      if (!read) {
        state.changed.wait(lock);
        continue;
      }
      lock.unlock();
      std::string text = read();
      lock.lock();
      if (state.is_stopped) return;
      executor.Post([worker, text = std::move(text)] {
        if (const auto target = worker.lock()) target->result_.Set(text);
      });
    }
  }

  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  Promise<std::string> result_;
};

Task<std::optional<std::string>> ProcReader::ReadFile(pid_t thread_id, std::string name) {
  if (thread_id == 0) return MakeCompletedTask(std::optional<std::string>(""));
  const auto [entry, is_new] = callers_.try_emplace({thread_id, std::move(name)});
  Task<std::optional<std::string>> result = entry->second.emplace_back().GetTask();
  if (is_new) reads_.Add(ServeCallers(entry->first));
  return result;
}

Task<std::optional<bool>> ProcReader::RunCheck(std::function<bool()> check) {
  const Read read = [check] { return check() ? "true" : ""; };
  const std::optional<std::string> text = co_await ReadOnWorker(read);
  if (!text) co_return std::nullopt;
  co_return !text->empty();
}

bool ProcReader::PrepareWorker() {
  if (!idle_workers_.empty()) return true;
  const auto worker = std::make_shared<Worker>();
  if (worker->Start(executor_)) idle_workers_.push_back(worker);
  return !idle_workers_.empty();
}

Task<> ProcReader::ServeCallers(FileKey key) {
  const Read read = [key] { return ReadThreadFile(key.first, key.second); };
  for (std::optional<std::string> text = ""; !callers_[key].empty();) {
    const auto callers = std::exchange(callers_[key], {});
    // After a blocked read, the next would block too.
    if (text) text = co_await ReadOnWorker(read);
    for (const auto& caller : callers) caller.Set(text);
  }
  callers_.erase(key);
}

Task<std::optional<std::string>> ProcReader::ReadOnWorker(Read function) {
  while (!PrepareWorker()) co_await Sleep(clock_, kBlockedCheckInterval);
  const std::shared_ptr<Worker> worker = std::move(idle_workers_.back());
  idle_workers_.pop_back();
  Task<std::string> read = worker->StartRead(std::move(function));
  for (int sleep_count = 0; !co_await WaitWithTimeout(clock_, read, kBlockedCheckInterval);) {
    if (worker->IsSleepingInRead() && ++sleep_count == kBlockedCheckCount) co_return std::nullopt;
  }
  idle_workers_.push_back(worker);
  co_return read.TakeResult();
}

}  // namespace cleat::cleatfs
