#include "replication/window_controller.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace cleat {
namespace {

constexpr uint64_t kBacklogCost = 256 * kKiB;
// Longer than a busy volume takes to recover from a stall, which must not make it a flood.
constexpr Duration kMinBacklogTime = 500ms;
constexpr Duration kMaxBacklogTime = 2 * kMinBacklogTime;
// A backlog builds up only if it is present for more than two thirds of the time.
constexpr int kBacklogDecayFactor = 2;

constexpr uint64_t kMinWindowCost = 32 * kKiB;
constexpr Duration kAdjustmentInterval = 10ms;
constexpr uint64_t kIncreaseDivisor = 32;
// After this long without a reduction, the window grows faster: the neighbor may have gone.
constexpr Duration kFastIncreaseDelay = 200ms;
constexpr uint64_t kFastIncreaseDivisor = 4;

}  // namespace

void WindowController::AddRequest(uint64_t cost, Instant now) {
  AdvanceTime(now);
  outstanding_cost_ += cost;
}

void WindowController::RemoveRequest(uint64_t cost, Instant now) {
  AdvanceTime(now);
  outstanding_cost_ -= cost;
}

bool WindowController::HandleLogShortage(Instant now) {
  if (outstanding_cost_ < kBacklogCost) return false;
  AdvanceTime(now);
  window_cost_ = kMinWindowCost;
  return true;
}

bool WindowController::HasBacklog(Instant now) const {
  // `backlog_time_` does not fall while the queue is idle.
  return backlog_time_ >= kMinBacklogTime &&
         (outstanding_cost_ > 0 || now - update_time_ < kMinBacklogTime);
}

Duration WindowController::ComputePause(uint64_t cost, Duration service_time) const {
  if (window_cost_ == kMaxWindowCost || cost <= window_cost_) return {};
  const double excess = static_cast<double>(cost) / static_cast<double>(window_cost_) - 1;
  return std::chrono::round<Duration>(service_time * excess);
}

void WindowController::AdvanceTime(Instant now) {
  const Duration elapsed = now - std::max(std::exchange(update_time_, now), now - kMaxBacklogTime);
  backlog_time_ += outstanding_cost_ >= kBacklogCost ? elapsed : -kBacklogDecayFactor * elapsed;
  backlog_time_ = std::clamp(backlog_time_, 0ns, kMaxBacklogTime);
  if (now >= adjustment_time_) AdjustWindow(now);
}

void WindowController::AdjustWindow(Instant now) {
  adjustment_time_ = now + kAdjustmentInterval;
  const bool has_contention = std::exchange(has_contention_, false);
  if (backlog_time_ == 0ns) {
    window_cost_ = kMaxWindowCost;
  } else if (has_contention && HasBacklog(now)) {
    CLEAT_COVER("volume_window_reduced");
    window_cost_ = std::max(window_cost_ / 2, kMinWindowCost);
    fast_increase_time_ = now + kFastIncreaseDelay;
  } else {
    const uint64_t divisor = now < fast_increase_time_ ? kIncreaseDivisor : kFastIncreaseDivisor;
    window_cost_ = std::min(window_cost_ + window_cost_ / divisor, kMaxWindowCost);
  }
}

}  // namespace cleat
