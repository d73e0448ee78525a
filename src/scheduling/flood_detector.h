#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/tuning.h"

namespace cleat {

// Finds the volumes whose small writes have exceeded their PriorityBudget for some time without a
// pause. Their foreground writes are part of that flood, which needs throughput and not latency. It
// does no I/O and reads no clock.
class FloodDetector {
 public:
  void RecordBacklogWrite(VolumeId volume, Instant now) {
    if (now >= next_cleanup_time_) {
      absl::erase_if(streaks_, [now](const auto& entry) { return entry.second.HasEnded(now); });
      next_cleanup_time_ = now + kStateRefreshInterval;
    }
    Streak& streak = streaks_.try_emplace(volume, now, now).first->second;
    streak = {streak.HasEnded(now) ? now : streak.first_time, now};
  }

  bool IsFlooding(VolumeId volume, Instant now) const {
    const auto entry = streaks_.find(volume);
    return entry != streaks_.end() && !entry->second.HasEnded(now) &&
           entry->second.last_time - entry->second.first_time >= kMinDuration;
  }

 private:
  // The writes of a closed loop arrive in groups, one for each round trip to a saturated disk.
  static constexpr Duration kMaxPause = 2 * kUnpacedDiskQueueDelay;
  static constexpr Duration kMinDuration = 10 * kMaxPause;

  struct Streak {
    bool HasEnded(Instant now) const { return now - last_time > kMaxPause; }

    Instant first_time;
    Instant last_time;
  };

  absl::flat_hash_map<VolumeId, Streak> streaks_;
  Instant next_cleanup_time_;
};

}  // namespace cleat
