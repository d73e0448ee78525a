#include "store/log/batch_ring.h"

#include <algorithm>

#include "base/check.h"
#include "base/tuning.h"

namespace cleat {

uint64_t BatchRing::GetDurablePosition() const {
  return unfinished_batches_.empty() ? head_position_ : unfinished_batches_.front()->position;
}

uint64_t BatchRing::FindOldestPosition() {
  for (; !batches_.empty(); batches_.pop_front()) {
    const LogBatch& batch = batches_.front();
    if (!batch.is_durable || batch.entry_count > 0 || batch.reader_count > 0) return batch.position;
  }
  return head_position_;
}

BatchItems BatchRing::SelectOldestEntries(uint64_t step_bytes, uint64_t max_batch_bytes) const {
  BatchItems items;
  uint64_t entry_bytes = 0;
  for (size_t index = 0; index < std::min(batches_.size(), kMaxReclaimStepBatches); ++index) {
    const LogBatch& batch = batches_[index];
    // Moving the entries behind a batch that must stay would free nothing.
    bool must_stay = !batch.is_durable || (batch.entry_count == 0 && batch.reader_count > 0);
    const size_t earlier_count = items.size();
    for (const std::shared_ptr<LogEntry>& entry : batch.entries) {
      if (!entry->IsIn(batch)) continue;
      must_stay |= entry->IsSuperseded();
      entry_bytes += entry->GetEncodedBytes();
      items.push_back({entry});
    }
    if (must_stay || GetBatchBytes(entry_bytes) > max_batch_bytes) {
      items.resize(earlier_count);
      break;
    }
    if (entry_bytes >= step_bytes) break;
  }
  return items;
}

LogBatch& BatchRing::AddRecoveredBatch(uint64_t position, uint32_t generation) {
  CLEAT_CHECK(position < head_position_ && unfinished_batches_.empty());
  return batches_.emplace_back(
      LogBatch{.position = position, .generation = generation, .is_durable = true});
}

LogBatch& BatchRing::BeginBatch(uint64_t batch_bytes, uint32_t generation) {
  CLEAT_CHECK(batch_bytes != 0 && batch_bytes % kBlockBytes == 0);
  LogBatch& batch =
      batches_.emplace_back(LogBatch{.position = head_position_, .generation = generation});
  unfinished_batches_.push_back(&batch);
  head_position_ += batch_bytes;
  return batch;
}

void BatchRing::MarkDurable(LogBatch& batch) {
  CLEAT_CHECK(!batch.is_durable);
  batch.is_durable = true;
  while (!unfinished_batches_.empty() && unfinished_batches_.front()->is_durable) {
    unfinished_batches_.pop_front();
  }
}

}  // namespace cleat
