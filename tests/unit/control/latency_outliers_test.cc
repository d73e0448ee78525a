#include "controller/nodes/latency_outliers.h"

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kFleetNodeCount = 1000;
constexpr Duration kUsualRoundTrip = 100us;

// Each node has eight samples for each of its 24 nearest neighbors on a ring.
std::vector<NodeLatencies> MakeFleet(absl::FunctionRef<Duration(size_t, size_t)> get_round_trip) {
  std::vector<NodeLatencies> nodes(kFleetNodeCount);
  for (size_t index = 0; index < kFleetNodeCount; ++index) {
    nodes[index].load = 100 * kMiB;
    for (size_t distance = 1; distance <= 12; ++distance) {
      const size_t peer_index = (index + distance) % kFleetNodeCount;
      LatencyHistogram::EncodedCounts counts;
      LatencyHistogram::RecordSample(counts, get_round_trip(index, peer_index), 8);
      LatencyHistogram histogram;
      histogram.AddCounts(counts);
      nodes[index].paths.push_back({peer_index, histogram});
      nodes[peer_index].paths.push_back({index, histogram});
    }
  }
  return nodes;
}

std::vector<NodeLatencies> MakeFleetWithDelays(std::map<size_t, Duration> delays) {
  return MakeFleet([&](size_t first, size_t second) {
    return kUsualRoundTrip + delays[first] + delays[second];
  });
}

std::vector<size_t> ListOutliers(const std::vector<NodeLatencies>& nodes) {
  const auto excesses = LatencyOutlierFinder().FindOutliers(nodes);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < excesses.size(); ++index) {
    if (excesses[index]) indexes.push_back(index);
  }
  return indexes;
}

TEST(LatencyOutlierTest, PeersOfSeveralSlowNodesAreNoOutliers) {
  EXPECT_THAT(ListOutliers(MakeFleetWithDelays({{10, 5ms}, {11, 2ms}, {12, 9ms}, {500, 1ms}})),
              ElementsAre(10, 11, 12, 500));
}

TEST(LatencyOutlierTest, OneSlowLinkIsTheFaultOfNeitherEnd) {
  EXPECT_THAT(ListOutliers(MakeFleet([](size_t first, size_t second) {
                return first == 10 && second == 11 ? 100ms : kUsualRoundTrip;
              })),
              IsEmpty());
}

TEST(LatencyOutlierTest, OwnLoadExplainsOnlyAModerateLatency) {
  std::vector<NodeLatencies> nodes = MakeFleetWithDelays({{10, 5ms}, {500, 50ms}});
  nodes[10].load *= 3;
  nodes[500].load *= 3;
  EXPECT_THAT(ListOutliers(nodes), ElementsAre(500));
}

// K410.
TEST(LatencyOutlierTest, LoadThatANodeHasJustToleratedExplainsNoLatency) {
  LatencyOutlierFinder finder;
  const auto is_outlier = [&](Duration delay, uint64_t load_factor) {
    std::vector<NodeLatencies> nodes = MakeFleetWithDelays({{10, delay}});
    nodes[10].load *= load_factor;
    return finder.FindOutliers(nodes)[10].has_value();
  };
  EXPECT_FALSE(is_outlier(0ms, 3));
  for (int period = 0; period < 5; ++period) EXPECT_TRUE(is_outlier(2ms, 3));
  EXPECT_FALSE(is_outlier(2ms, 9));
  for (int period = 0; period < 10; ++period) is_outlier(2ms, 3);
  EXPECT_FALSE(is_outlier(2ms, 3));
}

TEST(LatencyOutlierTest, WithoutABaselineOnlyAStallCounts) {
  for (const Duration latency : {Duration(300ms), Duration(5s)}) {
    LatencyHistogram::EncodedCounts counts;
    LatencyHistogram::RecordSample(counts, latency, 10);
    std::vector<NodeLatencies> nodes(3);
    nodes[0].paths.emplace_back().histogram.AddCounts(counts);
    EXPECT_EQ(ListOutliers(nodes).empty(), latency == 300ms);
  }
}

}  // namespace
}  // namespace cleat
