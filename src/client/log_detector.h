#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/byte_range.h"

namespace cleat {

// Recognizes the writes of a commit log among the other writes to its chunk. Each follows a
// completed write, rewrites its end, or wraps around to the log's start. Not thread-safe.
class LogDetector {
 public:
  // Returns the start offset of the log that a write to `range` continues, if any. A log is
  // continued again only once that write has completed.
  std::optional<uint64_t> MatchWrite(ByteRange range) {
    const auto log = std::ranges::find_if(logs_, [range](ByteRange known) {
      return !known.empty() &&
             (known.end() - range.offset <= range.length || known.offset == range.offset);
    });
    if (log == logs_.end()) return std::nullopt;
    log->length = 0;
    return std::min(log->offset, range.offset);
  }

  // `log_offset` is the result of MatchWrite. Other writes do not displace a log.
  void RecordCompletion(ByteRange range, std::optional<uint64_t> log_offset) {
    const auto first = logs_.begin() + (log_offset ? 0 : kSlotCount);
    const auto replaced = std::ranges::find_if(first, first + kSlotCount - 1, &ByteRange::empty);
    std::shift_right(first, replaced + 1, 1);
    const uint64_t offset = log_offset.value_or(range.offset);
    *first = {offset, range.end() - offset};
  }

 private:
  static constexpr size_t kSlotCount = 8;

  // The logs and then the other writes, each with the latest first. Empty if unused.
  std::array<ByteRange, 2 * kSlotCount> logs_{};
};

}  // namespace cleat
