#pragma once

#include <optional>
#include <vector>

#include "controller/metadata/node_slowness.h"

namespace cleat {

// One node's samples of one latency, in one period.
struct NodeLatencies {
  struct Path {
    // The node at the other end of a link, which lists the same samples. Otherwise absent.
    std::optional<size_t> peer_index;
    LatencyHistogram histogram;
  };

  std::vector<Path> paths;
  uint64_t load = 0;     // A higher cost than the median explains a higher latency.
  bool is_slow = false;  // If so, its samples say nothing about other nodes.
  // These two are only for the latency of disks.
  uint64_t disk_load = 0;
  Duration completion_interval{};  // The mean time between two operations. Zero if it is unknown.
};

// Finds the nodes whose latency far exceeds that of the others. Its work is proportional to the
// number of paths. src/controller/README.md has the rules.
class LatencyOutlierFinder {
 public:
  // Call once for each period. Each node keeps its index in `nodes`, and has that in the result.
  std::vector<std::optional<LatencyExcess>> FindOutliers(const std::vector<NodeLatencies>& nodes);

 private:
  // Decaying maximums, because a busy disk alternates between its log and its checkpoints.
  struct DiskPeaks {
    uint64_t load = 0;
    float excess_cost_us = 0;  // See LatencyExcess::GetCostUs.
  };

  // Ignores an excess that the node's own `load` explains. Updates `tolerated_load`.
  std::optional<LatencyExcess> FindUnexplainedExcess(const LatencyHistogram& samples,
                                                     const LatencyHistogram& baseline,
                                                     uint64_t load, uint64_t usual_load,
                                                     uint64_t& tolerated_load) const;
  std::optional<LatencyExcess> FindExcess(const LatencyHistogram& samples,
                                          const LatencyHistogram& baseline, size_t load_distance,
                                          float min_share,
                                          size_t end_index = LatencyHistogram::kBucketCount) const;
  // Whether the disk has an excess only because its own operations wait for each other.
  bool IsExplainedByQueue(const NodeLatencies& node, const LatencyHistogram& baseline) const;
  // Clears the `excesses` of disks that may only be saturated.
  void DiscountSaturatedDisks(const std::vector<NodeLatencies>& nodes,
                              const LatencyHistogram& baseline,
                              std::vector<std::optional<LatencyExcess>>& excesses);

  LatencyHistogram earlier_baselines_;  // Decays with each period that has a baseline.
  // Each node's load in its last period without an excess. It decays.
  std::vector<uint64_t> tolerated_loads_;
  std::vector<DiskPeaks> disk_peaks_;
};

}  // namespace cleat
