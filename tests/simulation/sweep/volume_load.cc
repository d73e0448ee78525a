#include "simulation/sweep/volume_load.h"

#include <algorithm>
#include <cmath>

#include "simulation/sweep/machine_model.h"

namespace cleat {
namespace {

constexpr Duration kLoadRequestTimeout = 600s;

}  // namespace

Task<Status> VolumeLoad::Prefill(Volume& writer) {
  std::vector<Task<Status>> writes;
  while (writes.size() * payload_.size() < spec_.data_bytes) {
    writes.push_back(writer.Write(GetOffset(writes.size()), payload_, kLoadRequestTimeout));
  }
  for (const Task<Status>& write : writes) CLEAT_CO_RETURN_IF_ERROR(co_await write);
  co_return Status();
}

void VolumeLoad::Start() {
  if (spec_.IsOpenLoop()) tasks_.Add(RunOpenLoop());
  for (size_t index = 0; index < spec_.depth * handles_.size(); ++index) {
    tasks_.Add(RunClosedLoop(*handles_[index % handles_.size()]));
  }
}

double VolumeLoad::GetThroughput(TimeWindow window) const {
  const auto completion_count = std::ranges::count_if(
      requests_, [&](const Request& request) { return window.Contains(request.completion_time); });
  return static_cast<double>(completion_count) / ToSeconds(window.end - window.begin);
}

Duration VolumeLoad::GetLatencyPercentile(TimeWindow window, int percentile) const {
  const Duration now = cluster_.GetSimulation().GetTime();
  std::vector<Duration> latencies;
  for (const Request& request : requests_) {
    if (!window.Contains(request.due_time)) continue;
    latencies.push_back(std::min(request.completion_time, now) - request.due_time);
  }
  if (latencies.empty()) return {};
  std::ranges::sort(latencies);
  return latencies[(latencies.size() - 1) * percentile / 100];
}

// Ranges are not adjacent, so that a checkpoint cannot merge them.
uint64_t VolumeLoad::GetOffset(uint64_t request_index) const {
  const uint64_t range_index = request_index % (spec_.data_bytes / payload_.size());
  return chunk_indices_[range_index % chunk_indices_.size()] * kChunkBytes + spec_.base_offset +
         range_index / chunk_indices_.size() * 2 * payload_.size();
}

Task<> VolumeLoad::RunOpenLoop() {
  Simulation& simulation = cluster_.GetSimulation();
  while (true) {
    const double interval_seconds = -std::log1p(-simulation.GetRandom().DrawFraction());
    co_await simulation.Sleep(FromSeconds(interval_seconds / spec_.rate));
    tasks_.Add(SendRequest(*handles_[requests_.size() % handles_.size()]));
  }
}

Task<> VolumeLoad::RunClosedLoop(Volume& handle) {
  while (!cluster_.GetVerdict().HasViolation()) co_await SendRequest(handle);
}

Task<> VolumeLoad::SendRequest(Volume& handle) {
  const size_t index = requests_.size();
  requests_.push_back({cluster_.GetSimulation().GetTime()});
  ++incomplete_count_;
  Status status;
  if (spec_.request.is_read) {
    status =
        (co_await handle.Read({GetOffset(index), payload_.size()}, kLoadRequestTimeout)).status();
  } else {
    status = co_await handle.Write(GetOffset(index), payload_, kLoadRequestTimeout);
  }
  if (!status.ok()) cluster_.GetVerdict().ReportViolation("{} failed: {}", spec_.name, status);
  --incomplete_count_;
  requests_[index].completion_time = cluster_.GetSimulation().GetTime();
}

}  // namespace cleat
