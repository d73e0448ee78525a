#include "client/timeout_queue.h"

#include <algorithm>

namespace cleat {

void TimeoutQueue::Timeout::Start(Instant deadline, Callback<> callback) {
  Link& list = queue_.list_;
  if (!queue_.IsEmpty() && deadline < static_cast<Timeout*>(list.previous)->deadline_) {
    return own_timer_.Start(std::max(deadline - queue_.clock_.Now(), 0ns), std::move(callback));
  }
  deadline_ = deadline;
  callback_ = std::move(callback);
  next = &list;
  previous = list.previous;
  previous->next = list.previous = this;
  queue_.StartTimer(deadline);
}

void TimeoutQueue::StopTimerIfEmpty() {
  if (!IsEmpty()) return;
  timer_.Cancel();
  timer_deadline_ = Instant::max();
}

void TimeoutQueue::StartTimer(Instant deadline) {
  if (timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.Start(std::max(deadline - clock_.Now(), 0ns), [this] { RunExpiredTimeouts(); });
}

void TimeoutQueue::RunExpiredTimeouts() {
  const Instant now = std::max(clock_.Now(), std::exchange(timer_deadline_, Instant::max()));
  while (!IsEmpty()) {
    Timeout& first = *static_cast<Timeout*>(list_.next);
    if (first.deadline_ > now) return StartTimer(first.deadline_);
    first.Unlink();
    std::exchange(first.callback_, nullptr)();
  }
}

}  // namespace cleat
