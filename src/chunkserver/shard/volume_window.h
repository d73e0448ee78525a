#pragma once

#include <array>
#include <deque>
#include <memory>

#include "base/byte_budget.h"
#include "io/clock.h"
#include "replication/contention_monitor.h"
#include "replication/flood_detector.h"
#include "rpc/request_shape.h"

namespace cleat {

// Bounds the work that one volume's primaries on a shard have in progress, and paces a flood that
// has neighbors. The rest waits here, where it delays no other volume, and not in the event loops,
// connections and logs of three machines. Each class of requests has its own queue and window.
// Not thread-safe.
class VolumeWindow {
  struct Queue;
  struct Releaser {
    void operator()(VolumeWindow* window) const { window->Release(*this); }

    Queue* queue;
    uint64_t cost;
    uint64_t generation;
    bool has_waited;
  };

 public:
  // Destroy it when the request has been answered. Must not outlive the window.
  using Permit = std::unique_ptr<VolumeWindow, Releaser>;

  // `neighbors` is that of this shard.
  VolumeWindow(Clock& clock, const ContentionMonitor& neighbors);
  VolumeWindow(const VolumeWindow&) = delete;

  // Returns null if the request must wait.
  Permit TryAcquire(RequestShape request, Instant now);
  // Waits behind the earlier requests of the same queue.
  Task<Permit> Acquire(RequestShape request);
  // For the memory of the requests that wait.
  ByteBudget& GetQueueBudget() { return queue_budget_; }

  // Whether the volume recently had a backlog, here or in a client. It is then nobody's neighbor.
  bool HasBacklog(Instant now) const { return now < backlog_expiry_; }
  void ReportBacklog(Instant now);
  // A backlog may wait in the client or in its connection, where only the client can see it.
  void ReportClientBacklog(uint64_t backlog_bytes, Instant now);
  // Takes the finding of any replica's shard.
  void ReportContention(Contention contention, Instant now);

 private:
  struct Waiter {
    uint64_t cost;
    Promise<Permit> promise;
  };

  struct Queue {
    Queue(Clock& clock, bool uses_log_space) : uses_log(uses_log_space), timer(clock) {}

    const bool uses_log;
    FloodDetector detector;
    std::deque<Waiter> waiters;
    uint64_t in_flight_cost = 0;  // Of the permits of `generation`.
    uint64_t generation = 0;
    Instant progress_time;
    Instant resume_time = Instant::min();
    bool is_granting = false;
    Timer timer;
  };

  bool HasRoom(const Queue& queue, uint64_t cost, Instant now) const;
  // The least time from the start of a request of `cost` to that of the next.
  Duration ComputePause(const Queue& queue, uint64_t cost) const;
  Permit MakePermit(Queue& queue, uint64_t cost, bool has_waited, Instant now);
  void GrantPermits(Queue& queue, Instant now);
  void Release(const Releaser& permit);

  Clock& clock_;
  const ContentionMonitor& neighbors_;
  ByteBudget queue_budget_;
  Instant backlog_expiry_ = Instant::min();
  Instant client_backlog_expiry_ = Instant::min();
  Instant deep_client_backlog_expiry_ = Instant::min();
  Instant neighbor_expiry_ = Instant::min();
  Instant busy_neighbor_expiry_ = Instant::min();
  Instant log_shortage_expiry_ = Instant::min();
  // By RequestShape::GetClassIndex.
  std::array<Queue, RequestShape::kClassCount> queues_{Queue(clock_, true), Queue(clock_, true),
                                                       Queue(clock_, false), Queue(clock_, false)};
};

}  // namespace cleat
