#include "scheduling/congestion_window.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

void CongestionWindow::RecordAnswer(uint64_t cost, Duration latency, Duration target_latency) {
  const double ratio = std::chrono::duration<double>(target_latency) / std::max(latency, 1ns);
  const auto window = static_cast<double>(window_cost_);
  const double growth = std::clamp(ratio - 1 + kPageCost / window, -0.5, 1.0);
  // A window that is mostly unused has not been shown to be safe.
  if (growth > 0 && 2 * in_flight_cost_ < window_cost_) return;
  if (growth < 0) CLEAT_COVER("congestion_window_reduced");
  const double change = growth * std::min(static_cast<double>(cost), window);
  window_cost_ = std::max(static_cast<uint64_t>(window + change), GetCost(0));
  if (CLEAT_MUTATION("schedule_one_request_at_a_time")) window_cost_ = GetCost(0);
}

}  // namespace cleat
