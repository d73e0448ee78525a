#include "chunkserver/primary/read_confirmer.h"

#include <bit>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

Task<> ReadConfirmer::Confirm() {
  Task<> confirmed = pending_.emplace_back().GetTask();
  if (!sender_.IsRunning()) sender_ = SendAfterYield();
  return confirmed;
}

Task<> ReadConfirmer::SendAfterYield() {
  co_await executor_.Yield();
  const auto voters = group_.GetVoters();
  const size_t other_index = (preferred_voter_ + 1) % voters.size();
  const FollowerLink& preferred = *voters[preferred_voter_];
  const FollowerLink& other = *voters[other_index];
  if (!preferred.HasStarted() ||
      (other.IsInSync() && 2 * other.GetProbeLatency() < preferred.GetProbeLatency())) {
    preferred_voter_ = other_index;
  }
  SendRound(*voters[preferred_voter_]);
}

void ReadConfirmer::HandleConfirmed(const ConfirmMessage& message) {
  const std::optional<size_t> index = group_.FindLink(message.address.replica_id);
  if (!index || *index >= group_.GetVoters().size() || message.round > GetLastRound()) return;
  for (; confirmed_round_ < message.round; ++confirmed_round_) {
    pending_.front().Set();
    pending_.pop_front();
    preferred_voter_ = *index;
    late_poll_count_ = 0;
  }
}

void ReadConfirmer::Poll() {
  if (confirmed_round_ >= std::exchange(last_round_at_poll_, GetLastRound())) return;
  ++late_poll_count_;
  if (std::has_single_bit(late_poll_count_) || late_poll_count_ % kMaxPollsPerConfirmation == 0) {
    CLEAT_COVER("confirmation_repeated");
    // A backup that has stopped answers no probe, and would keep its low latency.
    group_.GetVoters()[preferred_voter_]->RecordProbeLatency(2 * kRequestTickInterval);
    for (const ReplicaGroup::Link& voter : group_.GetVoters()) SendRound(*voter);
  }
}

void ReadConfirmer::SendRound(const FollowerLink& voter) const {
  SendNotification(*voter.GetChannel(Lane::kForeground), kConfirm,
                   {{voter.GetAddress(), GetLastRound()}});
}

}  // namespace cleat
