#include "chunkserver/volume_window.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"

namespace cleat {
namespace {

// Holds one request of the largest size, and all the small ones that a client sends to one shard.
constexpr uint64_t kQueueCapacityBytes = kMaxRequestBytes + 16 * kMiB;

// Even the smallest window can fill a log faster than starved checkpoints empty it.
constexpr Duration kLogSpacePause = 10ms;
// Below the delay after which a client suspects its route.
constexpr Duration kMaxPause = 50ms;
// Then the permits stop counting, so that a chunk without a quorum blocks no other chunk.
constexpr Duration kPermitStallTimeout = 100ms;

}  // namespace

VolumeWindow::VolumeWindow(Clock& clock) : clock_(clock), queue_budget_(kQueueCapacityBytes) {}

VolumeWindow::Permit VolumeWindow::TryAcquire(RequestShape request, Instant now) {
  Queue& queue = SelectQueue(request);
  const uint64_t cost = GetRequestCost(request.payload_bytes);
  if (!queue.waiters.empty() || !HasRoom(queue, cost, now)) return {nullptr, {}};
  queue.window.AddRequest(cost, now);
  return MakePermit(queue, cost, now);
}

Task<VolumeWindow::Permit> VolumeWindow::Acquire(RequestShape request) {
  CLEAT_COVER("request_waited_for_volume_window");
  Queue& queue = SelectQueue(request);
  const Waiter& waiter = queue.waiters.emplace_back(Waiter{GetRequestCost(request.payload_bytes)});
  const Instant now = clock_.Now();
  queue.window.AddRequest(waiter.cost, now);
  Task<Permit> permit = waiter.promise.GetTask();
  GrantPermits(queue, now);
  return permit;
}

bool VolumeWindow::HasBacklog(Instant now) const {
  return std::ranges::any_of(queues_,
                             [&](const Queue& queue) { return queue.window.HasBacklog(now); });
}

void VolumeWindow::ReportContention(Contention contention, Instant now) {
  if (contention == Contention::kDelay) {
    for (Queue& queue : queues_) queue.window.ReportContention();
  }
  if (contention != Contention::kLogSpace) return;
  for (const uint64_t payload_bytes : {uint64_t{0}, kMaxRequestBytes}) {
    Queue& writes = SelectQueue({payload_bytes});
    if (!writes.window.HandleLogShortage(now)) continue;
    // Reads report too. If each renewed the pause, no write would find that the log is stuck.
    if (!std::exchange(writes.has_granted_since_pause, false)) continue;
    CLEAT_COVER("volume_paused_for_log_space");
    writes.resume_time = std::max(writes.resume_time, now + kLogSpacePause);
  }
}

VolumeWindow::Queue& VolumeWindow::SelectQueue(RequestShape request) {
  return queues_[request.GetClassIndex()];
}

bool VolumeWindow::HasRoom(const Queue& queue, uint64_t cost, Instant now) {
  return now >= queue.resume_time &&
         (queue.in_flight_cost == 0 || queue.in_flight_cost + cost <= queue.window.GetWindowCost());
}

VolumeWindow::Permit VolumeWindow::MakePermit(Queue& queue, uint64_t cost, Instant now) {
  queue.in_flight_cost += cost;
  queue.progress_time = now;
  queue.has_granted_since_pause = true;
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
  Queue& queue = *permit.queue;
  queue.window.RemoveRequest(permit.cost, now);
  if (permit.generation != queue.generation) return;
  queue.in_flight_cost -= permit.cost;
  queue.progress_time = now;
  const Duration pause = queue.window.ComputePause(permit.cost, now - permit.start_time);
  queue.resume_time = std::max(queue.resume_time, now + std::min(pause, kMaxPause));
  GrantPermits(queue, now);
}

}  // namespace cleat
