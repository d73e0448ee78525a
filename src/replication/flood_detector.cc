#include "replication/flood_detector.h"

namespace cleat {
namespace {

constexpr uint64_t kDeepCost = 128 * kKiB;
constexpr uint64_t kMaxBurstCost = 32 * kMiB;
constexpr Duration kIdleTime = 100ms;
// A flood then gets another burst. A volume whose backlog came from being slowed can so drain it.
constexpr Duration kFloodLifetime = 30s;

}  // namespace

void FloodDetector::AddRequest(uint64_t cost, Instant now) {
  if (outstanding_cost_ == 0 && now - completion_time_ >= kIdleTime) completed_cost_ = 0;
  outstanding_cost_ += cost;
}

void FloodDetector::RemoveRequest(uint64_t cost, bool is_backlog_elsewhere, Instant now) {
  outstanding_cost_ -= cost;
  completion_time_ = now;
  if (!IsFlood()) flood_start_time_ = now;
  const bool continues = IsDeep() || is_backlog_elsewhere;
  const bool has_expired = now - flood_start_time_ >= kFloodLifetime;
  completed_cost_ = continues && !has_expired ? completed_cost_ + cost : 0;
}

bool FloodDetector::IsFlood() const { return completed_cost_ >= kMaxBurstCost; }

bool FloodDetector::IsDeep() const { return outstanding_cost_ >= kDeepCost; }

}  // namespace cleat
