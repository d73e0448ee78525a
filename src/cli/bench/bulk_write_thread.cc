#include "cli/bench/bulk_write_thread.h"

#include <algorithm>

#include "base/spin_lock.h"
#include "cli/bench/data_pattern.h"

namespace cleat::bench {

BulkWriteThread::~BulkWriteThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void BulkWriteThread::Enqueue(const Write& write) {
  {
    const auto lock = LockWithSpinning(mutex_);
    writes_.push_back(write);
  }
  changed_.notify_one();
}

bool BulkWriteThread::HasOverlappingWrite(Backend::Handle handle, ByteRange range) {
  const auto lock = LockWithSpinning(mutex_);
  return std::ranges::any_of(writes_, [&](const Write& write) {
    return write.handle == handle && write.range.Overlaps(range);
  });
}

void BulkWriteThread::TakeFailures(std::vector<Backend::Completion>& completions) {
  if (!has_failed_) return;
  const std::lock_guard lock(mutex_);
  completions.insert(completions.end(), failures_.begin(), failures_.end());
  failures_.clear();
}

void BulkWriteThread::Run() {
  std::vector<char> data;
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !writes_.empty(); });
    if (is_stopping_) return;
    const Write write = writes_.front();
    lock.unlock();
    if (data.size() < write.range.length) data.resize(write.range.length);
    FillPattern(write.pattern_key, write.range.offset, {data.data(), write.range.length});
    *write.submitted_at = BenchClock::now();
    const Status status = backend_->Submit(write.handle, Operation::kWrite, write.range,
                                           data.data(), write.user_data);
    lock = LockWithSpinning(mutex_);
    if (!status.ok()) {
      failures_.push_back({write.user_data, status});
      has_failed_ = true;
    }
    writes_.pop_front();
  }
}

}  // namespace cleat::bench
