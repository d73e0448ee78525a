#include "cli/bench/workload.h"

#include <gmock/gmock.h>

#include <map>

#include "base/product_limits.h"
#include "cli/bench/presets.h"
#include "cli/bench/sampling.h"

namespace cleat::bench {
namespace {

using ::testing::HasSubstr;

Workload LoadPreset(const std::string& name) { return *ParseWorkload(GetPresets().at(name), name); }

std::string GetError(const std::string& top_level_keys, const std::string& stream_keys) {
  const Result<Workload> workload =
      ParseWorkload(top_level_keys + "\n[[stream]]\nname = 's'\n" + stream_keys, "w.toml");
  return std::string((workload.ok() ? ValidateWorkload(*workload) : workload.status()).message());
}

TEST(WorkloadTest, ErrorsNameTheKeyAndTheValue) {
  const std::string size = "size = '4KiB'\n";
  EXPECT_THAT(GetError("", size + "depht = 4"), HasSubstr("depht"));
  EXPECT_THAT(GetError("", size + "depth = 0"), HasSubstr("w.toml:5"));
  EXPECT_THAT(GetError("", ""), HasSubstr("size: this key is required"));
  EXPECT_THAT(GetError("", "size = '33MiB'"), HasSubstr("33MiB is outside the range 1B to 32MiB"));
  EXPECT_THAT(GetError("", size + "max_size = '1KiB'"), HasSubstr("1KiB is outside"));
  EXPECT_THAT(GetError("", size + "alignment = '0'"), HasSubstr("alignment"));
  EXPECT_THAT(GetError("", size + "pattern = 'zigzag'"), HasSubstr("'zigzag' is not one of"));
  EXPECT_THAT(GetError("", size + "read_only_handles = true"), HasSubstr("`readers`"));
  EXPECT_THAT(GetError("", size + "group_commit = '8KiB'"), HasSubstr("depth = 1"));
  EXPECT_THAT(GetError("", size + "[[stream]]\nname = 's'\n" + size), HasSubstr("another stream"));
  EXPECT_THAT(GetError("log_size = '1KiB'", size + "pattern = 'tail'"), HasSubstr("log_size"));
  EXPECT_THAT(GetError("block_skew = nan", size), HasSubstr("block_skew"));
  EXPECT_THAT(GetError("", size), HasSubstr("needs a rate"));
  EXPECT_THAT(GetError("rate = 5", size + "arrival = 'closed-loop'"), HasSubstr("no effect"));
  EXPECT_THAT(GetError("rate = 5\nprocesses = 0", size), HasSubstr("processes is 0"));
  EXPECT_THAT(GetError("rate = 5\nduration = '0'", size), HasSubstr("duration 0"));
  EXPECT_FALSE(ParseWorkload("rate = 5", "w.toml").ok());
  EXPECT_THAT(std::string(LoadWorkloadText("t99").status().message()), HasSubstr("database, "));
}

TEST(LayoutTest, SpreadsTheWorkingSetOverWholeChunks) {
  const Workload workload = LoadPreset("t2");
  const Layout layout = *PlanLayout(workload, 2, 4 * kChunkBytes + kMiB);
  ASSERT_EQ(layout.data.size(), 4);
  EXPECT_GE(layout.log.offset, kMarkerRange.end());
  for (size_t index = 0; index < layout.data.size(); ++index) {
    EXPECT_EQ(layout.data[index].length, 512 * kMiB);
    EXPECT_EQ(layout.data[index].offset, index * kChunkBytes + layout.log.end());
  }
}

TEST(LayoutTest, RejectsWorkingSetsThatDoNotFit) {
  Workload workload = LoadPreset("t2");
  EXPECT_FALSE(PlanLayout(workload, 4000, kChunkBytes).ok());
  workload.working_set_bytes = kChunkBytes;
  EXPECT_FALSE(PlanLayout(workload, 1, kChunkBytes).ok());
}

// Returns the number of arrivals in each 10 ms of 1,000 s.
std::vector<int> CountArrivals(const Stream& stream, double rate) {
  Random random(1);
  ArrivalProcess arrivals(stream, rate, random);
  std::vector<int> counts(100'000);
  for (Duration due = arrivals.DrawDueTime(); due < 1000s; due = arrivals.DrawDueTime()) {
    ++counts[due / 10ms];
  }
  return counts;
}

double ComputeMoment(const std::vector<int>& counts, int power) {
  double sum = 0;
  for (const int count : counts) sum += std::pow(count, power);
  return sum / static_cast<double>(counts.size());
}

TEST(ArrivalProcessTest, PoissonVarianceEqualsTheMean) {
  const std::vector<int> counts = CountArrivals({}, 1000);
  const double mean = ComputeMoment(counts, 1);
  EXPECT_NEAR(mean, 10, 0.05);
  EXPECT_NEAR(ComputeMoment(counts, 2) - mean * mean, 10, 0.3);
}

TEST(ArrivalProcessTest, BurstsKeepTheMeanRate) {
  const std::vector<int> counts = CountArrivals({.burst_factor = 5}, 1000);
  EXPECT_NEAR(ComputeMoment(counts, 1), 10, 0.2);
  EXPECT_NEAR(std::ranges::count(counts, 0), 76'000, 2000);
  // Less than one request per burst.
  EXPECT_NEAR(ComputeMoment(CountArrivals({.burst_factor = 5}, 2), 1), 0.02, 0.002);
}

TEST(ArrivalProcessTest, HeadOfLinePresetDelaysTheSmallWrites) {
  const Workload workload = LoadPreset("t9");
  Random random(1);
  ArrivalProcess bulk(workload.streams[0], workload.rate, random);
  ArrivalProcess small(workload.streams[1], workload.rate * workload.streams[1].share, random);
  for (int trial = 0; trial < 3; ++trial) {
    const Duration bulk_due_time = bulk.DrawDueTime();
    for (int index = 0; index < 40; ++index) EXPECT_EQ(small.DrawDueTime(), bulk_due_time + 10ms);
  }
}

struct SamplerFixture {
  explicit SamplerFixture(const std::string& preset)
      : workload(LoadPreset(preset)), layout(*PlanLayout(workload, 1, 4 * kChunkBytes)) {}

  std::vector<ByteRange> DrawRanges(size_t stream_index) {
    RangeSampler sampler(workload, workload.streams[stream_index], layout, last_log_write, random);
    std::vector<ByteRange> ranges(100'000);
    for (ByteRange& range : ranges) range = sampler.DrawRange(sampler.DrawLength());
    return ranges;
  }

  Workload workload;
  Layout layout;
  ByteRange last_log_write;
  Random random{1};
};

TEST(RangeSamplerTest, EveryRangeLiesInTheWorkingSet) {
  for (const char* preset : {"t2", "t9", "commit-log"}) {
    SamplerFixture fixture(preset);
    const std::vector<ByteRange> regions = fixture.layout.GetAllRanges();
    for (size_t index = 0; index < fixture.workload.streams.size(); ++index) {
      for (const ByteRange range : fixture.DrawRanges(index)) {
        ASSERT_TRUE(std::ranges::any_of(
            regions, [range](ByteRange region) { return region.Intersect(range) == range; }));
      }
    }
  }
}

TEST(RangeSamplerTest, CommitsRewriteTheEndOfTheirPredecessor) {
  SamplerFixture fixture("t2");
  const std::vector<ByteRange> ranges = fixture.DrawRanges(0);
  size_t unaligned_count = 0;
  size_t wrap_count = 0;
  for (size_t index = 1; index < ranges.size(); ++index) {
    unaligned_count += ranges[index].offset % 4096 != 0 ? 1 : 0;
    if (ranges[index].offset == fixture.layout.log.offset) {
      ++wrap_count;
    } else {
      ASSERT_TRUE(ranges[index].Overlaps({ranges[index - 1].end() - 1, 1}));
    }
  }
  EXPECT_GT(unaligned_count, ranges.size() / 2);
  EXPECT_THAT(wrap_count, ::testing::AllOf(::testing::Gt(10), ::testing::Lt(200)));
}

TEST(RangeSamplerTest, SkewConcentratesOnChunksAndBlocks) {
  std::array<int, 4> count_by_chunk{};
  std::map<uint64_t, int> count_by_offset;
  for (const ByteRange range : SamplerFixture("t4").DrawRanges(0)) {
    ++count_by_chunk[range.offset / kChunkBytes];
    ++count_by_offset[range.offset];
  }
  EXPECT_NEAR(count_by_chunk[0], std::pow(4, 0.8) * count_by_chunk[3], 1500);
  EXPECT_GT(count_by_offset.begin()->second, 500);

  count_by_offset.clear();
  for (const ByteRange range : SamplerFixture("t1").DrawRanges(0)) {
    ASSERT_LT(++count_by_offset[range.offset], 12);
  }
}

}  // namespace
}  // namespace cleat::bench
