#include "chunkserver/node/chunkserver.h"

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/node/disk_monitor.h"
#include "chunkserver/node/heartbeat_loop.h"
#include "chunkserver/node/metrics_service.h"
#include "chunkserver/node/startup.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/node_name.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

Status ValidateOptions(const ChunkserverOptions& options) {
  CLEAT_RETURN_IF_ERROR(ValidateNodeName(options.name));
  CLEAT_RETURN_IF_ERROR(ValidateName("rack", options.rack));
  if (options.advertised_address.empty() || options.controller_addresses.empty()) {
    return {StatusCode::kInvalidArgument,
            "a chunkserver needs its own address and at least one controller address"};
  }
  return {};
}

class RunningChunkserver final : public Chunkserver {
 public:
  RunningChunkserver(ChunkserverThread control, ChunkserverThread shard, ChunkserverOptions options,
                     ChunkserverEvents events)
      : events_(std::move(events)),
        disk_monitor_(control.runtime->clock, *control.disk),
        context_(control,
                 {shard.runtime, &disk_monitor_.TrackDisk(shard.runtime->clock, *shard.disk)},
                 std::move(options),
                 {[this] { heartbeats_->RequestHeartbeat(); },
                  [this](const Status& status) { HandleDiskFault(status); }}) {
    heartbeats_.emplace(context_, revocations_);
    context_.rpc.Serve(kGetReplicaLogs, [this](auto request, const Responder& responder) {
      shard_calls_.Add(
          SendShardResult(context_.shard.ListReplicaLogs(std::move(request.body)), responder));
    });
    context_.rpc.Serve(kMarkSnapshots, [this](auto request, const Responder& responder) {
      shard_calls_.Add(
          SendShardResult(context_.shard.MarkSnapshots(std::move(request.body)), responder));
    });
    context_.rpc.Serve(kCloneReplicas, [this](auto request, const Responder& responder) {
      shard_calls_.Add(
          SendShardResult(context_.shard.CloneReplicas(std::move(request.body)), responder));
    });
    runner_ = Run();
  }

  Task<> PrepareStop(Duration timeout, Callback<> on_delay) override {
    Clock& clock = context_.runtime.clock;
    const Instant deadline = clock.Now() + timeout;
    Instant log_time = clock.Now() + kStateRefreshInterval;
    while (context_.applied_version != 0 && !context_.is_stopping_shards &&
           clock.Now() < deadline) {
      Task<uint64_t> request = heartbeats_->CountDependentChunks();
      while (!co_await WaitWithTimeout(clock, request, kHeartbeatTimeout)) on_delay();
      const uint64_t chunk_count = request.TakeResult();
      if (chunk_count == 0) break;
      if (clock.Now() >= log_time) {
        spdlog::info("delaying the stop until the other replicas of {} chunks have caught up",
                     chunk_count);
        log_time += 10 * kStateRefreshInterval;
      }
      on_delay();
      co_await Sleep(clock, kStoppingHeartbeatInterval);
    }
  }

  Task<> Stop(Duration handover_timeout) override {
    metrics_.Stop();
    disk_checks_ = {};
    exit_ = {};
    Clock& clock = context_.runtime.clock;
    const bool is_serving = context_.applied_version != 0 && runner_.IsRunning();
    if (is_serving) {
      const Task<> handover = heartbeats_->HandOverPrimaries();
      co_await WaitWithTimeout(clock, handover, handover_timeout);
    } else {
      runner_ = {};
    }
    const bool has_failed_disk = context_.is_stopping_shards;
    co_await StopShard();
    copy_confirmation_ = {};
    if (is_serving && runner_.IsRunning()) {
      const Task<> report = ReportGracefulStop(has_failed_disk);
      co_await WaitWithTimeout(clock, report, kFinalHeartbeatTimeout);
    }
    runner_ = {};
    failure_handler_ = {};
    // Calls take effect in order, so the shard's thread does not use its host after this.
    co_await StopShard();
  }

  Task<ChunkserverMetrics> CollectMetrics() override { return metrics_.Collect(); }

 private:
  Task<> Run() {
    co_await context_.runtime.executor.Yield();  // Create returns before any event.
    Status status = co_await disk_monitor_.TrackExistingFiles();
    if (status.ok()) co_await revocations_.Load();
    if (status.ok()) status = co_await StartNode(context_, std::move(events_.on_directory_refused));
    if (status.ok()) {
      disk_checks_ = MonitorDisk();
      copy_confirmation_ = ConfirmCopy(context_);
      status = co_await heartbeats_->Run(std::move(events_.on_ready));
    }
    co_await StopShard();
    ReportFatalError(status);
  }

  Task<> ReportGracefulStop(bool has_failed_disk) {
    const Task<> report = heartbeats_->ReportStoppedShards({});
    if (!has_failed_disk) co_await RecordGracefulStop(context_);
    co_await report;
  }

  template <typename Body>
  static Task<> SendShardResult(Task<Result<Body>> call, Responder responder) {
    Result<Body> result = co_await call;
    if (!result.ok()) co_return responder.SendStatus(result.status());
    responder.SendResponse(Packet<Body>{*std::move(result)});
  }

  Task<> MonitorDisk() {
    HandleDiskFault(co_await disk_monitor_.WaitForFailure([this](const Status& hang) {
      metrics_.SetDiskHang(!hang.ok());
      heartbeats_->ReportDiskHang(hang);
    }));
  }

  void HandleDiskFault(const Status& status) {
    HandleDiskFailure(status);
    const bool has_lost_file =
        status.code() == StatusCode::kNotFound || status.code() == StatusCode::kCorruptData;
    if (has_lost_file && !exit_.IsRunning()) exit_ = ExitAfterFileLoss(status);
  }

  // The disk itself works. The next process rebuilds what is missing, and keeps the rest.
  Task<> ExitAfterFileLoss(Status status) {
    CLEAT_COVER("lost_file_detected");
    if (failure_handler_.IsRunning()) {
      co_await WaitWithTimeout(context_.runtime.clock, failure_handler_, kFinalHeartbeatTimeout);
    }
    ReportFatalError(status);
  }

  void ReportFatalError(const Status& status) {
    if (events_.on_fatal_error) std::exchange(events_.on_fatal_error, nullptr)(status);
  }

  Task<> StopShard() {
    context_.is_stopping_shards = true;
    return context_.shard.Stop();
  }

  // The node stays up to report the failure.
  void HandleDiskFailure(const Status& status) {
    if (context_.is_stopping_shards) return;
    CLEAT_COVER("disk_taken_out_of_service");
    metrics_.NoteDiskFailure();
    spdlog::error("the disk has failed and is out of service: {}", status);
    failure_handler_ = ReportDiskFailure(status);
  }

  Task<> ReportDiskFailure(Status status) {
    co_await StopShard();
    co_await heartbeats_->ReportStoppedShards(status);
  }

  ChunkserverEvents events_;
  DiskMonitor disk_monitor_;
  NodeContext context_;
  MetricsService metrics_{context_};
  RevocationArchive revocations_{context_};
  std::optional<HeartbeatLoop> heartbeats_;
  TaskGroup shard_calls_;
  Task<> runner_;
  Task<> failure_handler_;
  Task<> disk_checks_;
  Task<> copy_confirmation_;
  Task<> exit_;
};

}  // namespace

Result<std::unique_ptr<Chunkserver>> Chunkserver::Create(ChunkserverThread control,
                                                         ChunkserverThread shard,
                                                         ChunkserverOptions options,
                                                         ChunkserverEvents events) {
  CLEAT_RETURN_IF_ERROR(ValidateOptions(options));
  return std::make_unique<RunningChunkserver>(control, shard, std::move(options),
                                              std::move(events));
}

}  // namespace cleat
