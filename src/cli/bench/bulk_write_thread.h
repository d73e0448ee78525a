#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "cli/bench/backend.h"

namespace cleat::bench {

// Generates and submits large writes in order, as a database's flush thread does. That takes up to
// 0.5 ms, which on the generator's thread would delay every request that is due or complete.
class BulkWriteThread {
 public:
  struct Write {
    Backend::Handle handle = 0;
    ByteRange range;
    uint64_t pattern_key = 0;
    TimePoint* submitted_at = nullptr;  // Set before the backend receives the write.
    void* user_data = nullptr;
  };

  explicit BulkWriteThread(Backend& backend) : backend_(&backend) {}
  ~BulkWriteThread();

  void Enqueue(const Write& write);
  // If true, a small write to `range` must be enqueued too, to keep the issue order.
  bool HasOverlappingWrite(Backend::Handle handle, ByteRange range);
  // Appends the writes that the backend refused.
  void TakeFailures(std::vector<Backend::Completion>& completions);

 private:
  void Run();

  Backend* backend_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Write> writes_;  // A write is removed after its submission.
  std::vector<Backend::Completion> failures_;
  bool is_stopping_ = false;
  std::atomic<bool> has_failed_ = false;
  std::thread thread_{&BulkWriteThread::Run, this};
};

}  // namespace cleat::bench
