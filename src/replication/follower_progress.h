#pragma once

#include <optional>

#include "base/ids.h"
#include "base/tuning.h"

namespace cleat {

// How closely one follower keeps up with its primary in one epoch. It does no I/O and reads no
// clock.
class FollowerProgress {
 public:
  enum class State : uint8_t {
    kStarting,    // Its current process has not confirmed that it follows the epoch.
    kCatchingUp,  // It lacks records that the primary had kMaxFollowerLag ago.
    kInSync,
  };

  State GetState() const { return state_; }
  // Call after each status, and periodically. The follower holds the records through
  // `contiguous_seq`, and the primary those through `last_seq`.
  void UpdateState(bool has_started, Seq contiguous_seq, Seq last_seq, Instant now);

  void ExpectAnswer(Instant now) { silent_since_ = silent_since_.value_or(now); }
  void RecordAnswer() { silent_since_.reset(); }
  // Returns how long an answer has been outstanding, or zero.
  Duration GetSilence(Instant now) const { return now - silent_since_.value_or(now); }
  bool IsResponsive(Instant now) const { return GetSilence(now) < kStallTimeout; }

 private:
  State state_ = State::kStarting;
  // The follower falls out of sync if it has not reached `deadline_seq_` by `deadline_`.
  Seq deadline_seq_ = 0;
  Instant deadline_ = Instant::min();
  std::optional<Instant> silent_since_;
};

}  // namespace cleat
