#pragma once

#include <algorithm>
#include <array>

#include "base/byte_range.h"

namespace cleat {

// Recognizes the writes of a commit log among the other writes to its chunk: each covers the first
// byte after a write that has completed, or rewrites the end of that write. Not thread-safe.
class LogDetector {
 public:
  // Returns whether a write to `range` continues a log. Each completed write is continued only
  // once, so a log has one such write in progress.
  bool MatchWrite(ByteRange range) {
    const auto end_offset = std::ranges::find_if(end_offsets_, [range](uint64_t offset) {
      return offset != 0 && offset - range.offset <= range.length;
    });
    if (end_offset == end_offsets_.end()) return false;
    *end_offset = 0;
    return true;
  }

  // `continues_log` is the result of MatchWrite. Other writes do not displace the end of a log.
  void RecordCompletion(ByteRange range, bool continues_log) {
    const auto first = end_offsets_.begin() + (continues_log ? 0 : kSlotCount);
    const auto replaced = std::find(first, first + kSlotCount - 1, 0);
    std::shift_right(first, replaced + 1, 1);
    *first = range.end();
  }

 private:
  static constexpr size_t kSlotCount = 8;

  // Those of logs and then those of other writes, each with the latest first. Zero if unused.
  std::array<uint64_t, 2 * kSlotCount> end_offsets_{};
};

}  // namespace cleat
