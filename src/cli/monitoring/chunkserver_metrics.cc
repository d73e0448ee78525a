#include <set>

#include "cli/monitoring/daemon_metrics.h"
#include "cli/monitoring/volume_waits.h"

namespace cleat {
namespace {

using Shards = std::vector<ShardMetrics>;

constexpr size_t kMaxExportedVolumes = 10;

// `get` takes a ShardMetrics.
template <typename Getter>
auto SumShards(const Shards& shards, Getter get) {
  std::remove_cvref_t<std::invoke_result_t<Getter, const ShardMetrics&>> sum{};
  for (const ShardMetrics& shard : shards) sum += std::invoke(get, shard);
  return sum;
}

template <typename T>
T SumCounters(const Shards& shards, T ShardCounters::* member) {
  return SumShards(shards, [&](const ShardMetrics& shard) { return shard.counters.*member; });
}

uint64_t SumStores(const Shards& shards, uint64_t StoreStats::* member) {
  return SumShards(shards, [&](const ShardMetrics& shard) { return shard.store.*member; });
}

void AddRequestMetrics(const Shards& shards, MetricSet& set) {
  for (const auto& [type, member] : {std::pair("small_write", &ShardCounters::small_write_latency),
                                     {"bulk_write", &ShardCounters::bulk_write_latency},
                                     {"read", &ShardCounters::read_latency}}) {
    set.AddLatencies("request_duration_seconds",
                     "From the arrival of a request at the primary to its successful response",
                     SumCounters(shards, member), {{"type", type}});
  }
  for (const auto& [stage, member] : {std::pair("admission", &ShardCounters::admission_latency),
                                      {"log", &ShardCounters::log_latency},
                                      {"follower", &ShardCounters::follower_latency}}) {
    set.AddLatencies("write_stage_duration_seconds", "Time in one stage of a write",
                     SumCounters(shards, member), {{"stage", stage}});
  }
  set.AddDepths("window_depth", "Uncommitted records of the chunk when a record is admitted",
                SumCounters(shards, &ShardCounters::window_depth));
  set.AddCounter("request_errors_total", "Error responses, most of which the client retries",
                 SumCounters(shards, &ShardCounters::failed_request_count));
  set.AddCounter("written_bytes_total", "Bytes that clients wrote through this primary",
                 SumCounters(shards, &ShardCounters::written_bytes));
  set.AddCounter("read_bytes_total", "Bytes that clients read",
                 SumCounters(shards, &ShardCounters::read_bytes));
}

template <typename Cause, typename Names>
void AddWaitTimes(const std::string& volume, const char* side, const WaitTimes<Cause>& times,
                  const Names& names, MetricSet& set) {
  set.AddCounter("volume_timed_requests_total", "Requests whose waits are counted",
                 times.request_count, {{"volume", volume}, {"side", side}});
  for (size_t index = 0; index < names.size(); ++index) {
    set.AddSecondsCounter("volume_wait_seconds_total", "Time that requests have waited",
                          times.total_us[index],
                          {{"volume", volume}, {"side", side}, {"cause", names[index]}});
  }
}

// Adds the volumes that have recently waited longest.
void AddWaitMetrics(const Shards& shards, MetricSet& set) {
  std::map<VolumeId, VolumeMetrics> sums;
  for (const ShardMetrics& shard : shards) {
    for (const VolumeMetrics& volume : shard.volumes) {
      VolumeMetrics& sum = sums[volume.id];
      sum.id = volume.id;
      if (!volume.name.empty()) sum.name = volume.name;
      sum.waits += volume.waits;
      sum.recent_wait_us += volume.recent_wait_us;
    }
  }
  std::vector<VolumeMetrics> volumes;
  volumes.reserve(sums.size());
  for (auto& [id, sum] : sums) volumes.push_back(std::move(sum));
  std::ranges::sort(volumes, std::greater(), [](const VolumeMetrics& volume) {
    return std::pair(volume.recent_wait_us, volume.id);
  });
  std::set<std::string> labels;
  for (const VolumeMetrics& volume : volumes) {
    if (labels.size() == kMaxExportedVolumes) break;
    const std::string label = volume.name.empty() ? fmt::format("#{}", volume.id) : volume.name;
    // The replicas of a deleted volume may briefly outlast the creation of another with its name.
    if (!labels.insert(label).second) continue;
    AddWaitTimes(label, "client", volume.waits.client, kClientWaitNames, set);
    AddWaitTimes(label, "primary", volume.waits.primary, kPrimaryWaitNames, set);
  }
}

void AddReplicationMetrics(const Shards& shards, MetricSet& set) {
  set.AddGauge("replicas", "Assigned, usable replicas",
               SumShards(shards, &ShardMetrics::replica_count));
  set.AddGauge("primaries", "Serving primaries",
               SumShards(shards, &ShardMetrics::serving_primary_count));
  set.AddGauge("lease_held", "Whether the controller's lease is unexpired on every shard",
               std::ranges::all_of(shards, &ShardMetrics::has_lease));
  set.AddGauge(
      "replica_lag_records", "Most records that a backup of a local primary lacks",
      std::ranges::max_element(shards, {}, &ShardMetrics::max_follower_lag)->max_follower_lag);
  set.AddCounter("copied_bytes_total", "Bytes received for rebuilds, moves and long catch-ups",
                 SumCounters(shards, &ShardCounters::copied_bytes));
  set.AddCounter("block_repairs_total", "Repairs of damaged blocks in a local primary's chunk",
                 SumCounters(shards, &ShardCounters::repair_count));
  set.AddCounter("scrubs_total", "Completed scrubs of a chunk",
                 SumCounters(shards, &ShardCounters::scrub_count));
}

void AddStoreMetrics(const Shards& shards, MetricSet& set) {
  set.AddGauge("log_used_bytes", "Log space that is not yet reusable",
               SumStores(shards, &StoreStats::log_used_bytes));
  for (const auto& [target, member] : {std::pair("log", &StoreStats::log_bytes_written),
                                       {"image", &StoreStats::image_bytes_written}}) {
    set.AddCounter("disk_written_bytes_total", "Bytes written to the disk",
                   SumStores(shards, member), {{"target", target}});
  }
}

Status CheckReadiness(const DiskMetrics& disk) {
  CLEAT_RETURN_IF_ERROR(disk.metrics);
  const ChunkserverMetrics& metrics = *disk.metrics;
  if (metrics.has_failed_disk) return {StatusCode::kIoError, "the disk has failed"};
  if (!metrics.has_assignment) {
    return {StatusCode::kUnavailable, "starting: opening the log, or waiting for a controller"};
  }
  if (!metrics.shard.has_lease) {
    return {StatusCode::kUnavailable, "the lease has expired: no controller leader renews it"};
  }
  return {};
}

void AddDiskMetrics(const DiskMetrics& disk, MetricSet& set) {
  const MetricSet::Labels labels = {{"node", disk.node_name}, {"directory", disk.directory}};
  const ChunkserverMetrics metrics = disk.metrics.ok() ? *disk.metrics : ChunkserverMetrics();
  set.AddGauge("disk_in_service", "Whether the disk's node has started, answers and has not failed",
               metrics.has_assignment && !metrics.has_failed_disk, labels);
  set.AddGauge("disk_size_bytes", "Size of the data file system", metrics.space.total_bytes,
               labels);
  set.AddGauge("disk_available_bytes", "Its free space", metrics.space.available_bytes, labels);
}

}  // namespace

Result<ProcessSnapshot> DescribeChunkserver(const std::vector<DiskMetrics>& disks) {
  const auto is_stuck = [](const DiskMetrics& disk) {
    return disk.metrics.status().code() == StatusCode::kTimeout;
  };
  if (std::ranges::all_of(disks, is_stuck)) return disks.front().metrics.status();
  ProcessSnapshot snapshot{.readiness = CheckReadiness(disks.front())};
  Shards shards;
  for (const DiskMetrics& disk : disks) {
    if (CheckReadiness(disk).ok()) snapshot.readiness = {};
    if (disk.metrics.ok()) shards.push_back(disk.metrics->shard);
    AddDiskMetrics(disk, snapshot.metrics);
  }
  if (shards.empty()) shards.emplace_back();
  AddRequestMetrics(shards, snapshot.metrics);
  AddWaitMetrics(shards, snapshot.metrics);
  AddReplicationMetrics(shards, snapshot.metrics);
  AddStoreMetrics(shards, snapshot.metrics);
  return snapshot;
}

}  // namespace cleat
