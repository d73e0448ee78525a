#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <string_view>
#include <vector>

#include "base/callback.h"
#include "base/task.h"
#include "base/units.h"
#include "support/random.h"

namespace cleat {

constexpr Duration ScalePerKib(Duration time_per_kib, uint64_t byte_count) {
  return time_per_kib * static_cast<int64_t>(byte_count) / static_cast<int64_t>(kKiB);
}

// The event queue and the true time of one simulation. Events run in order of time, then in order
// of scheduling, and RunReadyTasks follows each. Not thread-safe and not reentrant.
class Scheduler {
 public:
  struct EventId {
    uint64_t sequence = 0;
    uint32_t slot = 0;
  };

  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  ~Scheduler();

  // True time since the start of the simulation.
  Duration GetTime() const { return time_; }
  Random& GetRandom() { return random_; }

  EventId Schedule(Duration delay, Callback<> callback);
  // Does nothing if the event has run or was cancelled.
  void Cancel(EventId id);
  // For test code that belongs to no simulated process.
  Task<> Sleep(Duration duration);

  // Runs the next event, unless none is due by `deadline`. Returns whether it ran one.
  bool RunNextEvent(Duration deadline = Duration::max());
  void RunFor(Duration duration);
  // Evaluates `predicate` after every event. Returns whether it held within `timeout`.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 600s);

  // Returns the result of `task`. Aborts if it does not complete within `timeout`.
  template <typename T>
  T RunUntilDone(Task<T>& task, Duration timeout = 600s) {
    const bool task_completed_within_timeout = RunUntil([&] { return task.IsDone(); }, timeout);
    CLEAT_CHECK(task_completed_within_timeout);
    return task.TakeResult();
  }
  template <typename T>
  T RunUntilDone(Task<T>&& task, Duration timeout = 600s) {
    return RunUntilDone(task, timeout);
  }

  // A digest of the execution. Two runs of one seed must give the same value.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(uint64_t value) { trace_hash_ = MixBits(trace_hash_ + value + 1); }
  uint64_t GetEventCount() const { return event_count_; }

  // The name of the event loop that runs the current event, for logs. Empty if there is none.
  std::string_view GetContextName() const { return context_name_; }
  void SetContextName(std::string_view name) { context_name_ = name; }

 private:
  struct QueueEntry {
    Duration time;
    EventId id;

    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : id.sequence > other.id.sequence;
    }
  };

  struct Slot {
    uint64_t sequence = 0;  // Zero if free.
    Callback<> callback;
  };

  Callback<> TakeCallback(EventId id);

  Random random_;
  Duration time_{};
  uint64_t next_sequence_ = 1;
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  std::string_view context_name_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace cleat
