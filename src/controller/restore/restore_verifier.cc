#include "controller/restore/restore_verifier.h"

#include "base/parse.h"
#include "base/test_hooks.h"
#include "controller/metadata/cluster_history.h"
#include "controller/placement/chunk_rules.h"
#include "controller/restore/restored_nodes.h"
#include "controller/restore/restored_replicas.h"
#include "controller/volumes/writer_epochs.h"
#include "rpc/cluster_summary.pb.h"
#include "rpc/node_name.h"
#include "rpc/summary_digest.h"

namespace cleat {
namespace {

IdSet ListDeletedVolumes(const proto::ClusterSummary& summary) {
  IdSet ids;
  ids.AddRange(1, summary.next_volume_id());
  ids.RemoveSet(IdSet(summary.unknown_volume_ids()));
  for (const proto::VolumeSize& volume : summary.volumes()) {
    ids.RemoveRange(volume.volume_id(), volume.volume_id() + 1);
  }
  return ids;
}

}  // namespace

void RestoreVerifier::AddSummary(std::string_view bytes, uint64_t disk_version) {
  ClusterState& state = context_.state;
  proto::ClusterSummary summary;
  if (bytes.empty() || summary_digests_.contains(ComputeSummaryDigest(bytes)) ||
      !summary.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  if (summary.cluster_id() != state.cluster.record.cluster_id()) {
    history_.AddEarlierCluster(summary.cluster_id());
    return;
  }
  if (HasHistoryDiverged(state.cluster.record, summary.skipped_versions())) return;
  state.NoteSummaryChange(SummaryChange::kUrgent);
  state.restore_versions.insert(summary.restore_versions().begin(),
                                summary.restore_versions().end());
  state.forced_recovery_version =
      std::max(state.forced_recovery_version, summary.forced_recovery_version());
  const uint64_t restore_version = state.cluster.record.restore_version();
  if (restore_version == 0) {
    summary_digests_.insert(ComputeSummaryDigest(bytes));
    return;
  }
  // The backup is newer than this summary of a controller, except for the log positions.
  if (summary.version() != 0 && summary.version() <= state.cluster.record.backup_version()) {
    summary.clear_node_names();
    summary.clear_volumes();
    summary.set_next_volume_id(1);
    // A later backup may be of another history, and lack the results of those recoveries.
    if (summary.version() < state.cluster.record.backup_version()) {
      summary.clear_ended_announcement_ids();
    }
  }
  for (const std::string& name : summary.node_names()) {
    if (ValidateNodeName(name).ok() && state.FindNode(ComputeNodeId(name)) == nullptr) {
      state.unlisted_node_names.insert(name);
    }
  }
  const bool is_from_before_restore =
      std::ranges::count(summary.restore_versions(), restore_version) == 0;
  for (const proto::VolumeSize& volume : summary.volumes()) {
    // A later size is in the metadata, or is that of a resize which did not take effect.
    if (!is_from_before_restore && !volume.is_from_before_restore()) continue;
    if (volume.volume_id() >= restore_version || volume.size_bytes() > kMaxVolumeBytes) continue;
    uint64_t& size_bytes = state.reported_sizes[{volume.volume_id()}];
    size_bytes = std::max(size_bytes, volume.size_bytes());
    uint64_t& stored_bytes = state.reported_stored_sizes[{volume.volume_id()}];
    stored_bytes =
        std::max(stored_bytes,
                 volume.has_stored_size_bytes() ? volume.stored_size_bytes() : volume.size_bytes());
  }
  // A disk that was first used after another restore of this backup may be from a rehearsal in a
  // separate cluster, whose clock may be ahead. It can make chunks wait and volumes grow, but takes
  // nothing away until an older disk or a controller has confirmed the restore under which it saved
  // the summary.
  const auto is_rehearsal = [&](uint64_t other_restore_version) {
    return state.cluster.record.backup_version() < other_restore_version &&
           other_restore_version != restore_version && other_restore_version <= disk_version;
  };
  if (std::ranges::any_of(summary.restore_versions(), is_rehearsal) &&
      !confirmed_restore_versions_.contains(summary.own_restore_version())) {
    if (is_from_before_restore)
      unconfirmed_summaries_.try_emplace(std::string(bytes), disk_version);
    return Tick();
  }
  summary_digests_.insert(ComputeSummaryDigest(bytes));
  const auto add_boots = [&](const auto& boots) {
    for (const proto::NodeBoot& boot : boots) {
      if (boot.undone_removal_token() != 0) {
        undone_removals_.emplace(NodeId{boot.node_id()}, boot.undone_removal_token());
      }
      proto::NodeBoot& latest = state.reported_boots[{boot.node_id()}];
      if (boot.boot_count() > latest.boot_count() ||
          (boot.boot_count() == latest.boot_count() &&
           std::ranges::lexicographical_compare(latest.positions(), boot.positions()))) {
        latest = boot;
      }
    }
  };
  add_boots(summary.boots_before_restore());
  if (is_from_before_restore) add_boots(summary.boots());
  state.reported_deletions.AddSet(ListDeletedVolumes(summary));
  state.reported_ended_announcement_ids.AddSet(IdSet(summary.ended_announcement_ids()));
  for (const proto::VolumeSize& volume : summary.volumes()) {
    state.AddReportedRecoveryEpoch({volume.volume_id()}, volume.recovery_writer_epoch());
    for (const proto::RecoveredChunks& recovery : volume.recovered_chunks()) {
      if (recovery.min_version() >= restore_version) continue;
      state.reported_recovered_chunks[{volume.volume_id()}][recovery.min_version()].AddSet(
          IdSet(recovery.indexes()));
    }
    const IdSet ids(volume.lost_snapshot_ids());
    if (ids != IdSet()) state.reported_lost_snapshot_ids[{volume.volume_id()}].AddSet(ids);
    for (int index = 0;
         index < std::min(volume.snapshot_ids_size(), volume.snapshot_identities_size()); ++index) {
      if (volume.snapshot_ids(index) >= restore_version) continue;
      state.reported_snapshot_identities[{volume.volume_id()}][volume.snapshot_ids(index)] =
          volume.snapshot_identities(index);
    }
    for (const proto::AnnouncedSnapshotLoss& loss : volume.announced_losses()) {
      if (!is_from_before_restore && !loss.is_from_before_restore()) continue;
      AddAnnouncement({volume.volume_id()},
                      {IdSet(loss.snapshot_ids()), loss.chunk_count(), loss.initial_writer_epoch(),
                       loss.id(), loss.is_confirmed()});
    }
  }
  // Its other `restore_versions` include those that rehearsals have reported.
  if (is_from_before_restore) ConfirmRestore(summary.own_restore_version());
  Tick();
}

void RestoreVerifier::AddAnnouncement(VolumeId id, SnapshotLossAnnouncement announcement) {
  ClusterState& state = context_.state;
  std::vector<SnapshotLossAnnouncement>& announcements = state.reported_announcements[id];
  for (SnapshotLossAnnouncement& known : announcements) {
    if (known.id != announcement.id || known.snapshot_ids != announcement.snapshot_ids) continue;
    known.is_confirmed |= announcement.is_confirmed;
    return;
  }
  announcements.push_back(std::move(announcement));
  const auto apply_records = [&](const absl::btree_map<ChunkId, ChunkRecord>& records) {
    for (auto entry = records.lower_bound({id, 0});
         entry != records.end() && entry->first.volume == id; ++entry) {
      ConfirmAnnouncements(entry->first, entry->second);
    }
  };
  apply_records(latest_records_);
  for (const NodeState* node : state.GetNodes())
    apply_records(node->session.records_before_restore);
  if (const VolumeState* volume = state.FindVolume(id)) {
    for (const ChunkState& chunk : volume->chunks) {
      if (chunk.IsStored()) ConfirmAnnouncements(chunk.record.chunk, chunk.record);
    }
  }
}

// X9, F4. A replica that has served since a forced recovery has saved its initial writer epoch.
void RestoreVerifier::ConfirmAnnouncements(ChunkId chunk, const ChunkRecord& record) {
  ClusterState& state = context_.state;
  const auto reported = state.reported_announcements.find(chunk.volume);
  if (reported == state.reported_announcements.end() ||
      record.initial_writer_epoch >= state.cluster.record.restore_version()) {
    return;
  }
  for (SnapshotLossAnnouncement& announcement : reported->second) {
    if (announcement.is_confirmed || chunk.index >= announcement.chunk_count ||
        (record.version != 0 && record.initial_writer_epoch < announcement.initial_writer_epoch)) {
      continue;
    }
    announcement.is_confirmed = true;
    state.NoteSummaryChange(SummaryChange::kUrgent);
  }
}

void RestoreVerifier::ConfirmRestore(uint64_t restore_version) {
  if (restore_version == 0 || !confirmed_restore_versions_.insert(restore_version).second) return;
  for (const auto& [bytes, disk_version] : std::exchange(unconfirmed_summaries_, {})) {
    AddSummary(bytes, disk_version);
  }
}

bool RestoreVerifier::HasRejoinedSinceBackup(const NodeState& node) const {
  if (!node.IsRemoved() && !node.IsBeingRemoved()) return false;
  const ClusterState& state = context_.state;
  const auto boot = state.reported_boots.find(node.id);
  return undone_removals_.contains({node.id, node.record.removal_token()}) ||
         (node.IsRemoved() && node.record.version() < state.cluster.record.restore_version() &&
          boot != state.reported_boots.end() &&
          boot->second.boot_count() > node.record.boot_count());
}

void RestoreVerifier::Tick() {
  if (!context_.CanChangeMetadata() || context_.state.cluster.record.restore_version() == 0) return;
  UpdatePendingNodes();
  for (const NodeState* node : context_.state.GetNodes()) {
    if (HasRejoinedSinceBackup(*node))
      context_.state.unlisted_node_names.insert(node->record.name());
    // Later summaries do not have the earlier disk.
    if (node->record.is_on_first_disk() && IsOtherDiskReported(context_.state, *node) &&
        !context_.writer.HasPendingWrite(node->id)) {
      proto::NodeRecord record = node->record;
      record.clear_is_on_first_disk();
      std::ignore = context_.writer.WriteNode(std::move(record));
    }
  }
  for (const std::string& name : context_.state.unlisted_node_names)
    AddPlaceholderNode(ComputeNodeId(name));
  volumes_.AdoptReportedSizes();
  volumes_.AdoptConfirmedAnnouncements();
  volumes_.AdoptLostSnapshots();
  if (!context_.state.HasUnverifiedChunks() && !volumes_.IsBusy()) latest_records_.clear();
}

void RestoreVerifier::AddUnassignedReplica(NodeState& node,
                                           const proto::IrregularReplica& replica) {
  const ChunkId id{{replica.volume_id()}, replica.chunk_index()};
  node.session.unassigned_replicas[id] = {replica.replica_id()};
  const uint64_t restore_version = context_.state.cluster.record.restore_version();
  if (id.volume.value >= restore_version) return;
  const Result<std::vector<ChunkRecord>> decoded = DecodeChunkRecords(replica.last_record());
  const bool has_record = decoded.ok() && decoded->size() == 1 && decoded->front().chunk == id;
  const ChunkRecord record =
      has_record ? decoded->front() : ChunkRecord{.epoch = replica.sealed_epoch()};
  AddEvidence(id, record);
  // A replica that was never sealed has no writes.
  const bool is_from_before_restore =
      replica.sealed_epoch() != 0 && replica.sealed_epoch() < restore_version;
  if (!is_from_before_restore) return;
  node.session.records_before_restore[id] = record;
  if (!has_record) ConfirmAnnouncements(id, record);
}

Status RestoreVerifier::CheckCanEraseStore(NodeState& node, std::string_view chunk_records) {
  ClusterState& state = context_.state;
  if (state.IsReconciled(node)) return {};
  CLEAT_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, DecodeChunkRecords(chunk_records));
  Status status;
  for (const ChunkRecord& record : records) {
    const auto own = std::ranges::find(record.replicas, node.id, &ReplicaRecord::node);
    if (own == record.replicas.end() || record.version >= state.cluster.record.restore_version() ||
        state.IsVolumeDeleted(record.chunk.volume)) {
      continue;
    }
    AddEvidence(record.chunk, record);
    const ChunkState* chunk = state.FindChunk(record.chunk);
    if (chunk == nullptr || chunk->record.is_unverified) {
      status = {StatusCode::kUnavailable, "restored chunk {} is verified", record.chunk};
    } else if (IsReplicaExplained(state, chunk->record, own->id, record)) {
      node.superseded_replicas.insert(own->id);
    } else if (!node.superseded_replicas.contains(own->id)) {
      status = {StatusCode::kUnavailable,
                "it is emptied, as it may have writes that restored chunk {} lacks", record.chunk};
    }
  }
  CLEAT_RETURN_IF_ERROR(status);
  // The records may be lost, or lack the newest chunks, which only the other members then report.
  if (const NodeState* other = FindUnreportedNode(state)) {
    return {StatusCode::kUnavailable, "node {} has reported since the restore, or is removed",
            other->record.name()};
  }
  if (state.HasUnverifiedChunks() || volumes_.IsBusy() ||
      context_.Now() < context_.inherited_lease_expiry) {
    return {StatusCode::kUnavailable, "the restored chunks are verified"};
  }
  return {};
}

void RestoreVerifier::AddEvidence(ChunkId id, const ChunkRecord& record) {
  ClusterState& state = context_.state;
  if (state.IsVolumeDeleted(id.volume) || id.index >= kMaxVolumeBytes / kChunkBytes) return;
  ChunkState* chunk = state.FindChunk(id);
  // Even without a record: a node may create a replica before it has saved one.
  if (chunk == nullptr) volumes_.RequireChunk(id);
  if (record.version == 0 || record.is_unverified) return;
  ConfirmAnnouncements(id, record);
  if (chunk != nullptr && (!chunk->record.is_unverified || chunk->has_pending_write)) return;
  for (const ReplicaRecord& replica : record.replicas) named_nodes_.insert(replica.node);
  ChunkRecord& latest = latest_records_[id];
  if (record.version > latest.version) latest = record;
  if (chunk != nullptr) state.QueueForReview(*chunk);
}

bool RestoreVerifier::VerifyChunk(ChunkState& chunk) {
  ChunkRecord record = GetLatestRecord(chunk);
  const Verdict verdict = CheckRecord(record);
  if (verdict == Verdict::kAwaitsNodes) return false;
  if (verdict == Verdict::kLacksReplicas) {
    chunk_lacking_replicas_ = record.chunk;
    std::ignore = MayOtherDisksHaveLaterRecord(record);  // The status report names those nodes too.
    return false;
  }
  if (!record.HasSameMembers(chunk.record)) CLEAT_COVER("restored_members_were_stale");
  // Without a quorum of holders, an earlier member's replica may be the last copy of a write.
  const bool is_held_by_quorum =
      std::ranges::count_if(
          std::span(record.replicas).first(kReplicaCount), [&](const ReplicaRecord& member) {
            return member.node && CheckReport(record.chunk, member) == ReplicaReport::kHeld;
          }) >= static_cast<ptrdiff_t>(kQuorumSize);
  // A shard creates a replica only for a version above its own, which may have risen since.
  for (ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    if (CheckReport(record.chunk, member) != ReplicaReport::kNeverCreated) continue;
    CLEAT_COVER("verification_added_empty_members");
    const ChunkRecord old_record = record;
    member = {.id = {context_.GenerateId()}, .node = member.node, .disk = member.disk};
    if (is_held_by_quorum) KeepReplicasExplained(context_.state, old_record, record);
  }
  // As if the disk had got a new ID at its registration (M3).
  for (ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    const NodeState& node = *context_.state.FindNode(member.node);
    if (member.disk != node.GetDisk() || !IsRolledBackAcrossRestore(context_.state, node)) continue;
    CLEAT_COVER("verification_found_rollback");
    member.disk = {context_.GenerateId()};
  }
  // Its node may have no record that explains it.
  if (const ReplicaRecord& learner = record.replicas[kLearnerIndex];
      learner.node && CheckReport(record.chunk, learner) == ReplicaReport::kHeld) {
    context_.state.FindNode(learner.node)->superseded_replicas.insert(learner.id);
  }
  record.RemoveLearner();
  record.is_unverified = 0;
  record.required_member_mask &= ChunkRecord::kForcedRecoveryBit;
  if (!CLEAT_MUTATION("trust_quorum_after_restore")) {
    record.required_member_mask |= (1U << kReplicaCount) - 1;
  }
  record.primary_index = record.successor_index = kNoIndex;
  record.epoch = context_.state.cluster.record.restore_version();
  // A writer that opened since the restore has not fenced a chunk that the backup lacked (W7).
  const WriterEpoch writer_epoch = GetWriterEpochOfRecoveredChunk(
      context_.state.FindVolume(record.chunk.volume)->record, record.chunk.index);
  if (!chunk.IsStored() && writer_epoch > context_.state.cluster.record.restore_version()) {
    record.initial_writer_epoch = std::max(record.initial_writer_epoch, writer_epoch);
  }
  // F4. A forced recovery fences every chunk, but only its own nodes are sure to have saved that.
  if (context_.state.forced_recovery_version > context_.state.cluster.record.backup_version()) {
    for (const ChunkState& other : context_.state.FindVolume(record.chunk.volume)->chunks) {
      record.initial_writer_epoch =
          std::max(record.initial_writer_epoch, GetLatestRecord(other).initial_writer_epoch);
    }
  }
  context_.writer.WriteChunk(chunk, record);
  return true;
}

Status RestoreVerifier::CheckCanAddChunks(const VolumeState& volume) {
  ClusterState& state = context_.state;
  if (volume.GetId().value >= state.cluster.record.restore_version()) return {};
  // A volume that has grown since the restore has passed this check before.
  const bool has_grown = volume.chunks.size() > volume.record.recovered_chunk_count();
  const ChunkId next_chunk{volume.GetId(), volume.chunks.size()};
  const auto is_awaited = [&](const NodeState* node) {
    return !state.IsReconciled(*node) &&
           CheckReport(next_chunk, {.node = node->id}) == ReplicaReport::kAwaited;
  };
  if (has_grown || std::ranges::none_of(state.GetNodes(), is_awaited)) {
    if (state.HasUnverifiedChunks() || volumes_.IsBusy() || !state.unlisted_node_names.empty()) {
      return {StatusCode::kConflict, "restored chunks are still being verified"};
    }
    return CheckSizeIsKnown(volume);
  }
  if (IsDeclaredLost(*awaited_node_)) {
    return {StatusCode::kUnavailable, "waiting for the lease of removed node {} to expire",
            awaited_node_->record.name()};
  }
  return {StatusCode::kConflict,
          "volume {} was restored from a backup, and node {} may hold chunks that were added after "
          "it; start that node, or remove it if it is lost",
          volume.record.name(), awaited_node_->record.name()};
}

Status RestoreVerifier::CheckSizeIsKnown(const VolumeState& volume) {
  ClusterState& state = context_.state;
  if (volume.GetId().value >= state.cluster.record.restore_version()) return {};
  const NodeState* awaited_node = FindUnreportedNode(state);
  bool is_known = !volumes_.IsBusy() && !volumes_.HasUnstoredSnapshotLoss(volume) &&
                  !volumes_.HasConfirmedAnnouncement(volume) &&
                  state.GetReportedSize(volume.GetId()) <= volume.record.size_bytes();
  // Two members of the last chunk have saved the size of any resize.
  if (const ChunkState& chunk = volume.chunks.back(); is_known && chunk.record.is_unverified) {
    const ChunkRecord record = GetLatestRecord(chunk);
    is_known = HaveAllNodesReported(record) && !MayOtherDisksHaveLaterRecord(record);
  }
  if (is_known) return {};
  return {StatusCode::kUnavailable,
          "volume {} was restored from a backup, and may be larger than {}{}", volume.record.name(),
          FormatSize(volume.record.size_bytes()),
          awaited_node == nullptr
              ? ""
              : fmt::format("; start node {} on its disk, or remove it if it is lost",
                            awaited_node->record.name())};
}

bool RestoreVerifier::LacksReplicas(const ChunkState& chunk) {
  return chunk.record.is_unverified &&
         CheckRecord(GetLatestRecord(chunk)) == Verdict::kLacksReplicas;
}

std::span<const NodeState* const> RestoreVerifier::GetNodesOnOtherDisks() const {
  if (FindUnverified(chunk_awaiting_disks_) == nullptr) return {};
  return nodes_on_other_disks_;
}

const ChunkState* RestoreVerifier::FindUnverified(ChunkId id) const {
  const ChunkState* chunk = context_.state.FindChunk(id);
  return chunk != nullptr && chunk->record.is_unverified ? chunk : nullptr;
}

ChunkRecord RestoreVerifier::GetLatestRecord(const ChunkState& chunk) const {
  ChunkRecord record = chunk.record;
  const auto latest = latest_records_.find(record.chunk);
  if (latest == latest_records_.end()) return record;
  if (latest->second.version > record.version &&
      !(chunk.IsStored() && CLEAT_MUTATION("trust_restored_members"))) {
    return latest->second;
  }
  // A backup's record has no learner.
  record.replicas[kLearnerIndex] = latest->second.replicas[kLearnerIndex];
  return record;
}

RestoreVerifier::Verdict RestoreVerifier::CheckRecord(const ChunkRecord& record) {
  // A running node that the operator has not listed has reported by the expiry too.
  if (!HaveAllNodesReported(record) || context_.Now() < context_.inherited_lease_expiry) {
    return Verdict::kAwaitsNodes;
  }
  size_t holder_count = 0;
  size_t uncreated_count = 0;
  for (const ReplicaRecord& member : std::span(record.replicas).first(kReplicaCount)) {
    const ReplicaReport report =
        member.node ? CheckReport(record.chunk, member) : ReplicaReport::kAbsent;
    holder_count += report == ReplicaReport::kHeld ? 1 : 0;
    uncreated_count += report == ReplicaReport::kNeverCreated ? 1 : 0;
  }
  // A member that seems never to have created its replica may have been rolled back, so no other
  // may be absent.
  if (context_.state.IsRevived(*context_.state.FindVolume(record.chunk.volume)) ||
      (holder_count < kQuorumSize && holder_count + uncreated_count < kReplicaCount)) {
    return Verdict::kLacksReplicas;
  }
  if (MayOtherDisksHaveLaterRecord(record)) return Verdict::kAwaitsNodes;
  return LacksReportedRecovery(record.chunk) ? Verdict::kLacksReplicas : Verdict::kFinal;
}

// F4. A chunk that has served since a forced recovery has saved its initial writer epoch.
bool RestoreVerifier::LacksReportedRecovery(ChunkId id) const {
  const VolumeState& volume = *context_.state.FindVolume(id.volume);
  const uint64_t version = GetLatestRecord(volume.chunks[id.index]).version;
  for (const auto& [min_version, indexes] : context_.state.ListRecoveredChunks(id.volume)) {
    if (version < min_version && indexes.Contains(id.index)) return true;
  }
  // Clients, and the summaries of a recovery by an earlier release, name no chunks.
  const WriterEpoch epoch = context_.state.GetRecoveryEpoch(id.volume);
  return std::ranges::all_of(volume.chunks, [&](const ChunkState& chunk) {
    return GetLatestRecord(chunk).initial_writer_epoch < epoch;
  });
}

// Two disks have saved each membership that has served. Removing a node excuses it, but a removed
// member or learner may have been one of the two.
bool RestoreVerifier::MayOtherDisksHaveLaterRecord(const ChunkRecord& record) {
  uint64_t known_version = std::max(record.version, context_.state.cluster.record.backup_version());
  // Only a forced recovery has then changed the members, and it chose no disk that was gone.
  const auto is_held = [&](const ReplicaRecord& replica) {
    return !replica.node || CheckReport(record.chunk, replica) == ReplicaReport::kHeld;
  };
  if (std::ranges::all_of(record.replicas, is_held) && record.version != 0) {
    if (context_.state.forced_recovery_version <= known_version) return false;
    known_version = std::max(known_version, context_.state.forced_recovery_version);
  }
  std::vector<const NodeState*> nodes;
  size_t excused_count = 0;
  for (const NodeState* node : context_.state.GetNodes()) {
    const auto replica = std::ranges::find(record.replicas, node->id, &ReplicaRecord::node);
    const bool is_named = replica != record.replicas.end();
    if (is_named && CheckReport(record.chunk, *replica) == ReplicaReport::kHeld) continue;
    if (node->IsBeingRemoved() || node->IsRemoved() || node->has_damaged_store) {
      excused_count += is_named ? 1 : 0;
    } else if (HasChangedDiskSince(context_.state, *node, known_version) ||
               (is_named && replica->disk != node->GetDisk())) {
      nodes.push_back(node);
    }
  }
  // Only a forced recovery makes members of nodes that no record names, and it needs two racks. So
  // a chunkserver that no summary has either is taken for a new one, such as a replacement.
  const auto is_new_node = [&](const NodeState* node) {
    return node->record.is_on_first_disk() && !context_.state.reported_boots.empty() &&
           !IsOtherDiskReported(context_.state, *node) && !named_nodes_.contains(node->id) &&
           node->rack_index == nodes.front()->rack_index;
  };
  if (std::ranges::all_of(nodes, is_new_node) || nodes.size() + excused_count < kQuorumSize) {
    // The chunk may stay unverified for another reason.
    if (chunk_awaiting_disks_ == record.chunk) nodes_on_other_disks_.clear();
    return false;
  }
  CLEAT_COVER("verification_awaited_other_disks");
  awaited_node_ = nullptr;
  nodes_on_other_disks_ = std::move(nodes);
  chunk_awaiting_disks_ = record.chunk;
  return true;
}

bool RestoreVerifier::HaveAllNodesReported(const ChunkRecord& record) {
  if (examined_node_count_ != context_.state.GetNodes().size()) UpdatePendingNodes();
  const auto is_awaited = [&](NodeId id) {
    return id && CheckReport(record.chunk, {.node = id}) == ReplicaReport::kAwaited;
  };
  return std::ranges::none_of(record.replicas, is_awaited, &ReplicaRecord::node) &&
         (CLEAT_MUTATION("trust_agreeing_members") ||
          std::ranges::none_of(pending_nodes_, is_awaited)) &&
         context_.state.unlisted_node_names.empty();
}

void RestoreVerifier::UpdatePendingNodes() {
  const ClusterState& state = context_.state;
  examined_node_count_ = state.GetNodes().size();
  pending_nodes_.clear();
  for (const NodeState* node : state.GetNodes()) {
    if (!HasReportedReplicas(state, *node) || node->session.is_replica_list_truncated ||
        HasChangedDiskSince(state, *node, state.cluster.record.backup_version())) {
      pending_nodes_.push_back(node->id);
    }
  }
}

RestoreVerifier::ReplicaReport RestoreVerifier::CheckReport(ChunkId chunk,
                                                            const ReplicaRecord& replica) {
  const NodeState* node = context_.state.FindNode(replica.node);
  if (node == nullptr) {
    AddPlaceholderNode(replica.node);
    return ReplicaReport::kAwaited;
  }
  const NodeSession& session = node->session;
  const auto listed = session.unassigned_replicas.find(chunk);
  const bool is_listed = listed != session.unassigned_replicas.end();
  const bool has_reported = HasReportedReplicas(context_.state, *node) &&
                            IsFirstReportStored(context_.state, *node) &&
                            session.CoversChunk(chunk);
  // No lease of the lost node may remain.
  const bool is_waived = (IsDeclaredLost(*node) || node->has_damaged_store) &&
                         context_.Now() >= context_.inherited_lease_expiry;
  if (!has_reported && !is_waived) {
    SetAwaitedNode(*node);
    return ReplicaReport::kAwaited;
  }
  if (!has_reported) return ReplicaReport::kAbsent;
  if (is_listed && listed->second == replica.id) return ReplicaReport::kHeld;
  const bool is_uncreated = replica.disk == node->GetDisk() && !replica.IsCloned() &&
                            IdSet(session.stats.version_gaps()).Contains(replica.added_version);
  return is_uncreated ? ReplicaReport::kNeverCreated : ReplicaReport::kAbsent;
}

// Lists a node that joined or rejoined after the backup, so that it is awaited and can be removed.
void RestoreVerifier::AddPlaceholderNode(NodeId id) {
  if (context_.writer.HasPendingWrite(id)) return;
  const auto& names = context_.state.unlisted_node_names;
  const auto name = std::ranges::find(names, id, ComputeNodeId);
  placeholder_writes_[id] = WritePlaceholderNode(
      id, name == names.end() ? fmt::format("unknown-{:016x}", id.value) : *name);
}

Task<> RestoreVerifier::WritePlaceholderNode(NodeId id, std::string name) {
  co_await context_.writer.WriteNode(MakeAwaitedNode(context_.state, id, std::move(name)));
  // As for the nodes that the backup has.
  context_.state.FindNode(id)->liveness_changed_at = context_.elected_at;
}

}  // namespace cleat
