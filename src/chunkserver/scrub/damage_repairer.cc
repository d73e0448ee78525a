#include "chunkserver/scrub/damage_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/blocks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// A failure that leaves a source untried takes precedence.
void KeepWorseFailure(Status& failure, const Status& status) {
  const bool is_replaceable = failure.ok() || failure.code() == StatusCode::kCorruptData;
  if (!status.ok() && (is_replaceable || !LacksSource(status))) failure = status;
}

}  // namespace

DamageRepairer::DamageRepairer(Replica& replica, const ReplicaGroup& group, MemberAccess& members,
                               BlockRepairer& blocks)
    : replica_(replica), group_(group), members_(members), blocks_(blocks) {
  for (size_t index = 1; index < kReplicaCount; ++index) {
    has_reported_damage_[index] = group.GetVoters()[index - 1]->GetStatus().HasDamagedBlocks();
  }
}

proto::DamageLevel DamageRepairer::GetDamageLevel() const {
  proto::DamageLevel level = proto::NO_DAMAGE;
  if (replica_.HasDamagedImage()) {
    level = std::max(levels_[0], found_levels_[0]);
    if (level == proto::NO_DAMAGE ||
        classified_discovery_count_ != replica_.GetState().damage_discovery_count)
      level = std::max(level, proto::UNEXAMINED_DAMAGE);
  }
  for (size_t index = 1; index < kReplicaCount; ++index) {
    if (members_.IsAvailable(index)) level = std::max(level, levels_[index]);
  }
  return level;
}

Task<Status> DamageRepairer::RepairLocal(ByteRange range) {
  for (range = WidenToBlocks(range); !range.empty();) {
    CLEAT_CO_ASSIGN_OR_RETURN(const bool was_damaged, co_await RepairStep(0, range));
    if (was_damaged) break;
  }
  co_return Status();
}

void DamageRepairer::HandleDamagedVoter(size_t voter_index) {
  has_reported_damage_[voter_index + 1] = true;
  ScheduleRepairs();
}

bool DamageRepairer::HasKnownDamage(size_t index) const {
  return index == 0 ? replica_.HasDamagedImage() : has_reported_damage_[index];
}

void DamageRepairer::ScheduleRepairs() {
  if (!repairs_.IsRunning()) repairs_ = RunRepairs();
}

Task<> DamageRepairer::RunRepairs() {
  ShardContext& context = replica_.GetContext();
  const auto has_damage = [this] {
    return HasKnownDamage(0) || HasKnownDamage(1) || HasKnownDamage(2);
  };
  // A change of these may let a failed repair succeed, or adds another.
  const auto get_conditions = [this] {
    return std::tuple(replica_.GetState().damage_discovery_count, has_reported_damage_,
                      members_.IsAvailable(1), members_.IsAvailable(2));
  };
  if (has_damage()) co_await context.runtime.executor.Yield();
  for (Duration delay = kSharedRetryDelay; has_damage();) {
    const auto conditions = get_conditions();
    const Instant start_time = context.Now();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const uint64_t discovery_count = replica_.GetState().damage_discovery_count;
      found_levels_[index] = proto::NO_DAMAGE;
      const Status status = HasKnownDamage(index) ? co_await RepairKnownDamage(index) : Status();
      const proto::DamageLevel level = ClassifyRepair(index, status);
      if (index == 0) classified_discovery_count_ = discovery_count;
      if (std::exchange(levels_[index], level) == level) continue;
      if (level != proto::NO_DAMAGE)
        spdlog::error("a replica of chunk {} stays damaged: {}", replica_.GetChunk(), status);
      context.events.on_report_changed();
    }
    // Much damage with no good copy must not keep the disks busy.
    const Instant retry_time = context.Now() + std::max(delay, 4 * (context.Now() - start_time));
    while (has_damage() && context.Now() < retry_time) {
      co_await Sleep(context.runtime.clock, kSharedRetryDelay);
      if (get_conditions() != conditions) break;
    }
    delay = std::min(2 * delay, kMaxRepairRetryDelay);
  }
  found_levels_ = {};
  if (std::ranges::max(std::exchange(levels_, {})) != proto::NO_DAMAGE) {
    context.events.on_report_changed();
  }
}

proto::DamageLevel DamageRepairer::ClassifyRepair(size_t index, const Status& status) const {
  if (status.ok() || !members_.IsAvailable(index)) return proto::NO_DAMAGE;
  const proto::DamageLevel level = found_levels_[index];
  if (level != proto::NO_DAMAGE && level != proto::UNEXAMINED_DAMAGE) return level;
  // A transient failure does not show that a good copy has appeared.
  return std::max(levels_[index], proto::UNEXAMINED_DAMAGE);
}

Task<Status> DamageRepairer::RepairBlocks(size_t index, RangeDigest damage) {
  const BlockRepairer::Repair repair = co_await blocks_.RepairBlocks(index, std::move(damage));
  if (repair.status.ok()) co_return Status();
  proto::DamageLevel level = proto::DAMAGE_WITH_GOOD_COPY;
  if (!repair.without_source.IsEmpty()) {
    level = LacksSource(repair.status) ? proto::UNREPAIRABLE_DAMAGE : proto::UNEXAMINED_DAMAGE;
  }
  found_levels_[index] = std::max(found_levels_[index], level);
  co_return repair.status;
}

Task<Status> DamageRepairer::RepairKnownDamage(size_t index) {
  const uint64_t discovery_count = replica_.GetState().damage_discovery_count;
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges,
                            co_await members_.ListDamage(index));
  Status failure;
  for (ByteRange range : ranges) {
    // These come first, because only a digest of the present contents clears known damage.
    KeepWorseFailure(failure, co_await RepairSnapshots(index, range));
    while (!range.empty()) {
      const ByteRange rest = range;
      const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
      const Status status = (co_await RepairStep(index, range)).status();
      KeepWorseFailure(failure, status);
      if (range == rest) co_return status;
    }
  }
  if (index == 0 && (failure.ok() || LacksSource(failure))) {
    exhausted_discovery_count_ = discovery_count;
    has_absent_source_ = failure.code() == StatusCode::kNotFound;
  }
  // A voter that still has damage reports it again.
  if (failure.ok()) has_reported_damage_[index] = false;
  co_return failure;
}

Task<Status> DamageRepairer::RepairSnapshots(size_t index, ByteRange range) {
  Status failure;
  for (const SnapshotSelector snapshot : members_.ListSnapshots()) {
    const Status status = co_await RepairSnapshot(index, {snapshot.id}, range);
    if (!members_.IsDeleted({snapshot.id})) KeepWorseFailure(failure, status);
  }
  co_return failure;
}

Task<Status> DamageRepairer::RepairSnapshot(size_t index, SnapshotSelector snapshot,
                                            ByteRange range) {
  Status failure;
  while (!range.empty()) {
    const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
    const Semaphore::Permit hold = co_await members_.HoldCheckpoints(snapshot);
    CLEAT_CO_ASSIGN_OR_RETURN(const RangeDigest digest,
                              co_await members_.ComputeDigest(index, range, kRepairStepBytes));
    range = ByteRange::FromBounds(digest.range.end(), range.end());
    if (digest.corrupt_ranges.empty()) continue;
    KeepWorseFailure(failure, co_await RepairBlocks(index, digest));
  }
  co_return failure;
}

void DamageRepairer::CheckpointDamage() {
  if (!damage_checkpoint_.IsRunning()) damage_checkpoint_ = RepairRecordsAndCheckpoint();
}

Task<> DamageRepairer::RepairRecordsAndCheckpoint() {
  if (co_await RepairRecords(replica_.GetState().damage.GetRanges())) co_return;
  std::ignore = replica_.GetCheckpointer().CheckpointNow();
}

Task<bool> DamageRepairer::RepairRecords(std::vector<ByteRange> ranges) {
  StoredReplica& stored = replica_.GetStored();
  bool has_replaced = false;
  for (const LogRun& run : stored.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const std::optional<RecordHeader> header = stored.GetRecordLog().FindHeader(run.epoch, seq);
      const auto overlaps = [&](ByteRange range) { return range.Overlaps(header->range); };
      if (!header || std::ranges::none_of(ranges, overlaps)) continue;
      const Result<Record> local = co_await stored.GetRecordLog().ReadRecord(run.epoch, seq);
      if (local.status().code() != StatusCode::kCorruptData) continue;
      for (size_t index = 0; index < kReplicaCount - 1; ++index) {
        if (!(co_await ReplaceRecord(*header, group_.GetVoters()[index])).ok()) continue;
        has_replaced = true;
        break;
      }
    }
  }
  co_return has_replaced;
}

// A record is fetched by its identity, so the voter need not be in sync.
Task<Status> DamageRepairer::ReplaceRecord(RecordHeader header, ReplicaGroup::Link voter) {
  ShardContext& context = replica_.GetContext();
  if (!voter->HasStarted() || !voter->IsResponsive(context.Now()))
    co_return Status(StatusCode::kUnavailable);
  const LogRun run{header.seq, header.seq, header.epoch};
  CLEAT_CO_ASSIGN_OR_RETURN(const Packet<Empty> response,
                            co_await context.rpc.Call(voter->GetChannel(Lane::kRepair), kFetch,
                                                      {.body = voter->GetAddress(),
                                                       .trailer = Buffer::CopyFrom(ViewBytes(run))},
                                                      kStallTimeout));
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Record> records, DecodeRecords(response));
  if (!context.store.HasReserveFor(header.GetPayloadBytes()))
    co_return Status(StatusCode::kUnavailable);
  co_return co_await replica_.GetStored().GetDamageTracker().ReplaceDamagedRecord(
      std::move(records.front()));
}

Task<Result<bool>> DamageRepairer::RepairStep(size_t index, ByteRange& range) {
  const Semaphore::Permit hold = co_await members_.HoldCheckpoints();
  CLEAT_CO_ASSIGN_OR_RETURN(RangeDigest digest,
                            co_await members_.ComputeDigest(index, range, kRepairStepBytes));
  // Also for a voter's damage, because the local replica checkpoints to be its source.
  if (!digest.corrupt_ranges.empty() && co_await RepairRecords(digest.corrupt_ranges)) {
    CLEAT_CO_ASSIGN_OR_RETURN(digest,
                              co_await members_.ComputeDigest(index, range, kRepairStepBytes));
  }
  range = ByteRange::FromBounds(digest.range.end(), range.end());
  if (digest.corrupt_ranges.empty()) co_return false;
  CLEAT_CO_RETURN_IF_ERROR(co_await RepairBlocks(index, digest));
  spdlog::error("a replica of chunk {} was damaged at offset {}, and has been repaired",
                replica_.GetChunk(), digest.corrupt_ranges.front().offset);
  co_return true;
}

}  // namespace cleat
