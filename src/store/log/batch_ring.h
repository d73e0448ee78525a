#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "store/log/log_entry.h"

namespace cleat {

// The batches of a log, from the oldest that is still needed to the head. It does no I/O. A batch
// stays valid while it is not durable, or has an entry or a reader.
class BatchRing {
 public:
  explicit BatchRing(uint64_t head_position) : head_position_(head_position) {}

  uint64_t GetHeadPosition() const { return head_position_; }
  // Every batch below it is durable.
  uint64_t GetDurablePosition() const;
  // Forgets the batches below the result.
  uint64_t FindOldestPosition();
  // Returns the entries of the oldest batches: about `step_bytes`, and no more than fit one batch
  // of `max_batch_bytes`.
  BatchItems SelectOldestEntries(uint64_t step_bytes, uint64_t max_batch_bytes) const;

  // In order, and before any BeginBatch.
  LogBatch& AddRecoveredBatch(uint64_t position, uint32_t generation);
  LogBatch& BeginBatch(uint64_t batch_bytes, uint32_t generation);
  void MarkDurable(LogBatch& batch);

 private:
  std::deque<LogBatch> batches_;
  std::deque<LogBatch*> unfinished_batches_;  // From the oldest that is not durable.
  uint64_t head_position_;
};

}  // namespace cleat
