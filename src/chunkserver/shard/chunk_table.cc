#include "chunkserver/shard/chunk_table.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// A shorter wait for `copy_rate` is usual in a rebuild, and must not hide a stalled copy.
constexpr Duration kMinReportedCopyDelay = 1s;

void AddCopyReport(Replica& replica, ShardReport& report) {
  const std::optional<CopyProgress>& copy = replica.GetState().copy;
  const CopyRounds& rounds = replica.GetCopyRounds();
  if (rounds.GetRoundCount() == 0 || (!copy && !rounds.IsDiverging())) return;
  report.copies.push_back({replica.GetChunk(), rounds, copy ? copy->next_offset : kChunkBytes,
                           replica.GetContext().copy_rate.IsDelayAbove(kMinReportedCopyDelay)});
}

}  // namespace

Status ChunkTable::ApplyAssignment(AssignmentUpdate update) {
  if (update.version < applied_version_) {
    return {StatusCode::kConflict, "assignment version {} is below the applied version {}",
            update.version, applied_version_};
  }
  if (is_stopped_) return {};
  if (update.is_complete) {
    if (!first_version_) first_version_ = update.version;
    std::set<ChunkId> assigned;
    for (const ChunkAssignment& assignment : update.assigned) assigned.insert(assignment.chunk);
    for (const auto& [id, entry] : entries_) {
      if (!assigned.contains(id)) update.unassigned.push_back(id);
    }
  }
  for (const ChunkId id : update.unassigned) Unassign(id);
  bool has_created = false;
  for (ChunkAssignment& assignment : update.assigned) has_created |= Assign(std::move(assignment));
  std::erase_if(update.deletions, [&](const auto& deletion) { return !IsDeletable(deletion); });

  // The version becomes durable after the creations and before the deletions, so a replica that it
  // covers and that is absent has been lost or deleted, and no older assignment can bring it back.
  if (has_created || !update.deletions.empty()) {
    version_writes_.Add(StoreVersion(update.version));
  }
  for (const ReplicaDeletion& deletion : update.deletions) {
    if (!IsDeletable(deletion)) continue;  // Listed twice.
    CLEAT_COVER("replica_deleted");
    last_granted_epochs_.erase(deletion.chunk);
    std::ignore = context_.store.DeleteReplica(deletion.chunk);
  }
  applied_version_ = update.version;
  context_.lease_expiry = update.lease_expiry;
  context_.restore_version = update.restore_version;
  context_.lost_replicas = {update.lost_replicas.begin(), update.lost_replicas.end()};
  context_.detached_replicas = {update.detached_replicas.begin(), update.detached_replicas.end()};
  context_.extra_copy_rate_percent = update.extra_copy_rate_percent;
  context_.rpc.AddRevocations(update.revoked_credentials);
  for (WitnessResponse& response : update.witness_responses) {
    const Chunk* chunk = FindChunk(response.chunk);
    Primary* primary = chunk != nullptr ? chunk->GetPrimary() : nullptr;
    if (primary != nullptr && primary->GetEpoch() == response.epoch) {
      primary->HandleWitnessReport(std::move(response.report));
    }
  }
  return {};
}

ShardReport ChunkTable::BuildReport() {
  ShardReport report{.store = context_.store.GetStats(),
                     .has_unconfirmed_replicas = HasUnconfirmedReplicas(),
                     .is_low_on_space = context_.store.IsLowOnSpace()};
  // The replicas are not lost: they serve again if the disk works after a restart.
  if (is_stopped_) return report;
  // A restore activates the replicas again, which must not undo their confirmation.
  context_.options.has_unconfirmed_replicas = report.has_unconfirmed_replicas;
  const auto add_replica = [&](ChunkId id, const ReplicaState& state, ReplicaCondition condition) {
    report.replicas.push_back({id, state.replica_id, condition, state.sealed_epoch,
                               state.allocated_bytes + state.layer_table_bytes});
  };
  for (auto& [id, entry] : entries_) {
    if (entry.creation.IsRunning()) {
      // No Primary exists yet that would release the epoch of a hung disk.
      if (entry.assignment.grant && report.store.log_write_latency >= kCheckpointStallTimeout) {
        last_granted_epochs_[id] = entry.assignment.epoch;
        report.primaries.push_back({id, entry.assignment.epoch, PrimaryPhase::kReleased});
      }
      continue;
    }
    if (entry.chunk && entry.chunk->GetReplica().GetState().is_damaged) {
      spdlog::error("the replica of chunk {} is damaged beyond repair", id);
      Deactivate(entry);
    }
    if (entry.chunk) {
      add_replica(id, entry.chunk->GetReplica().GetState(), ReplicaCondition::kAssigned);
      AddCopyReport(entry.chunk->GetReplica(), report);
      if (entry.chunk->GetReplica().HasDamagedImage()) report.damaged_chunks.push_back(id);
    } else {
      add_replica(id, {.replica_id = entry.assignment.replica_id}, ReplicaCondition::kLost);
    }
    if (const Primary* primary = entry.chunk ? entry.chunk->GetPrimary() : nullptr) {
      report.primaries.push_back(primary->BuildReport());
    } else if (entry.assignment.grant) {
      report.primaries.push_back({id, entry.assignment.epoch, PrimaryPhase::kReleased});
    } else if (entry.assignment.successor) {
      report.primaries.push_back({id, entry.assignment.epoch - 1, PrimaryPhase::kReleased});
    }
  }
  for (const ChunkId id : context_.store.ListReplicas()) {
    const std::shared_ptr<StoredReplica> stored =
        entries_.contains(id) ? nullptr : context_.store.FindReplica(id);
    if (stored) add_replica(id, stored->GetState(), ReplicaCondition::kUnassigned);
  }
  // The log of a hung disk may be idle.
  if (context_.is_disk_stalled) {
    report.store.log_write_latency = std::max(report.store.log_write_latency, kDiskStallTimeout);
  }
  return report;
}

ShardMetrics ChunkTable::CollectMetrics() const {
  ShardMetrics metrics{.counters = context_.metrics,
                       .store = context_.store.GetStats(),
                       .has_lease = context_.Now() < context_.lease_expiry,
                       .is_low_on_space = context_.store.IsLowOnSpace(),
                       .replica_count = active_chunks_.size(),
                       .volumes = context_.volumes.CollectMetrics(context_.Now())};
  for (const auto& [id, entry] : entries_) {
    const Primary* primary = entry.chunk ? entry.chunk->GetPrimary() : nullptr;
    if (primary != nullptr) primary->AddMetrics(metrics);
  }
  return metrics;
}

void ChunkTable::HandleDiskFailure(const Status& status) {
  is_stopped_ = true;
  for (auto& [id, entry] : entries_) {
    entry.creation = {};
    Deactivate(entry);
  }
  context_.events.on_disk_failure(status);
}

// The next report lists a replica with a damaged image as lost.
Task<> ChunkTable::RunFileChecks() {
  Status status;
  while (status.ok()) {
    co_await Sleep(context_.runtime.clock, kStateRefreshInterval);
    status = co_await context_.store.CheckFiles();
  }
  HandleDiskFailure(status);
}

// Local, because the scrubs of a chunk pause while one of its members is absent.
Task<> ChunkTable::RunDiskScrubs() {
  const Duration interval = context_.options.GetDiskScrubDelay();
  const double max_unused_bytes = std::chrono::duration<double>(interval).count() *
                                  static_cast<double>(context_.options.scrub_bytes_per_second);
  for (Duration delay = interval; !is_stopped_;) {
    co_await Sleep(context_.runtime.clock, delay);
    const Status status = co_await context_.store.Scrub(
        static_cast<uint64_t>(std::min<double>(max_unused_bytes, kTiB)));
    delay = status.ok() ? interval : std::min<Duration>(interval, 10 * kScrubRetryDelay);
  }
}

Chunk* ChunkTable::FindChunk(ChunkId id) const {
  const auto entry = active_chunks_.find(id);
  return entry == active_chunks_.end() ? nullptr : entry->second;
}

bool ChunkTable::IsAboutToServe(ChunkId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.assignment.grant &&
         entry->second.creation.IsRunning();
}

const Endpoint* ChunkTable::FindPrimaryEndpoint(ChunkId id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return nullptr;
  const std::optional<Endpoint>& endpoint = entry->second.assignment.primary_endpoint;
  return endpoint ? &*endpoint : nullptr;
}

bool ChunkTable::Assign(ChunkAssignment assignment) {
  const ChunkId id = assignment.chunk;
  if (const auto existing = entries_.find(id); existing != entries_.end()) {
    Entry& entry = existing->second;
    if (entry.assignment.replica_id == assignment.replica_id) {
      entry.assignment = std::move(assignment);
      if (entry.chunk) ApplyGrant(entry);
      return false;
    }
    Unassign(id);
  }
  Entry& entry = entries_[id];
  entry.assignment = std::move(assignment);
  if (entry.assignment.added_version > context_.store.GetCreationVersion(id)) {
    // Repeating it for a replica that a crash left behind changes nothing.
    entry.creation = CreateReplica(entry);
    return true;
  }
  Activate(entry);
  return false;
}

void ChunkTable::Unassign(ChunkId id) {
  active_chunks_.erase(id);
  entries_.erase(id);
}

bool ChunkTable::IsDeletable(const ReplicaDeletion& deletion) const {
  if (entries_.contains(deletion.chunk)) return false;
  const std::shared_ptr<StoredReplica> stored = context_.store.FindReplica(deletion.chunk);
  return stored && stored->GetState().replica_id == deletion.replica_id;
}

Task<> ChunkTable::CreateReplica(Entry& entry) {
  const ChunkAssignment& assignment = entry.assignment;
  // Sealed from birth, so that no primary of an earlier membership can count on it.
  const Status status = co_await context_.store.CreateReplica(
      assignment.chunk, assignment.replica_id, assignment.epoch, assignment.initial_writer_epoch);
  if (!status.ok()) co_return;
  // Until then a restart would create it again, so it must not vote.
  while (context_.store.GetCreationVersion(assignment.chunk) < assignment.added_version) {
    co_await version_became_durable_.Wait();
  }
  Activate(entry);
}

Task<> ChunkTable::StoreVersion(uint64_t version) {
  if (!(co_await context_.store.SetAssignmentVersion(version)).ok()) co_return;
  version_became_durable_.NotifyAll();
}

void ChunkTable::Activate(Entry& entry) {
  const ChunkId id = entry.assignment.chunk;
  // M2: a replica that a restart would create again must not vote.
  CLEAT_CHECK(context_.store.GetCreationVersion(id) >= entry.assignment.added_version);
  std::shared_ptr<StoredReplica> stored = context_.store.FindReplica(id);
  const bool is_present = stored && stored->GetState().replica_id == entry.assignment.replica_id;
  if (!is_present || stored->GetState().is_damaged) {
    CLEAT_COVER("replica_lost");
    spdlog::error("the replica of chunk {} is {}", id,
                  is_present ? "damaged beyond repair" : "missing from the disk");
    context_.events.on_report_changed();
    return;
  }
  entry.chunk = std::make_unique<Chunk>(context_, id, std::move(stored));
  active_chunks_[id] = entry.chunk.get();
  // M5. An earlier process may have used it, even if this one has had to create it.
  if (entry.assignment.added_version <= first_version_ &&
      context_.options.has_unconfirmed_replicas) {
    Replica& replica = entry.chunk->GetReplica();
    replica.SetConfirmed(false);
    std::ignore = replica.Seal(entry.assignment.epoch);  // A rollback may have removed a seal.
  }
  ApplyGrant(entry);
}

bool ChunkTable::HasUnconfirmedReplicas() const {
  if (!context_.options.has_unconfirmed_replicas) return false;
  const auto is_unconfirmed = [](const auto& item) {
    const Entry& entry = item.second;
    return entry.chunk ? MayBeRolledBack(entry.chunk->GetReplica().GetLogTrust())
                       : entry.creation.IsRunning();
  };
  // After a metadata restore, a replica is unassigned until its chunk is verified.
  const auto is_unassigned = [this](ChunkId id) { return !entries_.contains(id); };
  return !first_version_ || is_stopped_ || std::ranges::any_of(entries_, is_unconfirmed) ||
         std::ranges::any_of(context_.store.ListReplicas(), is_unassigned);
}

void ChunkTable::Deactivate(Entry& entry) {
  active_chunks_.erase(entry.assignment.chunk);
  entry.chunk.reset();
}

void ChunkTable::ApplyGrant(Entry& entry) {
  const ChunkAssignment& assignment = entry.assignment;
  Chunk& chunk = *entry.chunk;
  chunk.GetReplica().SetCanVote(assignment.can_vote);
  if (assignment.grant && chunk.GetPrimary() != nullptr &&
      chunk.GetPrimary()->GetEpoch() == assignment.epoch) {
    chunk.GetPrimary()->UpdateGrant(*assignment.grant);
    return;
  }
  if (assignment.successor) {
    if (chunk.GetPrimary() != nullptr && chunk.GetPrimary()->GetEpoch() + 1 == assignment.epoch) {
      return chunk.GetPrimary()->HandOverTo(*assignment.successor);
    }
    context_.events.on_report_changed();
  }
  // A repeated grant is reported as released.
  if (!assignment.grant || assignment.epoch <= last_granted_epochs_[assignment.chunk]) {
    return chunk.SetPrimary(nullptr);
  }
  last_granted_epochs_[assignment.chunk] = assignment.epoch;
  // Any earlier Primary is destroyed afterwards, so that its connections stay open.
  chunk.SetPrimary(
      std::make_unique<Primary>(chunk.GetReplica(), assignment.epoch, *assignment.grant));
}

}  // namespace cleat
