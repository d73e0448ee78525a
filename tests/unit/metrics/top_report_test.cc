#include "cli/monitoring/top_report.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

struct NodeCounts {
  Duration time{};
  uint64_t write_count = 0;
  uint64_t latency_us = 100;
  uint64_t volume_id = 1;
  uint64_t epoch = 1;
  uint64_t process_token = 1;
};

proto::NodeLoad MakeLoad(const NodeCounts& counts) {
  BucketCounts latency;
  for (uint64_t index = 0; index < counts.write_count; ++index) latency.Record(counts.latency_us);
  proto::NodeLoad load;
  load.set_process_token(counts.process_token);
  load.set_clock_ns(counts.time.count());
  load.mutable_small_write_latency()->Add(latency.counts.begin(), latency.counts.end());
  *load.mutable_log_latency() = load.small_write_latency();
  proto::PrimaryLoad& primary = *load.add_primaries();
  primary.set_volume_id(counts.volume_id);
  primary.set_epoch(counts.epoch);
  primary.set_request_count(counts.write_count);
  proto::WaitSums& waits = *(*load.mutable_volume_waits())[counts.volume_id].mutable_primary();
  waits.set_request_count(counts.write_count);
  waits.add_total_us(counts.write_count * counts.latency_us);
  return load;
}

TEST(LoadSummaryTest, CountsOnlyTheIntervalOnEachNodesOwnClock) {
  const LoadSummary summary =
      SummarizeLoad({{"a", MakeLoad({10s, 100})}, {"b", MakeLoad({500s, 0})}},
                    {{"a", MakeLoad({12s, 300})}, {"b", MakeLoad({504s, 40})}});
  EXPECT_EQ(summary.total.small_writes.per_second, 110);
  EXPECT_EQ(summary.volumes.at(VolumeId{1}).requests_per_second, 110);
}

TEST(LoadSummaryTest, SkipsARestartedProcess) {
  const LoadSummary summary =
      SummarizeLoad({{"a", MakeLoad({1s, 5})}},
                    {{"a", MakeLoad({.time = 2s, .write_count = 9, .process_token = 2})}});
  EXPECT_TRUE(summary.nodes.empty());
}

TEST(LoadSummaryTest, CountsANewGrantFromZero) {
  const LoadSummary summary = SummarizeLoad(
      {{"a", MakeLoad({1s, 50})}}, {{"a", MakeLoad({.time = 2s, .write_count = 60, .epoch = 2})}});
  EXPECT_EQ(summary.volumes.at(VolumeId{1}).requests_per_second, 60);
}

TEST(TopReportTest, ShowsTheOutliersOf600NodesOnOneScreen) {
  ClusterListing listing;
  LoadSample earlier;
  LoadSample later;
  for (uint64_t index = 0; index < 600; ++index) {
    const std::string name = fmt::format("s{}", index);
    listing.nodes.add_nodes()->set_name(name);
    proto::VolumeSummary& volume = *listing.volumes.add_volumes();
    volume.set_volume_id(index);
    volume.set_name(fmt::format("v{}", index));
    if (index >= 590) continue;
    earlier[name] = MakeLoad({.volume_id = index});
    later[name] = MakeLoad({1s, index == 77 ? 900U : 10U, index == 301 ? 50'000U : 100U, index});
  }
  const ReportJson report = BuildTopReport(listing, SummarizeLoad(earlier, later), 5);
  EXPECT_EQ(report["busiest_volumes"][0]["name"], "v77");
  EXPECT_EQ(report["slowest_volumes"][0]["name"], "v301");
  EXPECT_EQ(report["busiest_nodes"][0]["name"], "s77");
  EXPECT_EQ(report["slowest_disks"][0]["name"], "s301");
  EXPECT_EQ(report["unmeasured_nodes"].size(), 10);
  size_t line_count = 0;
  for (const ReportRows& table : FormatTopReport(report)) line_count += table.size() + 1;
  EXPECT_EQ(line_count, 37);
}

}  // namespace
}  // namespace cleat
