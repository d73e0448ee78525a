#include "controller/nodes/node_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/nodes/node_discovery.h"
#include "controller/nodes/peer_positions.h"
#include "controller/restore/restored_replicas.h"
#include "controller/volumes/volume_service.h"
#include "controller/volumes/witness_service.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

constexpr int kMaxDrainTokens = 4;

using NameList = google::protobuf::RepeatedPtrField<std::string>;

// Restored metadata may not name the node for chunks that it has.
bool IsEmpty(ClusterState& state, const NodeState& node) {
  return node.chunks.empty() && !MayHoldUnverifiedReplicas(state, node);
}

std::string_view GetStateName(ClusterState& state, const NodeState& node) {
  if (node.IsBeingRemoved()) return "removing";
  if (!node.IsActive()) return IsEmpty(state, node) ? "drained" : "draining";
  if (!node.is_up) return "down";
  return node.session.stats.is_stopping() ? "stopping" : "up";
}

std::string_view GetDiskStateName(const NodeState& node) {
  if (node.HasFailedDisk() || node.has_damaged_store) return "failed";
  if (!node.session.stats.exhausted_resource().empty()) return "exhausted";
  if (node.IsFull()) return "full";
  return node.is_slow && node.slowness.cause == SlownessCause::kDisk ? "slow" : "ok";
}

proto::NodeInfo DescribeNode(ClusterState& state, const NodeState& node) {
  const proto::NodeStats& stats = node.session.stats;
  proto::NodeInfo info;
  info.set_name(node.record.name());
  info.set_rack(node.record.rack());
  info.set_address(node.record.address());
  info.set_state(std::string(GetStateName(state, node)));
  info.set_disk_state(std::string(GetDiskStateName(node)));
  info.set_exhausted_resource(stats.exhausted_resource());
  if (node.is_slow) {
    info.set_slowness_cause(
        std::string(kSlownessCauseNames[static_cast<size_t>(node.slowness.cause)]));
  }
  info.set_boot_count(node.record.boot_count());
  info.set_shard_count(node.record.shard_count());
  info.set_replica_count(node.chunks.size());
  info.set_primary_count(node.usage.primary_count);
  info.set_total_bytes(stats.total_bytes());
  info.set_available_bytes(stats.available_bytes());
  info.set_allocated_bytes(node.usage.allocated_bytes);
  info.set_requests_per_second(node.is_up ? stats.requests_per_second() : 0);
  info.set_log_write_latency_us(stats.log_write_latency_us());
  return info;
}

Result<NodeState*> FindNodeByName(const ClusterState& state, std::string_view name) {
  CLEAT_RETURN_IF_ERROR(ValidateNodeName(name));
  const auto node = std::ranges::find_if(
      state.GetNodes(), [&](const NodeState* other) { return other->record.name() == name; });
  if (node == state.GetNodes().end()) {
    return Status(StatusCode::kNotFound, "node {} does not exist", name);
  }
  return *node;
}

Status CheckOtherRacks(const ClusterState& state, const NodeState& leaving,
                       const std::vector<const NodeState*>& group) {
  absl::btree_set<uint32_t> racks;
  for (const NodeState* node : state.GetNodes()) {
    if (node->IsActive() && std::ranges::count(group, node) == 0) racks.insert(node->rack_index);
  }
  if (leaving.chunks.empty() || racks.size() >= kReplicaCount) return {};
  return {StatusCode::kConflict,
          "without node {} the cluster has {} racks, and its {} replicas need {}; add a node first",
          leaving.record.name(),
          racks.size(),
          leaving.chunks.size(),
          kReplicaCount};
}

// V3. Such a chunk waits for the node's copy of a block, until the node is declared lost.
bool IsAwaitedForDamage(const ClusterState& state, const NodeState& node) {
  const auto is_shared = [&](const proto::ReplicaName& name) {
    return node.chunks.contains({{name.volume_id()}, name.chunk_index()});
  };
  return !node.HasRunningShards() && std::ranges::any_of(node.peers, [&](const auto& entry) {
    const NodeState& peer = *state.FindNode(entry.first);
    return peer.is_up && std::ranges::any_of(peer.session.stats.damaged_chunks(), is_shared);
  });
}

// Also fails if another node of the group cannot leave, so that a refusal changes none of them.
Status CheckCanLeave(const ClusterState& state, const NodeState& first, const NameList& group_names,
                     proto::NodeRecord::State new_state) {
  std::vector<const NodeState*> group = {&first};
  for (const std::string& name : group_names) {
    CLEAT_ASSIGN_OR_RETURN(group.emplace_back(), FindNodeByName(state, name));
  }
  for (const NodeState* node : group) {
    // A restored chunk may be waiting for the node to be declared lost, even if it is no member.
    const bool is_blocking_restore =
        (new_state == proto::NodeRecord::REMOVING && state.HasUnverifiedChunks()) ||
        std::ranges::any_of(node->chunks, [](const auto& entry) {
          return entry.second->record.is_unverified != 0 ||
                 entry.second->record.required_member_mask != 0;
        });
    if (is_blocking_restore || node->record.state() == new_state) continue;
    if (new_state == proto::NodeRecord::REMOVING &&
        (IsAwaitedForDamage(state, *node) || IsAwaitedAsWitness(*node))) {
      continue;
    }
    CLEAT_RETURN_IF_ERROR(CheckOtherRacks(state, *node, group));
  }
  return {};
}

proto::NodeProgress GetProgress(ClusterState& state, const NodeState& node, bool is_done) {
  proto::NodeProgress progress;
  progress.set_done(is_done);
  const auto is_unlisted = [&](const auto& entry) {
    const ChunkState* chunk = state.FindChunk(entry.first);
    return chunk != nullptr && chunk->record.is_unverified && !node.chunks.contains(entry.first);
  };
  progress.set_remaining_replica_count(
      node.chunks.size() + std::ranges::count_if(node.session.unassigned_replicas, is_unlisted));
  progress.set_retained_replica_count(ListRetainedReplicas(state, node).size());
  uint64_t remaining_bytes = 0;
  for (const auto& [id, chunk] : node.chunks) remaining_bytes += chunk->allocated_bytes;
  progress.set_remaining_bytes(remaining_bytes);
  return progress;
}

Status MakeCancelledError(const NodeState& node) {
  return {StatusCode::kCancelled, "node {} has returned to service", node.record.name()};
}

// Whether `node` runs on a working disk. Fails with kUnavailable while that is unknown.
Task<Result<bool>> IsNodeRunning(LeaderContext& context, NodeState& node) {
  if (MayBeSearchingForLeader(context, node)) {
    co_return Status(StatusCode::kUnavailable, "the new leader is waiting for node {} to report",
                     node.record.name());
  }
  // A node that has just lost power still counts as up.
  co_return node.HasRunningShards() && co_await IsProcessAnswering(context, node);
}

// `token` identifies the removal, drain or cancellation. It is zero in a drain of release 0.3.0.
Task<Status> ChangeState(LeaderContext& context, NodeState& node, proto::NodeRecord::State state,
                         const NameList& group_names, uint64_t token, bool is_lost = false) {
  // One at a time, so that concurrent drains cannot each count on the other's rack.
  const Semaphore::Permit lock = co_await context.state.cluster.write_lock.Acquire();
  while (context.writer.HasPendingWrite(node.id)) co_await context.transactions.WaitForCommit();
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  if (node.IsRemoved()) {
    co_return Status(StatusCode::kNotFound, "node {} was removed", node.record.name());
  }
  if (node.record.state() == state && node.record.is_declared_lost() == is_lost) co_return Status();
  if (state != proto::NodeRecord::ACTIVE) {
    CLEAT_CO_RETURN_IF_ERROR(CheckCanLeave(context.state, node, group_names, state));
  }
  spdlog::info("node {} is now {}", node.record.name(), proto::NodeRecord::State_Name(state));
  proto::NodeRecord record = node.record;
  record.set_state(state);
  record.set_is_declared_lost(is_lost);
  node.session.declared_lost_sequence = node.session.sequence;
  if (state != proto::NodeRecord::REMOVING) {
    AddRecentToken(*record.mutable_drain_tokens(), token, kMaxDrainTokens);
  } else if (token != 0) {
    record.set_removal_token(token);
  }
  co_await context.writer.WriteNode(std::move(record));
  co_return Status();
}

}  // namespace

proto::NodeList ListNodes(ClusterState& state) {
  std::vector<NodeState*> nodes = state.GetNodes();
  std::ranges::sort(nodes, {}, [](const NodeState* node) { return node->record.name(); });
  proto::NodeList list;
  for (const NodeState* node : nodes) {
    if (!node->IsRemoved()) *list.add_nodes() = DescribeNode(state, *node);
  }
  return list;
}

Task<Result<proto::NodeProgress>> DrainNode(LeaderContext& context,
                                            proto::DrainNodeRequest request) {
  CLEAT_CO_ASSIGN_OR_RETURN(NodeState* const node, FindNodeByName(context.state, request.name()));
  const uint64_t token = request.ticket().command_token();
  const bool is_retry = std::ranges::count(node->record.drain_tokens(), token) > 0;
  if ((request.is_poll() || is_retry) && !node->IsRemoved()) {
    if (node->IsActive() && !request.cancel()) co_return MakeCancelledError(*node);
  } else if (request.cancel() || !node->IsBeingRemoved()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await ChangeState(
        context, *node, request.cancel() ? proto::NodeRecord::ACTIVE : proto::NodeRecord::DRAINING,
        request.group_names(), token));
  }
  co_return GetProgress(
      context.state, *node,
      request.cancel() || (IsEmpty(context.state, *node) && node->usage.replica_count == 0));
}

Task<Result<proto::NodeProgress>> RemoveNode(LeaderContext& context,
                                             proto::RemoveNodeRequest request) {
  CLEAT_CO_ASSIGN_OR_RETURN(NodeState* const node, FindNodeByName(context.state, request.name()));
  const bool is_retry =
      request.is_poll() ||
      (request.request_token() != 0 && node->record.removal_token() == request.request_token());
  if (!is_retry && !node->IsRemoved()) {
    CLEAT_CO_ASSIGN_OR_RETURN(const bool is_running, co_await IsNodeRunning(context, *node));
    CLEAT_CO_RETURN_IF_ERROR(co_await ChangeState(context, *node, proto::NodeRecord::REMOVING,
                                                  request.group_names(), request.request_token(),
                                                  /*is_lost=*/!is_running));
  } else if (!node->IsBeingRemoved() && !node->IsRemoved()) {
    co_return MakeCancelledError(*node);
  }
  co_return GetProgress(context.state, *node, node->IsRemoved());
}

Task<Result<Empty>> ReplaceDisk(LeaderContext& context, proto::ReplaceDiskRequest request) {
  CLEAT_CO_ASSIGN_OR_RETURN(NodeState* const node, FindNodeByName(context.state, request.name()));
  const uint64_t probed_boot_count = node->record.boot_count();
  CLEAT_CO_ASSIGN_OR_RETURN(const bool is_running, co_await IsNodeRunning(context, *node));
  while (context.writer.HasPendingWrite(node->id)) co_await context.transactions.WaitForCommit();
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  if (request.request_token() != 0 &&
      request.request_token() == node->record.disk_replacement_token()) {
    co_return Empty{};
  }
  if (is_running || node->record.boot_count() != probed_boot_count) {
    co_return Status(
        StatusCode::kConflict,
        "node {} is running on a working disk, so nothing was changed; to replace that "
        "disk, stop the node first",
        request.name());
  }
  spdlog::info("node {} may start on a new disk", request.name());
  node->session.disk_replacement_sequence = node->session.sequence;
  proto::NodeRecord record = node->record;
  record.set_allows_disk_replacement(true);
  record.set_disk_replacement_token(request.request_token());
  co_await context.writer.WriteNode(std::move(record));
  node->directory_refused_at = Instant::min();
  co_return Empty{};
}

}  // namespace cleat
