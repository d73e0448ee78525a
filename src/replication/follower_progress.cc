#include "replication/follower_progress.h"

#include "base/tuning.h"

namespace cleat {

void FollowerProgress::UpdateState(bool has_started, Seq contiguous_seq, Seq last_seq,
                                   Instant now) {
  if (!has_started) {
    state_ = State::kStarting;
    return;
  }
  const bool is_in_time = now < deadline_;
  bool is_in_sync = state_ == State::kInSync && is_in_time;
  if (contiguous_seq >= deadline_seq_) {
    is_in_sync = state_ == State::kInSync || is_in_time || contiguous_seq >= last_seq;
    deadline_seq_ = last_seq;
    deadline_ = now + kMaxFollowerLag;
  }
  state_ = is_in_sync ? State::kInSync : State::kCatchingUp;
}

}  // namespace cleat
