#include "cli/monitoring/volume_monitor.h"

#include <absl/cleanup/cleanup.h>

namespace cleat {
namespace {

class MeasuredVolume final : public Volume {
 public:
  MeasuredVolume(std::unique_ptr<Volume> volume, Clock& clock, VolumeMonitor::Counters& counters)
      : volume_(std::move(volume)), clock_(clock), counters_(counters) {}

  VolumeId GetId() const override { return volume_->GetId(); }
  WriterEpoch GetWriterEpoch() const override { return volume_->GetWriterEpoch(); }
  WriterEpoch GetObservedWriterEpoch() const override { return volume_->GetObservedWriterEpoch(); }
  const SnapshotInfo* GetSnapshot() const override { return volume_->GetSnapshot(); }
  uint64_t GetSizeBytes() const override { return volume_->GetSizeBytes(); }
  Task<Status> RefreshSize(Duration timeout) override { return volume_->RefreshSize(timeout); }
  uint64_t GetMaxWriteBytes() const override { return volume_->GetMaxWriteBytes(); }
  RequestId GetNextRequestId() const override { return volume_->GetNextRequestId(); }
  void DisableWriteCancellation() override { volume_->DisableWriteCancellation(); }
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
    if (status.code() == StatusCode::kFenced || status.code() == StatusCode::kNotFound) {
      counters_.readiness = status;
    }
    co_return result;
  }

  std::unique_ptr<Volume> volume_;
  Clock& clock_;
  VolumeMonitor::Counters& counters_;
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
                         [this] { return MakeCompletedTask(TakeSnapshot()); });
}

std::unique_ptr<Volume> VolumeMonitor::Attach(std::unique_ptr<Volume> volume) {
  if (!is_started_) return volume;
  thread_.GetRuntime().executor.Post([this] { counters_.readiness = {}; });
  return std::make_unique<MeasuredVolume>(std::move(volume), thread_.GetRuntime().clock, counters_);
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
