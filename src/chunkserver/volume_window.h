#pragma once

#include <array>
#include <deque>
#include <memory>

#include "base/byte_budget.h"
#include "io/clock.h"
#include "replication/contention_monitor.h"
#include "replication/window_controller.h"
#include "rpc/request_shape.h"

namespace cleat {

// Bounds the work that one volume's primaries on a shard have in progress. The rest waits here,
// where it delays no other volume, and not in the event loops, connections and logs of three
// machines. Small and bulk reads and writes each have their own queue and window. Not thread-safe.
class VolumeWindow {
  struct Queue;
  struct Releaser {
    void operator()(VolumeWindow* window) const { window->Release(*this); }

    Queue* queue;
    uint64_t cost;
    uint64_t generation;
    Instant start_time;
  };

 public:
  // Destroy it when the request has been answered. Must not outlive the window.
  using Permit = std::unique_ptr<VolumeWindow, Releaser>;

  explicit VolumeWindow(Clock& clock);
  VolumeWindow(const VolumeWindow&) = delete;

  // Returns null if the request must wait.
  Permit TryAcquire(RequestShape request, Instant now);
  // Waits behind the earlier requests of the same queue.
  Task<Permit> Acquire(RequestShape request);
  // For the memory of the requests that wait.
  ByteBudget& GetQueueBudget() { return queue_budget_; }

  // Whether a queue has had many requests outstanding for most of the last half second.
  bool HasBacklog(Instant now) const;
  // Takes the finding of any replica's shard.
  void ReportContention(Contention contention, Instant now);

 private:
  struct Waiter {
    uint64_t cost;
    Promise<Permit> promise;
  };

  struct Queue {
    explicit Queue(Clock& clock) : timer(clock) {}

    WindowController window;
    std::deque<Waiter> waiters;
    uint64_t in_flight_cost = 0;  // Of the permits of `generation`.
    uint64_t generation = 0;
    Instant progress_time;
    Instant resume_time = Instant::min();
    bool is_granting = false;
    bool has_granted_since_pause = false;  // The last one for log space.
    Timer timer;
  };

  Queue& SelectQueue(RequestShape request);
  static bool HasRoom(const Queue& queue, uint64_t cost, Instant now);
  Permit MakePermit(Queue& queue, uint64_t cost, Instant now);
  void GrantPermits(Queue& queue, Instant now);
  void Release(const Releaser& permit);

  Clock& clock_;
  ByteBudget queue_budget_;
  std::array<Queue, 4> queues_{Queue(clock_), Queue(clock_), Queue(clock_), Queue(clock_)};
};

}  // namespace cleat
