#pragma once

#include <optional>

#include "store/replica/capacity_claims.h"
#include "store/replica/replica_context.h"
#include "store/store.h"

namespace cleat {

// Decides whether a store accepts a record, by the space in its log and on its disk. Store
// documents the methods.
class AdmissionControl {
 public:
  explicit AdmissionControl(ReplicaContext& context)
      : log_(context.log),
        images_(context.images),
        scheduler_(context.scheduler),
        totals_(context.totals),
        metadata_charge_(context.metadata_charge) {}

  Status CheckCapacity(uint64_t payload_bytes, bool extends_prefix) const;
  Status RequestCapacity(ChunkId chunk, uint64_t payload_bytes, bool extends_prefix,
                         LogPriority priority);
  bool HasReserveFor(uint64_t payload_bytes) const;
  bool IsLowOnSpace() const;
  bool IsOutOfSpace() const { return scheduler_.LacksSpace() && IsLowOnSpace(); }
  SpaceShortage GetSpaceShortage() const;
  uint64_t GetLowSpaceBytes() const { return low_space_bytes_; }
  uint64_t GetAvailableBytes() const;

 private:
  uint64_t GetRecordCharge(uint64_t payload_bytes) const {
    return log_.GetLimits().GetCharge(payload_bytes + sizeof(RecordDescriptor));
  }
  // As CheckCapacity, with `claimed_bytes` left free.
  Status CheckCapacityBeside(uint64_t claimed_bytes, uint64_t payload_bytes,
                             bool extends_prefix) const;
  // See LogPriority.
  Status RequestHeadroom(VolumeId volume, LogPriority priority, Instant now);

  const Log& log_;
  ImageContext& images_;
  CheckpointScheduler& scheduler_;
  const RecordTotals& totals_;
  const uint64_t& metadata_charge_;
  CapacityClaims claims_;
  Instant sharing_end_time_ = Instant::min();
  mutable std::optional<Instant> space_sample_time_;
  mutable uint64_t space_sample_written_bytes_ = 0;
  mutable uint64_t low_space_bytes_ = log_.GetLimits().capacity_bytes;
  mutable uint64_t available_bytes_ = UINT64_MAX;
};

}  // namespace cleat
