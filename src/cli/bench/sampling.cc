#include "cli/bench/sampling.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace cleat::bench {
namespace {

using Seconds = std::chrono::duration<double>;

// A log write rewrites at most one PostgreSQL WAL page of its predecessor.
constexpr uint64_t kMaxRewriteBytes = 8 * kKiB;
// Later than the end of any run, and within the range of Duration.
constexpr double kMaxDueSeconds = 1e9;

double DrawReal(Random& random, double min, double max) {
  return std::uniform_real_distribution<double>(min, max)(random);
}

uint64_t DrawInteger(Random& random, uint64_t min, uint64_t max) {
  return std::uniform_int_distribution<uint64_t>(min, max)(random);
}

// Inverts the continuous approximation of Zipf's distribution, which needs no table.
uint64_t DrawZipfRank(Random& random, uint64_t count, double exponent) {
  const double limit = static_cast<double>(count) + 1;
  const double quantile = DrawReal(random, 0, 1);
  const double power = 1 - exponent;
  const double rank = std::abs(power) < 1e-6
                          ? std::pow(limit, quantile)
                          : std::pow(1 + quantile * (std::pow(limit, power) - 1), 1 / power);
  return std::clamp<uint64_t>(static_cast<uint64_t>(rank), 1, count) - 1;
}

// A permutation of [0, count), so that the most frequent blocks are not adjacent.
uint64_t PermuteRank(uint64_t rank, uint64_t count) {
  constexpr uint64_t kPrime = 1'000'000'000'000'000'003;
  return static_cast<uint64_t>(static_cast<__uint128_t>(rank) * kPrime % count);
}

}  // namespace

std::vector<double> ComputeZipfWeights(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t index = 0; index < count; ++index) {
    weights[index] = std::pow(static_cast<double>(index + 1), -exponent);
  }
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= sum;
  return weights;
}

ArrivalProcess::ArrivalProcess(const Stream& stream, double requests_per_second, Random& random)
    : stream_(&stream),
      random_(&random),
      mean_interval_s_(stream.batch_size / (requests_per_second * stream.burst_factor)),
      burst_end_s_(INFINITY) {
  if (stream.burst_factor == 1) return;
  // A random phase keeps the bursts of different volumes independent.
  const double burst_s = Seconds(stream.burst_duration).count();
  time_s_ = DrawReal(random, 0, burst_s * (stream.burst_factor - 1));
  burst_end_s_ = time_s_ + burst_s;
}

double ArrivalProcess::DrawGapSeconds() {
  return Seconds(stream_->burst_duration).count() * (stream_->burst_factor - 1) *
         DrawReal(*random_, 0.5, 1.5);
}

Duration ArrivalProcess::DrawDueTime() {
  if (remaining_in_batch_ == 0) {
    remaining_in_batch_ = stream_->batch_size;
    const bool is_poisson = stream_->arrival == Arrival::kPoisson;
    time_s_ += mean_interval_s_ * (is_poisson ? std::exponential_distribution()(*random_) : 1);
    // The interval elapses only during bursts. Any further whole cycles take their mean length.
    if (time_s_ >= burst_end_s_) {
      const double burst_s = Seconds(stream_->burst_duration).count();
      const double cycle_count = std::floor((time_s_ - burst_end_s_) / burst_s);
      const double gaps_s = DrawGapSeconds() + cycle_count * burst_s * (stream_->burst_factor - 1);
      time_s_ += gaps_s;
      burst_end_s_ += gaps_s + (cycle_count + 1) * burst_s;
    }
  }
  --remaining_in_batch_;
  const double due_s = std::min(time_s_ + Seconds(stream_->start_delay).count(), kMaxDueSeconds);
  // Whole microseconds, so that periodic streams with equal periods have equal due times.
  return std::chrono::round<std::chrono::microseconds>(Seconds(due_s));
}

RangeSampler::RangeSampler(const Workload& workload, const Stream& stream, const Layout& layout,
                           ByteRange& last_log_write, Random& random)
    : stream_(&stream),
      regions_(stream.region == Region::kLog ? std::span(&layout.log, 1) : std::span(layout.data)),
      block_skew_(workload.block_skew),
      last_log_write_(&last_log_write),
      random_(&random) {
  std::vector<double> weights;
  weights.reserve(stream.sizes.size());
  for (const SizeRange& range : stream.sizes) weights.push_back(range.weight);
  size_distribution_ = std::discrete_distribution<size_t>(weights.begin(), weights.end());
  weights = ComputeZipfWeights(regions_.size(), workload.chunk_skew);
  region_distribution_ = std::discrete_distribution<size_t>(weights.begin(), weights.end());
}

uint64_t RangeSampler::DrawLength() {
  const SizeRange& range = stream_->sizes[size_distribution_(*random_)];
  const uint64_t step_count = (range.max_bytes - range.min_bytes) / stream_->alignment_bytes;
  return range.min_bytes + DrawInteger(*random_, 0, step_count) * stream_->alignment_bytes;
}

ByteRange RangeSampler::DrawRange(uint64_t length) {
  if (stream_->pattern == Pattern::kRandom) return {DrawRandomOffset(length), length};
  if (stream_->pattern == Pattern::kSequential) return {AdvanceSequentialOffset(length), length};
  if (stream_->operation == Operation::kRead) return {GetTailReadOffset(length), length};
  return {AdvanceTailOffset(length), length};
}

uint64_t RangeSampler::DrawRandomOffset(uint64_t length) {
  const ByteRange region = regions_[region_distribution_(*random_)];
  const uint64_t alignment = stream_->alignment_bytes;
  // The count is independent of `length`, so streams of equal alignment share their hot blocks.
  const uint64_t block_count = std::max<uint64_t>(region.length / alignment, 1);
  const uint64_t block = PermuteRank(DrawZipfRank(*random_, block_count, block_skew_), block_count);
  return region.offset + std::min(block * alignment, AlignDown(region.length - length, alignment));
}

uint64_t RangeSampler::AdvanceSequentialOffset(uint64_t length) {
  if (sequential_position_ + length > regions_[sequential_region_index_].length) {
    sequential_region_index_ = (sequential_region_index_ + 1) % regions_.size();
    sequential_position_ = 0;
  }
  const uint64_t offset = regions_[sequential_region_index_].offset + sequential_position_;
  sequential_position_ += AlignUp(length, stream_->alignment_bytes);
  return offset;
}

uint64_t RangeSampler::AdvanceTailOffset(uint64_t length) {
  const ByteRange log = regions_.front();
  const ByteRange previous = *last_log_write_;
  uint64_t offset = log.offset;
  if (!previous.empty()) {
    const uint64_t max_rewrite = std::min({previous.length, length, kMaxRewriteBytes});
    const uint64_t position = previous.end() - DrawInteger(*random_, 1, max_rewrite) - log.offset;
    offset += AlignDown(position, stream_->alignment_bytes);
  }
  if (offset + length > log.end()) offset = log.offset;
  *last_log_write_ = {offset, length};
  return offset;
}

uint64_t RangeSampler::GetTailReadOffset(uint64_t length) const {
  return std::max(last_log_write_->end(), regions_.front().offset + length) - length;
}

}  // namespace cleat::bench
