#include "controller/restore/replica_survey.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kReplicaLogsTimeout = 2s;
// A process with a damaged store repeats its registration more often than this.
constexpr Duration kDamagedProcessTimeout = 10s;

// Whether `log` holds every seq of `runs`, in its image or as a record.
bool HasRecords(const LogSummary& log, const LogRuns& runs) {
  return SubtractRuns(ClipRuns(runs, log.checkpoint_seq + 1, UINT64_MAX), log.records).empty();
}

bool IsRunningOnDamagedStore(const NodeState& node, Instant now) {
  return node.has_damaged_store && now < node.damaged_store_reported_at + kDamagedProcessTimeout;
}

}  // namespace

bool CoversLog(const LogSummary& log, const LogSummary& other, Seq floor_seq) {
  if (floor_seq > log.checkpoint_seq &&
      (other.checkpoint_seq > log.checkpoint_seq ||
       !ClipRuns(other.records, log.checkpoint_seq + 1, floor_seq).empty())) {
    return false;
  }
  // Starting an epoch takes all else that earlier epochs committed (R2).
  if (log.started_epoch > std::max(other.started_epoch, other.stable_epoch)) return true;
  // A block copy can put a checkpoint ahead of the started epoch (C3).
  if (log.started_epoch < other.started_epoch) {
    return log.stable_epoch >= other.started_epoch && log.checkpoint_seq >= other.checkpoint_seq &&
           HasRecords(log, other.records);
  }
  return FindGaps(log.records, log.checkpoint_seq + 1, other.checkpoint_seq, 0).empty() &&
         (log.started_epoch > other.started_epoch || HasRecords(log, other.records));
}

Task<> ReplicaSurvey::QueryNodes(std::vector<const ChunkState*> chunks) {
  if (chunks.empty()) co_return;
  proto::ReplicaLogsRequest request;
  for (const ChunkState* chunk : chunks) {
    request.set_volume_id(chunk->record.chunk.volume.value);
    request.add_chunk_indexes(chunk->record.chunk.index);
    chunks_[chunk->record.chunk].version = chunk->record.version;
  }
  std::vector<Task<>> queries;
  for (NodeState* node : context_.state.GetNodes()) {
    if (node->HasRunningShards()) queries.push_back(QueryNode(*node, request));
  }
  for (const Task<>& query : queries) co_await query;
}

Task<> ReplicaSurvey::QueryNode(NodeState& node, proto::ReplicaLogsRequest request) {
  NodeAnswer answer{node.record.boot_count(), {}};
  const auto response = co_await context_.rpc.Call(node.session.channel, kGetReplicaLogs, {request},
                                                   kReplicaLogsTimeout);
  answer.status = response.status();
  if (response.ok()) {
    for (const proto::ReplicaLog& replica : response->body.replicas()) {
      const auto chunk = chunks_.find({{request.volume_id()}, replica.chunk_index()});
      const std::optional<LogRuns> runs = DecodeRuns(replica.runs());
      if (chunk == chunks_.end() || !runs || replica.replica_id() == 0) {
        answer.status = {StatusCode::kCorruptData, "the entry of chunk {} is malformed",
                         replica.chunk_index()};
        continue;
      }
      chunk->second.replicas.push_back(
          {&node,
           {replica.replica_id()},
           {replica.started_epoch(), replica.checkpoint_seq(), *runs, replica.stable_epoch()},
           replica.is_damaged(),
           replica.floor_seq(),
           replica.checkpoint_snapshot_id(),
           replica.prefix_snapshot_id(),
           replica.has_described_snapshot_id() ? std::optional(replica.described_snapshot_id())
                                               : std::nullopt,
           replica.has_unfinished_copy()});
    }
    snapshots_.Merge(
        SnapshotTable::Decode(response->body.snapshot_table()).value_or(SnapshotTable()));
  }
  answers_[node.id] = std::move(answer);
}

Result<std::string> ReplicaSurvey::DescribeUnknownReplicas(const NodeState& node) const {
  if (IsRunningOnDamagedStore(node, context_.Now())) {
    return std::string("part of its store is damaged");
  }
  const auto answer = answers_.find(node.id);
  if (answer == answers_.end() ? node.HasRunningShards()
                               : answer->second.boot_count != node.record.boot_count()) {
    return Status(StatusCode::kUnavailable, "node {} has just started", node.record.name());
  }
  if (answer == answers_.end() || answer->second.status.ok()) return std::string();
  return fmt::format("it did not list its replicas: {}", answer->second.status);
}

std::optional<Epoch> ReplicaSurvey::FindStartedEpoch(const ChunkState& chunk, uint8_t index) const {
  const std::vector<AttachedReplica>& replicas = chunks_.at(chunk.record.chunk).replicas;
  const auto replica =
      std::ranges::find(replicas, chunk.record.replicas[index].id, &AttachedReplica::id);
  if (replica == replicas.end() || replica->is_damaged) return std::nullopt;
  return replica->log.started_epoch;
}

Result<SnapshotId> ReplicaSurvey::FindIntactSnapshotId(const ChunkState& chunk,
                                                       std::span<const ReplicaId> sources) const {
  const auto surveyed = chunks_.find(chunk.record.chunk);
  SnapshotId id = 0;
  std::vector<const AttachedReplica*> replicas;
  for (const ReplicaId source : sources) {
    if (surveyed == chunks_.end() ||
        std::ranges::count(surveyed->second.replicas, source, &AttachedReplica::id) == 0) {
      return Status(StatusCode::kUnavailable,
                    "a source of chunk {} has not listed its replica, so its snapshots are unknown",
                    chunk.record.chunk.index);
    }
    const AttachedReplica& replica = *replicas.emplace_back(
        &*std::ranges::find(surveyed->second.replicas, source, &AttachedReplica::id));
    // A later epoch may have replaced records that were not stable, and made the cut at another
    // seq. But a description is logged only once the cut is stable (X11).
    const bool is_current =
        !chunk.record.is_unverified && replica.log.started_epoch == chunk.record.epoch;
    const SnapshotId described_id = replica.described_snapshot_id.value_or(0);
    // In a merge, a source that is copying blocks gets them from the other one.
    const SnapshotId stable_id =
        sources.size() > 1 ? described_id : std::min(described_id, replica.prefix_snapshot_id);
    id = std::max(
        {id, stable_id, is_current ? replica.prefix_snapshot_id : replica.checkpoint_snapshot_id});
  }
  if (replicas.size() > 1 && replicas[0]->log.started_epoch == replicas[1]->log.started_epoch) {
    id = std::max(id, std::min(replicas[0]->prefix_snapshot_id, replicas[1]->prefix_snapshot_id));
  }
  for (const AttachedReplica* replica : replicas) {
    if (replica->described_snapshot_id || replica->prefix_snapshot_id <= id) continue;
    return Status(StatusCode::kUnsupportedVersion,
                  "node {} cannot report whether its snapshot {} of chunk {} is intact; upgrade it",
                  replica->node->record.name(), replica->prefix_snapshot_id,
                  chunk.record.chunk.index);
  }
  return id;
}

Result<RecoverySource> ReplicaSurvey::SelectSource(
    const ChunkState& chunk, std::optional<uint8_t> survivor_index,
    const absl::btree_set<std::string>& discarded_nodes) const {
  const auto surveyed = chunks_.find(chunk.record.chunk);
  if (surveyed == chunks_.end() || surveyed->second.version != chunk.record.version ||
      (!survivor_index && chunk.has_pending_write)) {
    return Status(StatusCode::kUnavailable, "chunk {} has just changed", chunk.record.chunk.index);
  }
  // Without a last member, any replica may be the latest, so none is left out.
  for (const NodeState* node : context_.state.GetNodes()) {
    if (IsRunningOnDamagedStore(*node, context_.Now())) continue;  // It blocks the source below.
    const bool has_replica =
        chunk.record.is_unverified
            ? node->session.unassigned_replicas.contains(chunk.record.chunk)
            : node->chunks.contains(chunk.record.chunk) && !node->has_damaged_store;
    if (!survivor_index && has_replica && !node->HasRunningShards() && !IsDeclaredLost(*node)) {
      return Status(StatusCode::kConflict,
                    "node {} has a replica of chunk {}; start it, or remove it if it is lost",
                    node->record.name(), chunk.record.chunk.index);
    }
  }
  const std::vector<AttachedReplica>& replicas = surveyed->second.replicas;
  const ReplicaId survivor_id =
      survivor_index ? chunk.record.replicas[*survivor_index].id : ReplicaId();
  const auto is_blocking = [&](const AttachedReplica& source, const AttachedReplica& other) {
    return !CoversLog(source.log, other.log, source.floor_seq) &&
           !discarded_nodes.contains(other.node->record.name());
  };
  const auto has_data = [](const AttachedReplica& replica) {
    return !replica.is_damaged && !CoversLog({}, replica.log);
  };
  const auto get_rank = [&](const AttachedReplica& source) {
    return std::tuple(
        source.is_damaged,
        std::ranges::count_if(replicas, [&](auto& other) { return is_blocking(source, other); }),
        source.floor_seq != 0 || source.has_unfinished_copy,
        std::ranges::count_if(
            replicas,
            [&](auto& other) { return !CoversLog(source.log, other.log, source.floor_seq); }),
        source.id != survivor_id, source.id);
  };
  // A last member whose log is unknown is not given up for another replica.
  AttachedReplica best{survivor_index ? chunk.nodes[*survivor_index] : nullptr, survivor_id, {}};
  if (survivor_index ? std::ranges::count(replicas, survivor_id, &AttachedReplica::id) > 0
                     : std::ranges::any_of(replicas, has_data)) {
    best = std::ranges::min(replicas, {}, get_rank);
  }
  if (best.id != survivor_id) CLEAT_COVER("forced_recovery_found_later_replica");

  RecoverySource source{best.node, best.id, nullptr, {}, best.has_unfinished_copy};
  source.is_empty = std::ranges::count(replicas, best.id, &AttachedReplica::id) > 0 &&
                    !best.has_unfinished_copy && CoversLog({}, best.log);
  // It must be started first.
  if (best.node != nullptr && !best.node->HasRunningShards()) return source;
  for (const AttachedReplica& other : replicas) {
    if (!is_blocking(best, other)) continue;
    source.blocking_node = other.node;
    source.obstacle = other.is_damaged ? "its replica is damaged" : "it may lack other writes";
  }
  for (const NodeState* node : context_.state.GetNodes()) {
    CLEAT_ASSIGN_OR_RETURN(std::string obstacle, DescribeUnknownReplicas(*node));
    if (obstacle.empty() || discarded_nodes.contains(node->record.name())) continue;
    source.blocking_node = node;
    source.obstacle = std::move(obstacle);
  }
  return source;
}

}  // namespace cleat
