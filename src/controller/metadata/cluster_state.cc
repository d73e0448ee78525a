#include "controller/metadata/cluster_state.h"

#include <algorithm>

#include "rpc/volume_limits.h"

namespace cleat {
namespace {

template <typename Map>
void AddToCount(Map& counts, const typename Map::key_type& key, int64_t delta) {
  const auto entry = counts.try_emplace(key, 0).first;
  entry->second += delta;
  if (entry->second == 0) counts.erase(entry);
}

// The same nodes in any order give the same key. The order of the pointers has no other effect.
template <size_t Size>
std::array<NodeState*, Size> MakeSetKey(std::array<NodeState*, Size> nodes) {
  std::ranges::sort(nodes);
  return nodes;
}

void CountAssignments(const ChunkState& chunk, int64_t sign) {
  if (chunk.record.is_unverified) return;
  for (size_t index = 0; index < kReplicaSlotCount; ++index) {
    NodeState* node = chunk.nodes[index];
    if (node != nullptr && chunk.record.replicas[index].disk == node->GetDisk()) {
      node->assigned_chunk_count += sign;
    }
  }
}

void AccountRoles(const ChunkPlan& plan, int64_t sign) {
  if (plan.primary != nullptr) plan.primary->usage.primary_count += sign;
  if (plan.copy_source != nullptr) {
    plan.copy_source->usage.outgoing_copy_cost += sign * plan.copy_cost;
  }
  if (plan.copy_target != nullptr) {
    plan.copy_target->usage.incoming_copy_count += sign;
    plan.copy_target->usage.incoming_copy_cost += sign * plan.copy_cost;
    plan.copy_target->usage.incoming_copy_bytes += sign * plan.copy_bytes;
  }
}

// Carries each replica's confirmation over to its slot in `record`.
void MoveInSyncBootCounts(ChunkState& chunk, const ChunkRecord& record) {
  std::array<uint64_t, kReplicaSlotCount> boot_counts{};
  for (size_t to = 0; to < kReplicaSlotCount; ++to) {
    for (size_t from = 0; from < kReplicaSlotCount; ++from) {
      if (record.replicas[to] == chunk.record.replicas[from]) {
        boot_counts[to] = chunk.in_sync_boot_counts[from];
      }
    }
  }
  chunk.in_sync_boot_counts = boot_counts;
}

// Positions are stored every second, and affect no chunk.
std::string EncodeWithoutPositions(proto::NodeRecord record) {
  record.clear_version();
  record.clear_positions();
  return record.SerializeAsString();
}

}  // namespace

void ClusterState::IndexChunk(ChunkState& chunk, int64_t sign) {
  if (chunk.nodes == decltype(chunk.nodes){}) return;
  const auto entry = node_set_chunk_counts_.try_emplace(MakeSetKey(chunk.nodes), 0).first;
  entry->second += sign;
  const bool changes_peers = entry->second == (sign > 0 ? 1 : 0);
  if (entry->second == 0) node_set_chunk_counts_.erase(entry);
  for (NodeState* node : chunk.nodes) {
    if (node == nullptr) continue;
    if (sign > 0) {
      node->chunks.emplace_hint(node->chunks.end(), chunk.record.chunk, &chunk);
    } else {
      node->chunks.erase(chunk.record.chunk);
    }
    if (!changes_peers) continue;
    for (const NodeState* peer : chunk.nodes) {
      if (peer != nullptr && peer != node) AddToCount(node->peers, peer->id, sign);
    }
  }
}

void ClusterState::AccountMembers(const ChunkState& chunk, int64_t sign) {
  const auto& members = chunk.plan.members;
  if (members[0] == nullptr) return;
  const auto entry = copyset_chunk_counts_.try_emplace(MakeSetKey(members), 0).first;
  entry->second += sign;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    PlannedUsage& usage = members[index]->usage;
    usage.replica_count += sign;
    usage.allocated_bytes += sign * static_cast<int64_t>(chunk.allocated_bytes);
    if (entry->second != (sign > 0 ? 1 : 0)) continue;
    const std::pair<NodeId, NodeId> others = std::minmax(members[(index + 1) % kReplicaCount]->id,
                                                         members[(index + 2) % kReplicaCount]->id);
    if (sign > 0) {
      usage.copysets[others] = &entry->second;
    } else {
      usage.copysets.erase(others);
    }
  }
  if (entry->second == 0) copyset_chunk_counts_.erase(entry);
}

NodeState* ClusterState::FindNode(NodeId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? nullptr : entry->second.get();
}

VolumeState* ClusterState::FindVolume(VolumeId id) const {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second.get();
}

VolumeState* ClusterState::FindVolumeByName(std::string_view name) {
  const auto entry = volumes_by_name_.find(name);
  return entry == volumes_by_name_.end() ? nullptr : entry->second;
}

ChunkState* ClusterState::FindChunk(ChunkId id) {
  VolumeState* volume = FindVolume(id.volume);
  return volume != nullptr && id.index < volume->chunks.size() ? &volume->chunks[id.index]
                                                               : nullptr;
}

bool ClusterState::IsVolumeUnknown(VolumeId id) const {
  return std::ranges::any_of(cluster.record.unknown_volume_ids(), [&](const proto::IdRange& range) {
    return range.begin() <= id.value && id.value < range.end();
  });
}

bool ClusterState::IsVolumeDeleted(VolumeId id) const {
  return id.value < cluster.record.next_volume_id() && !volumes_.contains(id) &&
         !IsVolumeUnknown(id);
}

void ClusterState::AddReportedRecoveryEpoch(VolumeId id, WriterEpoch epoch) {
  const VolumeState* volume = FindVolume(id);
  if (epoch <= GetRecoveryEpoch(id) || epoch >= cluster.record.restore_version() ||
      (volume == nullptr ? !IsVolumeUnknown(id) : volume->HasVerifiedChunk())) {
    return;
  }
  reported_recovery_epochs[id] = epoch;
  NoteSummaryChange(SummaryChange::kUrgent);
}

WriterEpoch ClusterState::GetRecoveryEpoch(VolumeId id) const {
  const VolumeState* volume = FindVolume(id);
  const WriterEpoch stored =
      volume == nullptr ? 0 : volume->record.reported_recovery_writer_epoch();
  const auto reported = reported_recovery_epochs.find(id);
  return reported == reported_recovery_epochs.end() ? stored : std::max(stored, reported->second);
}

RecoveredChunksByVersion ClusterState::ListRecoveredChunks(VolumeId id) const {
  RecoveredChunksByVersion recoveries;
  if (const auto entry = reported_recovered_chunks.find(id);
      entry != reported_recovered_chunks.end()) {
    recoveries = entry->second;
  }
  if (const VolumeState* volume = FindVolume(id)) {
    for (const proto::RecoveredChunks& stored : volume->record.recovered_chunks()) {
      recoveries[stored.min_version()].AddSet(IdSet(stored.indexes()));
    }
  }
  return recoveries;
}

uint64_t ClusterState::GetReportedSize(VolumeId id) {
  const auto entry = reported_sizes.find(id);
  if (entry == reported_sizes.end()) return 0;
  const VolumeState* volume = FindVolume(id);
  const bool is_outdated =
      volume != nullptr &&
      (IsRevived(*volume) || volume->chunks.size() > volume->record.recovered_chunk_count());
  return is_outdated ? 0 : entry->second;
}

NodeState& ClusterState::ApplyNode(proto::NodeRecord record, Revision revision) {
  std::unique_ptr<NodeState>& entry = nodes_[NodeId{record.node_id()}];
  if (!entry) {
    entry = std::make_unique<NodeState>();
    entry->id = {record.node_id()};
    node_list_.push_back(entry.get());
  } else if (entry->IsActive()) {
    --active_node_count_;
  }
  NodeState& node = *entry;
  if (record.name() != node.record.name() || record.state() != node.record.state()) {
    NoteSummaryChange(SummaryChange::kRoutine);
  }
  if (node.record.boot_count() != 0 && record.boot_count() != node.record.boot_count()) {
    NoteSummaryChange(SummaryChange::kUrgent);
  }
  absl::erase_if(unlisted_node_names,
                 [&](const std::string& name) { return ComputeNodeId(name) == node.id; });
  if (record.disk_id() != node.record.disk_id() ||
      record.boot_count() != node.record.boot_count() || node.positions.empty()) {
    node.positions = {record.positions().begin(), record.positions().end()};
  }
  if (record.boot_count() != node.record.boot_count()) {
    node.session = {};
    node.is_up = false;
    node.assignment_log = {.version = record.version(), .start_version = record.version()};
    for (const auto& [peer, set_count] : node.peers) {
      AdvanceAssignment(*FindNode(peer), record.version());
    }
  }
  node.rack_index = rack_indexes_.try_emplace(record.rack(), rack_indexes_.size()).first->second;
  const bool has_new_disk = record.disk_id() != node.record.disk_id();
  const bool needs_review = EncodeWithoutPositions(record) != EncodeWithoutPositions(node.record);
  for (const uint64_t id : record.superseded_replica_ids()) node.superseded_replicas.insert({id});
  node.record = std::move(record);
  node.revision = revision;
  if (node.IsActive()) ++active_node_count_;
  if (has_new_disk) {
    node.assigned_chunk_count = std::ranges::count_if(
        node.chunks, [&](const auto& chunk) { return chunk.second->IsAssignedTo(node); });
  }
  if (needs_review) QueueForReview(node);
  return node;
}

VolumeState& ClusterState::ApplyVolume(proto::VolumeRecord record, Revision revision) {
  std::unique_ptr<VolumeState>& entry = volumes_[VolumeId{record.volume_id()}];
  if (!entry) {
    entry = std::make_unique<VolumeState>();
    volumes_by_name_[record.name()] = entry.get();
  }
  VolumeState& volume = *entry;
  if (record.size_bytes() != volume.record.size_bytes()) {
    NoteSummaryChange(volume.revision == 0 ? SummaryChange::kRoutine : SummaryChange::kUrgent);
  }
  if (record.reported_recovery_writer_epoch() != volume.record.reported_recovery_writer_epoch() ||
      record.recovered_chunks_size() != volume.record.recovered_chunks_size()) {
    NoteSummaryChange(SummaryChange::kUrgent);
  }
  if (record.has_changed_limits() &&
      (volume.revision == 0 || DecodeLimits(record) != DecodeLimits(volume.record))) {
    volume.limits_version = record.version();
    for (const ChunkState& chunk : volume.chunks) LogAssignmentChange(chunk, record.version());
  }
  if (record.needs_snapshot_markers()) snapshot_changes.insert(VolumeId{record.volume_id()});
  if (record.has_clone_source() && volume.revision == 0) {
    unfinished_clones.insert(VolumeId{record.volume_id()});
  }
  volume.record = std::move(record);
  volume.revision = revision;
  while (volume.chunks.size() < GetChunkCount(volume.record.size_bytes())) {
    const ChunkId id{volume.GetId(), volume.chunks.size()};
    ChunkState& chunk = volume.chunks.emplace_back();
    chunk.record.chunk = id;
    chunk.record.is_unverified = id.index < volume.record.recovered_chunk_count() ? 1 : 0;
    ++volume.health_counts[static_cast<size_t>(chunk.health)];
    QueueForReview(chunk);
  }
  return volume;
}

void ClusterState::ApplyChunk(const ChunkRecord& record, Revision revision) {
  VolumeState& volume = *FindVolume(record.chunk.volume);
  ChunkState& chunk = volume.chunks[record.chunk.index];
  if (!chunk.IsStored()) ++volume.stored_chunk_count;
  const bool has_recovery_source = record.replicas[record.GetSurvivorIndex()].added_version ==
                                   ReplicaRecord::kRecoverySourceVersion;
  if (has_recovery_source && record.GetForcedVersion() > forced_recovery_version) {
    forced_recovery_version = record.GetForcedVersion();
    NoteSummaryChange(SummaryChange::kUrgent);
  }
  if (IsRevived(volume)) NoteSummaryChange(SummaryChange::kUrgent);
  if (record.epoch != chunk.record.epoch) {
    const auto phase = std::exchange(chunk.phase, proto::PrimaryReport::RECOVERING);
    chunk.is_previous_epoch_released = phase == proto::PrimaryReport::RELEASED;
    chunk.failed_primary_index =
        phase == proto::PrimaryReport::RELEASED ? chunk.record.primary_index : kNoIndex;
  }
  CountAssignments(chunk, -1);
  if (record.replicas != chunk.record.replicas) {
    LogAssignmentChange(chunk, record.version);
    IndexChunk(chunk, -1);
    MoveInSyncBootCounts(chunk, record);
    for (size_t index = 0; index < kReplicaSlotCount; ++index) {
      chunk.nodes[index] = FindNode(record.replicas[index].node);
    }
    IndexChunk(chunk, 1);
  }
  chunk.record = record;
  chunk.revision = revision;
  CountAssignments(chunk, 1);
  LogAssignmentChange(chunk, std::max(record.version, volume.limits_version));
  UpdatePlan(chunk, record);
  QueueForReview(chunk);
}

void ClusterState::EraseVolume(VolumeId id, uint64_t version) {
  VolumeState& volume = *FindVolume(id);
  for (ChunkState& chunk : volume.chunks) {
    LogAssignmentChange(chunk, version);
    CountAssignments(chunk, -1);
    IndexChunk(chunk, -1);
    SetPlan(chunk, {});
  }
  NoteSummaryChange(SummaryChange::kUrgent);
  volumes_by_name_.erase(volume.record.name());
  volumes_.erase(id);
}

void ClusterState::AdvanceAllAssignments(uint64_t version) {
  for (NodeState* node : node_list_) AdvanceAssignment(*node, version);
}

void ClusterState::AdvanceAssignment(NodeState& node, uint64_t version) {
  AssignmentLog& log = node.assignment_log;
  log.version = std::max(log.version, version);
  if (node.is_up) {
    RequestHeartbeat(node);
  } else {
    // Nothing acknowledges the log of a node that is down, so it keeps none.
    log.start_version = log.version;
    log.change_versions.clear();
  }
}

void ClusterState::LogAssignmentChange(const ChunkState& chunk, uint64_t version) {
  for (NodeState* node : chunk.nodes) {
    if (node == nullptr) continue;
    if (node->is_up) node->assignment_log.change_versions[chunk.record.chunk] = version;
    node->last_chunk_version = std::max(node->last_chunk_version, version);
    AdvanceAssignment(*node, version);
  }
}

void ClusterState::UpdatePlan(ChunkState& chunk, const ChunkRecord& record) {
  const auto find_node = [&](uint8_t index) {
    return index == kNoIndex ? nullptr : FindNode(record.replicas[index].node);
  };
  ChunkPlan plan;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    plan.members[index] = find_node(index == record.replaced_index ? kLearnerIndex : index);
  }
  plan.primary =
      find_node(record.successor_index != kNoIndex ? record.successor_index : record.primary_index);
  if (record.HasLearner()) {
    plan.copy_source = find_node(record.primary_index);
    plan.copy_target = find_node(kLearnerIndex);
    plan.copy_cost = GetCopyCost(chunk);
    plan.copy_bytes = static_cast<int64_t>(chunk.allocated_bytes);
  }
  SetPlan(chunk, plan);
}

void ClusterState::SetPlan(ChunkState& chunk, const ChunkPlan& plan) {
  const bool changes_members = plan.members != chunk.plan.members;
  if (changes_members) AccountMembers(chunk, -1);
  if (plan.primary != chunk.plan.primary) {
    auto& counts = FindVolume(chunk.record.chunk.volume)->primary_counts;
    if (chunk.plan.primary != nullptr) AddToCount(counts, chunk.plan.primary->id, -1);
    if (plan.primary != nullptr) AddToCount(counts, plan.primary->id, 1);
  }
  AccountRoles(chunk.plan, -1);
  chunk.plan = plan;
  AccountRoles(chunk.plan, 1);
  if (changes_members) AccountMembers(chunk, 1);
}

void ClusterState::SetAllocatedBytes(ChunkState& chunk, uint64_t allocated_bytes) {
  const int64_t delta =
      static_cast<int64_t>(allocated_bytes) - static_cast<int64_t>(chunk.allocated_bytes);
  for (NodeState* member : chunk.plan.members) {
    if (member != nullptr) member->usage.allocated_bytes += delta;
  }
  chunk.allocated_bytes = allocated_bytes;
  UpdateCopyCost(chunk);
}

void ClusterState::UpdateCopyCost(ChunkState& chunk) {
  if (chunk.plan.copy_target != nullptr) {
    ChunkPlan plan = chunk.plan;
    plan.copy_cost = GetCopyCost(chunk);
    plan.copy_bytes = static_cast<int64_t>(chunk.allocated_bytes);
    SetPlan(chunk, plan);
  }
}

void ClusterState::SetHealth(ChunkState& chunk, ChunkHealth health) {
  if (chunk.health == health) return;
  auto& counts = FindVolume(chunk.record.chunk.volume)->health_counts;
  --counts[static_cast<size_t>(chunk.health)];
  ++counts[static_cast<size_t>(health)];
  chunk.health = health;
}

void ClusterState::QueueForReview(ChunkState& chunk) {
  if (std::exchange(chunk.is_queued_for_review, true)) return;
  (chunk.IsStored() ? chunk_reviews_ : chunk_creations_).push_back(chunk.record.chunk);
  work_added_.NotifyAll();
}

void ClusterState::QueueForReview(NodeState& node) {
  if (std::exchange(node.is_queued_for_review, true)) return;
  node_reviews_.push_back(&node);
  work_added_.NotifyAll();
}

bool ClusterState::HasUnverifiedChunks() const {
  return std::ranges::any_of(GetVolumesByName(), [](const auto& entry) {
    return entry.second->health_counts[static_cast<size_t>(ChunkHealth::kUnverified)] > 0;
  });
}

void ClusterState::RequestHeartbeat(NodeState& node) {
  if (std::exchange(node.session.is_notified, true)) return;
  heartbeat_requests_.push_back(&node);
  work_added_.NotifyAll();
}

NodeState* ClusterState::PopNodeForReview() {
  if (node_reviews_.empty()) return nullptr;
  NodeState* node = node_reviews_.front();
  node_reviews_.pop_front();
  node->is_queued_for_review = false;
  return node;
}

ChunkState* ClusterState::PopChunk(std::deque<ChunkId>& queue) {
  while (!queue.empty()) {
    ChunkState* chunk = FindChunk(queue.front());
    queue.pop_front();
    if (chunk == nullptr) continue;
    chunk->is_queued_for_review = false;
    return chunk;
  }
  return nullptr;
}

}  // namespace cleat
