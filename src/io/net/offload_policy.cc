#include "io/net/offload_policy.h"

#include <algorithm>
#include <tuple>

#include "base/tuning.h"

namespace cleat {
namespace {

// While a hand-off is cheap, both thresholds are lower by this much.
constexpr double kCheapHandOffMargin = 0.25;

}  // namespace

void SaturationDetector::AddSample(const Sample& sample) {
  home_utilization_ += (sample.home_utilization - home_utilization_) * kLoadSmoothingFactor;
  const double margin = sample.is_hand_off_cheap ? kCheapHandOffMargin : 0;
  const double demand = sample.home_utilization + sample.offloaded_utilization;
  // A burst delays the return without cancelling it.
  light_period_count_ = demand < kLightUtilization - margin ? light_period_count_ + 1
                                                            : std::max(light_period_count_ - 2, 0);
  if (home_utilization_ > kSaturatedUtilization - margin) {
    is_saturated_ = true;
    light_period_count_ = 0;
  } else if (light_period_count_ >= kReturnPeriodCount) {
    is_saturated_ = false;
    light_period_count_ = 0;
  }
}

bool SaturationDetector::IsOverloaded() const {
  return is_saturated_ && home_utilization_ > kOverloadedUtilization;
}

std::optional<size_t> ThreadBalancer::AddSample(const Sample& sample) {
  std::ranges::fill(thread_costs_, 0);
  uint64_t total_cost = 0;
  for (const ConnectionSample& connection : sample.connections) {
    thread_costs_[connection.thread_index] += connection.cost;
    total_cost += connection.cost;
  }
  mean_connection_cost_ = total_cost / std::max<size_t>(sample.connections.size(), 1);
  UpdateThreadCount(sample);
  return SelectConnectionToMove(sample.connections);
}

size_t ThreadBalancer::AssignThread() {
  const size_t index = FindLeastLoadedThread();
  thread_costs_[index] += mean_connection_cost_ + 1;
  return index;
}

void ThreadBalancer::UpdateThreadCount(const Sample& sample) {
  network_utilization_ +=
      (sample.network_utilization - network_utilization_) * kLoadSmoothingFactor;
  const auto count = static_cast<double>(active_thread_count_);
  if (network_utilization_ > kMaxNetworkUtilization * count) {
    active_thread_count_ = std::min(active_thread_count_ + 1, thread_costs_.size());
  } else if (network_utilization_ < kMinNetworkUtilization * (count - 1)) {
    --active_thread_count_;
  }
}

std::optional<size_t> ThreadBalancer::SelectConnectionToMove(
    std::span<const ConnectionSample> connections) {
  const uint64_t least_cost = thread_costs_[FindLeastLoadedThread()];
  const uint64_t greatest_cost = std::ranges::max(thread_costs_);
  std::optional<size_t> best_index;
  uint64_t best_gain = greatest_cost / 8;
  for (size_t index = 0; index < connections.size(); ++index) {
    const ConnectionSample& connection = connections[index];
    if (connection.thread_index >= active_thread_count_ && connection.cost > 0) return index;
    const uint64_t difference = greatest_cost - least_cost;
    if (thread_costs_[connection.thread_index] < greatest_cost || connection.cost >= difference) {
      continue;
    }
    // By how much the busier of the two threads would be relieved.
    const uint64_t gain = std::min(connection.cost, difference - connection.cost);
    if (gain > best_gain) std::tie(best_index, best_gain) = std::pair(index, gain);
  }
  const bool is_worthwhile = best_index && active_thread_count_ > 1;
  unbalanced_period_count_ = is_worthwhile ? unbalanced_period_count_ + 1 : 0;
  if (unbalanced_period_count_ < kRebalancePeriodCount) return std::nullopt;
  unbalanced_period_count_ = 0;
  return best_index;
}

size_t ThreadBalancer::FindLeastLoadedThread() const {
  const std::span active_costs = std::span(thread_costs_).first(active_thread_count_);
  return std::ranges::min_element(active_costs) - active_costs.begin();
}

}  // namespace cleat
