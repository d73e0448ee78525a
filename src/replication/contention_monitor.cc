#include "replication/contention_monitor.h"

#include <algorithm>
#include <utility>

namespace cleat {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr uint64_t kBusyRequestCount = 20;  // In one period.

}  // namespace

void ContentionMonitor::RecordRequest(VolumeId volume, uint64_t payload_bytes, Instant now) {
  AdvancePeriod(now);
  Usage& usage = current_.usages[volume];
  ++usage.request_count;
  ++current_.request_count;
  usage.cost += GetRequestCost(payload_bytes);
  current_.max_cost = std::max(current_.max_cost, usage.cost);
}

Contention ContentionMonitor::DetectNeighbors(VolumeId volume, Instant now) {
  AdvancePeriod(now);
  const uint64_t count =
      std::max(current_.CountOtherRequests(volume), previous_.CountOtherRequests(volume));
  if (count == 0) return Contention::kNone;
  return count < kBusyRequestCount ? Contention::kNeighbor : Contention::kBusyNeighbor;
}

uint64_t ContentionMonitor::GetMaxNeighborRate() const {
  return previous_.max_cost * (1s / kPeriod);
}

uint64_t ContentionMonitor::Period::CountOtherRequests(VolumeId volume) const {
  const auto entry = usages.find(volume);
  return request_count - (entry == usages.end() ? 0 : entry->second.request_count);
}

void ContentionMonitor::AdvancePeriod(Instant now) {
  if (now < period_end_) return;
  previous_ = std::exchange(current_, {});
  if (now - kPeriod >= period_end_) previous_ = {};
  period_end_ = now + kPeriod;
}

}  // namespace cleat
