#pragma once

#include <deque>

#include "io/runtime.h"

namespace cleat {

// Defers one step for each of many chunks, and runs those steps together, in the order of their
// addition. The whole batch needs one timer or one yield. Not thread-safe.
class BatchQueue {
 public:
  // A step that is in at most one queue. Destroying it, or that queue, removes it.
  class Entry {
   public:
    explicit Entry(Callback<> callback) : callback_(std::move(callback)) {}
    Entry(const Entry&) = delete;
    ~Entry() { Cancel(); }

    bool IsQueued() const { return slot_ != nullptr; }
    void Cancel() {
      if (IsQueued()) *std::exchange(slot_, nullptr) = nullptr;
    }

   private:
    friend class BatchQueue;

    Callback<> callback_;  // Must destroy neither this entry nor its queue.
    Entry** slot_ = nullptr;
  };

  // After `max_entries_per_iteration` entries of a batch, the event loop handles other events.
  explicit BatchQueue(Runtime& runtime, size_t max_entries_per_iteration = SIZE_MAX);
  BatchQueue(const BatchQueue&) = delete;
  ~BatchQueue();

  // Both do nothing if `entry` is queued. The batch runs in this iteration of the event loop.
  void AddUntilYield(Entry& entry);
  // The batch runs after `delay`, unless it already has a deadline.
  void AddWithDelay(Entry& entry, Duration delay);
  // Starts the batch inline. Entries that its callbacks add belong to the next one.
  void RunBatch();

 private:
  Task<> RunBatchAfterYield();
  void RunDueEntries();

  Executor& executor_;
  const size_t max_entries_per_iteration_;
  std::deque<Entry*, FreeListAllocator<Entry*>> entries_;  // Null if cancelled.
  size_t due_count_ = 0;                                   // The prefix of `entries_` that is due.
  Timer deadline_timer_;
  Timer continuation_timer_;
  Task<> yield_;
};

}  // namespace cleat
