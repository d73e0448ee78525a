#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/leader_context.h"
#include "replication/log_merge.h"
#include "replication/snapshot_table.h"

namespace cleat {

// Whether `log` has every record of `other` that may have been committed. `floor_seq` is that
// of a partial `log`, which lacks the writes from its checkpoint through that seq.
bool CoversLog(const LogSummary& log, const LogSummary& other, Seq floor_seq = 0);

// The replica that a forced recovery starts from.
struct RecoverySource {
  NodeState* node = nullptr;  // Null if there is no last member, and no intact replica has data.
  ReplicaId replica_id;
  const NodeState* blocking_node = nullptr;  // If not null, it may have records that this lacks.
  std::string obstacle;                      // Why `blocking_node` is not the source.
  bool has_unfinished_copy = false;
  bool is_empty = false;
};

// The logs of the replicas that attached disks hold, members or not: a learner, a former member, or
// one on a disk that failed the rollback checks (M3). Not thread-safe.
class ReplicaSurvey {
 public:
  explicit ReplicaSurvey(LeaderContext& context) : context_(context) {}

  // Asks every running node. `chunks` belong to one volume.
  Task<> QueryNodes(std::vector<const ChunkState*> chunks);
  // Returns the replica that has every record of the others, preferably the last member. Replicas
  // on `discarded_nodes` block no recovery. Fails with kUnavailable if the survey is out of date.
  // `survivor_index` is that member's, and is absent if the chunk has none.
  Result<RecoverySource> SelectSource(const ChunkState& chunk,
                                      std::optional<uint8_t> survivor_index,
                                      const absl::btree_set<std::string>& discarded_nodes) const;
  // Returns nothing unless the member's node has listed its replica as intact.
  std::optional<Epoch> FindStartedEpoch(const ChunkState& chunk, uint8_t index) const;
  // X9. Returns the last snapshot that `sources` are known to hold as it was completed. Fails
  // unless each has answered.
  Result<SnapshotId> FindIntactSnapshotId(const ChunkState& chunk,
                                          std::span<const ReplicaId> sources) const;
  // The union of the tables of all replicas.
  const SnapshotTable& GetSnapshots() const { return snapshots_; }

 private:
  struct AttachedReplica {
    NodeState* node = nullptr;
    ReplicaId id;
    LogSummary log;
    bool is_damaged = false;
    Seq floor_seq = 0;
    SnapshotId checkpoint_snapshot_id = 0;
    SnapshotId prefix_snapshot_id = 0;
    std::optional<SnapshotId> described_snapshot_id;
    bool has_unfinished_copy = false;
  };

  struct SurveyedChunk {
    uint64_t version = 0;
    std::vector<AttachedReplica> replicas;
  };

  struct NodeAnswer {
    uint64_t boot_count = 0;
    Status status;
  };

  Task<> QueryNode(NodeState& node, proto::ReplicaLogsRequest request);
  // Returns why the replicas of a running node are unknown, or an empty string.
  Result<std::string> DescribeUnknownReplicas(const NodeState& node) const;

  LeaderContext& context_;
  absl::btree_map<ChunkId, SurveyedChunk> chunks_;
  absl::btree_map<NodeId, NodeAnswer> answers_;
  SnapshotTable snapshots_;
};

}  // namespace cleat
