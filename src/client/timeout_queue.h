#pragma once

#include "io/clock.h"

namespace cleat {

// The timeouts of a volume's requests. Their deadlines usually ascend, so they form a list with one
// timer. A deadline that is out of order gets a timer of its own. Not thread-safe.
class TimeoutQueue {
  struct Link {
    Link* previous = this;
    Link* next = this;
  };

 public:
  // Is cancelled when it is destroyed. Must not outlive its queue.
  class Timeout : private Link {
   public:
    explicit Timeout(TimeoutQueue& queue) : queue_(queue), own_timer_(queue.clock_) {}
    ~Timeout() { Unlink(); }

    // Call at most once. `callback` never runs inline. It may destroy any Timeout.
    void Start(Instant deadline, Callback<> callback);

   private:
    friend class TimeoutQueue;

    void Unlink() {
      previous->next = next;
      next->previous = previous;
      previous = next = this;
    }

    TimeoutQueue& queue_;
    Instant deadline_;
    Callback<> callback_;
    Timer own_timer_;
  };

  explicit TimeoutQueue(Clock& clock) : clock_(clock), timer_(clock) {}

  // The timer outlasts the timeouts, and would otherwise wake an idle thread once.
  void StopTimerIfEmpty();

 private:
  bool IsEmpty() const { return list_.next == &list_; }
  // Unless it already expires earlier.
  void StartTimer(Instant deadline);
  void RunExpiredTimeouts();

  Clock& clock_;
  Link list_;
  Instant timer_deadline_ = Instant::max();
  Timer timer_;
};

}  // namespace cleat
