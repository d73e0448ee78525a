#pragma once

#include <map>
#include <memory>

#include "chunkserver/node/chunkserver.h"
#include "rpc/heartbeat.pb.h"
#include "rpc/snapshot.pb.h"

namespace cleat {

// The control thread's handle on the shard's store and ShardControl, which live on the shard's
// thread. Calls take effect in order. Control thread only, as are the callbacks of `events`.
class ShardHost {
 public:
  ShardHost(Runtime& control, ChunkserverThread thread, StoreOptions options, ShardEvents events);

  // Also removes the files of any earlier stores.
  Task<Status> FormatStore();
  // First merges the logs of `log_count` shards.
  Task<Status> OpenStore(uint32_t log_count);
  // Recovers a store with one log in memory, and changes no file. Sets GetPosition, and returns the
  // ID of each replica.
  Task<Result<std::map<ChunkId, ReplicaId>>> InspectStore();
  // Requires an open store.
  Task<> StartShard(ShardOptions options);
  // Destroys the shard and the store. The next two then do nothing.
  Task<> Stop();
  Task<Status> ApplyAssignment(AssignmentUpdate update);
  Task<ShardReport> BuildReport();
  // All zero unless the shard is running.
  Task<ShardMetrics> CollectMetrics();
  // Those of the requested replicas that the store has. Fails unless the store is open.
  Task<Result<proto::ReplicaLogs>> ListReplicaLogs(proto::ReplicaLogsRequest request);
  Task<Result<proto::MarkSnapshotsResponse>> MarkSnapshots(proto::MarkSnapshotsRequest request);
  Task<Result<proto::CloneReplicasResponse>> CloneReplicas(proto::CloneReplicasRequest request);

  // Whether the shard has signalled a change, or applied a new version, since the last report.
  bool HasReportChanged() const;
  // As of the last ShardReport or Stop, and true before the first.
  bool HasUnconfirmedReplicas() const;
  // StoreStats::position, at most one ping interval old.
  uint64_t GetPosition() const;
  // Empty until OpenStore has succeeded.
  const std::vector<uint64_t>& GetPositionOffsets() const { return position_offsets_; }
  // The durable assignment version of the store, as of its opening or the last report.
  uint64_t GetStoredVersion() const;

 private:
  struct Remote;

  // Runs `function`, of signature Task<T>(Remote&), on the shard's thread.
  template <typename T, typename Function>
  Task<T> Call(Function function);

  std::shared_ptr<ShardEvents> events_;
  std::shared_ptr<Remote> remote_;
  std::vector<uint64_t> position_offsets_;
};

}  // namespace cleat
