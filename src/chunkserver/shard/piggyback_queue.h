#pragma once

#include <algorithm>

#include "chunkserver/shard/batch_queue.h"

namespace cleat {

// Lets the small messages of one connection share the packet of its next append, while appends are
// so frequent that the wait is short. See journal/read-confirmation.md. Not thread-safe.
class PiggybackQueue {
 public:
  // Messages wait for an append while the mean time between appends is below this.
  static constexpr Duration kMaxMeanInterval = 200us;
  static constexpr Duration kMaxDelay = 250us;

  explicit PiggybackQueue(Runtime& runtime) : queue_(runtime) {}

  // `entry` sends the message.
  void AddEntry(BatchQueue::Entry& entry, Instant now) {
    if (ComputeMeanInterval(now) < kMaxMeanInterval) {
      queue_.AddWithDelay(entry, kMaxDelay);
    } else {
      queue_.AddUntilYield(entry);
    }
  }

  // Call after sending an append.
  void HandleAppend(Instant now) {
    mean_interval_ = ComputeMeanInterval(now);
    append_time_ = now;
    queue_.RunBatch();
  }

 private:
  static constexpr int kSampleWeight = 16;
  static constexpr Duration kIdleMeanInterval = 8 * kMaxMeanInterval;

  // The moving average that an append at `now` would result in.
  Duration ComputeMeanInterval(Instant now) const {
    if (!append_time_) return kIdleMeanInterval;
    return std::min(mean_interval_ + (now - *append_time_ - mean_interval_) / kSampleWeight,
                    kIdleMeanInterval);
  }

  Duration mean_interval_ = kIdleMeanInterval;
  std::optional<Instant> append_time_;
  BatchQueue queue_;
};

}  // namespace cleat
