#include "cli/log_sink.h"

#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/thread.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kMaxQueuedLogBytes = 1 * kMiB;
constexpr Duration kLogDrainTimeout = 1s;

// Not through stdio, whose lock a blocked write would hold.
void WriteToStderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
    if (size <= 0) return;
    text.remove_prefix(size);
  }
}

// spdlog's own thread pool would block the exit on a full pipe.
class LogQueue {
 public:
  // Never destroyed, because its thread may be blocked at the exit.
  static LogQueue& GetInstance() {
    static LogQueue& queue = *new LogQueue;
    return queue;
  }

  void Start() {
    Result<std::thread> thread = StartThread([this] { WriteLines(); });
    if (!thread.ok()) return;  // The daemon's next thread reports that.
    thread->detach();
    is_queueing_ = true;
  }

  void AddLine(std::string_view line) {
    if (!is_queueing_) return WriteToStderr(line);
    const std::lock_guard lock(mutex_);
    if (dropped_line_count_ > 0 || lines_.size() >= kMaxQueuedLogBytes) {
      ++dropped_line_count_;
      return;
    }
    lines_ += line;
    changed_.notify_all();
  }

  void Drain() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kLogDrainTimeout, [this] { return lines_.empty() && !is_writing_; });
  }

 private:
  void WriteLines() {
    for (std::unique_lock lock(mutex_);; changed_.notify_all()) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      std::string lines = std::exchange(lines_, {});
      if (const uint64_t count = std::exchange(dropped_line_count_, 0)) {
        lines += fmt::format("cleat: dropped {} log lines, because stderr was blocked\n", count);
      }
      is_writing_ = true;
      lock.unlock();
      WriteToStderr(lines);
      lock.lock();
      is_writing_ = false;
    }
  }

  std::atomic<bool> is_queueing_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::string lines_;
  uint64_t dropped_line_count_ = 0;
  bool is_writing_ = false;
};

class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    LogQueue::GetInstance().AddLine({line.data(), line.size()});
  }
  void flush_() override {}
};

}  // namespace

spdlog::sink_ptr CreateLogSink() { return std::make_shared<StderrSink>(); }

void StartLogThread() { LogQueue::GetInstance().Start(); }

void WriteLogText(std::string_view text) { LogQueue::GetInstance().AddLine(text); }

void DrainLog() { LogQueue::GetInstance().Drain(); }

}  // namespace cleat
