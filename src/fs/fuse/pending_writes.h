#pragma once

#include <map>

#include "base/byte_range.h"
#include "base/synchronization.h"
#include "fs/records.h"

namespace cleat::cleatfs {

// The writes that have been received and not yet applied. The kernel does not hold an inode's lock
// during an asynchronous write, so later requests could pass it. Not thread-safe.
class PendingWrites {
 public:
  // An inode, and a position in the order of arrival.
  using Ticket = std::pair<InodeNumber, uint64_t>;

  Ticket AddWrite(InodeNumber number, ByteRange range);
  void RemoveWrite(Ticket ticket);
  // Waits for the writes before `ticket` that overlap `range`.
  Task<> WaitForEarlierWrites(Ticket ticket, ByteRange range);
  // As that, for the writes that have been added so far.
  Task<> WaitForWrites(InodeNumber number, ByteRange range) {
    return WaitForEarlierWrites({number, next_position_}, range);
  }

 private:
  struct Write {
    ByteRange range;
    Condition removed;
  };

  std::map<Ticket, Write> writes_;
  uint64_t next_position_ = 0;
};

}  // namespace cleat::cleatfs
