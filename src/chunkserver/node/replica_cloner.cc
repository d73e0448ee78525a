#include "chunkserver/node/replica_cloner.h"

#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

Task<Status> CloneSourceReplica(Runtime& runtime, Store& store,
                                const proto::CloneReplicasRequest& request,
                                const proto::CloneReplicasRequest::Source& source) {
  const ChunkId source_chunk{{request.snapshot().volume_id()}, source.chunk_index()};
  const ChunkId chunk{{request.clone_volume_id()}, source.chunk_index()};
  if (store.FindReplica(chunk)) return MakeCompletedTask(Status());
  const std::shared_ptr<StoredReplica> replica = store.FindReplica(source_chunk);
  if (!replica || replica->GetState().replica_id.value != source.replica_id()) {
    return MakeCompletedTask(
        Status(StatusCode::kNotFound, "its replica of chunk {} is missing", source_chunk));
  }
  if (replica->GetState().started_epoch < source.min_started_epoch()) {
    return MakeCompletedTask(Status(StatusCode::kUnavailable,
                                    "its replica of chunk {} has not started epoch {}",
                                    source_chunk, source.min_started_epoch()));
  }
  // The ID is new, so a delayed request cannot revive a member that was lost or deleted (M2).
  return store.CloneReplica(source_chunk, request.snapshot().snapshot_id(), chunk,
                            {runtime.random() | 1});
}

}  // namespace

Task<proto::CloneReplicasResponse> CloneReplicas(Runtime& runtime, Store& store,
                                                 proto::CloneReplicasRequest request) {
  std::vector<Task<Status>> creations;
  for (const auto& source : request.sources()) {
    creations.push_back(CloneSourceReplica(runtime, store, request, source));
  }
  proto::CloneReplicasResponse response;
  const Instant deadline = runtime.clock.Now() + kCloneReplicasWait;
  for (Task<Status>& creation : creations) {
    const Duration timeout = std::max(deadline - runtime.clock.Now(), Duration());
    if (!co_await WaitWithTimeout(runtime.clock, creation, timeout)) break;
    if (const Status status = creation.TakeResult(); !status.ok()) {
      response.set_failure(std::string(status.message()));
    }
  }
  for (const auto& source : request.sources()) {
    const auto clone = store.FindReplica({{request.clone_volume_id()}, source.chunk_index()});
    if (!clone || clone->GetState().is_damaged || clone->GetState().sealed_epoch != kCloneEpoch) {
      continue;
    }
    proto::CloneReplicasResponse::Replica& replica = *response.add_replicas();
    replica.set_chunk_index(source.chunk_index());
    replica.set_replica_id(clone->GetState().replica_id.value);
    replica.set_checkpoint_seq(clone->GetState().checkpoint_seq);
    replica.set_allocated_bytes(clone->GetState().allocated_bytes +
                                clone->GetState().layer_table_bytes);
  }
  co_return response;
}

}  // namespace cleat
