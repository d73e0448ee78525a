#pragma once

#include <array>
#include <optional>

#include "chunkserver/scrub/block_repairer.h"

namespace cleat {

// Tracks which of a serving primary's replicas have known damage, and repairs it (V1, V2). Indexes
// are those of MemberAccess.
class DamageRepairer {
 public:
  DamageRepairer(Replica& replica, const ReplicaGroup& group, MemberAccess& members,
                 BlockRepairer& blocks);

  // Of the local replica's damage, and of a voter's that could not be repaired.
  proto::DamageLevel GetDamageLevel() const;
  // Whether every voter that is in sync has been found to lack the local replica's damaged blocks.
  bool HasExhaustedSources() const {
    return exhausted_discovery_count_ == replica_.GetState().damage_discovery_count;
  }
  // Whether, besides, no other voter may have them.
  bool LacksGoodCopy() const { return HasExhaustedSources() && !has_absent_source_; }

  // Repairs the first damaged blocks of the local replica in `range`. Fails as
  // BlockRepairer::Repair::status.
  Task<Status> RepairLocal(ByteRange range);
  // Repairs the damage that the replicas know of, in the background, until none is left (V2).
  void ScheduleRepairs();
  // Checkpoints the local replica in the background, once its damaged records have been fetched.
  void CheckpointDamage();
  // `voter_index` is into ReplicaGroup::GetVoters.
  void HandleDamagedVoter(size_t voter_index);

 private:
  bool HasKnownDamage(size_t index) const;
  Task<> RunRepairs();
  // Replaces the local records in `ranges` whose payload is damaged, as far as a voter has them. A
  // checkpoint would damage whole blocks, of which no replica may then have a good copy. Returns
  // whether it replaced any.
  Task<bool> RepairRecords(std::vector<ByteRange> ranges);
  Task<Status> ReplaceRecord(RecordHeader header, ReplicaGroup::Link voter);
  Task<> RepairRecordsAndCheckpoint();
  Task<Status> RepairKnownDamage(size_t index);
  // Raises `found_levels_` if it fails.
  Task<Status> RepairBlocks(size_t index, RangeDigest damage);
  // Returns the level after an attempt to repair all known damage of the replica.
  proto::DamageLevel ClassifyRepair(size_t index, const Status& status) const;
  // Examines the beginning of `range` and removes it from `range`, and repairs its damaged blocks.
  // Returns whether there was any. Fails as RepairLocal.
  Task<Result<bool>> RepairStep(size_t index, ByteRange& range);
  // Repairs `range` in each snapshot. Fails as RepairLocal.
  Task<Status> RepairSnapshots(size_t index, ByteRange range);
  Task<Status> RepairSnapshot(size_t index, SnapshotSelector snapshot, ByteRange range);

  Replica& replica_;
  const ReplicaGroup& group_;
  MemberAccess& members_;
  BlockRepairer& blocks_;
  std::array<bool, kReplicaCount> has_reported_damage_{};
  std::array<proto::DamageLevel, kReplicaCount> levels_{};        // After the last attempt.
  std::array<proto::DamageLevel, kReplicaCount> found_levels_{};  // In the current attempt.
  std::optional<uint64_t> exhausted_discovery_count_;
  bool has_absent_source_ = false;           // As of that count.
  uint64_t classified_discovery_count_ = 0;  // At the start of the attempt of `levels_[0]`.
  Task<> repairs_;
  Task<> damage_checkpoint_;
};

}  // namespace cleat
