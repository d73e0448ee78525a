#pragma once

#include <cstdint>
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

// Orders the background operations of a disk. Flows take turns by cost. It does no I/O and reads no
// clock.
template <typename Item>
class DiskQueue {
 public:
  struct Entry {
    uint64_t cost = 0;
    Item item;
  };

  bool IsEmpty() const { return flows_.IsEmpty(); }

  void Push(DiskFlow flow, Entry entry) {
    flows_.PushBack({flow.work_class, flow.volume},
                    GetDiskWeight(flow.work_class) * kDiskQuantumCost, std::move(entry));
  }

  Entry Pop() {
    Entry entry = flows_.Pop();
    flows_.Charge(static_cast<int64_t>(entry.cost));
    return entry;
  }

 private:
  static int GetDiskWeight(WorkClass work_class) {
    if (work_class == WorkClass::kCheckpoint) return kAdmittedWorkWeight;
    return work_class == WorkClass::kForeground ? kExcessForegroundWeight : 1;
  }

  FairQueue<std::pair<WorkClass, VolumeId>, Entry> flows_;
};

}  // namespace cleat
