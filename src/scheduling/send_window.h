#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace cleat {

// Bounds the unacknowledged bytes of a background connection to what its path delivers in a short
// time. Loss-based TCP would fill the link's queue, in which commits wait too. The shares of
// several connections add up to that same time. It does no I/O and reads no clock.
class SendWindow {
 public:
  struct PathSample {
    uint64_t acknowledged_bytes = 0;
    Duration min_round_trip{};
    Duration round_trip{};
    uint64_t segment_bytes = 0;
  };

  // Zero before the first update.
  uint64_t GetBytes() const { return window_bytes_; }
  bool IsUpdateDue(Instant now) const { return now >= next_update_time_; }
  // Call before the first send, and then whenever the window is full and IsUpdateDue.
  void UpdateWindow(const PathSample& sample, Instant now);
  // The sender has nothing more to send, so the time until its next update shows no rate.
  void RecordIdleSender();

 private:
  uint64_t window_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  std::optional<Instant> sample_time_;
  Instant next_update_time_ = Instant::min();
};

}  // namespace cleat
