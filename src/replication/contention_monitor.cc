#include "replication/contention_monitor.h"

#include <algorithm>

namespace cleat {
namespace {

constexpr Duration kCostPeriod = 100ms;
// Volumes whose costs are within this factor of each other compete as equals.
constexpr uint64_t kDominanceFactor = 4;
// Less than 4,000 pages a second is ordinary load, however much a disk's latency varies.
constexpr uint64_t kMinDominantCost = 400 * GetRequestCost(16 * kKiB);

constexpr uint64_t kMaxSampledPayloadBytes = 16 * kKiB;
constexpr Duration kLatencyPeriod = 10s;
// An append is delayed if it takes this much more than twice the lowest latency.
constexpr Duration kDelayTolerance = 50us;
constexpr double kMaxDelayedFraction = 0.05;
constexpr double kSampleWeight = 1.0 / 64;

}  // namespace

void ContentionMonitor::RecordRequest(VolumeId volume, uint64_t payload_bytes, bool has_backlog,
                                      Instant now) {
  if (now >= cost_period_end_) {
    cost_period_end_ = now + kCostPeriod;
    previous_usages_ = std::exchange(usages_, {});
    FindDominantCost();
  }
  Usage& usage = usages_[volume];
  usage.cost += GetRequestCost(payload_bytes);
  usage.has_backlog |= has_backlog;
}

void ContentionMonitor::RecordAppend(uint64_t payload_bytes, Duration latency, Instant now) {
  if (payload_bytes > kMaxSampledPayloadBytes) return;
  if (now >= latency_period_end_) {
    latency_period_end_ = now + kLatencyPeriod;
    min_latencies_ = {latency, min_latencies_[0]};
  }
  min_latencies_[0] = std::min(min_latencies_[0], latency);
  const bool is_delayed = latency > 2 * std::ranges::min(min_latencies_) + kDelayTolerance;
  delayed_fraction_ += kSampleWeight * ((is_delayed ? 1 : 0) - delayed_fraction_);
}

bool ContentionMonitor::IsHeavy(VolumeId volume) const {
  return GetPreviousCost(volume) >= kMinDominantCost;
}

bool ContentionMonitor::IsDelayingOthers(VolumeId volume) const {
  return delayed_fraction_ > kMaxDelayedFraction && GetPreviousCost(volume) >= dominant_cost_;
}

uint64_t ContentionMonitor::GetPreviousCost(VolumeId volume) const {
  const auto entry = previous_usages_.find(volume);
  return entry == previous_usages_.end() ? 0 : entry->second.cost;
}

void ContentionMonitor::FindDominantCost() {
  uint64_t max_cost = 0;
  uint64_t neighbor_cost = UINT64_MAX / kDominanceFactor;
  for (const auto& [volume, usage] : previous_usages_) {
    max_cost = std::max(max_cost, usage.cost);
    if (!usage.has_backlog) neighbor_cost = std::min(neighbor_cost, usage.cost);
  }
  dominant_cost_ = std::max({kDominanceFactor * neighbor_cost, max_cost / 2, kMinDominantCost});
}

}  // namespace cleat
