#include "store/replica/admission_control.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// A low disk must still take the 32 MiB of writes that a mount has accepted, however small its log.
constexpr uint64_t kMinLowSpaceBytes = 48 * kMiB;
// After a volume below its share of the log has lacked space, the others keep to theirs this long.
constexpr Duration kSharingDuration = 10s;

}  // namespace

Status AdmissionControl::CheckCapacity(uint64_t payload_bytes, bool extends_prefix) const {
  return CheckCapacityBeside(0, payload_bytes, extends_prefix);
}

Status AdmissionControl::RequestCapacity(ChunkId chunk, uint64_t payload_bytes, bool extends_prefix,
                                         LogPriority priority) {
  const Instant now = images_.clock.Now();
  const uint64_t charge = GetRecordCharge(payload_bytes);
  const uint64_t claimed_bytes =
      payload_bytes == 0 ? 0 : claims_.GetClaimedBytes(chunk, charge, now);
  Status status = CheckCapacityBeside(claimed_bytes, payload_bytes, extends_prefix);
  if (status.ok()) claims_.RecordAdmission(chunk, charge);
  if (status.code() == StatusCode::kUnavailable) {
    claims_.RecordRefusal(chunk, charge, now);
    if (log_.GetLiveBytes() + charge > log_.GetLimits().admission_limit_bytes)
      scheduler_.FreeLogSpace();
  }
  Status headroom = RequestHeadroom(chunk.volume, priority, now);
  return status.ok() && headroom.code() == StatusCode::kUnavailable ? headroom : status;
}

Status AdmissionControl::RequestHeadroom(VolumeId volume, LogPriority priority, Instant now) {
  const LogLimits& limits = log_.GetLimits();
  const uint64_t headroom_bytes = limits.max_payload_bytes / 2;
  if (priority == LogPriority::kRequired ||
      (priority == LogPriority::kForeground && now >= sharing_end_time_)) {
    return {};
  }
  Status status = CheckCapacity(headroom_bytes, /*extends_prefix=*/true);
  if (status.ok()) return status;
  // Without new records, the waiting checkpoints would not become due.
  if (log_.GetLiveBytes() + GetRecordCharge(headroom_bytes) > limits.admission_limit_bytes) {
    scheduler_.FreeLogSpace();
  }
  const auto& charges = totals_.volume_charges;
  const auto own = charges.find(volume);
  const uint64_t shared_bytes = limits.admission_limit_bytes - GetRecordCharge(headroom_bytes);
  if (own != charges.end() &&
      (charges.size() == 1 || own->second >= shared_bytes / charges.size())) {
    return charges.size() == 1 && priority == LogPriority::kForeground ? Status() : status;
  }
  if (priority == LogPriority::kForeground) return {};
  status = CheckCapacity(headroom_bytes / 4, /*extends_prefix=*/true);
  if (!status.ok()) sharing_end_time_ = now + kSharingDuration;
  return status;
}

Status AdmissionControl::CheckCapacityBeside(uint64_t claimed_bytes, uint64_t payload_bytes,
                                             bool extends_prefix) const {
  const LogLimits& limits = log_.GetLimits();
  CLEAT_RETURN_IF_ERROR(log_.GetFailure());
  CLEAT_RETURN_IF_ERROR(limits.CheckPayloadBytes(payload_bytes));
  const uint64_t charge = GetRecordCharge(payload_bytes);
  // Records without a payload get further, so that a discard can free a full disk.
  uint64_t extra_bytes =
      payload_bytes == 0 ? (IsLowOnSpace() ? 3 : 1) * (limits.capacity_bytes / 32) : 0;
  // The added block covers the record's descriptor, and the other entries that stay in the log.
  const uint64_t permanent_bytes = metadata_charge_ + kBlockBytes;
  if (permanent_bytes > limits.GetMaxMetadataCharge()) {
    extra_bytes = std::max(extra_bytes, std::min(permanent_bytes - limits.GetMaxMetadataCharge(),
                                                 limits.GetMaxMetadataExcess() + kBlockBytes));
  }
  if (log_.GetLiveBytes() + charge > limits.admission_limit_bytes + extra_bytes) {
    CLEAT_COVER("store_log_full");
    if (IsOutOfSpace()) return {StatusCode::kNoSpace, "the disk is full"};
    return {StatusCode::kUnavailable, "the log is full"};
  }
  // With no checkpoint to wait for, a small record may be what lets others be checkpointed.
  const bool may_wait = scheduler_.HasWork() ||
                        (payload_bytes > kMaxSmallPayloadBytes && totals_.unstable_bytes != 0);
  if (claimed_bytes != 0 && may_wait &&
      log_.GetLiveBytes() + charge + claimed_bytes > limits.admission_limit_bytes) {
    CLEAT_COVER("store_kept_space_for_larger_record");
    return {StatusCode::kUnavailable, "a larger record is waiting for log space"};
  }
  if (!extends_prefix &&
      totals_.unstable_bytes + charge + claimed_bytes > limits.gap_admission_limit_bytes) {
    return {StatusCode::kUnavailable, "the log holds {} bytes that cannot be checkpointed yet",
            totals_.unstable_bytes};
  }
  // Bulk records cannot take the whole queue from small ones.
  const uint64_t small_bytes =
      payload_bytes <= kMaxSmallPayloadBytes ? limits.max_queued_bytes / 4 : 0;
  if (log_.GetQueuedBytes() + payload_bytes > limits.max_queued_bytes + small_bytes) {
    return {StatusCode::kUnavailable, "{} bytes are waiting for the disk", log_.GetQueuedBytes()};
  }
  return {};
}

bool AdmissionControl::HasReserveFor(uint64_t payload_bytes) const {
  const LogLimits& limits = log_.GetLimits();
  // Copy-forward leaves up to 1/32 of the log unreclaimed. A full disk keeps as much for discards.
  const uint64_t kept_bytes =
      (payload_bytes != 0 && IsLowOnSpace() ? 2 : 1) * (limits.capacity_bytes / 32);
  return log_.GetLiveBytes() + GetRecordCharge(payload_bytes) + kept_bytes <=
         limits.record_limit_bytes;
}

SpaceShortage AdmissionControl::GetSpaceShortage() const {
  if (!IsLowOnSpace()) return SpaceShortage::kNone;
  const LogLimits& limits = log_.GetLimits();
  // Of the 24/256 that records without a payload may use, catch-up can take 16/256 for payloads.
  const auto exceeds = [&](uint64_t numerator) {
    return IsOutOfSpace() && log_.GetLiveBytes() > limits.admission_limit_bytes +
                                                       numerator * (limits.capacity_bytes / 256);
  };
  if (exceeds(23)) return SpaceShortage::kRefusesFences;
  if (exceeds(22)) return SpaceShortage::kRefusesDiscards;
  return exceeds(20) ? SpaceShortage::kRefusesSmallDiscards : SpaceShortage::kLowOnSpace;
}

bool AdmissionControl::IsLowOnSpace() const {
  const uint64_t available_bytes = GetAvailableBytes();  // Also updates `low_space_bytes_`.
  return available_bytes < low_space_bytes_;
}

uint64_t AdmissionControl::GetAvailableBytes() const {
  const Instant now = images_.clock.Now();
  const uint64_t capacity_bytes = log_.GetLimits().capacity_bytes;
  if (!space_sample_time_ || now - *space_sample_time_ >= kSpaceSampleLifetime ||
      images_.written_bytes - space_sample_written_bytes_ >= capacity_bytes / 16) {
    const Result<DiskSpace> space = images_.disk.GetSpace();
    if (space.ok()) {
      low_space_bytes_ =
          std::max(capacity_bytes, std::min(kMinLowSpaceBytes, space->total_bytes / 6));
      available_bytes_ = space->available_bytes;
    }
    space_sample_written_bytes_ = images_.written_bytes;
    space_sample_time_ = now;
  }
  return available_bytes_;
}

}  // namespace cleat
