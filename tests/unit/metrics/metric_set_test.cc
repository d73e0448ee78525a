#include "metrics/metric_set.h"

#include <gmock/gmock.h>

namespace cleat {
namespace {

using testing::HasSubstr;

TEST(BucketCountsTest, EachBucketEndsAtItsUpperBound) {
  for (size_t index = 0; index + 1 < BucketCounts::kBucketCount; ++index) {
    BucketCounts histogram;
    histogram.Record(BucketCounts::GetUpperBound(index));
    histogram.Record(BucketCounts::GetUpperBound(index) + 1);
    EXPECT_EQ(histogram.counts[index], 1) << index;
    EXPECT_EQ(histogram.counts[index + 1], 1) << index;
  }
}

TEST(BucketCountsTest, ExtremeValuesGoToTheOuterBuckets) {
  BucketCounts histogram;
  histogram.Record(0);
  histogram.Record(-1s);
  histogram.Record(UINT64_MAX);
  EXPECT_EQ(histogram.counts.front(), 2);
  EXPECT_EQ(histogram.counts.back(), 1);
}

TEST(BucketCountsTest, EstimatesQuantilesOfMergedCounts) {
  BucketCounts lower;
  BucketCounts upper;
  for (uint64_t value = 1; value <= 1024; ++value) (value <= 300 ? lower : upper).Record(value);
  lower += upper;
  EXPECT_NEAR(lower.EstimateQuantile(0.5), 512, 1);
  EXPECT_NEAR(lower.EstimateQuantile(0.99), 1014, 1);
  EXPECT_EQ(BucketCounts().EstimateQuantile(0.99), 0);
}

TEST(MetricSetTest, ExportsCumulativeBuckets) {
  BucketCounts depths;
  for (const uint64_t depth : {1, 2, 3, 64, 65, 5000}) depths.Record(depth);
  MetricSet set;
  set.AddDepths("depth", "Help", depths);
  for (const char* line : {R"({le="1"} 1)", R"({le="4"} 3)", R"({le="64"} 4)", R"({le="4096"} 5)",
                           R"({le="+Inf"} 6)", "cleat_depth_sum 5135"}) {
    EXPECT_THAT(set.FormatText(), HasSubstr(std::string(line) + "\n"));
  }
}

TEST(MetricSetTest, EscapesLabelValuesWithinOneFamily) {
  MetricSet set;
  set.AddGauge("value", "Help", 1, {{"node", "a\"} 2\n\\"}});
  set.AddGauge("value", "Help", 3, {{"node", "b"}});
  EXPECT_EQ(set.FormatText(), R"(# HELP cleat_value Help
# TYPE cleat_value gauge
cleat_value{node="a\"} 2\n\\"} 1
cleat_value{node="b"} 3
)");
}

}  // namespace
}  // namespace cleat
