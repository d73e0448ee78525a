#pragma once

#include <list>
#include <optional>

#include "base/byte_range.h"
#include "base/callback.h"
#include "base/status.h"
#include "base/synchronization.h"

namespace cleat::nbd {

// Keeps overlapping writes and discards in order of arrival. The volume orders its calls, but a
// large request to write zeros is issued in parts, after later requests have arrived,
// and a write may first wait for proof that its client exists.
// Not thread-safe.
class WriteOrder {
 public:
  enum class Repetition : uint8_t { kNever, kPossible };

  // Calls `issue` once no earlier request that overlaps `range` can issue another call: inline, if
  // there is none. It first waits for `permission`, if there is one, and returns its error instead.
  // Destroy the Task before this object.
  Task<Status> IssueInOrder(ByteRange range, Repetition repetition,
                            std::optional<Task<Status>> permission, Callback<Task<Status>()> issue);

 private:
  struct Entry {
    ByteRange range;
    Condition removed;
  };
  using Entries = std::list<Entry>;

  // Returns the last entry before `end` that overlaps `range`, or null.
  Entry* FindOverlap(ByteRange range, Entries::iterator end);
  Task<Status> WaitAndIssue(ByteRange range, Repetition repetition,
                            std::optional<Task<Status>> permission, Callback<Task<Status>()> issue);

  Entries entries_;  // The requests that may still issue a call, oldest first.
};

}  // namespace cleat::nbd
