#include "controller/nodes/registration_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/metadata/cluster_history.h"
#include "controller/nodes/disk_history.h"
#include "controller/nodes/heartbeat_service.h"
#include "controller/nodes/peer_positions.h"
#include "controller/placement/chunk_rules.h"
#include "controller/restore/restored_replicas.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/node_name.h"
#include "rpc/startup_relay.h"

namespace cleat {
namespace {

// A new leader has heard from every running node, and so from the witnesses, by then.
constexpr Duration kWitnessDelay = 1200ms;

Status ValidateRequest(const proto::RegisterRequest& request) {
  const proto::DiskIdentity& identity = request.identity();
  CLEAT_RETURN_IF_ERROR(ValidateNodeName(identity.node_name()));
  CLEAT_RETURN_IF_ERROR(ValidateName("rack", request.rack()));
  if (request.address().empty() || request.address().size() > kMaxAddressBytes ||
      identity.disk_id() == 0 || identity.boot_count() == 0 || identity.shard_count() == 0 ||
      identity.shard_count() > kMaxShardCount ||
      static_cast<uint32_t>(request.positions_size()) != identity.shard_count()) {
    return {StatusCode::kInvalidArgument,
            "the registration has an invalid address, path, disk ID, boot count or shard count"};
  }
  return {};
}

bool IsRegistered(const NodeState* node, const proto::RegisterRequest& request) {
  return node != nullptr && node->record.process_token() == request.process_token() &&
         node->record.boot_count() == request.identity().boot_count();
}

Status CheckSameNode(const ClusterState& state, const NodeState& node,
                     const proto::RegisterRequest& request, Instant now) {
  const proto::NodeRecord& record = node.record;
  if (record.name() != request.identity().node_name()) {
    return {StatusCode::kInvalidArgument, "the name has the same ID as node {}: choose another",
            record.name()};
  }
  if (node.chunks.empty()) return {};
  // A restored record may be from before a move.
  if (record.rack() != request.rack() && state.IsReconciled(node)) {
    return {StatusCode::kInvalidArgument,
            "node {} has replicas on rack {}; drain it before it moves to rack {}", record.name(),
            record.rack(), request.rack()};
  }
  // The directory's lock excludes the earlier process only on the same machine.
  if (record.address() != request.address() && now < node.lease_expiry &&
      !node.session.stats.has_stopped_shards()) {
    return {StatusCode::kUnavailable, "waiting for the leases of the process at {} to expire",
            record.address()};
  }
  return {};
}

// A chunk's replicas are on different racks, and so on different machines only if this holds.
Status CheckDisksShareRack(const ClusterState& state, const proto::RegisterRequest& request) {
  const std::string& name = request.identity().node_name();
  for (const NodeState* other : state.GetNodes()) {
    const proto::NodeRecord& record = other->record;
    if (record.name() == name || GetChunkserverName(record.name()) != GetChunkserverName(name) ||
        record.rack() == request.rack() ||
        ((other->chunks.empty() || !state.IsReconciled(*other)) && !other->HasRunningShards())) {
      continue;
    }
    return {StatusCode::kInvalidArgument,
            "node {} of the same chunkserver is on rack {}; drain it before the move to rack {}",
            record.name(), record.rack(), request.rack()};
  }
  return {};
}

// A member that has just died still counts as in sync, so each must be heard after `request_time`.
Status CheckOtherMembersAreInSync(const NodeState& node, Instant request_time) {
  for (const auto& [id, chunk] : node.chunks) {
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      const NodeState& member = *chunk->nodes[index];
      const bool is_alive =
          std::max(member.last_heartbeat_at, member.session.answered_at) > request_time;
      if (chunk->record.is_unverified ||
          (&member != &node && !(is_alive && IsReplicaInSync(*chunk, index)))) {
        return {StatusCode::kUnavailable, "chunk {} has two other replicas in sync", id};
      }
    }
  }
  return {};
}

// A damaged store may be erased once every chunk on the disk has its two other copies.
Status CheckDiskIsRedundant(RestoreVerifier& verifier, NodeState* node,
                            const proto::RegisterRequest& request, Instant request_time) {
  if (node == nullptr) {
    return {StatusCode::kCorruptData,
            "the data directory is damaged, and this cluster has no record of it; move it away"};
  }
  Status status = verifier.CheckCanEraseStore(*node, request.chunk_records());
  if (status.ok()) status = CheckOtherMembersAreInSync(*node, request_time);
  node->erasure_obstacle = status.message();
  if (status.ok()) return {};
  return {StatusCode::kUnavailable, "the data directory is damaged; keeping it until {}", status};
}

proto::NodeRecord MakeRecord(const ClusterState& state, const NodeState* node,
                             const proto::RegisterRequest& request) {
  const proto::DiskIdentity& identity = request.identity();
  proto::NodeRecord record = node == nullptr ? proto::NodeRecord() : node->record;
  if (node != nullptr) *record.mutable_former_disks() = ListFormerDisks(*node, request);
  record.clear_allows_disk_replacement();
  record.clear_is_declared_lost();
  record.clear_reset_process_token();
  record.set_node_id(ComputeNodeId(identity.node_name()).value);
  record.set_name(identity.node_name());
  record.set_rack(request.rack());
  record.set_address(request.address());
  record.set_shard_count(request.has_one_shard() ? 1 : identity.shard_count());
  const uint64_t restore_version = state.cluster.record.restore_version();
  if (restore_version != 0 && (record.registered_restore_version() != restore_version ||
                               record.disk_id() != identity.disk_id())) {
    record.set_registered_restore_version(restore_version);
    proto::DiskRecord& boot = *record.mutable_boot_before_restore();
    boot.set_disk_id(identity.disk_id());
    boot.set_boot_count(identity.registered_boot_count());
    boot.set_boot_token(identity.boot_token());
    *boot.mutable_positions() = request.positions();
  }
  if (record.disk_id() != identity.disk_id()) {
    record.clear_reconciled_restore_version();
    record.clear_reported_restore_version();
    record.set_is_on_first_disk(node == nullptr && identity.registered_boot_count() == 0 &&
                                request.erased_disk_id() == 0);
  }
  record.set_disk_id(identity.disk_id());
  record.set_boot_count(identity.boot_count());
  record.set_boot_token(identity.boot_token());
  record.set_log_file_id(request.log_file_id());
  record.set_relay_key(identity.relay_key().substr(0, kRelayKeyBytes));
  record.set_process_token(request.process_token());
  *record.mutable_positions() = request.positions();
  record.set_exit_token(request.exit_token());
  // A process starts a disk's node again by itself, so only a new process shows an operator's
  // intent.
  if (record.state() == proto::NodeRecord::REMOVED &&
      std::ranges::count(record.removal_exit_tokens(), request.exit_token()) == 0) {
    record.set_state(proto::NodeRecord::ACTIVE);
  }
  return record;
}

// Whether nodes that joined after a restored backup may still be unknown.
bool MayLackNodes(const LeaderContext& context) {
  const ClusterState& state = context.state;
  return state.cluster.record.restore_version() != 0 &&
         (context.Now() < context.inherited_lease_expiry || state.HasUnverifiedChunks() ||
          !state.unlisted_node_names.empty() || state.GetNodes().empty() ||
          FindUnreportedNode(state) != nullptr);
}

Task<Status> CheckProcessIsSilent(LeaderContext& context, NodeState& node) {
  if (!co_await IsProcessAnswering(context, node)) co_return Status();
  co_return Status(StatusCode::kAlreadyExists,
                   "node {} is already running at {}; is this data directory a copy?",
                   node.record.name(), node.record.address());
}

// Finds out what the earlier process of `node` did, and whether it still runs.
Task<Status> InspectEarlierProcess(LeaderContext& context, NodeState& node) {
  if (!node.chunks.empty() && context.Now() < context.elected_at + kWitnessDelay) {
    co_await Sleep(context.runtime.clock, context.elected_at + kWitnessDelay - context.Now());
  }
  const Task<> positions = CollectPeerPositions(context, node);
  const Status status = co_await CheckProcessIsSilent(context, node);
  co_await positions;
  co_return status;
}

// A late request from before the disk's reset would end the reservation of its boot count.
bool MayBeDeadProcess(const NodeState& node, const proto::RegisterRequest& request) {
  const proto::DiskIdentity& identity = request.identity();
  const uint64_t reset_token = node.record.reset_process_token();
  return reset_token != 0 && reset_token != request.process_token() &&
         identity.disk_id() == node.record.disk_id() && request.can_raise_boot_count() &&
         node.challenged_boot != std::pair(request.process_token(), identity.boot_count());
}

// Returns a response without boot counts if the disk is admitted as it is.
Result<proto::RegisterResponse> CheckDisk(const LeaderContext& context, RestoreVerifier& verifier,
                                          NodeState* node, const proto::RegisterRequest& request,
                                          std::span<const uint64_t> peer_positions,
                                          Instant request_time) {
  const proto::DiskIdentity& identity = request.identity();
  proto::RegisterResponse response;
  const bool has_history = node != nullptr && node->record.boot_count() != 0;
  if (node != nullptr) node->cluster_unconfirmed_at = Instant::min();
  if (has_history)
    CLEAT_RETURN_IF_ERROR(CheckSameNode(context.state, *node, request, context.Now()));
  CLEAT_RETURN_IF_ERROR(CheckDisksShareRack(context.state, request));
  const bool is_own_directory =
      node == nullptr || IsOwnDirectory(context.state, *node, request, peer_positions);
  if (!is_own_directory && !node->record.allows_disk_replacement()) {
    // The directory first stores the cluster ID, so that its retries cannot join an empty etcd.
    // A damaged one stays as it is, since an intact identity file would let it be formatted.
    if (identity.cluster_id() == 0 && !request.is_damaged()) {
      response.set_next_boot_count(identity.boot_count());
      return response;
    }
    CLEAT_COVER("directory_refused");
    node->directory_refused_at = context.Now();
    return Status(StatusCode::kNotFound, "node {} {}", identity.node_name(),
                  DescribeRefusedDirectory(*node));
  }
  if (node != nullptr) node->directory_refused_at = Instant::min();
  if (request.is_damaged()) {
    // It sends no heartbeat, and may be the only witness of a forced recovery or a deletion.
    verifier.AddSummary(request.cluster_summary(), identity.replacement_version());
    if (node != nullptr) {
      node->has_damaged_store = true;
      node->damaged_store_reported_at = context.Now();
    }
    CLEAT_RETURN_IF_ERROR(CheckDiskIsRedundant(verifier, node, request, request_time));
  } else if (!has_history) {
    return response;
  }
  const uint64_t boot_count = node->record.boot_count();
  if (request.is_damaged() || !IsDiskCurrent(context.state, *node, request, peer_positions)) {
    CLEAT_COVER("disk_reset");
    node->disk_reset_at = context.Now();
    spdlog::warn(
        "the disk of node {} is empty, rolled back or damaged: its replicas will be rebuilt",
        identity.node_name());
    response.set_reset_boot_count(std::max(boot_count, identity.boot_count()) + 1);
    // It exceeds that of a late request of an earlier process, if the identity file is current.
    if (is_own_directory) response.set_reserved_boot_count(response.reset_boot_count());
  } else if (identity.boot_count() <= boot_count) {
    // A boot count identifies one process of the node, whichever disk it uses.
    if (!request.can_raise_boot_count()) {
      return Status(StatusCode::kConflict,
                    "node {} has run on another disk, and this disk's boot count {} must exceed "
                    "{}; keep the disk, and start the node again: each start adds 1",
                    identity.node_name(), identity.boot_count(), boot_count);
    }
    CLEAT_COVER("former_disk_returned");
    spdlog::info("node {} is back on its former disk {:016x}", identity.node_name(),
                 identity.disk_id());
    response.set_next_boot_count(boot_count + 1);
  } else if (MayBeDeadProcess(*node, request)) {
    node->challenged_boot = {request.process_token(), identity.boot_count() + 1};
    response.set_next_boot_count(identity.boot_count() + 1);
  }
  return response;
}

}  // namespace

Task<Result<Empty>> CheckNodeIsNotRunning(LeaderContext& context, ReportedHistory& history,
                                          proto::RegisterRequest request, PeerIdentity peer) {
  const NodeId id = ComputeNodeId(request.identity().node_name());
  CLEAT_CO_RETURN_IF_ERROR(
      CheckNodeRequest(context, history, peer, id, request.identity().cluster_id(), 0));
  NodeState* node = context.state.FindNode(id);
  // An ordinary restart must not wait for its predecessor twice.
  if (node != nullptr && node->record.address() != request.address()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await CheckProcessIsSilent(context, *node));
  }
  co_return Empty{};
}

Task<Result<Empty>> CheckDiskReplacement(LeaderContext& context, ReportedHistory& history,
                                         proto::DiskIdentity identity, PeerIdentity peer) {
  const NodeId id = ComputeNodeId(identity.node_name());
  CLEAT_CO_RETURN_IF_ERROR(CheckNodeRequest(context, history, peer, id, 0, 0));
  NodeState* node = context.state.FindNode(id);
  if (node != nullptr && node->record.allows_disk_replacement()) co_return Empty{};
  if (node != nullptr) node->cluster_unconfirmed_at = context.Now();
  co_return Status(StatusCode::kNotFound, "node {:016x} may not replace its disk", id.value);
}

Task<Result<proto::RegisterResponse>> RegisterNode(LeaderContext& context,
                                                   RestoreVerifier& verifier,
                                                   ReportedHistory& history,
                                                   proto::RegisterRequest request,
                                                   PeerIdentity peer) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateRequest(request));
  if (!request.supports_snapshots()) {
    co_return Status(StatusCode::kUnsupportedVersion, "{}", kUnsupportedChunkserverMessage);
  }
  const NodeId id = ComputeNodeId(request.identity().node_name());
  CLEAT_CO_RETURN_IF_ERROR(
      CheckNodeRequest(context, history, peer, id, request.identity().cluster_id(),
                       request.known_version(), {request.identity().disk_id()}));
  proto::RegisterResponse response;
  response.set_cluster_id(context.state.cluster.record.cluster_id());

  NodeState* node = context.state.FindNode(id);
  const uint64_t inspected_boot_count = node == nullptr ? 0 : node->record.boot_count();
  if (HasReplacedCluster(context.state.cluster.record, request.identity().cluster_id())) {
    response.set_reset_boot_count(std::max(inspected_boot_count, request.identity().boot_count()) +
                                  1);
    co_return response;
  }
  // Restored metadata may lack the node's earlier disk.
  if (node != nullptr || MayLackNodes(context)) {
    response.set_replacement_version(context.transactions.GetVersion());
  }
  const Instant request_time = context.Now();
  Status earlier_process;
  std::vector<uint64_t> peer_positions;
  if (node != nullptr && node->record.process_token() != request.process_token()) {
    earlier_process = co_await InspectEarlierProcess(context, *node);
    if (const DiskId disk{request.identity().disk_id()}; FindFormerDisk(*node, disk) != nullptr) {
      peer_positions = co_await QueryPeerPositions(context, *node, disk);
    }
  }
  while (context.writer.HasPendingWrite(id)) co_await context.transactions.WaitForCommit();
  node = context.state.FindNode(id);
  if (IsRegistered(node, request)) co_return response;
  CLEAT_CO_RETURN_IF_ERROR(earlier_process);
  // The sender may be dead, and the process that has registered meanwhile its successor.
  if (node != nullptr && node->record.boot_count() != inspected_boot_count) {
    co_return Status(StatusCode::kUnavailable, "another process has just registered as node {}",
                     node->record.name());
  }
  // Nor may a dead sender take the boot count that is reserved for its successor.
  if (node != nullptr && node->disk_reset_at > request_time) {
    co_return Status(StatusCode::kUnavailable, "the disk of node {} has just been reset",
                     node->record.name());
  }
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());

  CLEAT_CO_ASSIGN_OR_RETURN(
      const proto::RegisterResponse verdict,
      CheckDisk(context, verifier, node, request, peer_positions, request_time));
  response.MergeFrom(verdict);
  // Without an identity file, the reserved boot count may be that of an earlier process.
  if (verdict.reserved_boot_count() != 0 && request.is_damaged() && request.is_new_disk()) {
    proto::NodeRecord record = node->record;
    record.set_reset_process_token(request.process_token());
    co_await context.writer.WriteNode(std::move(record));
  }
  if (verdict.reset_boot_count() != 0 || verdict.next_boot_count() != 0) co_return response;
  // A restored record may be from an earlier boot.
  response.set_has_latest_boot_count(
      node != nullptr && node->record.disk_id() == request.identity().disk_id() &&
      request.identity().registered_boot_count() == node->record.boot_count() &&
      context.state.IsReconciled(*node));
  if (node != nullptr) node->is_being_replaced = true;
  co_await context.writer.WriteNode(MakeRecord(context.state, node, request));
  node = context.state.FindNode(id);
  node->has_damaged_store = false;
  node->registered_at = context.Now();
  if (!node->is_up) node->liveness_changed_at = node->registered_at;
  spdlog::info("node {} registered at {} with boot count {}", node->record.name(),
               node->record.address(), node->record.boot_count());
  co_return response;
}

}  // namespace cleat
