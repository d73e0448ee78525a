#pragma once

#include <cstdint>
#include <memory>

#include "base/status.h"
#include "base/task.h"

namespace cleat {

// What the CheckpointScheduler needs of a replica.
class CheckpointSource {
 public:
  enum class Need : uint8_t { kNone, kRetained, kEventual, kUrgent };

  virtual ~CheckpointSource() = default;

  // The result keeps the replica alive.
  virtual std::shared_ptr<CheckpointSource> GetSharedPointer() = 0;
  virtual uint64_t GetImageId() const = 0;
  // kRetained: only a peer's retention keeps records from being checkpointed.
  virtual Need GetCheckpointNeed() const = 0;
  // The log space that its records take.
  virtual uint64_t GetLogCharge() const = 0;
  // Whether its checkpoint ends at the cut of a snapshot (Y1).
  virtual bool IsAtCut() const = 0;
  // Makes the retained records urgent.
  virtual void OverrideRetention() = 0;
  // Makes the records through its last discard urgent, retained or not.
  virtual void RequireDiscards() = 0;
  // Checkpoints records of about `max_charge`. An error means that it should be retried later. A
  // retry also covers every discard, which may free the space that it lacks.
  virtual Task<Status> RunCheckpoint(uint64_t max_charge, bool is_retry) = 0;

 private:
  friend class CheckpointScheduler;

  Need need_ = Need::kNone;  // As the scheduler last saw it.
  bool is_waiting_ = false;
  bool is_urgent_ = false;
  bool is_running_ = false;
  std::shared_ptr<void> urgency_;  // Held while its need is urgent.
};

}  // namespace cleat
