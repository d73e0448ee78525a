#pragma once

#include <deque>
#include <functional>
#include <map>
#include <tuple>

#include "base/task_group.h"
#include "fs/records.h"

namespace cleat::cleatfs {

// Bounds the incomplete discards, of which one operation may start any number. Each file has a
// queue for each chunk, and each queue may have at least one incomplete discard. So neither an
// unavailable chunk nor a long queue stops another. Not thread-safe.
class DiscardScheduler {
 public:
  // Calls `send`, now or later, which discards `range` or returns an empty Task. `inode` is 0 for
  // free space.
  void AddDiscard(InodeNumber inode, ByteRange range, std::function<Task<>()> send);

 private:
  struct Queue {
    std::deque<std::function<Task<>()>> discards;
    size_t sender_count = 0;
  };

  // By inode, first chunk index and last chunk index.
  using QueueMap = std::map<std::tuple<InodeNumber, uint64_t, uint64_t>, Queue>;

  size_t GetSenderLimit() const;
  void AddSenderIfAllowed(QueueMap::iterator entry);
  Task<> SendDiscards(QueueMap::iterator entry);

  QueueMap queues_;
  TaskGroup senders_;
};

}  // namespace cleat::cleatfs
