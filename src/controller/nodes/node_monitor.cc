#include "controller/nodes/node_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "controller/nodes/peer_positions.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/unusable_primaries.h"
#include "controller/restore/restored_replicas.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

constexpr Duration kLivenessTimeout = 3s;
// A longer gap between ticks means that this process did not run, or could not answer heartbeats.
constexpr Duration kMaxTickGap = 1s;

// A higher rate would cost the receiver's foreground writes too much. Coarse steps limit the number
// of heartbeats that announce a change.
constexpr uint32_t kMaxExtraCopyRatePercent = 100;
constexpr uint32_t kCopyRateStepPercent = 25;

// Just under the longest heartbeat interval, so that no heartbeat's positions wait for the next.
constexpr Duration kPositionStoreInterval = 900ms;
// One transaction. With over 1,000 busy nodes, each one's positions are stored less often.
constexpr size_t kMaxPositionWritesPerTick = 100;

bool IsReceivingBlocks(const NodeState* node) {
  return node->usage.incoming_copy_cost >= kCopySlotCost;
}

}  // namespace

NodeMonitor::NodeMonitor(LeaderContext& context) : context_(context), last_tick_at_(context.Now()) {
  for (NodeState* node : context.state.GetNodes()) {
    node->lease_expiry = context.inherited_lease_expiry;
    node->liveness_changed_at = context.elected_at;
  }
}

void NodeMonitor::Tick() {
  if (!context_.CanChangeMetadata()) return;
  const Instant now = context_.Now();
  if (now - std::exchange(last_tick_at_, now) > kMaxTickGap) ExtendDeadlines(now);
  for (NodeState* node : context_.state.GetNodes()) {
    UpdateLiveness(*node, now);
    StoreFirstReport(*node);
    StoreReconciliation(*node);
    RepeatLostRemoval(*node);
    if (node->IsBeingRemoved()) FinishRemoval(*node);
    CancelNeedlessDiskReplacement(*node);
    CancelDeclaredLoss(*node);
  }
  UpdateAbsence(now);
  UpdateSlowness(now);
  UpdateCopyRate();
  StoreAdvancedPositions(now);
  ExpireUnusableMembers(context_);
}

void NodeMonitor::HandleDisconnect(const Channel& channel) {
  for (NodeState* node : context_.state.GetNodes()) {
    if (node->session.channel.get() == &channel) MarkDown(*node);
  }
}

// The nodes are not at fault, so each gets time to resume its leases in the same epochs (L3).
void NodeMonitor::ExtendDeadlines(Instant now) {
  CLEAT_COVER("leases_extended_after_leader_stall");
  for (NodeState* node : context_.state.GetNodes()) {
    node->last_heartbeat_at = now;
    node->lease_expiry = std::max(node->lease_expiry, now + kLivenessTimeout);
  }
}

void NodeMonitor::UpdateLiveness(NodeState& node, Instant now) {
  if (!node.is_lease_expired && now >= node.lease_expiry) {
    node.is_lease_expired = true;
    context_.state.QueueForReview(node);
  }
  if (now - node.last_heartbeat_at > kLivenessTimeout) MarkDown(node);
}

void NodeMonitor::MarkDown(NodeState& node) {
  if (!std::exchange(node.is_up, false)) return;
  spdlog::warn("node {} is down", node.record.name());
  node.liveness_changed_at = context_.Now();
  context_.state.QueueForReview(node);
  tasks_.Add(StoreWitnessedPositions(node));
}

void NodeMonitor::UpdateAbsence(Instant now) {
  struct RackCounts {
    std::string_view first_chunkserver_name;
    bool has_several_chunkservers = false;
    size_t up_count = 0;
  };
  std::vector<RackCounts> racks(context_.state.GetRackCount());
  for (const NodeState* node : context_.state.GetNodes()) {
    if (node->IsRemoved()) continue;
    RackCounts& rack = racks[node->rack_index];
    const std::string_view name = GetChunkserverName(node->record.name());
    if (rack.first_chunkserver_name.empty()) rack.first_chunkserver_name = name;
    rack.has_several_chunkservers |= name != rack.first_chunkserver_name;
    rack.up_count += node->is_up ? 1 : 0;
  }
  for (NodeState* node : context_.state.GetNodes()) {
    if (node->is_up || node->is_absent || node->IsRemoved()) continue;
    const RackCounts& rack = racks[node->rack_index];
    if (rack.has_several_chunkservers && rack.up_count == 0) {
      node->rack_down_at = now;
      if (now - node->liveness_changed_at < context_.options.rack_rebuild_delay) continue;
    } else if (now - std::max(node->liveness_changed_at, node->rack_down_at) <
               context_.options.rebuild_delay) {
      // Counted from the rack's return too: its first node must not start a rebuild of the others.
      continue;
    }
    spdlog::warn("node {} is still down: rebuilding its {} replicas", node->record.name(),
                 node->chunks.size());
    node->is_absent = true;
    context_.state.QueueForReview(*node);
  }
}

void NodeMonitor::UpdateSlowness(Instant now) {
  if (now < latency_period_start_ + SlowNodeDetector::kPeriod) return;
  latency_period_start_ = now;
  slow_node_detector_.EvaluatePeriod(now);
}

// A chunk has one receiver, so the last copies of a rebuild leave most receivers idle. The others
// take over their budget, and the cluster's total stays within its earlier peak.
void NodeMonitor::UpdateCopyRate() {
  const std::vector<NodeState*>& nodes = context_.state.GetNodes();
  const auto count = static_cast<uint32_t>(std::ranges::count_if(nodes, IsReceivingBlocks));
  peak_receiver_count_ = count == 0 ? 0 : std::max(peak_receiver_count_, count);
  const uint32_t idle_percent = 100 * (peak_receiver_count_ - count) / std::max(count, 1U);
  const uint32_t percent =
      std::min(idle_percent - idle_percent % kCopyRateStepPercent, kMaxExtraCopyRatePercent);
  if (std::exchange(context_.extra_copy_rate_percent, percent) == percent) return;
  for (NodeState* node : nodes) {
    if (IsReceivingBlocks(node)) context_.state.RequestHeartbeat(*node);
  }
}

void NodeMonitor::StoreFirstReport(NodeState& node) {
  const uint64_t restore_version = context_.state.cluster.record.restore_version();
  if (IsFirstReportStored(context_.state, node) ||
      node.session.reported_version < restore_version ||
      node.session.stats.is_saving_version_gap() || context_.writer.HasPendingWrite(node.id)) {
    return;
  }
  proto::NodeRecord record = node.record;
  record.set_reported_restore_version(restore_version);
  std::ignore = context_.writer.WriteNode(std::move(record));
}

// Later leaders then know it even while the node is down or has a damaged store, and after the
// members that explained its replicas have been replaced.
void NodeMonitor::StoreReconciliation(NodeState& node) {
  ClusterState& state = context_.state;
  if (context_.writer.HasPendingWrite(node.id)) return;
  const bool becomes_reconciled = !state.IsReconciled(node) &&
                                  !MayHoldUnverifiedReplicas(state, node) &&
                                  ListRetainedReplicas(state, node).empty();
  const size_t count = CountSupersededReplicasToStore(state, node);
  if (!becomes_reconciled && std::cmp_equal(count, node.record.superseded_replica_ids_size())) {
    return;
  }
  proto::NodeRecord record = node.record;
  if (becomes_reconciled)
    record.set_reconciled_restore_version(state.cluster.record.restore_version());
  record.clear_superseded_replica_ids();
  for (const ReplicaId id : node.superseded_replicas | std::views::take(count)) {
    record.add_superseded_replica_ids(id.value);
  }
  std::ignore = context_.writer.WriteNode(std::move(record));
}

// The process was removed after a backup that has been restored.
void NodeMonitor::RepeatLostRemoval(NodeState& node) {
  if (!node.session.stats.was_removed() || node.IsBeingRemoved() || node.IsRemoved() ||
      context_.writer.HasPendingWrite(node.id)) {
    return;
  }
  spdlog::info("node {} was removed after the backup: removing it again", node.record.name());
  proto::NodeRecord record = node.record;
  record.set_state(proto::NodeRecord::REMOVING);
  std::ignore = context_.writer.WriteNode(std::move(record));
}

// The node was only unreachable, or its disk only hung. The permission must not admit a later start
// without the disk.
void NodeMonitor::CancelNeedlessDiskReplacement(NodeState& node) {
  if (!node.record.allows_disk_replacement() || !node.HasRunningShards() ||
      node.session.sequence <= node.session.disk_replacement_sequence ||
      context_.writer.HasPendingWrite(node.id)) {
    return;
  }
  spdlog::info("node {} runs on its disk: the replacement is cancelled", node.record.name());
  proto::NodeRecord record = node.record;
  record.clear_allows_disk_replacement();
  std::ignore = context_.writer.WriteNode(std::move(record));
}

// The node was only unreachable. It acknowledges writes again, so a later stop must not count as
// the loss of those.
void NodeMonitor::CancelDeclaredLoss(NodeState& node) {
  if (!node.record.is_declared_lost() || !node.HasRunningShards() ||
      node.session.sequence <= node.session.declared_lost_sequence ||
      context_.writer.HasPendingWrite(node.id)) {
    return;
  }
  spdlog::info("node {} runs again: it no longer counts as lost", node.record.name());
  proto::NodeRecord record = node.record;
  record.clear_is_declared_lost();
  std::ignore = context_.writer.WriteNode(std::move(record));
}

void NodeMonitor::FinishRemoval(NodeState& node) {
  if (!node.chunks.empty() || node.usage.replica_count != 0 ||
      context_.writer.HasPendingWrite(node.id)) {
    return;
  }
  // Every running node has reported once the earlier leader's leases have expired.
  const bool is_lost = IsDeclaredLost(node) && context_.Now() >= context_.inherited_lease_expiry;
  if (!is_lost && MayHoldUnverifiedReplicas(context_.state, node)) return;
  tasks_.Add(StoreRemoval(node));
}

Task<> NodeMonitor::StoreRemoval(NodeState& node) {
  spdlog::info("node {} is removed", node.record.name());
  proto::NodeRecord record = node.record;
  record.set_state(proto::NodeRecord::REMOVED);
  // The disk may not have started in the running process, which its other disks then identify.
  absl::btree_set<uint64_t> exit_tokens;
  for (const NodeState* other : context_.state.GetNodes()) {
    if (GetChunkserverName(other->record.name()) != GetChunkserverName(record.name())) continue;
    exit_tokens.insert({other->record.exit_token(), other->session.stats.exit_token()});
  }
  exit_tokens.erase(0);
  record.mutable_removal_exit_tokens()->Assign(exit_tokens.begin(), exit_tokens.end());
  co_await context_.writer.WriteNode(std::move(record));
  if (node.is_up) context_.state.RequestHeartbeat(node);
}

// So that a later leader also detects a rollback of a disk, even if all processes stop at once
// (M3).
void NodeMonitor::StoreAdvancedPositions(Instant now) {
  const std::vector<NodeState*>& nodes = context_.state.GetNodes();
  size_t write_count = context_.transactions.GetWaitingCount();  // Takeovers must not queue longer.
  for (size_t count = 0; count < nodes.size() && write_count < kMaxPositionWritesPerTick; ++count) {
    NodeState& node = *nodes[next_positions_index_++ % nodes.size()];
    if (now < node.positions_stored_at + kPositionStoreInterval) continue;
    if (StorePositions(node)) ++write_count;
    // A node that is cut off from the controllers still acknowledges writes.
    const auto hears_node = [&](const auto& entry) {
      const NodeState& peer = *context_.state.FindNode(entry.first);
      return peer.is_up && !peer.HasWithdrawnFrom(node);
    };
    if (node.is_up || std::ranges::none_of(node.peers, hears_node)) continue;
    node.positions_stored_at = now;
    tasks_.Add(StoreWitnessedPositions(node));
  }
}

Task<> NodeMonitor::StoreWitnessedPositions(NodeState& node) {
  co_await CollectPeerPositions(context_, node);
  if (context_.CanChangeMetadata() && !node.is_up) StorePositions(node);
}

bool NodeMonitor::StorePositions(NodeState& node) {
  if (context_.writer.HasPendingWrite(node.id) ||
      std::ranges::equal(node.positions, node.record.positions())) {
    return false;
  }
  proto::NodeRecord record = node.record;
  record.mutable_positions()->Assign(node.positions.begin(), node.positions.end());
  node.positions_stored_at = context_.Now();
  std::ignore = context_.writer.WriteNode(std::move(record));
  return true;
}

}  // namespace cleat
