#include "io/loop/timer_queue.h"

namespace cleat {

Clock::TimerId TimerQueue::Insert(Instant deadline, Callback<> callback) {
  const Clock::TimerId id = ++last_id_;
  index_.emplace(id, entries_.emplace(deadline, Entry{id, std::move(callback)}));
  return id;
}

Callback<> TimerQueue::Remove(Clock::TimerId id) {
  const auto indexed = index_.find(id);
  if (indexed == index_.end()) return nullptr;
  Callback<> callback = std::move(indexed->second->second.callback);
  entries_.erase(indexed->second);
  index_.erase(indexed);
  return callback;
}

}  // namespace cleat
