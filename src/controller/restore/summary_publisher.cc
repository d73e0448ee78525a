#include "controller/restore/summary_publisher.h"

#include <algorithm>
#include <ranges>

#include "controller/snapshots/snapshot_records.h"
#include "rpc/snapshot_methods.h"
#include "rpc/summary_digest.h"

namespace cleat {
namespace {

// Bounds what a burst of new volumes or nodes costs every node in traffic and syncs.
constexpr Duration kRoutinePublicationInterval = 1s;
constexpr size_t kMaxRecentDigests = 1024;
// The volumes share it equally, but each lists at least one. A controller saves that every second.
constexpr size_t kMaxSummarySnapshots = 8192;

uint64_t GetStoredSize(ClusterState& state, VolumeId id) {
  const VolumeState* volume = state.FindVolume(id);
  const uint64_t own_bytes = volume == nullptr ? 0 : volume->record.size_bytes();
  return state.GetReportedSize(id) == 0 ? own_bytes
                                        : std::max(own_bytes, state.reported_stored_sizes[id]);
}

IdSet ListLostSnapshots(ClusterState& state, VolumeId id) {
  const VolumeState* volume = state.FindVolume(id);
  IdSet ids = volume == nullptr ? IdSet() : IdSet(volume->record.lost_snapshot_ids());
  const auto reported = state.reported_lost_snapshot_ids.find(id);
  if (reported != state.reported_lost_snapshot_ids.end()) ids.AddSet(reported->second);
  return ids;
}

void AddAnnouncements(ClusterState& state, VolumeId id, proto::VolumeSize& entry) {
  const auto add_announcement = [&](const SnapshotLossAnnouncement& announcement,
                                    bool is_from_before_restore) {
    if (announcement.snapshot_ids == IdSet()) return;
    proto::AnnouncedSnapshotLoss& loss = *entry.add_announced_losses();
    *loss.mutable_snapshot_ids() = announcement.snapshot_ids.Encode();
    loss.set_chunk_count(announcement.chunk_count);
    loss.set_initial_writer_epoch(announcement.initial_writer_epoch);
    loss.set_is_from_before_restore(is_from_before_restore);
    loss.set_id(announcement.id);
    loss.set_is_confirmed(announcement.is_confirmed);
  };
  for (const auto& [volume_id, announcement] : state.announced_snapshot_losses) {
    if (volume_id == id) add_announcement(announcement, /*is_from_before_restore=*/false);
  }
  // This summary replaces the one that had them, and a later leader may get the deciding record.
  const auto reported = state.reported_announcements.find(id);
  if (reported == state.reported_announcements.end()) return;
  const auto is_verified = [](const ChunkState& chunk) { return !chunk.record.is_unverified; };
  const VolumeState* volume = state.FindVolume(id);
  const bool may_get_record =
      volume == nullptr || !std::ranges::all_of(volume->chunks, is_verified);
  for (const SnapshotLossAnnouncement& announcement : reported->second) {
    if (may_get_record || announcement.is_confirmed)
      add_announcement(announcement, /*is_from_before_restore=*/true);
  }
}

// Returns those since the last restore. A forced recovery does not outlive its leader, and only the
// leader knows which are in progress.
IdSet ListEndedAnnouncements(const ClusterState& state) {
  if (!state.is_owned_by_leader) return {};
  const proto::ClusterRecord& cluster = state.cluster.record;
  IdSet ids;
  ids.AddRange(cluster.restore_version() + 1, cluster.last_announcement_id() + 1);
  for (const auto& [volume_id, announcement] : state.announced_snapshot_losses) {
    ids.RemoveRange(announcement.id, announcement.id + 1);
  }
  return ids;
}

uint64_t GetHighestRecordVersion(const ClusterState& state) {
  uint64_t version = state.cluster.record.version();
  for (const NodeState* node : state.GetNodes())
    version = std::max(version, node->record.version());
  for (const auto& [name, volume] : state.GetVolumesByName())
    version = std::max(version, volume->record.version());
  return version;
}

void AddBoots(const ClusterState& state, bool has_positions, proto::ClusterSummary& summary) {
  std::vector<NodeState*> nodes = state.GetNodes();
  std::ranges::sort(nodes, {}, &NodeState::id);
  for (const NodeState* node : nodes) {
    if (node->IsRemoved()) continue;
    proto::NodeBoot& boot = *summary.add_boots();
    boot.set_node_id(node->id.value);
    boot.set_disk_id(node->record.disk_id());
    boot.set_boot_count(node->record.boot_count());
    boot.set_boot_token(node->record.boot_token());
    boot.set_log_file_id(node->record.log_file_id());
    if (!node->IsBeingRemoved()) boot.set_undone_removal_token(node->record.removal_token());
    if (has_positions)
      boot.mutable_positions()->Assign(node->positions.begin(), node->positions.end());
  }
  for (const auto& [id, boot] : state.reported_boots) {
    const NodeState* node = state.FindNode(id);
    if (node == nullptr || !state.IsReconciled(*node)) *summary.add_boots_before_restore() = boot;
  }
}

}  // namespace

std::string EncodeSummary(ClusterState& state, bool has_positions) {
  proto::ClusterSummary summary;
  summary.set_cluster_id(state.cluster.record.cluster_id());
  summary.set_next_volume_id(state.cluster.record.next_volume_id());
  IdSet unknown_ids(state.cluster.record.unknown_volume_ids());
  unknown_ids.RemoveSet(state.reported_deletions);
  *summary.mutable_unknown_volume_ids() = unknown_ids.Encode();
  summary.set_forced_recovery_version(state.forced_recovery_version);
  summary.mutable_restore_versions()->Add(state.restore_versions.begin(),
                                          state.restore_versions.end());
  summary.set_own_restore_version(state.cluster.record.restore_version());

  absl::btree_set<std::string> names = state.unlisted_node_names;
  for (const NodeState* node : state.GetNodes()) {
    // A node that only a chunk's record has named has a name that is not its own.
    const std::string& name = node->record.name();
    if (!node->IsRemoved() && ComputeNodeId(name) == node->id) names.insert(name);
  }
  for (const std::string& name : names) summary.add_node_names(name);
  AddBoots(state, has_positions, summary);
  IdSet ended_ids = ListEndedAnnouncements(state);
  if (has_positions) {
    summary.set_version(GetHighestRecordVersion(state));
    *summary.mutable_skipped_versions() = state.cluster.record.skipped_versions();
  } else {
    ended_ids.AddSet(state.reported_ended_announcement_ids);
  }
  *summary.mutable_ended_announcement_ids() = ended_ids.Encode();

  absl::btree_map<VolumeId, uint64_t> sizes;
  for (const auto& [id, size_bytes] : state.reported_sizes) {
    if (unknown_ids.Contains(id.value)) sizes[id] = size_bytes;
  }
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (state.IsRevived(*volume)) continue;
    sizes[volume->GetId()] = std::max({volume->record.size_bytes(), volume->announced_size_bytes,
                                       state.GetReportedSize(volume->GetId())});
  }
  for (const auto& [id, size_bytes] : sizes) {
    proto::VolumeSize& volume = *summary.add_volumes();
    volume.set_volume_id(id.value);
    volume.set_size_bytes(size_bytes);
    const uint64_t stored_bytes = GetStoredSize(state, id);
    if (stored_bytes < size_bytes) volume.set_stored_size_bytes(stored_bytes);
    volume.set_is_from_before_restore(state.GetReportedSize(id) == size_bytes);
    *volume.mutable_lost_snapshot_ids() = ListLostSnapshots(state, id).Encode();
    volume.set_recovery_writer_epoch(state.GetRecoveryEpoch(id));
    for (const auto& [min_version, indexes] : state.ListRecoveredChunks(id)) {
      proto::RecoveredChunks& recovery = *volume.add_recovered_chunks();
      recovery.set_min_version(min_version);
      *recovery.mutable_indexes() = indexes.Encode();
    }
    AddAnnouncements(state, id, volume);
    if (const VolumeState* stored = state.FindVolume(id); stored != nullptr && has_positions)
      AddLatestSnapshots(stored->record, sizes.size(), volume);
  }
  return summary.SerializeAsString();
}

void AddLatestSnapshots(const proto::VolumeRecord& volume, size_t volume_count,
                        proto::VolumeSize& entry) {
  const size_t max_count = std::max<size_t>(kMaxSummarySnapshots / volume_count, 1);
  for (const proto::Snapshot& snapshot : volume.snapshots() | std::views::reverse) {
    if (IsPending(snapshot) || IsImportSnapshotName(snapshot.name())) continue;
    entry.add_snapshot_ids(snapshot.snapshot_id());
    entry.add_snapshot_identities(snapshot.identity());
    if (std::cmp_equal(entry.snapshot_ids_size(), max_count)) return;
  }
}

proto::ClusterSummary ExtractDeletions(const proto::ClusterSummary& summary) {
  proto::ClusterSummary deletions;
  deletions.set_cluster_id(summary.cluster_id());
  deletions.set_version(summary.version());
  *deletions.mutable_restore_versions() = summary.restore_versions();
  deletions.set_own_restore_version(summary.own_restore_version());
  *deletions.mutable_skipped_versions() = summary.skipped_versions();
  deletions.set_next_volume_id(summary.next_volume_id());
  IdSet undeleted_ids(summary.unknown_volume_ids());
  for (const proto::VolumeSize& volume : summary.volumes()) {
    undeleted_ids.AddRange(volume.volume_id(), volume.volume_id() + 1);
  }
  *deletions.mutable_unknown_volume_ids() = undeleted_ids.Encode();
  return deletions;
}

void SummaryPublisher::AddToResponse(const NodeState& node, Instant now,
                                     proto::HeartbeatResponse& response) {
  // The complete report has the node's summary, which this one then includes.
  const proto::NodeStats& stats = node.session.stats;
  if (!node.session.has_complete_report || !stats.has_summary_digest()) return;
  if (state_.summary_change == SummaryChange::kUrgent ||
      now >= published_at_ + kRoutinePublicationInterval) {
    Publish(now);
  }
  if (stats.summary_digest() != digests_.front()) response.set_cluster_summary(summary_);
}

uint64_t SummaryPublisher::Publish(Instant now) {
  if (std::exchange(state_.summary_change, SummaryChange::kNone) == SummaryChange::kNone) {
    return sequence_;
  }
  summary_ = EncodeSummary(state_, /*has_positions=*/false);
  published_at_ = now;
  digests_.push_front(ComputeSummaryDigest(summary_));
  if (digests_.size() > kMaxRecentDigests) digests_.pop_back();
  return ++sequence_;
}

bool SummaryPublisher::HasSaved(const NodeState& node, uint64_t sequence) const {
  if (!node.HasRunningShards()) return false;
  const proto::NodeStats& stats = node.session.stats;
  const auto saved = std::ranges::find(digests_, stats.saved_summary_digest());
  return !stats.has_summary_digest() ||
         (saved != digests_.end() && sequence_ - (saved - digests_.begin()) >= sequence);
}

}  // namespace cleat
