#include "chunkserver/node/shard_host.h"

#include "base/task_group.h"
#include "chunkserver/node/replica_cloner.h"
#include "io/overlay_disk.h"
#include "replication/peer_support.h"
#include "store/migration/log_migration.h"
#include "store/retrying_disk.h"
#include "store/stall_detecting_disk.h"

namespace cleat {

// Posted callbacks hold it weakly, so destroying the host drops them. Apart from the atomics and
// the constants, only the shard's thread uses it.
struct ShardHost::Remote {
  Executor& control;
  const ChunkserverThread thread;
  const StoreOptions options;
  const std::weak_ptr<ShardEvents> events;

  std::atomic<bool> has_report_changed = true;
  std::atomic<bool> is_change_posted = false;
  std::atomic<bool> has_unconfirmed_replicas = true;
  std::atomic<uint64_t> position = 0;
  std::atomic<uint64_t> stored_version = 0;

  uint64_t applied_version = 0;
  StallDetectingDisk stall_detector{*thread.disk};
  RetryingDisk disk{thread.runtime->clock, stall_detector};
  std::unique_ptr<Store> store;
  std::unique_ptr<ShardControl> shard;
  TaskGroup tasks;

  Task<Status> FormatStore() {
    store.reset();
    CLEAT_CO_RETURN_IF_ERROR(co_await RemoveShardFiles(*thread.disk));
    co_return co_await Store::Format(*thread.disk, options);
  }

  Task<Result<std::vector<uint64_t>>> OpenStore(uint32_t log_count) {
    disk.SetRetriesReads(true);
    CLEAT_CO_RETURN_IF_ERROR(co_await MergeShardLogs(disk, log_count, options.log_bytes));
    CLEAT_CO_ASSIGN_OR_RETURN(store, co_await Store::Open(*thread.runtime, disk, options));
    disk.SetRetriesReads(false);
    position = store->GetStats().position;
    stored_version = store->GetAssignmentVersion();
    co_return store->GetPositionOffsets();
  }

  Task<Result<std::map<ChunkId, ReplicaId>>> InspectStore() {
    disk.SetRetriesReads(true);
    CLEAT_CO_ASSIGN_OR_RETURN(const auto overlay,
                              co_await OpenOverlayDisk(thread.runtime->clock, disk));
    StoreOptions overlay_options = options;
    overlay_options.upgrades_images = overlay_options.merges_layers = false;
    CLEAT_CO_ASSIGN_OR_RETURN(const auto overlay_store,
                              co_await Store::Open(*thread.runtime, *overlay, overlay_options));
    position = overlay_store->GetStats().position;
    std::map<ChunkId, ReplicaId> replica_ids;
    for (const ChunkId chunk : overlay_store->ListReplicas()) {
      replica_ids[chunk] = overlay_store->FindReplica(chunk)->GetState().replica_id;
    }
    co_return replica_ids;
  }

  void StartShard(const ShardOptions& shard_options) {
    ShardEvents shard_events;
    shard_events.on_report_changed = [this] {
      has_report_changed = true;
      if (is_change_posted.exchange(true)) return;
      control.Post([events = events] {
        if (const auto receiver = events.lock()) receiver->on_report_changed();
      });
    };
    shard_events.on_disk_failure = [this](const Status& status) {
      control.Post([events = events, status] {
        if (const auto receiver = events.lock()) receiver->on_disk_failure(status);
      });
    };
    shard = ShardControl::Create(*thread.runtime, *store, shard_options, std::move(shard_events));
    tasks.Add(PublishPositions());
    tasks.Add(DetectDiskStalls());
  }

  Task<> DetectDiskStalls() {
    for (;;) {
      co_await Sleep(thread.runtime->clock, kDiskCheckInterval);
      shard->SetDiskStalled(stall_detector.DetectStall(kDiskCheckInterval));
    }
  }

  Task<> PublishPositions() {
    for (;;) {
      co_await Sleep(thread.runtime->clock, kPingInterval);
      position = store->GetStats().position;
    }
  }

  Status ApplyAssignment(AssignmentUpdate update) {
    if (!shard) return {};
    if (std::exchange(applied_version, update.version) != update.version ||
        !update.deletions.empty()) {
      has_report_changed = true;
    }
    return shard->ApplyAssignment(std::move(update));
  }

  ShardReport BuildReport() {
    has_report_changed = false;
    is_change_posted = false;
    if (!shard) return {};
    ShardReport report = shard->BuildReport();
    report.latencies.set_disk_operation_count(stall_detector.TakeCompletionCount());
    position = report.store.position;
    has_unconfirmed_replicas = report.has_unconfirmed_replicas;
    stored_version = store->GetAssignmentVersion();
    return report;
  }

  Result<proto::ReplicaLogs> ListReplicaLogs(const proto::ReplicaLogsRequest& request) const {
    if (!store) return Status(StatusCode::kUnavailable, "the store is not open");
    proto::ReplicaLogs logs;
    SnapshotTable snapshots;
    for (const uint64_t index : request.chunk_indexes()) {
      const auto replica = store->FindReplica({{request.volume_id()}, index});
      if (!replica) continue;
      const ReplicaState& state = replica->GetState();
      const LogRuns runs = replica->GetRecordLog().ListRecords();
      proto::ReplicaLog& log = *logs.add_replicas();
      log.set_chunk_index(index);
      log.set_replica_id(state.replica_id.value);
      log.set_started_epoch(state.started_epoch);
      log.set_stable_epoch(state.stable_epoch);
      log.set_checkpoint_seq(state.checkpoint_seq);
      for (const LogRun& run : runs) log.mutable_runs()->append(ViewBytes(run));
      log.set_floor_seq(state.floor.seq);
      log.set_is_damaged(state.is_damaged);
      const RecordLog& records = replica->GetRecordLog();
      const SnapshotTable checkpoint = records.BuildSnapshotTable(state.checkpoint_seq);
      const SnapshotTable prefix = records.BuildSnapshotTable(state.contiguous_seq);
      const bool is_copying = state.IsPartial() || state.image_valid_at > state.contiguous_seq;
      log.set_checkpoint_snapshot_id(checkpoint.GetLatestId());
      log.set_prefix_snapshot_id((is_copying ? checkpoint : prefix).GetLatestId());
      const auto& descriptions = prefix.GetDescriptions();
      log.set_described_snapshot_id(descriptions.empty() ? 0 : descriptions.rbegin()->first);
      log.set_has_unfinished_copy(is_copying && state.image_valid_at > state.checkpoint_seq);
      snapshots.Merge(prefix);
      if (request.needs_writer_epoch() && !state.is_damaged) {
        log.set_writer_epoch(replica->GetRecordLog().BuildRequestTable().GetWriterEpoch());
      }
    }
    logs.set_snapshot_table(snapshots.Encode());
    return logs;
  }

  Result<proto::MarkSnapshotsResponse> MarkSnapshots(
      const proto::MarkSnapshotsRequest& request) const {
    if (!shard) return Status(StatusCode::kUnavailable, "the shard is not running");
    const std::optional<SnapshotTable> target = SnapshotTable::Decode(request.table());
    if (!target) return Status(StatusCode::kInvalidArgument, "malformed snapshot table");
    proto::MarkSnapshotsResponse response;
    SnapshotTable merged;
    // Sorted, because the order of a protocol buffer's map differs between runs.
    for (const auto& [index, epoch] :
         std::map<uint64_t, Epoch>(request.chunk_epochs().begin(), request.chunk_epochs().end())) {
      const StableSnapshots marks =
          shard->MarkSnapshots({{request.volume_id()}, index}, epoch, *target);
      if (marks.table == nullptr) continue;
      response.add_chunk_indexes(index);
      response.add_stable_seqs(marks.stable_seq);
      merged.Merge(*marks.table);
    }
    response.set_table(merged.Encode());
    return response;
  }

  Task<Result<proto::CloneReplicasResponse>> CloneReplicas(proto::CloneReplicasRequest request) {
    if (!shard) co_return Status(StatusCode::kUnavailable, "the shard is not running");
    co_return co_await cleat::CloneReplicas(*thread.runtime, *store, std::move(request));
  }

  void Stop() {
    tasks.CancelAll();
    if (shard) has_unconfirmed_replicas = shard->BuildReport().has_unconfirmed_replicas;
    shard.reset();
    if (store) position = store->GetStats().position;
    store.reset();
  }
};

namespace {

// The shard's thread has only a weak pointer, so it never copies or destroys the Promise.
template <typename T>
Task<T> AwaitPromise(std::shared_ptr<Promise<T>> promise) {
  co_return co_await promise->GetTask();
}

template <typename T>
Task<> PostResult(Executor& control, Task<T> task, std::weak_ptr<Promise<T>> promise) {
  control.Post([promise = std::move(promise), result = co_await task]() mutable {
    if (const auto awaited = promise.lock()) awaited->Set(std::move(result));
  });
}

}  // namespace

ShardHost::ShardHost(Runtime& control, ChunkserverThread thread, StoreOptions options,
                     ShardEvents events)
    : events_(std::make_shared<ShardEvents>(std::move(events))),
      remote_(new Remote{control.executor, thread, options, events_}) {}

template <typename T, typename Function>
Task<T> ShardHost::Call(Function function) {
  auto promise = std::make_shared<Promise<T>>();
  remote_->thread.runtime->executor.Post([weak = std::weak_ptr(remote_),
                                          promise = std::weak_ptr(promise),
                                          function = std::move(function)]() mutable {
    if (const std::shared_ptr<Remote> remote = weak.lock()) {
      Task<T> task = function(*remote);
      remote->tasks.Add(PostResult(remote->control, std::move(task), std::move(promise)));
    }
  });
  return AwaitPromise(std::move(promise));
}

Task<Status> ShardHost::FormatStore() {
  return Call<Status>([](Remote& remote) { return remote.FormatStore(); });
}

Task<Status> ShardHost::OpenStore(uint32_t log_count) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      position_offsets_, co_await Call<Result<std::vector<uint64_t>>>(
                             [log_count](Remote& remote) { return remote.OpenStore(log_count); }));
  co_return Status();
}

Task<Result<std::map<ChunkId, ReplicaId>>> ShardHost::InspectStore() {
  return Call<Result<std::map<ChunkId, ReplicaId>>>(
      [](Remote& remote) { return remote.InspectStore(); });
}

Task<> ShardHost::StartShard(ShardOptions options) {
  std::ignore = co_await Call<Status>([options](Remote& remote) {
    remote.StartShard(options);
    return MakeCompletedTask(Status());
  });
}

Task<> ShardHost::Stop() {
  std::ignore = co_await Call<Status>([](Remote& remote) {
    remote.Stop();
    return MakeCompletedTask(Status());
  });
}

Task<Status> ShardHost::ApplyAssignment(AssignmentUpdate update) {
  return Call<Status>([update = std::move(update)](Remote& remote) mutable {
    return MakeCompletedTask(remote.ApplyAssignment(std::move(update)));
  });
}

Task<ShardReport> ShardHost::BuildReport() {
  return Call<ShardReport>([](Remote& remote) { return MakeCompletedTask(remote.BuildReport()); });
}

Task<ShardMetrics> ShardHost::CollectMetrics() {
  return Call<ShardMetrics>([](Remote& remote) {
    return MakeCompletedTask(remote.shard ? remote.shard->CollectMetrics() : ShardMetrics());
  });
}

Task<Result<proto::ReplicaLogs>> ShardHost::ListReplicaLogs(proto::ReplicaLogsRequest request) {
  return Call<Result<proto::ReplicaLogs>>([request = std::move(request)](Remote& remote) {
    return MakeCompletedTask(remote.ListReplicaLogs(request));
  });
}

Task<Result<proto::MarkSnapshotsResponse>> ShardHost::MarkSnapshots(
    proto::MarkSnapshotsRequest request) {
  return Call<Result<proto::MarkSnapshotsResponse>>([request = std::move(request)](Remote& remote) {
    return MakeCompletedTask(remote.MarkSnapshots(request));
  });
}

Task<Result<proto::CloneReplicasResponse>> ShardHost::CloneReplicas(
    proto::CloneReplicasRequest request) {
  return Call<Result<proto::CloneReplicasResponse>>(
      [request = std::move(request)](Remote& remote) { return remote.CloneReplicas(request); });
}

bool ShardHost::HasReportChanged() const { return remote_->has_report_changed; }
bool ShardHost::HasUnconfirmedReplicas() const { return remote_->has_unconfirmed_replicas; }
uint64_t ShardHost::GetPosition() const { return remote_->position; }
uint64_t ShardHost::GetStoredVersion() const { return remote_->stored_version; }

}  // namespace cleat
