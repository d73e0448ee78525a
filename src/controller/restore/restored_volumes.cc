#include "controller/restore/restored_volumes.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/restore/restored_replicas.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/writer_epochs.h"

namespace cleat {
namespace {

bool AreAllReplicasReported(const LeaderContext& context) {
  const ClusterState& state = context.state;
  const auto has_truncated_list = [](const NodeState* node) {
    return node->HasRunningShards() && node->session.is_replica_list_truncated;
  };
  return context.Now() >= context.inherited_lease_expiry && state.unlisted_node_names.empty() &&
         FindUnreportedNode(state) == nullptr &&
         std::ranges::none_of(state.GetNodes(), has_truncated_list);
}

// Whether two disks that were in use after the backup have not reported, so that a chunk without
// any replica may have had writes.
bool IsQuorumMissing(const ClusterState& state) {
  const uint64_t backup_version = state.cluster.record.backup_version();
  const size_t missing_count = std::ranges::count_if(state.GetNodes(), [&](const NodeState* node) {
    if (node->IsRemoved() && node->record.version() <= backup_version) return false;
    return !HasReportedReplicas(state, *node) || HasChangedDiskSince(state, *node, backup_version);
  });
  return missing_count >= kQuorumSize;
}

}  // namespace

void RestoredVolumes::RequireChunk(ChunkId chunk) {
  ScheduleRecovery(chunk.volume, chunk.index + 1);
}

void RestoredVolumes::AdoptReportedSizes() {
  ClusterState& state = context_.state;
  // Not absl::erase_if, whose predicate must not read the map.
  for (auto entry = state.reported_sizes.begin(); entry != state.reported_sizes.end();) {
    const VolumeId id = entry->first;
    const VolumeState* volume = state.FindVolume(id);
    if (volume == nullptr ? !state.IsVolumeUnknown(id)
                          : state.GetReportedSize(id) <= volume->record.size_bytes()) {
      entry = state.reported_sizes.erase(entry);
      continue;
    }
    if (volume != nullptr && CorrectSize(volume->record, volume->chunks.size()).size_bytes() >
                                 volume->record.size_bytes()) {
      ScheduleRecovery(id, 0);
    }
    ++entry;
  }
}

void RestoredVolumes::AdoptConfirmedAnnouncements() {
  ClusterState& state = context_.state;
  const auto have_nodes_reported = [&](VolumeId id) {
    const VolumeState* volume = state.FindVolume(id);
    return context_.Now() >= context_.inherited_lease_expiry &&
           ((volume != nullptr && volume->HasVerifiedChunk()) ||
            FindUnreportedNode(state) == nullptr);
  };
  for (auto& [id, announcements] : state.reported_announcements) {
    const auto decide_announcement = [&](const SnapshotLossAnnouncement& announcement) {
      if (state.reported_ended_announcement_ids.Contains(announcement.id)) return true;
      if (!announcement.is_confirmed || !have_nodes_reported(id)) return false;
      state.reported_lost_snapshot_ids[id].AddSet(announcement.snapshot_ids);
      return true;
    };
    if (std::erase_if(announcements, decide_announcement) > 0)
      state.NoteSummaryChange(SummaryChange::kUrgent);
  }
}

bool RestoredVolumes::HasConfirmedAnnouncement(const VolumeState& volume) const {
  const auto reported = context_.state.reported_announcements.find(volume.GetId());
  return reported != context_.state.reported_announcements.end() &&
         std::ranges::any_of(reported->second, &SnapshotLossAnnouncement::is_confirmed);
}

void RestoredVolumes::AdoptLostSnapshots() {
  ClusterState& state = context_.state;
  auto& reported = state.reported_lost_snapshot_ids;
  for (auto entry = reported.begin(); entry != reported.end();) {
    const VolumeState* volume = state.FindVolume(entry->first);
    if (volume == nullptr ? !state.IsVolumeUnknown(entry->first)
                          : !HasUnstoredSnapshotLoss(*volume)) {
      entry = reported.erase(entry);
      continue;
    }
    if (volume != nullptr && !volume->has_pending_write && !volume->is_being_deleted) {
      proto::VolumeRecord record = volume->record;
      AddLostSnapshots(record, entry->second);
      std::ignore = context_.writer.WriteVolume(std::move(record));
    }
    ++entry;
  }
}

bool RestoredVolumes::HasUnstoredSnapshotLoss(const VolumeState& volume) const {
  const auto reported = context_.state.reported_lost_snapshot_ids.find(volume.GetId());
  if (reported == context_.state.reported_lost_snapshot_ids.end()) return false;
  IdSet ids = reported->second;
  ids.RemoveSet(IdSet(volume.record.lost_snapshot_ids()));
  return ids != IdSet();
}

bool RestoredVolumes::PrepareNewChunks(const VolumeState& volume) {
  // Every open fences the first chunk, so none has succeeded if that one was never created.
  const ChunkState& first = volume.chunks.front();
  if (volume.GetId().value >= context_.state.cluster.record.restore_version() ||
      !NeedsWriterEpochQuery(volume.record) || (!first.IsStored() && !first.record.is_unverified)) {
    return true;
  }
  Task<>& query = epoch_queries_[volume.GetId()];
  if (!query.IsRunning()) query = StoreWriterEpoch(volume.GetId(), volume.record.size_bytes());
  return false;
}

Task<> RestoredVolumes::StoreWriterEpoch(VolumeId id, uint64_t size_bytes) {
  const auto epoch = co_await QueryWriterEpoch(context_, {id, 0});
  const VolumeState* volume = context_.state.FindVolume(id);
  if (!epoch.ok() || !context_.CanChangeMetadata() || volume == nullptr ||
      volume->has_pending_write || volume->is_being_deleted ||
      volume->record.size_bytes() != size_bytes) {
    co_return;
  }
  proto::VolumeRecord record = volume->record;
  SetVolumeSize(record, size_bytes, *epoch);
  co_await context_.writer.WriteVolume(std::move(record));
}

proto::VolumeRecord RestoredVolumes::CorrectSize(proto::VolumeRecord record,
                                                 uint64_t chunk_count) const {
  ClusterState& state = context_.state;
  const uint64_t old_chunk_count = GetChunkCount(record.size_bytes());
  chunk_count = std::max(chunk_count, old_chunk_count);
  const uint64_t reported_bytes =
      std::max(state.GetReportedSize({record.volume_id()}), record.size_bytes());
  const uint64_t reported_chunk_count = GetChunkCount(reported_bytes);
  const bool is_adopted = reported_chunk_count == chunk_count ||
                          (reported_chunk_count > chunk_count && AreAllReplicasReported(context_));
  record.set_size_bytes(is_adopted ? reported_bytes : chunk_count * kChunkBytes);
  // Otherwise the chunks that no node has reported were never created, and are created now.
  // So are those of a size that was only announced.
  if (is_adopted && IsQuorumMissing(state)) {
    const uint64_t stored_bytes = state.reported_stored_sizes[{record.volume_id()}];
    chunk_count = std::clamp(GetChunkCount(stored_bytes), chunk_count, reported_chunk_count);
  }
  if (chunk_count > old_chunk_count) SetRecoveredChunkCount(record, chunk_count);
  return record;
}

void RestoredVolumes::ScheduleRecovery(VolumeId id, uint64_t chunk_count) {
  uint64_t& required_count = required_chunk_counts_[id];
  required_count = std::max(required_count, chunk_count);
  if (!recovery_.IsRunning()) recovery_ = RecoverVolumes();
}

Task<> RestoredVolumes::RecoverVolumes() {
  while (!required_chunk_counts_.empty()) {
    co_await Sleep(context_.runtime.clock, 1ms);
    if (!context_.CanChangeMetadata()) {
      co_await Sleep(context_.runtime.clock, 100ms);
      continue;
    }
    co_await RecoverVolume(required_chunk_counts_.begin()->first);
  }
}

Task<> RestoredVolumes::RecoverVolume(VolumeId id) {
  ClusterState& state = context_.state;
  const Semaphore::Permit lock = co_await state.cluster.write_lock.Acquire();
  VolumeState* volume = nullptr;
  while ((volume = state.FindVolume(id)) != nullptr && volume->has_pending_write) {
    co_await context_.transactions.WaitForCommit();
  }
  const uint64_t chunk_count = required_chunk_counts_.extract(id).mapped();
  if (context_.is_frozen || (volume == nullptr && !state.IsVolumeUnknown(id))) co_return;
  proto::VolumeRecord record = volume == nullptr ? proto::VolumeRecord() : volume->record;
  record.set_volume_id(id.value);
  record = CorrectSize(std::move(record), chunk_count);
  if (volume != nullptr && record.size_bytes() == volume->record.size_bytes()) co_return;
  CLEAT_COVER("volume_recovered_after_restore");
  if (volume != nullptr) co_return co_await context_.writer.WriteVolume(std::move(record));

  std::string name = fmt::format("recovered-{}", id);
  while (state.FindVolumeByName(name) != nullptr) name += '_';
  spdlog::warn("volume {} was created after the backup; it is now named {}", id, name);
  record.set_name(name);
  record.set_backup_writer_epoch(0);
  AddCheckedWriterEpochs(record, state.cluster.record.restore_version());
  proto::ClusterRecord cluster = state.cluster.record;
  IdSet unknown_ids(cluster.unknown_volume_ids());
  unknown_ids.RemoveRange(id.value, id.value + 1);
  *cluster.mutable_unknown_volume_ids() = unknown_ids.Encode();
  co_await context_.writer.CreateVolumes(std::move(cluster), {record});
}

}  // namespace cleat
