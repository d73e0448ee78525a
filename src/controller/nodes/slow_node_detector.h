#pragma once

#include "controller/metadata/cluster_state.h"
#include "controller/nodes/latency_outliers.h"

namespace cleat {

// Sets NodeState::is_slow for the nodes that are latency outliers in several periods, and clears it
// after a hold time. src/controller/README.md has the rules. Not thread-safe.
class SlowNodeDetector {
 public:
  static constexpr Duration kPeriod = 1s;

  explicit SlowNodeDetector(ClusterState& state) : state_(state) {}

  // Consumes the nodes' `latency_samples`. Call once in each kPeriod.
  void EvaluatePeriod(Instant now);

 private:
  struct Finding {
    SlownessCause cause;
    LatencyExcess excess;
    float weight = 1;  // What it adds to the score.
  };

  struct NodeHistory {
    float score = 0;         // Rises with each Finding, and decays.
    float finding_rate = 0;  // The recent share of periods with a Finding.
    // Decaying sums of each period's shares. A stall and its peers' reports may be a period apart.
    LatencyHistogram scheduling_shares;
    float excess_share = 0;
    Duration hold_time{};
    int64_t primary_count = 0;  // In the previous period.
    Instant bulk_handovers_at = Instant::min();
    Instant bulk_transfer_at = Instant::min();
  };

  std::vector<NodeLatencies> CollectRoundTrips() const;
  std::vector<NodeLatencies> CollectLocalLatencies(
      LatencyHistogram LatencySamples::* histogram) const;
  // Returns the recent share of late timers that two thirds of the nodes do not exceed.
  float ComputeUsualLateShare() const;
  // Changes the cause of `finding` if late timers explain it.
  static void AttributeToCpu(NodeHistory& history, std::optional<Finding>& finding);
  // Clears `finding` if the node's own handovers or bulk transfers explain it.
  static void DiscountBulkWork(const NodeState& node, NodeHistory& history,
                               std::optional<Finding>& finding, Instant now);
  // Clears `finding` if a lack of CPU time on all nodes may explain it. `allowance` is the number
  // of further nodes that may become slow.
  static void DiscountClusterShortage(const NodeState& node, int64_t allowance,
                                      std::optional<Finding>& finding, Instant now);
  // `noise_rate` is the mean `finding_rate` of the other nodes.
  void UpdateNode(NodeState& node, NodeHistory& history, const std::optional<Finding>& finding,
                  float noise_rate, Instant now);
  void MarkSlow(NodeState& node, NodeHistory& history, Instant now);

  ClusterState& state_;
  LatencyOutlierFinder round_trip_finder_;
  LatencyOutlierFinder disk_finder_;
  LatencyOutlierFinder timer_finder_;
  std::vector<NodeHistory> histories_;  // In the order of ClusterState::GetNodes.
};

// For a slow node. The text continues "node NAME ".
std::string DescribeSlowness(const NodeSlowness& slowness);

}  // namespace cleat
