#include "chunkserver/shard/volume_window.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// Holds one request of the largest size, and all the small ones that a client sends to one shard.
constexpr uint64_t kQueueCapacityBytes = kMaxRequestBytes + 16 * kMiB;

constexpr uint64_t kMaxWindowCost = 4 * kMiB;
// Of a flood that has a neighbor.
constexpr uint64_t kSharedWindowCost = 256 * kKiB;
// Of a flood that has busy neighbors, per second, unless one of them has a higher rate.
constexpr uint64_t kMinPacedRate = 32 * kMiB;
// Even the smallest window can fill a log faster than starved checkpoints empty it.
constexpr Duration kLogSpacePause = 10ms;
constexpr Duration kReportLifetime = 100ms;
constexpr uint64_t kClientBacklogBytes = 256 * kKiB;
// A busy volume exceeds this at every brief stall, so only an unbroken series of reports counts.
constexpr uint64_t kDeepClientBacklogBytes = 512 * kKiB;
constexpr Duration kDeepClientBacklogLifetime = 20ms;
// Then the permits stop counting, so that a chunk without a quorum blocks no other chunk.
constexpr Duration kPermitStallTimeout = 100ms;

}  // namespace

VolumeWindow::VolumeWindow(Clock& clock, const ContentionMonitor& neighbors)
    : clock_(clock), neighbors_(neighbors), queue_budget_(kQueueCapacityBytes) {}

VolumeWindow::Permit VolumeWindow::TryAcquire(RequestShape request, Instant now) {
  Queue& queue = queues_[request.GetClassIndex()];
  const uint64_t cost = GetRequestCost(request.payload_bytes);
  if (!queue.waiters.empty() || !HasRoom(queue, cost, now)) return {nullptr, {}};
  queue.detector.AddRequest(cost, now);
  return MakePermit(queue, cost, /*has_waited=*/false, now);
}

Task<VolumeWindow::Permit> VolumeWindow::Acquire(RequestShape request) {
  CLEAT_COVER("request_waited_for_volume_window");
  Queue& queue = queues_[request.GetClassIndex()];
  const Waiter& waiter = queue.waiters.emplace_back(Waiter{GetRequestCost(request.payload_bytes)});
  const Instant now = clock_.Now();
  queue.detector.AddRequest(waiter.cost, now);
  Task<Permit> permit = waiter.promise.GetTask();
  GrantPermits(queue, now);
  return permit;
}

void VolumeWindow::ReportBacklog(Instant now) { backlog_expiry_ = now + kReportLifetime; }

void VolumeWindow::ReportClientBacklog(uint64_t backlog_bytes, Instant now) {
  if (backlog_bytes < kClientBacklogBytes) return;
  ReportBacklog(now);
  client_backlog_expiry_ = backlog_expiry_;
  if (backlog_bytes >= kDeepClientBacklogBytes)
    deep_client_backlog_expiry_ = now + kDeepClientBacklogLifetime;
}

void VolumeWindow::ReportContention(Contention contention, Instant now) {
  if (contention == Contention::kNone) return;
  if (contention == Contention::kLogSpace) {
    log_shortage_expiry_ = now + kLogSpacePause;
    return;
  }
  neighbor_expiry_ = now + kReportLifetime;
  if (contention == Contention::kBusyNeighbor) busy_neighbor_expiry_ = neighbor_expiry_;
}

bool VolumeWindow::HasRoom(const Queue& queue, uint64_t cost, Instant now) const {
  const bool is_shared = queue.detector.IsFlood() && now < neighbor_expiry_;
  return now >= queue.resume_time &&
         (queue.in_flight_cost == 0 ||
          queue.in_flight_cost + cost <= (is_shared ? kSharedWindowCost : kMaxWindowCost));
}

Duration VolumeWindow::ComputePause(const Queue& queue, uint64_t cost) const {
  // No report arrives during a pause, so those that were valid before it still count.
  const Instant time = queue.progress_time;
  const bool is_flood = queue.detector.IsFlood();
  Duration pause{};
  if (is_flood && time < busy_neighbor_expiry_) {
    const uint64_t rate = std::max(kMinPacedRate, neighbors_.GetMaxNeighborRate());
    CLEAT_COVER("flood_paced");
    pause = Duration(cost * (1s / 1ns) / rate);
  }
  if (queue.uses_log && time < log_shortage_expiry_ && (is_flood || queue.detector.IsDeep())) {
    CLEAT_COVER("volume_paused_for_log_space");
    pause = std::max(pause, kLogSpacePause);
  }
  return pause;
}

VolumeWindow::Permit VolumeWindow::MakePermit(Queue& queue, uint64_t cost, bool has_waited,
                                              Instant now) {
  if (queue.detector.IsFlood()) ReportBacklog(now);
  queue.in_flight_cost += cost;
  queue.resume_time = now + ComputePause(queue, cost);
  queue.progress_time = now;
  return {this, {&queue, cost, queue.generation, has_waited}};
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
    waiter.promise.Set(MakePermit(queue, waiter.cost, /*has_waited=*/true, now));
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
  Queue& queue = *permit.queue;
  // A client's own window may admit one request at a time, if they are large or are being slowed.
  const bool is_bulk = permit.cost > GetRequestCost(kMaxSmallPayloadBytes);
  const bool is_backlog_in_client =
      (permit.has_waited && queue.detector.IsFlood()) ||
      now < (is_bulk ? client_backlog_expiry_ : deep_client_backlog_expiry_);
  queue.detector.RemoveRequest(permit.cost, is_backlog_in_client, now);
  if (permit.generation != queue.generation) return;
  queue.in_flight_cost -= permit.cost;
  queue.progress_time = now;
  GrantPermits(queue, now);
}

}  // namespace cleat
