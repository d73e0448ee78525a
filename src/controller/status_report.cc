#include "controller/status_report.h"

#include <fmt/ranges.h>

#include "base/parse.h"
#include "controller/election/leader_relay.h"
#include "controller/metadata/cluster_history.h"
#include "controller/nodes/disk_history.h"
#include "controller/nodes/heartbeat_service.h"
#include "controller/nodes/node_discovery.h"
#include "controller/nodes/slow_node_detector.h"
#include "controller/nodes/startup_relay_service.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/placement.h"
#include "controller/placement/unusable_primaries.h"
#include "controller/restore/restored_replicas.h"
#include "controller/volumes/witness_service.h"
#include "rpc/expiration_report.h"

namespace cleat {
namespace {

constexpr size_t kMaxNamedVolumes = 5;
constexpr int kMaxMessageCount = 50;
constexpr Duration kRefusalReportDuration = 30s;

using Messages = google::protobuf::RepeatedPtrField<std::string>;

struct HealthSummary {
  uint64_t chunk_count = 0;
  std::vector<std::string_view> volume_names;
};

void AddMessage(Messages& messages, std::string message) {
  if (messages.size() < kMaxMessageCount) {
    messages.Add(std::move(message));
  } else if (messages.size() == kMaxMessageCount) {
    messages.Add("and more; see `cleat node list`");
  }
}

HealthSummary SummarizeHealth(const ClusterState& state, ChunkHealth health) {
  HealthSummary summary;
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    const uint64_t count = volume->health_counts[static_cast<size_t>(health)];
    summary.chunk_count += count;
    if (count == 0 || summary.volume_names.size() > kMaxNamedVolumes) continue;
    summary.volume_names.push_back(
        summary.volume_names.size() < kMaxNamedVolumes ? std::string_view(name) : "...");
  }
  return summary;
}

std::string DescribeVerification(const RestoreVerifier& verifier) {
  std::string text = "were restored from a backup and wait for their replicas to be reported";
  if (const NodeState* node = verifier.GetAwaitedNode();
      node != nullptr && !node->is_up && !IsDeclaredLost(*node) && !node->has_damaged_store) {
    return fmt::format(
        "{0}; start node {1}, or run `cleat node remove {1} --no-wait` if it is lost", text,
        node->record.name());
  }
  std::vector<std::string_view> names;
  for (const NodeState* node : verifier.GetNodesOnOtherDisks()) {
    names.push_back(node->record.name());
  }
  if (!names.empty()) {
    return fmt::format(
        "{}; these nodes run on new disks, and their earlier disks may have later writes: {}; "
        "start "
        "each on its earlier disk, or run `cleat node remove` for it if that disk is lost",
        text, fmt::join(names, ", "));
  }
  return text;
}

void AddMissingReplicas(ClusterState& state, const RestoreVerifier& verifier,
                        const ChunkState& chunk, proto::ClusterStatus& status) {
  if (state.IsRevived(*state.FindVolume(chunk.record.chunk.volume))) return;
  if (const VolumeId id = chunk.record.chunk.volume;
      verifier.LacksReportedRecovery(chunk.record.chunk)) {
    return status.add_reasons(fmt::format(
        "a reader or a writer has used volume {0} after a forced recovery, or the administrator "
        "has "
        "recorded one, of which no reported replica knows; "
        "start every chunkserver that joined after the backup, and if that does not help, see "
        "`cleat volume force-recover {0}`",
        state.FindVolume(id)->record.name()));
  }
  const NodeState* node = FindUnreportedNode(state);
  status.add_reasons(fmt::format(
      "restored chunk {0} of {1} has fewer than two known replicas; if the volume was deleted "
      "after the backup, delete it again; otherwise start every chunkserver that joined after the "
      "backup{2}, and if that does not help, see `cleat volume force-recover {1}`",
      chunk.record.chunk.index, state.FindVolume(chunk.record.chunk.volume)->record.name(),
      node == nullptr ? "" : ", such as " + node->record.name()));
}

void AddLostRequiredMember(const VolumeState& volume, proto::ClusterStatus& status) {
  if (volume.health_counts[static_cast<size_t>(ChunkHealth::kUnverified)] == 0) return;
  for (const ChunkState& chunk : volume.chunks) {
    const std::optional<uint8_t> index = FindLostRequiredMember(chunk);
    if (!index) continue;
    return AddMessage(
        *status.mutable_reasons(),
        fmt::format("restored chunk {0} of {1} has lost its replica on node {2}, without which a "
                    "rollback of another member would go unnoticed; start that node on its disk, "
                    "or run `cleat volume force-recover {1} --accept-data-loss --merge-only`, "
                    "which loses writes only if such a disk was rolled back",
                    chunk.record.chunk.index, volume.record.name(),
                    chunk.nodes[*index]->record.name()));
  }
}

void AddRestoredVolumes(ClusterState& state, proto::ClusterStatus& status) {
  if (state.cluster.record.restore_version() == 0) return;
  const NodeState* node = FindUnreportedNode(state);
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (state.IsRevived(*volume)) {
      AddMessage(
          *status.mutable_reasons(),
          fmt::format("volume {} was deleted after the backup, and is not served; delete it again",
                      name));
    }
    AddLostRequiredMember(*volume, status);
    const uint64_t size_bytes = state.GetReportedSize(volume->GetId());
    if (node == nullptr || size_bytes <= volume->record.size_bytes()) continue;
    AddMessage(*status.mutable_warnings(),
               fmt::format("volume {} had {} before the restore, and cannot be opened until its "
                           "last chunks are found; start node {}, or remove it if it is lost",
                           name, FormatSize(size_bytes), node->record.name()));
  }
}

// The chunks that the backup has do not show whether later volumes are missing.
void AddMissingVolumes(const ClusterState& state, const RestoreVerifier& verifier,
                       proto::ClusterStatus& status) {
  if (state.cluster.record.restore_version() == 0) return;
  if (const NodeState* node = FindUnreportedNode(state)) {
    status.add_reasons(fmt::format(
        "node {0} has not reported since the restore, so volumes may be missing or unavailable; "
        "start it, or run `cleat node remove {0} --no-wait` if it is lost",
        node->record.name()));
  } else if (verifier.IsAddingRecords()) {
    status.add_reasons("the nodes and volumes that the backup lacks are being added");
  } else {
    for (const auto& [id, size_bytes] : state.reported_sizes) {
      if (!state.IsVolumeUnknown(id) || state.reported_deletions.Contains(id.value)) continue;
      AddMessage(*status.mutable_warnings(),
                 fmt::format("volume {} was created after the backup, and no node has reported a "
                             "replica of it; start any removed node on its earlier disk",
                             id));
    }
  }
}

void AddMissedMembers(ClusterState& state, const NodeState& node, proto::ClusterStatus& status) {
  for (const ChunkId id : ListRetainedReplicas(state, node)) {
    AddMessage(
        *status.mutable_warnings(),
        fmt::format("node {} started too late for the restore, and may have writes that chunk "
                    "{} of {} now lacks; save its copy with `cleat inspect --export`, and then "
                    "drain the node and empty its data directory",
                    node.record.name(), id.index, state.FindVolume(id.volume)->record.name()));
  }
}

// Whether the node has a replica that must not be replaced, as the others are damaged.
bool MayHaveLastGoodCopy(const NodeState& node) {
  return std::ranges::any_of(node.chunks, [&](const auto& entry) {
    const ChunkState& chunk = *entry.second;
    const auto index = std::ranges::find(chunk.nodes, &node) - chunk.nodes.begin();
    return std::cmp_less(index, kReplicaCount) && chunk.health == ChunkHealth::kDamaged &&
           MustKeepMember(chunk, static_cast<uint8_t>(index));
  });
}

void AddKeptMembers(const ClusterState& state, proto::ClusterStatus& status) {
  for (const NodeState* node : state.GetNodes()) {
    if (!MayHaveLastGoodCopy(*node)) continue;
    AddMessage(
        *status.mutable_reasons(),
        fmt::format("node {0} may have the last good copy of damaged bytes, so its replicas "
                    "of those chunks are not replaced; before overwriting anything, start it "
                    "on its disk and with free space, or run `cleat node remove {0} "
                    "--no-wait` if it is lost",
                    node->record.name()));
  }
}

void AddFailedRepairs(const ClusterState& state, proto::ClusterStatus& status) {
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (volume->health_counts[static_cast<size_t>(ChunkHealth::kDegraded)] == 0) continue;
    const auto count = std::ranges::count_if(volume->chunks, [](const ChunkState& chunk) {
      return chunk.health == ChunkHealth::kDegraded && chunk.damage_level != proto::NO_DAMAGE;
    });
    if (count == 0) continue;
    AddMessage(*status.mutable_reasons(),
               fmt::format("{0} chunks of {1} have a damaged replica that is not repaired yet; "
                           "overwrite nothing; if this lasts, `cleat volume verify {1}` names the "
                           "replica, whose disk must be corrected or replaced",
                           count, name));
  }
}

void AddChunkHealth(ClusterState& state, const RestoreVerifier& verifier,
                    proto::ClusterStatus& status) {
  const auto report = [&](ChunkHealth health, std::string_view description) {
    const HealthSummary summary = SummarizeHealth(state, health);
    if (summary.chunk_count > 0) {
      status.add_reasons(fmt::format("{} chunks (of {}) {}", summary.chunk_count,
                                     fmt::join(summary.volume_names, ", "), description));
    }
    return summary.chunk_count;
  };
  uint64_t unavailable_count =
      report(ChunkHealth::kQuorumLost,
             "have lost two of their three replicas, and the third may lack acknowledged writes; "
             "bring back one of the disks, restore the volume from the database's backup, or see "
             "`cleat volume force-recover`");
  for (const NodeState* node : state.GetNodes()) {
    if (unavailable_count == 0 || !IsFormerDiskNeeded(*node)) continue;
    AddMessage(*status.mutable_reasons(),
               fmt::format("node {} has started on another disk than the one with its replicas; "
                           "if that one still exists, stop the node, mount it and start the node",
                           node->record.name()));
  }
  unavailable_count += report(ChunkHealth::kUnverified, DescribeVerification(verifier));
  if (const ChunkState* chunk = verifier.GetChunkLackingReplicas()) {
    AddMissingReplicas(state, verifier, *chunk, status);
  }
  unavailable_count += report(ChunkHealth::kUnavailable,
                              "have no serving primary; each needs two of its nodes to be up, so "
                              "start them with their disks and do not wipe or remove them");
  const bool is_verifying = state.HasUnverifiedChunks();
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (volume->stored_chunk_count == volume->chunks.size() || is_verifying) continue;
    AddMessage(*status.mutable_reasons(),
               fmt::format("{} chunks of {} are not placed yet; each needs nodes with free space "
                           "on three racks, and two of them up",
                           volume->chunks.size() - volume->stored_chunk_count, name));
  }
  for (std::string& line : DescribeWitnessWaits(state)) {
    AddMessage(*status.mutable_reasons(), std::move(line));
  }
  status.set_unavailable_chunk_count(unavailable_count);
  status.set_damaged_chunk_count(
      report(ChunkHealth::kDamaged,
             "have bytes with no good copy in sync; `cleat volume verify` lists them; overwrite "
             "them, or delete the snapshots that it names"));
  if (status.damaged_chunk_count() > 0) AddKeptMembers(state, status);
  status.set_degraded_chunk_count(
      report(ChunkHealth::kDegraded,
             "have fewer than three replicas in sync; they catch up once their nodes are "
             "reachable, so stop no other node until then"));
  AddFailedRepairs(state, status);
}

bool IsDirectoryRefused(const LeaderContext& context, const NodeState& node) {
  return context.Now() < node.directory_refused_at + kRefusalReportDuration;
}

std::string DescribeAbsence(const LeaderContext& context, const NodeState& node,
                            size_t rack_count) {
  if (IsDirectoryRefused(context, node)) return DescribeRefusedDirectory(node);
  if (context.Now() < node.cluster_unconfirmed_at + kRefusalReportDuration) {
    return fmt::format(
        "has started on a data directory that names no cluster, and waits until most controllers "
        "confirm this one; mount its disk, start the other controllers, or run `cleat node "
        "replace-disk {}` if this directory replaces its disk",
        node.record.name());
  }
  if (node.has_damaged_store) {
    return "has a damaged store, which is erased and rebuilt once its chunks have two other "
           "copies" +
           (node.erasure_obstacle.empty() ? "" : "; it is kept until " + node.erasure_obstacle);
  }
  const std::string text = fmt::format(
      "has {} for {}s{}",
      MayBeSearchingForLeader(context, node) ? "not reported to the new leader" : "been down",
      (context.Now() - node.liveness_changed_at) / 1s,
      node.record.allows_disk_replacement() ? ", and may start on a new disk" : "");
  if (node.chunks.empty()) return text + "; start it, or run `cleat node remove`";
  if (rack_count < kReplicaCount) {
    return text + "; start it, or add a chunkserver on its rack or a new one for the rebuild";
  }
  if (node.is_absent || !node.IsActive()) {
    return text + "; its replicas are rebuilt where a node on a third rack has space";
  }
  return fmt::format(
      "{}; start it, or its replicas are rebuilt after {}s ({}s while its whole rack is down), or "
      "at once after `cleat node remove`",
      text, context.options.rebuild_delay / 1s, context.options.rack_rebuild_delay / 1s);
}

// Returns an empty string for a node without a fault. `rack_count` racks can take replicas.
std::string DescribeFault(const LeaderContext& context, const NodeState& node, size_t rack_count) {
  const proto::NodeStats& stats = node.session.stats;
  if (!node.is_up) return DescribeAbsence(context, node, rack_count);
  if (node.HasFailedDisk()) {
    const bool is_needed = std::ranges::any_of(node.chunks, [](const auto& entry) {
      return entry.second->health >= ChunkHealth::kUnavailable;
    });
    return fmt::format(
        "has a failed disk ({}); {} and restart the node", stats.disk_failure(),
        is_needed ? "unavailable chunks may need its data, so keep the disk, correct its fault"
                  : fmt::format("replace the disk, run `cleat node replace-disk {}`",
                                node.record.name()));
  }
  if (!node.IsActive() && !node.chunks.empty() && rack_count < kReplicaCount) {
    return fmt::format(
        "is being {}, so it gets no replicas, and no third rack can take them; add a chunkserver, "
        "or return this one to service with `cleat node drain {} --cancel`",
        node.IsBeingRemoved() ? "removed" : "drained", node.record.name());
  }
  if (stats.is_clock_rate_wrong())
    return "gets no lease, as its clock rate is off by over 5%; check its clock source and NTP";
  if (!stats.exhausted_resource().empty()) {
    return fmt::format(
        "cannot create files for lack of {}, so its replicas move to other nodes; free the "
        "resource "
        "or raise its limit",
        stats.exhausted_resource());
  }
  if (stats.is_state_blocking_writes()) {
    return "has a log that the state of its replicas fills, so large writes wait; delete snapshots "
           "or volumes, or drain the node and give it a larger log_size";
  }
  if (node.IsFull()) {
    return fmt::format("has a full disk ({} MiB available); free space or add nodes",
                       stats.available_bytes() / kMiB);
  }
  if (node.is_slow) {
    return DescribeSlowness(node.slowness) +
           " and gives up its primaries; correct that, or drain the node";
  }
  for (const NodeId id : node.session.withdrawn_from) {
    if (const NodeState& peer = *context.state.FindNode(id);
        peer.is_up && peer.HasWithdrawnFrom(node) && node.id < peer.id) {
      return fmt::format("and node {} cannot reach each other; check the network",
                         peer.record.name());
    }
  }
  if (node.IsUnreachable()) {
    return fmt::format(
        "at {} and the other nodes cannot reach each other; check its address and the network",
        node.record.address());
  }
  if (LeaderRelay::IsRelayed(*node.session.channel))
    return "reaches the leading controller only through a standby; check the network";
  if (IsSealedChannel(*node.session.channel))
    return "reaches the controllers only through another chunkserver; check the network";
  return {};
}

void AddForeignNodes(const LeaderContext& context, const ReportedHistory& history,
                     proto::ClusterStatus& status) {
  if (history.ListForeignClusterIds(context.Now() - kRefusalReportDuration).empty()) return;
  if (context.state.GetNodes().empty() || HasNeverHadVolumes(context.state.cluster.record)) {
    status.add_reasons(
        "etcd has no volumes, and chunkservers that connect belong to another cluster; if etcd's "
        "data was lost, keep their disks and run `cleat metadata restore`");
  } else {
    status.add_warnings(
        fmt::format("a chunkserver was refused in the last {}s, as its disk belongs to another "
                    "cluster; its log says so",
                    kRefusalReportDuration / 1s));
  }
}

void AddOperations(ClusterState& state, const NodeState& node, proto::ClusterStatus& status) {
  Messages& operations = *status.mutable_operations();
  if (!node.chunks.empty() && (!node.IsActive() || node.is_absent || node.HasFailedDisk())) {
    AddMessage(operations, fmt::format("moving replicas off node {}: {} remain", node.record.name(),
                                       node.chunks.size()));
  }
  if (!node.IsActive() && MayHoldUnverifiedReplicas(state, node)) {
    AddMessage(operations,
               fmt::format("node {} is not drained until it has reported since the restore, and "
                           "the chunks of its replicas are verified",
                           node.record.name()));
  }
}

void AddSharedRack(const ClusterState& state, const NodeState& node, proto::ClusterStatus& status) {
  for (const auto& [id, set_count] : node.peers) {
    const NodeState& peer = *state.FindNode(id);
    const auto has_peer = [&](const auto& copyset) {
      return copyset.first.first == peer.id || copyset.first.second == peer.id;
    };
    if (node.id < peer.id && node.SharesRackWith(peer) &&
        std::ranges::any_of(node.usage.copysets, has_peer)) {
      AddMessage(*status.mutable_warnings(),
                 fmt::format("nodes {} and {} have replicas of the same chunks, and are both on "
                             "rack {}; one of each pair moves once a third rack has space",
                             node.record.name(), peer.record.name(), node.record.rack()));
    }
  }
}

void AddCopies(ClusterState& state, const NodeState& node, proto::ClusterStatus& status) {
  for (const proto::CopyReport& copy : node.session.stats.copies()) {
    const ChunkState* chunk = state.FindChunk({{copy.volume_id()}, copy.chunk_index()});
    if (chunk == nullptr || !node.is_up) continue;
    const auto index = chunk->record.FindAssignedIndex(node.id, node.GetDisk());
    if (!index || IsReplicaInSync(*chunk, *index)) continue;
    const std::string subject =
        fmt::format("the copy of chunk {} of {} to node {}", copy.chunk_index(),
                    state.FindVolume({copy.volume_id()})->record.name(), node.record.name());
    AddMessage(*status.mutable_operations(),
               fmt::format("{}: round {}, for {} writes, has received {} and is at offset {}; the "
                           "chunk holds {}",
                           subject, copy.round(), copy.record_count(),
                           FormatApproximateSize(copy.copied_bytes()),
                           FormatApproximateSize(copy.next_offset()),
                           FormatApproximateSize(chunk->allocated_bytes)));
    if (!copy.is_diverging()) continue;
    AddMessage(*status.mutable_warnings(),
               fmt::format("{} is losing ground: round {} is no closer to the primary than the "
                           "previous one; examine that node's disk and network, or lower the write "
                           "rate with `cleat volume limit`",
                           subject, copy.round()));
  }
}

// Its disk is about to be discarded, and may have the only copy of some writes.
void AddRemovedNode(const LeaderContext& context, const NodeState& node,
                    proto::ClusterStatus& status) {
  if (node.is_up) AddMissedMembers(context.state, node, status);
  if (IsDirectoryRefused(context, node) ||
      (node.has_damaged_store &&
       context.Now() < node.damaged_store_reported_at + kRefusalReportDuration)) {
    AddMessage(*status.mutable_warnings(),
               fmt::format("node {} {}", node.record.name(), DescribeAbsence(context, node, 0)));
  }
}

void AddNodes(const LeaderContext& context, proto::ClusterStatus& status) {
  size_t waiting_repair_count = 0;
  for (const NodeState* node : context.state.GetNodes()) {
    if (node->IsRemoved()) {
      AddRemovedNode(context, *node, status);
      continue;
    }
    status.set_node_count(status.node_count() + 1);
    if (node->is_up) {
      status.set_live_node_count(status.live_node_count() + 1);
      status.set_total_bytes(status.total_bytes() + node->session.stats.total_bytes());
      status.set_available_bytes(status.available_bytes() + node->session.stats.available_bytes());
    }
    if (const std::string fault = DescribeFault(context, *node, status.live_rack_count());
        !fault.empty()) {
      const bool is_reason = !status.healthy() && !node->chunks.empty();
      AddMessage(is_reason ? *status.mutable_reasons() : *status.mutable_warnings(),
                 fmt::format("node {} {}", node->record.name(), fault));
    }
    AddOperations(context.state, *node, status);
    AddMissedMembers(context.state, *node, status);
    AddSharedRack(context.state, *node, status);
    status.set_moving_chunk_count(status.moving_chunk_count() + node->usage.incoming_copy_count);
    for (const auto& queue : node->repair_queues) waiting_repair_count += queue.size();
  }
  if (status.moving_chunk_count() + waiting_repair_count > 0) {
    status.add_operations(fmt::format("copying {} replicas; {} more are queued",
                                      status.moving_chunk_count(), waiting_repair_count));
  }
  for (const NodeState* node : context.state.GetNodes()) AddCopies(context.state, *node, status);
}

void AddDiskFaults(const ClusterState& state, proto::ClusterStatus& status) {
  absl::btree_map<std::string_view, std::string_view> causes;  // Several nodes report each.
  for (const NodeState* node : state.GetNodes()) {
    if (!node->is_up) continue;
    for (const proto::DiskFault& fault : node->session.stats.other_disk_faults()) {
      causes[fault.node_name()] = fault.cause();
    }
  }
  for (const auto& [name, cause] : causes) {
    AddMessage(*status.mutable_warnings(),
               fmt::format("the disk of node {} is out of service: {}", name, cause));
  }
}

void AddExpirations(const LeaderContext& context, proto::ClusterStatus& status) {
  ClusterState& state = context.state;
  CertificateList certificates;
  for (const auto& [id, expiration] : context.volume_users.ListExpirations(context.Now())) {
    if (const VolumeState* volume = state.FindVolume(id))
      AddCredential(certificates, "a client of volume " + volume->record.name(), expiration);
  }
  for (const NodeState* node : state.GetNodes()) {
    const proto::NodeStats& stats = node->session.stats;
    if (node->IsRemoved() || stats.credential_expiration_seconds() == 0) continue;
    using Time = std::chrono::sys_seconds;
    AddCredential(certificates, "node " + node->record.name(),
                  {Time(1s * stats.credential_expiration_seconds()),
                   Time(1s * stats.authority_expiration_seconds())});
  }
  for (std::string& warning : DescribeExpirations(certificates))
    status.add_warnings(std::move(warning));
}

}  // namespace

proto::ClusterStatus BuildClusterStatus(const LeaderContext& context,
                                        const RestoreVerifier& verifier,
                                        const ReportedHistory& history) {
  const ClusterState& state = context.state;
  proto::ClusterStatus status;
  status.set_controller_leader(context.options.name);
  status.set_volume_count(state.GetVolumesByName().size());
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    status.set_chunk_count(status.chunk_count() + volume->chunks.size());
  }
  if (context.is_frozen) status.add_reasons(std::string(kFrozenMessage));
  const MetadataSpace space = context.store.GetSpace();
  if (!space.alarm.empty()) status.add_reasons(space.alarm);
  if (!space.warning.empty()) status.add_warnings(space.warning);
  AddForeignNodes(context, history, status);
  AddChunkHealth(context.state, verifier, status);
  AddRestoredVolumes(context.state, status);
  AddMissingVolumes(state, verifier, status);
  status.set_healthy(status.reasons().empty());
  status.set_live_rack_count(CountAcceptingRacks(state));
  AddNodes(context, status);
  AddDiskFaults(state, status);
  if (status.live_rack_count() < kReplicaCount) {
    status.add_warnings(fmt::format(
        "{} racks can take replicas, but a new chunk needs {}; start or add chunkservers",
        status.live_rack_count(), kReplicaCount));
  }
  if (std::string warning = DescribeUnusableMembers(context); !warning.empty()) {
    status.add_warnings(std::move(warning));
  }
  if (std::string warning = context.volume_users.DescribeUnsupportedUsers(context.Now());
      !warning.empty()) {
    status.add_warnings(std::move(warning));
  }
  AddExpirations(context, status);
  status.set_heartbeat_count(context.heartbeat_count);
  status.set_transaction_count(context.transactions.GetTransactionCount());
  status.set_grant_count(context.grant_count);
  status.set_failover_count(context.failover_count);
  status.set_handover_count(context.handover_count);
  return status;
}

}  // namespace cleat
