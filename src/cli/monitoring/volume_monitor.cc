#include "cli/monitoring/volume_monitor.h"

#include <absl/cleanup/cleanup.h>

namespace cleat {
namespace {

constexpr Duration kProbeTimeout = 500ms;  // Well below kCollectionTimeout.
constexpr Duration kProbePollInterval = 1ms;

void UpdateReadiness(const Status& status, VolumeMonitor::Counters& counters) {
  // A revoked credential can be replaced.
  if (status.code() == StatusCode::kFenced || status.code() == StatusCode::kNotFound ||
      status.code() == StatusCode::kPermissionDenied ||
      (status.ok() && counters.readiness.code() == StatusCode::kPermissionDenied)) {
    counters.readiness = status;
  }
}

}  // namespace

// Asks a chunk whether the handle still works, which an idle one does not otherwise learn.
class VolumeMonitor::Probe {
 public:
  Probe(Volume& volume, Counters& counters) : volume_(volume), counters_(counters) {}

  void StartIfIdle() {
    if (!IsRunning()) task_ = Run();
  }
  bool IsRunning() const { return task_.IsRunning(); }

 private:
  Task<> Run() { UpdateReadiness((co_await volume_.FindLeadingRun({0, 1})).status(), counters_); }

  Volume& volume_;
  Counters& counters_;
  Task<> task_;
};

namespace {

class MeasuredVolume final : public Volume {
 public:
  MeasuredVolume(std::unique_ptr<Volume> volume, Clock& clock, VolumeMonitor::Counters& counters)
      : volume_(std::move(volume)),
        clock_(clock),
        counters_(counters),
        probe_(std::make_shared<VolumeMonitor::Probe>(*volume_, counters)) {}

  std::weak_ptr<VolumeMonitor::Probe> GetProbe() const { return probe_; }

  VolumeId GetId() const override { return volume_->GetId(); }
  WriterEpoch GetWriterEpoch() const override { return volume_->GetWriterEpoch(); }
  WriterEpoch GetObservedWriterEpoch() const override { return volume_->GetObservedWriterEpoch(); }
  const SnapshotInfo* GetSnapshot() const override { return volume_->GetSnapshot(); }
  uint64_t GetSizeBytes() const override { return volume_->GetSizeBytes(); }
  Task<Status> RefreshSize(Duration timeout) override { return volume_->RefreshSize(timeout); }
  uint64_t GetMaxWriteBytes() const override { return volume_->GetMaxWriteBytes(); }
  RequestId GetNextRequestId() const override { return volume_->GetNextRequestId(); }
  void DisableWriteCancellation() override { volume_->DisableWriteCancellation(); }
  uint64_t GetWriteBehindBytes(uint64_t chunk_index) const override {
    return volume_->GetWriteBehindBytes(chunk_index);
  }
  Task<bool> IsChunkFull(uint64_t chunk_index) override {
    return volume_->IsChunkFull(chunk_index);
  }

  Task<Status> Write(uint64_t offset, Buffer data, Duration timeout,
                     WriteOptions options) override {
    return Measure(counters_.write_latency,
                   volume_->Write(offset, std::move(data), timeout, options));
  }
  Task<Status> Discard(ByteRange range, Duration timeout) override {
    return Measure(counters_.discard_latency, volume_->Discard(range, timeout));
  }
  Task<Status> Retry(RequestId request_id, Duration timeout) override {
    return Measure(counters_.write_latency, volume_->Retry(request_id, timeout));
  }
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override {
    return Measure(counters_.read_latency, volume_->Read(range, timeout));
  }
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override {
    return volume_->FindLeadingRun(range);
  }
  Task<Status> CheckNoForcedRecovery(Duration timeout) override {
    return volume_->CheckNoForcedRecovery(timeout);
  }
  Task<Status> PublishReaderState(std::string state) override {
    return volume_->PublishReaderState(std::move(state));
  }
  Task<Result<ReaderStateList>> ListReaderStates() override { return volume_->ListReaderStates(); }

 private:
  template <typename T>
  Task<T> Measure(BucketCounts& latency, Task<T> request) {
    const Instant started_at = clock_.Now();
    ++counters_.pending_request_count;
    const absl::Cleanup end_request = [this] { --counters_.pending_request_count; };
    T result = co_await request;
    const Status& status = GetStatus(result);
    if (status.ok()) {
      latency.Record(clock_.Now() - started_at);
    } else {
      ++counters_.failed_request_count;
    }
    UpdateReadiness(status, counters_);
    co_return result;
  }

  std::unique_ptr<Volume> volume_;
  Clock& clock_;
  VolumeMonitor::Counters& counters_;
  std::shared_ptr<VolumeMonitor::Probe> probe_;  // Destroyed before `volume_`.
};

}  // namespace

void VolumeMonitor::AddOption(const Command& command, std::string& address) {
  command.AddOption("--metrics-listen", address, "Serve /metrics, /healthz and /readyz over HTTP")
      .SetValueName("HOST:PORT");
}

Status VolumeMonitor::Start(const std::string& address) {
  is_started_ = !address.empty();
  if (!is_started_) return {};
  return endpoint_.Start({address, /*is_required=*/true}, thread_,
                         [this] { return ProbeAndTakeSnapshot(); });
}

std::unique_ptr<Volume> VolumeMonitor::Attach(std::unique_ptr<Volume> volume) {
  if (!is_started_) return volume;
  auto measured =
      std::make_unique<MeasuredVolume>(std::move(volume), thread_.GetRuntime().clock, counters_);
  thread_.GetRuntime().executor.Post([this, probe = measured->GetProbe()] {
    counters_.readiness = {};
    std::erase_if(probes_, [](const auto& earlier) { return earlier.expired(); });
    probes_.push_back(probe);
  });
  return measured;
}

// The volumes may be closed meanwhile, so this polls their probes.
Task<ProcessSnapshot> VolumeMonitor::ProbeAndTakeSnapshot() {
  for (const std::weak_ptr<Probe>& probe : probes_) {
    if (!probe.expired()) probe.lock()->StartIfIdle();
  }
  const auto is_running = [](const auto& probe) {
    return !probe.expired() && probe.lock()->IsRunning();
  };
  Clock& clock = thread_.GetRuntime().clock;
  const Instant deadline = clock.Now() + kProbeTimeout;
  while (std::ranges::any_of(probes_, is_running) && clock.Now() < deadline) {
    co_await Sleep(clock, kProbePollInterval);
  }
  co_return TakeSnapshot();
}

ProcessSnapshot VolumeMonitor::TakeSnapshot() const {
  ProcessSnapshot snapshot{.readiness = counters_.readiness};
  MetricSet& set = snapshot.metrics;
  for (const auto& [type, latency] : {std::pair("write", &counters_.write_latency),
                                      {"discard", &counters_.discard_latency},
                                      {"read", &counters_.read_latency}}) {
    set.AddLatencies("volume_request_duration_seconds",
                     "Duration of a successful request, with its retries", *latency,
                     {{"type", type}});
  }
  set.AddCounter("volume_request_errors_total", "Failed requests", counters_.failed_request_count);
  set.AddGauge("volume_pending_requests", "Requests in progress", counters_.pending_request_count);
  return snapshot;
}

}  // namespace cleat
