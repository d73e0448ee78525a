#include "store/damage_tracker.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/blocks.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_index.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_owner.h"

namespace cleat {

DamageTracker::DamageTracker(const ReplicaParts& parts, DamageState& state)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      records_(parts.records),
      state_(state) {}

void DamageTracker::RecoverDamage() {
  std::vector<ByteRange> damaged;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    // Its identity is intact, so it stays in the log, and its blocks are repaired like any others.
    if (record->IsDamaged()) damaged.push_back(record->header.range);
  });
  if (!damaged.empty()) CLEAT_COVER("store_recovered_damaged_record");
  state_.damage = metadata_.GetDurable().damage;
  AddDamage(damaged);
}

void DamageTracker::ReplaceDamage(std::span<const ByteRange> examined,
                                  std::span<const ByteRange> damaged) {
  if (damaged.empty() && state_.damage.IsEmpty()) return;
  RangeSet damage = state_.damage;
  for (const ByteRange range : examined) damage.Erase(range);
  bool has_new_damage = false;
  for (const ByteRange range : damaged) {
    has_new_damage |= !state_.damage.Contains(WidenToBlocks(range));
    damage.Insert(WidenToBlocks(range));
  }
  damage.Coarsen(kMaxDamagedRanges);
  if (damage == state_.damage) return;
  if (state_.damage.IsEmpty()) {
    spdlog::warn("the replica of chunk {} is damaged or unreadable at offset {}",
                 metadata_.GetChunk(), damage.GetRanges().front().offset);
  }
  if (damage.IsEmpty()) has_bad_sector_ = false;
  metadata_.GetNext().damage = state_.damage = std::move(damage);
  state_.damage_discovery_count += has_new_damage ? 1 : 0;
  if (!std::exchange(is_saving_damage_, true)) std::ignore = owner_.Detach(SaveDamage());
}

void DamageTracker::AddDamage(std::span<const ByteRange> damaged) { ReplaceDamage({}, damaged); }

Status DamageTracker::CheckRead(std::span<const ByteRange> damaged) {
  if (damaged.empty()) return {};
  // A failed sync may have undone writes under this read. That is a failed disk, not a bad block.
  CLEAT_RETURN_IF_ERROR(metadata_.CheckUsable());
  CLEAT_COVER("store_read_found_corruption");
  AddDamage(damaged);
  return {StatusCode::kCorruptData, "chunk {} is damaged at offset {}", metadata_.GetChunk(),
          damaged.front().offset};
}

// The waiters run from here, and not inside the operation that found the damage.
Task<Status> DamageTracker::SaveDamage() {
  Status status;
  do {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    damage_changed_.NotifyAll();
    status = co_await metadata_.SaveNext(/*is_requested=*/false);
  } while (status.ok() && metadata_.GetDurable().damage != metadata_.GetNext().damage);
  is_saving_damage_ = false;
  damage_changed_.NotifyAll();
  co_return status;
}

LogRuns DamageTracker::ListDamagedRecords() const {
  LogRuns runs;
  records_.ForEachLive([&](const std::shared_ptr<LoggedRecord>& record) {
    const RecordHeader& header = record->header;
    if (record->is_durable && (record->IsDamaged() || record->has_failed_read))
      AppendRun(runs, {header.seq, header.seq, header.epoch});
  });
  return runs;
}

Task<Status> DamageTracker::ReplaceDamagedRecord(Record record) {
  return owner_.Detach(LogReplacement(std::move(record)));
}

// Recovery may find both entries, and prefers the intact one.
Task<Status> DamageTracker::LogReplacement(Record record) {
  CLEAT_CO_RETURN_IF_ERROR(metadata_.CheckUsable());
  const RecordHeader& header = record.header;
  const std::shared_ptr<LoggedRecord> logged = records_.FindLive(header.epoch, header.seq);
  if (!logged || !logged->entry || !logged->is_durable || logged->header != header ||
      record.is_payload_lost) {
    co_return Status(StatusCode::kConflict, "record {} replaces none in the log", header.seq);
  }
  auto entry = MakeRecordEntry(metadata_.GetImageId(), record);
  const Promise<Status> appended;
  context_.log.AppendRecord(
      {.entry = entry, .is_requested = false, .on_completion = [appended](const Status& status) {
         appended.Set(status);
       }});
  CLEAT_CO_RETURN_IF_ERROR(co_await appended.GetTask());
  CLEAT_COVER("store_replaced_damaged_record");
  if (records_.GetLive(header.seq) == logged) std::swap(logged->entry, entry);
  logged->has_failed_read = false;
  context_.log.Release(*entry);
  co_return Status();
}

bool DamageTracker::AddScanError() { return scan_errors_.AddError(context_.images.clock.Now()); }

bool DamageTracker::AddExportError() {
  has_bad_sector_ |= AddScanError();
  return has_bad_sector_;
}

void DamageTracker::MarkImageUnusable(const Status& cause) {
  spdlog::error("the image of chunk {} is unusable: {}", metadata_.GetChunk(), cause);
  state_.is_damaged = true;
}

void DamageTracker::Retire(const Status& cause) {
  CLEAT_COVER("store_retired_damaged_replica");
  spdlog::error("the replica of chunk {} is unusable, and is kept until it is replaced: {}",
                metadata_.GetChunk(), cause);
  state_.is_damaged = is_retired_ = true;
}

}  // namespace cleat
