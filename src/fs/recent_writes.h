#pragma once

#include <deque>

#include "base/buffer.h"
#include "base/byte_range.h"

namespace cleat::cleatfs {

// The data of the last few small writes to a volume. A commit log rewrites its last page for each
// commit, and only the part that differs has to be sent.
class RecentWrites {
 public:
  // Returns the part of a write at `offset` outside which the volume already holds `data`, once
  // all recorded writes are applied. It is never empty, so that the write can still be refused.
  ByteRange FindChangedRange(uint64_t offset, const Buffer& data) const;
  // Call for every change of the volume, in order. `data` is empty for a discard.
  void RecordWrite(ByteRange range, const Buffer& data);

 private:
  struct Write {
    ByteRange range;
    Buffer data;
  };

  bool HoldsBytes(ByteRange range, std::string_view bytes) const;

  std::deque<Write> writes_;  // None overlaps another.
};

}  // namespace cleat::cleatfs
