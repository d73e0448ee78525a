#include "controller/nodes/latency_outliers.h"

#include <cmath>
#include <span>

namespace cleat {
namespace {

// A lower latency is not worth a handover.
constexpr size_t kMinExcessBucketIndex = LatencyHistogram::GetBucketIndex(1024us);
// An excess is at least 2^2 times the latency that half as large a share of the baseline has.
constexpr size_t kExcessBucketDistance = 2;
constexpr float kExcessShareFactor = 2;
constexpr float kMinExcessShare = 0.02F;
constexpr float kMinExcessSampleCount = 3;
// A lower load in one period explains no latency.
constexpr uint64_t kMinExplanatoryLoad = 64 * kMiB;
// A lower load in one period saturates no disk.
constexpr uint64_t kMinSaturatingDiskLoad = 4 * kMiB;
// The excesses of saturated disks under the same load differ by at most this factor.
constexpr float kSimilarExcessFactor = 16;
// A log write that waits for more operations of its own disk than this shows a queue.
constexpr int64_t kMaxOperationCountAhead = 32;
// No queue explains a lower latency: a disk can be slow, and complete many operations in parallel.
constexpr Duration kMinQueueLatency = 16384us;
constexpr float kBaselineDecay = 1.0F / 16;
constexpr uint64_t kToleratedLoadDecayPeriods = 16;

// With `omits_worst_link`, one bad link is the fault of neither of its ends.
LatencyHistogram PoolPaths(const NodeLatencies& node, const std::vector<bool>& is_peer_excluded,
                           bool omits_worst_link = false) {
  LatencyHistogram pool;
  const LatencyHistogram* worst = nullptr;
  for (const auto& [peer_index, histogram] : node.paths) {
    if (peer_index && is_peer_excluded[*peer_index]) continue;
    pool.AddCounts(histogram);
    if (omits_worst_link && peer_index &&
        (worst == nullptr || histogram.EstimateMeanUs() > worst->EstimateMeanUs())) {
      worst = &histogram;
    }
  }
  if (worst != nullptr) pool.AddCounts(*worst, -1);
  return pool;
}

// Returns the indexes of the nodes that have samples, highest mean latency first.
std::vector<size_t> RankNodes(const std::vector<NodeLatencies>& nodes,
                              const std::vector<bool>& is_slow) {
  std::vector<size_t> ranking;
  std::vector<float> means_us;
  for (const NodeLatencies& node : nodes) {
    means_us.push_back(PoolPaths(node, is_slow).EstimateMeanUs());
    if (means_us.back() > 0) ranking.push_back(means_us.size() - 1);
  }
  std::ranges::sort(ranking, std::greater(), [&](size_t index) { return means_us[index]; });
  return ranking;
}

// Pools the samples that involve neither an excluded node nor the slowest third of the others. A
// median over nodes would not do, because a slow node is in the tail of each of its peers.
LatencyHistogram ComputeBaseline(const std::vector<NodeLatencies>& nodes,
                                 std::vector<size_t> ranking, std::vector<bool> is_excluded) {
  std::erase_if(ranking, [&](size_t index) { return is_excluded[index]; });
  if (ranking.empty()) return {};
  const size_t slowest_count = std::max<size_t>(ranking.size() / 3, 1);
  for (const size_t index : std::span(ranking).first(slowest_count)) is_excluded[index] = true;
  LatencyHistogram baseline;
  for (const size_t index : std::span(ranking).subspan(slowest_count)) {
    baseline.AddCounts(PoolPaths(nodes[index], is_excluded));
  }
  return baseline;
}

template <typename Node>
uint64_t ComputeMedianLoad(const std::vector<Node>& nodes, std::vector<size_t> indexes) {
  const auto median = indexes.begin() + std::ssize(indexes) / 2;
  std::ranges::nth_element(indexes, median, {}, [&](size_t index) { return nodes[index].load; });
  return nodes[*median].load;
}

// Returns the number of buckets by which a node's own load may raise its latency: the square of its
// ratio to `usual_load`. Such latency would follow the primaries to any other node.
size_t ComputeLoadDistance(uint64_t load, uint64_t usual_load) {
  const double ratio = static_cast<double>(load) / static_cast<double>(usual_load);
  return ratio < 2 ? 0 : std::lround(2 * std::log2(ratio));
}

}  // namespace

std::vector<std::optional<LatencyExcess>> LatencyOutlierFinder::FindOutliers(
    const std::vector<NodeLatencies>& nodes) {
  std::vector<std::optional<LatencyExcess>> excesses(nodes.size());
  tolerated_loads_.resize(nodes.size());
  for (uint64_t& load : tolerated_loads_) load -= load / kToleratedLoadDecayPeriods;
  std::vector<bool> is_at_fault(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) is_at_fault[index] = nodes[index].is_slow;
  const std::vector<size_t> ranking = RankNodes(nodes, is_at_fault);
  if (ranking.empty()) return excesses;
  const LatencyHistogram baseline = ComputeBaseline(nodes, ranking, is_at_fault);
  if (!baseline.IsEmpty()) {
    earlier_baselines_.AddCounts(earlier_baselines_, -kBaselineDecay);
    earlier_baselines_.AddCounts(baseline);
  }
  const uint64_t usual_load = std::max(ComputeMedianLoad(nodes, ranking), kMinExplanatoryLoad);
  // In this order, an outlier's links are excluded before its peers are examined.
  for (const size_t index : ranking) {
    excesses[index] =
        FindUnexplainedExcess(PoolPaths(nodes[index], is_at_fault, /*omits_worst_link=*/true),
                              baseline, nodes[index].load, usual_load, tolerated_loads_[index]);
    if (excesses[index] && IsExplainedByQueue(nodes[index], baseline)) excesses[index].reset();
    if (excesses[index]) is_at_fault[index] = true;
  }
  DiscountSaturatedDisks(nodes, baseline, excesses);
  return excesses;
}

// Equal disks that are all saturated complete operations at one rate, but their queues differ.
bool LatencyOutlierFinder::IsExplainedByQueue(const NodeLatencies& node,
                                              const LatencyHistogram& baseline) const {
  if (node.completion_interval == 0ns || earlier_baselines_.IsEmpty()) return false;
  const Duration max_latency =
      std::max(kMaxOperationCountAhead * node.completion_interval, kMinQueueLatency);
  return !FindExcess(node.paths.front().histogram, baseline, 0, kMinExcessShare,
                     LatencyHistogram::GetBucketIndex(max_latency) + 1);
}

// The latency of a saturated disk is its queue, which no multiple of the load bounds.
void LatencyOutlierFinder::DiscountSaturatedDisks(
    const std::vector<NodeLatencies>& nodes, const LatencyHistogram& baseline,
    std::vector<std::optional<LatencyExcess>>& excesses) {
  disk_peaks_.resize(nodes.size());
  std::vector<size_t> indexes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeLatencies& node = nodes[index];
    DiskPeaks& peaks = disk_peaks_[index];
    peaks.load = std::max(peaks.load - peaks.load / kToleratedLoadDecayPeriods, node.disk_load);
    peaks.excess_cost_us *= 1 - kBaselineDecay;
    if (peaks.load == 0) continue;
    indexes.push_back(index);
    const LatencyHistogram& samples = node.paths.front().histogram;
    if (const auto excess = FindExcess(samples, baseline, 0, kMinExcessShare)) {
      peaks.excess_cost_us = std::max(peaks.excess_cost_us, excess->GetCostUs());
    }
  }
  if (indexes.empty()) return;
  const uint64_t min_load =
      std::max(ComputeMedianLoad(disk_peaks_, indexes) * 3 / 2, kMinSaturatingDiskLoad);
  std::erase_if(indexes, [&](size_t index) { return disk_peaks_[index].load < min_load; });
  for (const size_t index : indexes) {
    if (!excesses[index]) continue;
    const uint64_t load = disk_peaks_[index].load;
    size_t comparable_count = 0;
    size_t delayed_count = 0;
    for (const size_t other : indexes) {
      const DiskPeaks& peaks = disk_peaks_[other];
      if (other == index || nodes[other].is_slow || 2 * peaks.load < load) continue;
      ++comparable_count;
      if (kSimilarExcessFactor * peaks.excess_cost_us >= excesses[index]->GetCostUs()) {
        ++delayed_count;
      }
    }
    // The replicas of a chunk share its writes. One loaded disk alone may as well be slow.
    if (delayed_count > 0 && 2 * delayed_count >= comparable_count) {
      excesses[index].reset();
    }
  }
}

std::optional<LatencyExcess> LatencyOutlierFinder::FindUnexplainedExcess(
    const LatencyHistogram& samples, const LatencyHistogram& baseline, uint64_t load,
    uint64_t usual_load, uint64_t& tolerated_load) const {
  if (!samples.IsEmpty() && !FindExcess(samples, baseline, 0, kMinExcessShare)) {
    tolerated_load = load;
  }
  if (const auto excess =
          FindExcess(samples, baseline, ComputeLoadDistance(load, usual_load), kMinExcessShare)) {
    return excess;
  }
  // A constant load delays a few samples in some periods, but not suddenly most of them.
  return FindExcess(samples, baseline,
                    ComputeLoadDistance(load, std::max(usual_load, tolerated_load)),
                    LatencyExcess::kDecisiveShare);
}

std::optional<LatencyExcess> LatencyOutlierFinder::FindExcess(const LatencyHistogram& samples,
                                                              const LatencyHistogram& baseline,
                                                              size_t load_distance, float min_share,
                                                              size_t end_index) const {
  // Without any baseline, only a stall counts.
  const size_t first_index = earlier_baselines_.IsEmpty() ? LatencyHistogram::kBucketCount - 1
                                                          : kMinExcessBucketIndex + load_distance;
  std::optional<LatencyExcess> largest;
  for (size_t index = first_index;
       index < end_index && samples.CountSamples(index) >= kMinExcessSampleCount; ++index) {
    const size_t usual_index =
        index - kExcessBucketDistance - std::min(load_distance, index - kExcessBucketDistance);
    const float usual_share =
        std::max(baseline.GetShare(usual_index), earlier_baselines_.GetShare(usual_index));
    const LatencyExcess excess{index, samples.GetShare(index)};
    if (excess.share >= std::max(min_share, kExcessShareFactor * usual_share) &&
        (!largest || excess.GetCostUs() > largest->GetCostUs())) {
      largest = excess;
    }
  }
  return largest;
}

}  // namespace cleat
