#pragma once

#include <string>

#include "base/task_group.h"
#include "store/checkpoint/checkpoint_scheduler.h"
#include "store/image/image.h"
#include "store/replica/record_index.h"

namespace cleat {

// What the replicas of one store share.
struct ReplicaContext {
  Log& log;
  ImageContext& images;
  CheckpointScheduler& scheduler;
  TaskGroup& tasks;  // Destroyed before the rest.
  std::string file_prefix;
  bool merges_layers = true;  // See StoreOptions.
  bool rebuilds_summaries = false;
  RecordTotals totals;
  uint64_t overflow_file_count = 0;  // Created by this process.
  uint64_t metadata_charge = 0;      // Of the last metadata entry of each replica.
  uint64_t copy_growth_bytes = 0;    // The disk space that the copies in progress still need.
  bool has_layer_changes = true;     // Since the last pass of the SharedLayerReclaimer.
  Semaphore spill_files{kMaxConcurrentSpillFiles};
  Semaphore merges{1};
};

// Whether a failed write of an image or an overflow file leaves the disk in service.
inline bool IsRetryableWriteError(const Status& status) {
  return status.code() == StatusCode::kNoSpace || status.code() == StatusCode::kUnavailable;
}

}  // namespace cleat
