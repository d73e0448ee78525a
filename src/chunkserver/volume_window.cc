#include "chunkserver/volume_window.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

constexpr uint64_t kMinWindowCost = 32 * kKiB;
constexpr uint64_t kMaxWindowCost = 4 * kMiB;
// Holds one request of the largest size, and all the small ones that a client sends to one shard.
constexpr uint64_t kQueueCapacityBytes = kMaxRequestBytes + 16 * kMiB;

constexpr Duration kAdjustmentInterval = 10ms;
constexpr uint64_t kIncreaseDivisor = 32;
// After this long without a reduction, the window grows faster: the neighbor may have gone.
constexpr Duration kFastIncreaseDelay = 200ms;
constexpr uint64_t kFastIncreaseDivisor = 4;
constexpr Duration kIdleResetDelay = 1s;
// A volume keeps a backlog if this much is outstanding at most adjustments.
constexpr uint64_t kBacklogCost = 256 * kKiB;
constexpr double kBacklogSampleWeight = 1.0 / 8;

// Even the smallest window can fill a log faster than starved checkpoints empty it.
constexpr Duration kLogSpacePause = 10ms;
// Below the delay after which a client suspects its route.
constexpr Duration kMaxPause = 50ms;
// Then the permits stop counting, so that a chunk without a quorum blocks no other chunk.
constexpr Duration kPermitStallTimeout = 100ms;

}  // namespace

VolumeWindow::VolumeWindow(Clock& clock)
    : clock_(clock), queue_budget_(kQueueCapacityBytes), window_cost_(kMaxWindowCost) {}

VolumeWindow::Permit VolumeWindow::TryAcquire(RequestShape request, Instant now) {
  Queue& queue = SelectQueue(request);
  const uint64_t cost = GetRequestCost(request.payload_bytes);
  if (!queue.waiters.empty() || !HasRoom(queue, cost, now)) return {nullptr, {}};
  outstanding_cost_ += cost;
  return MakePermit(queue, cost, now);
}

Task<VolumeWindow::Permit> VolumeWindow::Acquire(RequestShape request) {
  CLEAT_COVER("request_waited_for_volume_window");
  Queue& queue = SelectQueue(request);
  const Waiter& waiter = queue.waiters.emplace_back(Waiter{GetRequestCost(request.payload_bytes)});
  outstanding_cost_ += waiter.cost;
  Task<Permit> permit = waiter.promise.GetTask();
  GrantPermits(queue, clock_.Now());
  return permit;
}

void VolumeWindow::ReportContention(Contention contention, Instant now) {
  has_contention_ |= contention == Contention::kDelay;
  if (contention != Contention::kLogSpace || !HasBacklog()) return;
  CLEAT_COVER("volume_paused_for_log_space");
  has_contention_ = true;
  for (const uint64_t payload_bytes : {uint64_t{0}, kMaxRequestBytes}) {
    Queue& writes = SelectQueue({payload_bytes});
    writes.resume_time = std::max(writes.resume_time, now + kLogSpacePause);
  }
}

VolumeWindow::Queue& VolumeWindow::SelectQueue(RequestShape request) {
  return queues_[(request.is_read ? 2 : 0) +
                 (request.payload_bytes > kMaxSmallPayloadBytes ? 1 : 0)];
}

bool VolumeWindow::HasRoom(const Queue& queue, uint64_t cost, Instant now) const {
  return now >= queue.resume_time &&
         (queue.in_flight_cost == 0 || queue.in_flight_cost + cost <= window_cost_);
}

VolumeWindow::Permit VolumeWindow::MakePermit(Queue& queue, uint64_t cost, Instant now) {
  queue.in_flight_cost += cost;
  queue.progress_time = now;
  return {this, {&queue, cost, queue.generation, now}};
}

void VolumeWindow::GrantPermits(Queue& queue, Instant now) {
  // The permit of a cancelled waiter is released inside the loop.
  if (queue.waiters.empty() || std::exchange(queue.is_granting, true)) return;
  if (queue.in_flight_cost > 0 && now - queue.progress_time >= kPermitStallTimeout) {
    CLEAT_COVER("volume_window_stalled");
    queue.in_flight_cost = 0;
    ++queue.generation;
  }
  while (!queue.waiters.empty() && HasRoom(queue, queue.waiters.front().cost, now)) {
    const Waiter waiter = std::move(queue.waiters.front());
    queue.waiters.pop_front();
    waiter.promise.Set(MakePermit(queue, waiter.cost, now));
  }
  queue.is_granting = false;
  const bool is_paused = now < queue.resume_time;
  if (queue.waiters.empty() || (queue.timer.IsPending() && !is_paused)) return;
  const Instant wake_time =
      is_paused ? queue.resume_time : queue.progress_time + kPermitStallTimeout;
  queue.timer.Start(wake_time - now, [this, &queue] { GrantPermits(queue, clock_.Now()); });
}

void VolumeWindow::Release(const Releaser& permit) {
  const Instant now = clock_.Now();
  if (now - adjustment_time_ >= kAdjustmentInterval) AdjustWindow(now);
  outstanding_cost_ -= permit.cost;
  Queue& queue = *permit.queue;
  if (permit.generation != queue.generation) return;
  queue.in_flight_cost -= permit.cost;
  queue.progress_time = now;
  // A request of N windows is followed by a pause, so that it is in flight for 1/N of the time.
  if (window_cost_ < kMaxWindowCost && permit.cost > window_cost_ && !queue.is_granting) {
    const double excess = static_cast<double>(permit.cost) / static_cast<double>(window_cost_) - 1;
    const auto pause = std::chrono::round<Duration>((now - permit.start_time) * excess);
    queue.resume_time = std::max(queue.resume_time, now + std::min(pause, kMaxPause));
  }
  GrantPermits(queue, now);
}

void VolumeWindow::AdjustWindow(Instant now) {
  if (now - std::exchange(adjustment_time_, now) >= kIdleResetDelay) {
    window_cost_ = kMaxWindowCost;
    backlog_fraction_ = 0;
  }
  const double backlog_sample = outstanding_cost_ >= kBacklogCost ? 1 : 0;
  backlog_fraction_ += kBacklogSampleWeight * (backlog_sample - backlog_fraction_);
  if (std::exchange(has_contention_, false) && HasBacklog()) {
    CLEAT_COVER("volume_window_reduced");
    window_cost_ = std::max(window_cost_ / 2, kMinWindowCost);
    fast_increase_time_ = now + kFastIncreaseDelay;
  } else {
    const uint64_t divisor = now < fast_increase_time_ ? kIncreaseDivisor : kFastIncreaseDivisor;
    window_cost_ = std::min(window_cost_ + window_cost_ / divisor, kMaxWindowCost);
  }
}

}  // namespace cleat
