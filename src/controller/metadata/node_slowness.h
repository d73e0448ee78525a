#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <string_view>

#include "base/ids.h"
#include "rpc/latency_histogram.h"

namespace cleat {

// The sum of a node's latency reports in the SlowNodeDetector's current period.
struct LatencySamples {
  void AddReport(const proto::LatencyReport& report) {
    for (const proto::PeerRoundTrips& peer : report.round_trips()) {
      round_trips[{peer.node_id()}].AddCounts(peer.counts());
    }
    disk.AddCounts(report.disk_counts());
    scheduling.AddCounts(report.scheduling_counts());
    work_cost += report.work_cost();
    disk_cost += report.disk_cost();
    disk_operation_count += report.disk_operation_count();
    bulk_bytes += report.bulk_bytes();
  }

  absl::btree_map<NodeId, LatencyHistogram> round_trips;
  LatencyHistogram disk;
  LatencyHistogram scheduling;
  uint64_t work_cost = 0;
  uint64_t disk_cost = 0;
  uint64_t disk_operation_count = 0;
  uint64_t bulk_bytes = 0;
};

enum class SlownessCause : uint8_t { kDisk, kNetwork, kCpu };
inline constexpr std::array<std::string_view, 3> kSlownessCauseNames = {"disk", "network", "cpu"};

// The part of a node's samples that far exceeds the cluster's usual latency.
struct LatencyExcess {
  // Noise delays fewer of a node's samples.
  static constexpr float kDecisiveShare = 0.5F;

  Duration GetThreshold() const { return LatencyHistogram::GetLowerBound(bucket_index); }
  // What it adds to the mean latency, at least.
  float GetCostUs() const { return share * static_cast<float>(GetThreshold() / 1us); }

  size_t bucket_index = 0;
  float share = 0;  // Of the samples, in that bucket and above.
};

// Describes the current or last time for which NodeState::is_slow was set.
struct NodeSlowness {
  SlownessCause cause = SlownessCause::kDisk;
  LatencyExcess excess;  // The latest of that cause.
  Instant began_at = Instant::min();
  Instant confirmed_at = Instant::min();  // When samples last showed it.
  Instant ended_at = Instant::min();
};

}  // namespace cleat
