#include "controller/nodes/heartbeat_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/metadata/cluster_history.h"
#include "controller/nodes/assignment_builder.h"
#include "controller/nodes/disk_history.h"
#include "controller/nodes/peer_positions.h"
#include "controller/nodes/startup_relay_service.h"
#include "controller/placement/chunk_rules.h"
#include "controller/volumes/witness_service.h"
#include "replication/lease.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

// If the leader's clock is the wrong one, the other nodes have reported that by then.
constexpr Duration kClockBlameDelay = 3500ms;
// A node that has missed every response for this long is not served by this leader.
constexpr Duration kLostResponseTimeout = 2s;
// More than the restore version of any restore, and little enough that no version overflows.
constexpr uint64_t kMaxVersionLead = uint64_t{1} << 53;
// Versions advance this far only in a restore, or in weeks of the highest load.
constexpr uint64_t kRestoreVersionLead = uint64_t{1} << 30;

// Fails unless the node's `lost_version` shows a rollback. The disk may instead come from a copy of
// this cluster, such as one on which a restore was rehearsed.
Status CheckIsRollbackWitness(const LeaderContext& context, NodeId id, DiskId disk,
                              uint64_t lost_version) {
  const NodeState* node = context.state.FindNode(id);
  // A heartbeat names no disk, so its sender must repeat the version in a registration.
  Status verdict =
      disk ? Status() : Status(StatusCode::kNotFound, "this process is not registered");
  if (node != nullptr) {
    // The node's heartbeats to this leader had no lost version, so a disk with that ID is a clone.
    const bool is_original =
        lost_version < context.transactions.GetVersion() + kRestoreVersionLead &&
        (disk == node->GetDisk() ? !node->session.was_up : FindFormerDisk(*node, disk) != nullptr);
    if (disk ? is_original : !node->is_up) return verdict;
  }
  const auto& nodes = context.state.GetNodes();
  const auto is_member = [](const NodeState* other) {
    return other->record.state() != proto::NodeRecord::REMOVED;
  };
  const auto is_up = [&](const NodeState* other) { return is_member(other) && other->is_up; };
  if (2 * std::ranges::count_if(nodes, is_up) > std::ranges::count_if(nodes, is_member)) {
    return {
        StatusCode::kConflict,
        "the data directory has seen metadata that neither the controllers nor most chunkservers "
        "have, so it is from a copy of this cluster; empty it to use it as a new disk. If etcd was "
        "rolled back instead, keep it and run `cleat metadata restore --overwrite`"};
  }
  if (context.Now() >= context.inherited_lease_expiry) return verdict;
  return {StatusCode::kUnavailable, "the new leader has not heard from most chunkservers yet"};
}

Result<NodeState*> FindSender(ClusterState& state, const proto::HeartbeatRequest& request) {
  NodeState* node = state.FindNode({request.node_id()});
  if (node == nullptr || node->record.boot_count() < request.boot_count()) {
    return Status(StatusCode::kNotFound, "this process is not registered");
  }
  // After a restore, two processes can have had the same boot count.
  const uint64_t token = request.stats().process_token();
  if (node->record.boot_count() > request.boot_count() ||
      (token != 0 && token != node->record.process_token())) {
    return Status(StatusCode::kFenced, "another process has registered as node {}, at {}",
                  node->record.name(), node->record.address());
  }
  if (node->is_being_replaced) {
    return Status(StatusCode::kUnavailable, "another process is registering as node {}",
                  node->record.name());
  }
  if (request.sequence() <= node->session.sequence) return Status(StatusCode::kCancelled);
  return node;
}

auto GetConditions(const proto::NodeStats& stats) {
  return std::tuple(stats.is_low_on_space(), stats.disk_failure().empty(), stats.is_stopping(),
                    stats.is_clock_rate_wrong(), stats.has_stopped_shards(),
                    stats.saved_records_version(), stats.is_unconfirmed_copy());
}

// Records the response to `request`. Returns false if the earlier ones were lost or late.
bool TrackResponses(NodeSession& session, const proto::HeartbeatRequest& request, Instant now) {
  if (!request.has_timely_sequence() ||
      request.timely_sequence() >= session.first_unconfirmed_sequence) {
    session.first_unconfirmed_sequence = request.sequence();
    session.first_unconfirmed_at = now;
  }
  if (now < session.first_unconfirmed_at + kLostResponseTimeout) return true;
  CLEAT_COVER("renewal_withheld_after_lost_responses");
  return false;
}

void MarkUp(LeaderContext& context, NodeState& node) {
  node.last_heartbeat_at = context.Now();
  node.session.was_up = true;
  if (!node.is_up) {
    spdlog::info("node {} is up", node.record.name());
    node.is_up = true;
    node.is_absent = false;
    node.liveness_changed_at = context.Now();
    context.state.QueueForReview(node);
  }
}

void ApplyStats(LeaderContext& context, NodeState& node, proto::NodeStats stats) {
  if (GetConditions(stats) != GetConditions(node.session.stats)) context.state.QueueForReview(node);
  if (!stats.is_clock_rate_wrong()) node.clock_agreed_at = context.Now();
  const bool has_wrong_clock = context.Now() - node.clock_agreed_at > kClockBlameDelay;
  if (std::exchange(node.has_wrong_clock, has_wrong_clock) != has_wrong_clock) {
    context.state.QueueForReview(node);
  }
  RaisePositions(node.positions, stats.positions());
  node.session.stats = std::move(stats);
  node.session.allocated_bytes_at_stats = node.usage.allocated_bytes;
}

void ApplyWithdrawals(LeaderContext& context, NodeState& node,
                      const proto::HeartbeatRequest& request, proto::HeartbeatResponse& response) {
  ClusterState& state = context.state;
  absl::btree_set<NodeId> withdrawn_from;
  for (const proto::Withdrawal& withdrawal : request.withdrawals()) {
    const NodeState* peer = state.FindNode({withdrawal.node_id()});
    if (peer == nullptr || peer == &node) continue;
    if (!withdrawal.is_reachable()) {
      withdrawn_from.insert(peer->id);
    } else if (peer->pending_takeover_count == 0) {
      proto::WithdrawalRelease& release = *response.add_releases();
      release.set_node_id(peer->id.value);
      release.set_version(peer->assignment_log.version);
    }
  }
  std::vector<NodeId> changed;
  std::ranges::set_symmetric_difference(withdrawn_from, node.session.withdrawn_from,
                                        std::back_inserter(changed));
  node.session.withdrawn_from = std::move(withdrawn_from);
  if (!changed.empty()) node.session.withdrawals_changed_at = context.Now();
  for (const NodeId peer : changed) state.QueueForReview(*state.FindNode(peer));
}

void GrantRelayedRequests(ClusterState& state, NodeState& node,
                          const proto::HeartbeatRequest& request,
                          proto::HeartbeatResponse& response) {
  if (node.pending_takeover_count > 0) return;
  for (const proto::ReleaseRequest& relayed : request.relayed_requests()) {
    NodeState* peer = state.FindNode({relayed.node_id()});
    if (peer == nullptr || peer->record.boot_count() != relayed.boot_count()) continue;
    // A later heartbeat of the peer either agrees, or reports a withdrawal that this does not end.
    if (peer->session.sequence < relayed.heartbeat_sequence()) {
      peer->session.sequence = relayed.heartbeat_sequence() - 1;
      if (peer->session.withdrawn_from.erase(node.id) > 0) state.QueueForReview(node);
    }
    *response.add_granted_requests() = relayed;
  }
}

void ApplyPrimaryReport(ClusterState& state, const NodeState& node,
                        const proto::PrimaryReport& report) {
  ChunkState* chunk = state.FindChunk({{report.volume_id()}, report.chunk_index()});
  if (chunk != nullptr && chunk->GetPredecessor() == &node &&
      chunk->record.epoch == report.epoch() + 1 &&
      report.phase() == proto::PrimaryReport::RELEASED) {
    chunk->is_previous_epoch_released = true;
    state.QueueForReview(*chunk);
  }
  if (chunk == nullptr || chunk->GetPrimary() != &node || chunk->record.epoch != report.epoch() ||
      chunk->record.primary_boot_count != node.record.boot_count() ||
      !proto::PrimaryReport::Phase_IsValid(report.phase())) {
    return;
  }
  chunk->phase = report.phase();
  if (report.phase() == proto::PrimaryReport::SERVING) {
    chunk->witness_wait.reset();
    const proto::DamageLevel level =
        report.has_unrepairable_data() ? proto::UNREPAIRABLE_DAMAGE : report.damage_level();
    // A new primary has not examined what its predecessor could not repair.
    if (level != proto::UNEXAMINED_DAMAGE || chunk->damage_level != proto::UNREPAIRABLE_DAMAGE)
      chunk->damage_level = level;
    state.SetAllocatedBytes(*chunk, std::min(report.allocated_bytes(), 2 * kChunkBytes));
    chunk->in_sync_boot_counts = {};
    for (const proto::InSyncReplica& replica : report.in_sync()) {
      for (size_t index = 0; index < kReplicaSlotCount; ++index) {
        if (chunk->record.replicas[index].id.value == replica.replica_id()) {
          chunk->in_sync_boot_counts[index] = replica.boot_count();
        }
      }
    }
  }
  state.QueueForReview(*chunk);
}

void ApplyIrregularReplicas(ClusterState& state, RestoreVerifier& verifier, NodeState& node,
                            const proto::IrregularReplicas& irregular) {
  absl::btree_set<ReplicaId> lost_replicas;
  node.session.unassigned_replicas.clear();
  node.session.records_before_restore.clear();
  node.session.is_replica_list_truncated = irregular.is_truncated();
  for (const proto::IrregularReplica& replica : irregular.replicas()) {
    if (replica.is_lost()) {
      lost_replicas.insert({replica.replica_id()});
    } else {
      verifier.AddUnassignedReplica(node, replica);
    }
  }
  if (lost_replicas != node.session.lost_replicas) {
    node.session.lost_replicas = std::move(lost_replicas);
    state.QueueForReview(node);
  }
}

void ApplyReport(LeaderContext& context, RestoreVerifier& verifier, NodeState& node,
                 const proto::HeartbeatRequest& request) {
  NodeSession& session = node.session;
  if (request.report_kind() != proto::HeartbeatRequest::DIFFERENCE) {
    session.has_complete_report = request.report_kind() == proto::HeartbeatRequest::COMPLETE;
  }
  if (!session.has_complete_report) return;
  verifier.AddSummary(request.cluster_summary(), session.stats.disk_replacement_version());
  session.reported_version = request.assignment_version();
  for (const proto::PrimaryReport& report : request.primaries()) {
    ApplyPrimaryReport(context.state, node, report);
  }
  if (request.has_irregular()) {
    ApplyIrregularReplicas(context.state, verifier, node, request.irregular());
  }
}

bool RenewLease(LeaderContext& context, NodeState& node) {
  // The reply cannot list a takeover that is still being stored, so it must not extend its lease.
  if (node.pending_takeover_count > 0) {
    CLEAT_COVER("renewal_withheld_during_takeover");
    return false;
  }
  if (node.session.stats.is_clock_rate_wrong()) return false;
  if (std::exchange(node.is_lease_expired, false)) {
    CLEAT_COVER("expired_lease_resumed");
    context.state.QueueForReview(node);
  }
  node.lease_expiry = std::max(node.lease_expiry,
                               ComputeGrantorExpiry(context.Now(), context.options.lease_duration));
  return true;
}

void AddLostMembers(ClusterState& state, const proto::NodeStats& stats,
                    proto::HeartbeatResponse& response) {
  for (const proto::ReplicaName& name : stats.damaged_chunks()) {
    const ChunkState* chunk = state.FindChunk({{name.volume_id()}, name.chunk_index()});
    if (chunk == nullptr || !chunk->IsStored()) continue;
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      if (!IsMemberLost(*chunk, index)) continue;
      const uint64_t id = chunk->record.replicas[index].id.value;
      response.add_lost_replica_ids(id);
      if (MayMemberReturn(*chunk, index)) response.add_detached_replica_ids(id);
    }
  }
}

bool IsHandoverFinished(const NodeState& node) {
  return std::ranges::none_of(node.chunks, [&](const auto& entry) {
    const ChunkState& chunk = *entry.second;
    if (chunk.GetPrimary() == &node) {
      return chunk.has_pending_write || SelectEvacuationTarget(chunk) ||
             (chunk.record.successor_index != kNoIndex &&
              GetGrantStatus(chunk) == GrantStatus::kHeld);
    }
    return chunk.GetPredecessor() == &node;
  });
}

}  // namespace

Status CheckNodeRequest(LeaderContext& context, ReportedHistory& history, const PeerIdentity& peer,
                        NodeId node, uint64_t cluster_id, uint64_t known_version, DiskId disk) {
  if (!CanActAsNode(peer, node)) {
    return {StatusCode::kPermissionDenied, "the credential is for another node, \"{}\"", peer.name};
  }
  const uint64_t version = context.transactions.GetVersion();
  if (known_version > version + kMaxVersionLead) {
    return {StatusCode::kInvalidArgument, "known_version {} is out of range", known_version};
  }
  const proto::ClusterRecord& cluster = context.state.cluster.record;
  const bool is_version_lost = (cluster_id == 0 || cluster_id == cluster.cluster_id()) &&
                               !context.is_frozen && IsVersionLost(cluster, version, known_version);
  if (is_version_lost)
    CLEAT_RETURN_IF_ERROR(CheckIsRollbackWitness(context, node, disk, known_version));
  history.RecordVersion(known_version);
  if (HasReplacedCluster(cluster, cluster_id)) return context.CheckCanChangeMetadata();
  if (const uint64_t own_id = cluster.cluster_id(); cluster_id != 0 && cluster_id != own_id) {
    context.state.has_refused_foreign_node = true;
    history.RecordForeignNode(cluster_id, context.Now());
    // The node then waits for the restore. New disks may have joined the empty etcd.
    const bool is_metadata_lost =
        context.state.GetNodes().empty() ||
        (HasNeverHadVolumes(cluster) && history.IsEarlierCluster(cluster_id));
    return {is_metadata_lost ? StatusCode::kUnavailable : StatusCode::kConflict,
            "the data directory belongs to cluster {:016x}, but the controllers serve cluster "
            "{:016x}; if their metadata was lost, run `cleat metadata restore`",
            cluster_id, own_id};
  }
  if (is_version_lost) {
    spdlog::error("a node has seen metadata version {}, which the metadata at version {} lacks",
                  known_version, version);
    context.is_frozen = true;
  }
  return context.CheckCanChangeMetadata();
}

Status HandleExitReport(LeaderContext& context, ReportedHistory& history,
                        const proto::ExitReport& report, const PeerIdentity& peer) {
  CLEAT_RETURN_IF_ERROR(CheckNodeRequest(context, history, peer, {report.node_id()}, 0, 0));
  NodeState* node = context.state.FindNode({report.node_id()});
  // A registration resets the session, so its token is that of the process that holds the grants.
  if (node == nullptr || report.exit_token() == 0 ||
      (node->session.stats.exit_token() != report.exit_token() &&
       !CLEAT_MUTATION("exit_of_any_process"))) {
    return {};
  }
  CLEAT_COVER("exit_reported");
  spdlog::warn("the process of node {} has exited", node->record.name());
  node->session.sequence = UINT64_MAX;  // Its last heartbeat may still be on its way.
  node->session.stats.set_has_stopped_shards(true);
  context.state.QueueForReview(*node);
  return {};
}

Result<proto::HeartbeatResponse> HandleHeartbeat(LeaderContext& context, RestoreVerifier& verifier,
                                                 ReportedHistory& history,
                                                 SummaryPublisher& summaries,
                                                 const proto::HeartbeatRequest& request,
                                                 const std::shared_ptr<Channel>& channel) {
  // Only this code ends the process, which would otherwise continue as a backup.
  if (request.stats().has_stored_version()) {
    return Status(StatusCode::kFenced, "{}", kUnsupportedChunkserverMessage);
  }
  if (request.cluster_id() == 0 && request.known_version() != 0) {
    return Status(StatusCode::kInvalidArgument,
                  "a heartbeat with a known_version needs a cluster_id");
  }
  CLEAT_RETURN_IF_ERROR(CheckNodeRequest(context, history, channel->GetPeer(), {request.node_id()},
                                         request.cluster_id(), request.known_version(),
                                         {request.disk_id()}));
  if (HasReplacedCluster(context.state.cluster.record, request.cluster_id())) {
    return Status(StatusCode::kFenced,
                  "this process joined an empty cluster that `cleat metadata restore` has "
                  "replaced; start it again");
  }
  CLEAT_ASSIGN_OR_RETURN(NodeState* const sender, FindSender(context.state, request));
  NodeState& node = *sender;
  ++context.heartbeat_count;
  node.session.channel = channel;
  node.session.sequence = request.sequence();
  node.session.is_notified = false;

  proto::HeartbeatResponse response;
  proto::NodeStats stats = request.stats();
  if (request.term() != context.term) stats.clear_is_clock_rate_wrong();
  // A node that gets no response can use neither a lease nor an assignment, and so counts as down.
  // So does one that this leader cannot call, unless a client or a handover waits for it.
  const bool is_relayed = IsSealedChannel(*channel);
  node.session.has_stalled_chunk &= is_relayed;
  if (std::exchange(node.session.is_relayed_by_peer, is_relayed) != is_relayed)
    context.state.QueueForReview(node);
  const bool is_served = TrackResponses(node.session, request, context.Now()) &&
                         (!is_relayed || node.session.has_stalled_chunk || stats.is_stopping());
  if (is_served) MarkUp(context, node);
  ApplyStats(context, node, std::move(stats));
  node.latency_samples.AddReport(request.latency_report());
  // Until the node has seen this term, an earlier leader could still release its withdrawals.
  if (request.term() == context.term) ApplyWithdrawals(context, node, request, response);
  GrantRelayedRequests(context.state, node, request, response);
  ApplyReport(context, verifier, node, request);

  response.set_term(context.term);
  response.set_metadata_version(context.transactions.GetVersion());
  response.set_clock_ns(context.Now().time_since_epoch().count());
  response.set_lease_duration_ns(context.options.lease_duration.count());
  response.set_extra_copy_rate_percent(context.extra_copy_rate_percent);
  response.set_restore_version(context.state.cluster.record.restore_version());
  response.set_allows_floors(true);
  response.set_tracks_predecessors(true);
  response.set_is_lease_renewed(is_served && RenewLease(context, node));
  response.set_needs_complete_report(context.reports.Update(node, context.Now()));
  if (request.stats().is_stopping()) {
    response.set_is_handover_finished(IsHandoverFinished(node));
    response.set_dependent_chunk_count(std::ranges::count_if(node.chunks, [&](const auto& entry) {
      return IsOtherMemberCatchingUp(*entry.second, node);
    }));
  }
  response.set_is_removed(node.IsRemoved());
  summaries.AddToResponse(node, context.Now(), response);
  AddLostMembers(context.state, request.stats(), response);
  AnswerWitnessRequests(context, node, response);
  BuildAssignment(context.state, node, request.assignment_version(), response);
  return response;
}

}  // namespace cleat
