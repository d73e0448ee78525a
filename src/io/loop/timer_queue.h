#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/free_list.h"
#include "io/clock.h"

namespace cleat {

// Callbacks ordered by deadline, then by insertion. Not thread-safe.
class TimerQueue {
 public:
  Clock::TimerId Insert(Instant deadline, Callback<> callback);
  // Removes the timer and returns its callback, which is empty if `id` is not pending.
  Callback<> Remove(Clock::TimerId id);
  // Removes the earliest timer. Requires !IsEmpty().
  Callback<> RemoveNext() { return Remove(entries_.begin()->second.id); }

  bool IsEmpty() const { return entries_.empty(); }
  Instant GetNextDeadline() const { return IsEmpty() ? Instant::max() : entries_.begin()->first; }

 private:
  struct Entry {
    Clock::TimerId id;
    Callback<> callback;
  };
  using Entries = std::multimap<Instant, Entry, std::less<>,
                                FreeListAllocator<std::pair<const Instant, Entry>>>;

  Entries entries_;
  absl::flat_hash_map<Clock::TimerId, Entries::iterator> index_;
  Clock::TimerId last_id_ = 0;
};

}  // namespace cleat
