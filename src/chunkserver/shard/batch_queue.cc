#include "chunkserver/shard/batch_queue.h"

namespace cleat {

BatchQueue::BatchQueue(Runtime& runtime, size_t max_entries_per_iteration)
    : executor_(runtime.executor),
      max_entries_per_iteration_(max_entries_per_iteration),
      deadline_timer_(runtime.clock),
      continuation_timer_(runtime.clock) {}

BatchQueue::~BatchQueue() {
  for (Entry* entry : entries_) {
    if (entry != nullptr) entry->Cancel();
  }
}

void BatchQueue::AddUntilYield(Entry& entry) {
  if (entry.IsQueued()) return;
  entry.slot_ = &entries_.emplace_back(&entry);
  if (!yield_.IsRunning()) yield_ = RunBatchAfterYield();
}

void BatchQueue::AddWithDelay(Entry& entry, Duration delay) {
  if (entry.IsQueued()) return;
  entry.slot_ = &entries_.emplace_back(&entry);
  if (!deadline_timer_.IsPending()) deadline_timer_.Start(delay, [this] { RunBatch(); });
}

void BatchQueue::RunBatch() {
  deadline_timer_.Cancel();
  due_count_ = entries_.size();
  RunDueEntries();
}

Task<> BatchQueue::RunBatchAfterYield() {
  // A callback may call AddUntilYield while this task is still running.
  do {
    co_await executor_.Yield();
    RunBatch();
  } while (entries_.size() > due_count_);
}

void BatchQueue::RunDueEntries() {
  for (size_t run_count = 0; due_count_ > 0;) {
    if (run_count == max_entries_per_iteration_) {
      return continuation_timer_.Start({}, [this] { RunDueEntries(); });
    }
    Entry* const entry = entries_.front();
    entries_.pop_front();
    --due_count_;
    if (entry == nullptr) continue;
    entry->slot_ = nullptr;
    ++run_count;
    entry->callback_();
  }
}

}  // namespace cleat
