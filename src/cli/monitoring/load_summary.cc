#include "cli/monitoring/load_summary.h"

#include <absl/container/flat_hash_map.h>

namespace cleat {
namespace {

using Counts = google::protobuf::RepeatedField<uint64_t>;

// A count restarts at zero when the shards stop, as after a disk failure.
uint64_t GetIncrease(uint64_t earlier, uint64_t later) { return later - std::min(earlier, later); }

template <typename Cause>
void AddWaitIncrease(const proto::WaitSums& earlier, const proto::WaitSums& later,
                     WaitTimes<Cause>& total) {
  total.request_count += GetIncrease(earlier.request_count(), later.request_count());
  for (int index = 0; index < std::min<int>(later.total_us_size(), total.total_us.size());
       ++index) {
    const uint64_t baseline = index < earlier.total_us_size() ? earlier.total_us(index) : 0;
    total.total_us[index] += GetIncrease(baseline, later.total_us(index));
  }
}

// Two samples of one process.
class NodeInterval {
 public:
  NodeInterval(const proto::NodeLoad& earlier, const proto::NodeLoad& later)
      : earlier_(earlier),
        later_(later),
        elapsed_(Duration(later.clock_ns() - earlier.clock_ns())) {}

  ServerLoad MeasureServer() const {
    return {MeasureOperation(earlier_.small_write_latency(), later_.small_write_latency()),
            MeasureOperation(earlier_.bulk_write_latency(), later_.bulk_write_latency()),
            MeasureOperation(earlier_.read_latency(), later_.read_latency()),
            MeasureOperation(earlier_.log_latency(), later_.log_latency()),
            GetRate(earlier_.written_bytes(), later_.written_bytes()),
            GetRate(earlier_.read_bytes(), later_.read_bytes()),
            GetRate(earlier_.copied_bytes(), later_.copied_bytes())};
  }

  void AddVolumes(std::map<VolumeId, VolumeLoad>& volumes) const {
    const auto get_grant = [](const proto::PrimaryLoad& primary) {
      return std::array{primary.volume_id(), primary.chunk_index(), primary.epoch()};
    };
    absl::flat_hash_map<std::array<uint64_t, 3>, proto::PrimaryLoad> baselines;
    for (const auto& primary : earlier_.primaries()) baselines[get_grant(primary)] = primary;
    for (const proto::PrimaryLoad& primary : later_.primaries()) {
      const proto::PrimaryLoad& baseline = baselines[get_grant(primary)];  // Zero for a new grant.
      if (primary.request_count() == baseline.request_count()) continue;
      VolumeLoad& volume = volumes[VolumeId{primary.volume_id()}];
      volume.requests_per_second += GetRate(baseline.request_count(), primary.request_count());
      volume.bytes_per_second += GetRate(baseline.request_bytes(), primary.request_bytes());
    }
    auto earlier_waits = earlier_.volume_waits();  // A new volume gets zeros.
    for (const auto& [id, sums] : later_.volume_waits()) {
      VolumeWaits& waits = volumes[VolumeId{id}].waits;
      AddWaitIncrease(earlier_waits[id].client(), sums.client(), waits.client);
      AddWaitIncrease(earlier_waits[id].primary(), sums.primary(), waits.primary);
    }
  }

 private:
  double GetRate(uint64_t earlier, uint64_t later) const {
    return static_cast<double>(GetIncrease(earlier, later)) / elapsed_.count();
  }

  OperationLoad MeasureOperation(const Counts& earlier, const Counts& later) const {
    OperationLoad load;
    const int count = std::min<int>({earlier.size(), later.size(), BucketCounts::kBucketCount});
    for (int index = 0; index < count; ++index) {
      load.latency.counts[index] = GetIncrease(earlier[index], later[index]);
    }
    load.per_second = GetRate(0, load.latency.GetTotalCount());
    return load;
  }

  const proto::NodeLoad& earlier_;
  const proto::NodeLoad& later_;
  std::chrono::duration<double> elapsed_;
};

void AddServerLoad(const ServerLoad& node, ServerLoad& total) {
  total.small_writes += node.small_writes;
  total.bulk_writes += node.bulk_writes;
  total.reads += node.reads;
  total.log_writes += node.log_writes;
  total.written_bytes_per_second += node.written_bytes_per_second;
  total.read_bytes_per_second += node.read_bytes_per_second;
  total.copied_bytes_per_second += node.copied_bytes_per_second;
}

}  // namespace

OperationLoad& OperationLoad::operator+=(const OperationLoad& other) {
  per_second += other.per_second;
  latency += other.latency;
  return *this;
}

LoadSummary SummarizeLoad(const LoadSample& earlier, const LoadSample& later) {
  LoadSummary summary;
  for (const auto& [name, load] : later) {
    const auto baseline = earlier.find(name);
    if (baseline == earlier.end() || baseline->second.process_token() != load.process_token() ||
        baseline->second.clock_ns() >= load.clock_ns()) {
      continue;
    }
    const NodeInterval interval(baseline->second, load);
    AddServerLoad(summary.nodes[name] = interval.MeasureServer(), summary.total);
    interval.AddVolumes(summary.volumes);
  }
  return summary;
}

}  // namespace cleat
