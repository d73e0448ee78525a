#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/tuning.h"
#include "scheduling/cost_model.h"
#include "scheduling/fair_queue.h"

namespace cleat {

inline constexpr int64_t kDiskQuantumCost = kBytesPerSlice;

// The operations of one flow start in order.
struct DiskFlow {
  WorkClass work_class = WorkClass::kForeground;
  VolumeId volume;  // Set for the requests of clients only.
};

// Orders the background operations of a disk. Flows take turns by cost, and checkpoints may be
// paced in addition. It does no I/O and reads no clock.
template <typename Item>
class DiskQueue {
 public:
  struct Entry {
    uint64_t cost = 0;
    Item item;
  };

  // Whether Pop has an entry to return.
  bool HasReadyEntry() const { return !ready_.IsEmpty(); }

  bool AreCheckpointsPaced() const { return checkpoint_credit_.has_value(); }

  void Push(DiskFlow flow, Entry entry) {
    if (flow.work_class == WorkClass::kCheckpoint) {
      paced_.push_back(std::move(entry));
      ReleasePacedEntries();
    } else {
      const int weight = flow.work_class == WorkClass::kForeground ? kExcessForegroundWeight : 1;
      ready_.PushBack({flow.work_class, flow.volume}, weight * kDiskQuantumCost, std::move(entry));
    }
  }

  Entry Pop() {
    Entry entry = ready_.Pop();
    ready_.Charge(static_cast<int64_t>(entry.cost));
    return entry;
  }

  // Lets checkpoints incur `cost` more, and from then on no more than further calls allow. Without
  // a `cost` they are not paced, as is the case initially.
  void PaceCheckpoints(std::optional<int64_t> cost) {
    checkpoint_credit_ =
        cost ? std::optional(std::min(checkpoint_credit_.value_or(0) + *cost, kDiskQuantumCost))
             : std::nullopt;
    ReleasePacedEntries();
  }

 private:
  void ReleasePacedEntries() {
    for (; !paced_.empty() && checkpoint_credit_.value_or(1) > 0; paced_.pop_front()) {
      if (checkpoint_credit_) *checkpoint_credit_ -= static_cast<int64_t>(paced_.front().cost);
      ready_.PushBack({WorkClass::kCheckpoint, {}}, kAdmittedWorkWeight * kDiskQuantumCost,
                      std::move(paced_.front()));
    }
  }

  FairQueue<std::pair<WorkClass, VolumeId>, Entry> ready_;
  std::deque<Entry> paced_;
  std::optional<int64_t> checkpoint_credit_;
};

}  // namespace cleat
