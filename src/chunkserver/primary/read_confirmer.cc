#include "chunkserver/primary/read_confirmer.h"

#include <bit>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

uint64_t ReadConfirmer::StartRound(Instant now) {
  const auto voters = group_.GetVoters();
  const size_t other_index = (preferred_voter_ + 1) % voters.size();
  const FollowerLink& preferred = *voters[preferred_voter_];
  const FollowerLink& other = *voters[other_index];
  const bool is_other_faster =
      !preferred.HasStarted() ||
      (other.IsInSync() && 2 * other.GetProbeLatency() < preferred.GetProbeLatency());
  if (group_.IsJoining(preferred) || (is_other_faster && !group_.IsJoining(other))) {
    preferred_voter_ = other_index;
  }
  voters[preferred_voter_]->GetPiggybackQueue().AddEntry(sender_, now);
  return ++last_round_;
}

void ReadConfirmer::CallWhenConfirmed(uint64_t round, Callback<> callback) {
  if (round <= confirmed_round_) return callback();
  callbacks_.emplace(round, std::move(callback));
}

void ReadConfirmer::HandleConfirmed(const ConfirmMessage& message) {
  const std::optional<size_t> index = group_.FindLink(message.address.replica_id);
  if (!index || *index >= group_.GetVoters().size() || message.round > last_round_) return;
  if (message.round <= confirmed_round_) return;
  confirmed_round_ = message.round;
  preferred_voter_ = *index;
  late_poll_count_ = 0;
  while (!callbacks_.empty() && callbacks_.begin()->first <= confirmed_round_) {
    callbacks_.extract(callbacks_.begin()).mapped()();
  }
}

void ReadConfirmer::Poll() {
  if (confirmed_round_ >= std::exchange(last_round_at_poll_, last_round_)) return;
  ++late_poll_count_;
  if (std::has_single_bit(late_poll_count_) || late_poll_count_ % kMaxPollsPerConfirmation == 0) {
    CLEAT_COVER("confirmation_repeated");
    // A backup that has stopped answers no probe, and would keep its low latency.
    group_.GetVoters()[preferred_voter_]->RecordProbeLatency(2 * kRequestTickInterval);
    for (const ReplicaGroup::Link& voter : group_.GetVoters()) SendRound(*voter);
  }
}

void ReadConfirmer::SendRound(const FollowerLink& voter) const {
  if (group_.IsJoining(voter)) return;
  SendNotification(*voter.GetChannel(Lane::kForeground), kConfirm,
                   {{voter.GetAddress(), last_round_}});
}

}  // namespace cleat
