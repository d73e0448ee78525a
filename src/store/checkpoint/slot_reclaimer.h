#pragma once

#include "base/byte_range.h"
#include "base/status.h"
#include "base/task.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Frees the space of ReplicaMetadata::unfreed, in steps between which checkpoints run.
class SlotReclaimer {
 public:
  explicit SlotReclaimer(const ReplicaParts& parts);
  SlotReclaimer(const SlotReclaimer&) = delete;

  // Call before the checkpoint that has deferred the punches of `range` is installed.
  void AddDeferredRange(ByteRange range);
  // Starts freeing, if the durable metadata lists any block.
  void ScheduleFreeing();
  // Call before the head is frozen. Requires the image's lock.
  Task<Status> FreeAllBlocks();

 private:
  Task<Status> RunFreeing();
  // Requires the image's lock.
  Task<Status> FreeNextBlocks();

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  // The rest of this pass, and what was deferred since it began.
  ByteRange freeing_range_;
  ByteRange next_freeing_range_;
  bool is_freeing_ = false;
};

}  // namespace cleat
