#pragma once

#include "base/pooled_containers.h"
#include "chunkserver/primary/replica_group.h"

namespace cleat {

// Establishes, without a clock, that no later epoch had begun when a read arrived (D2).
// It asks the backup that answered last unless the other is much faster, and both if that one is
// late.
class ReadConfirmer {
 public:
  explicit ReadConfirmer(const ReplicaGroup& group) : group_(group) {}

  // Returns a new round, which is sent later. Rounds that are unsent at once share a message.
  uint64_t StartRound(Instant now);
  // Calls `callback` once a backup has confirmed `round`, or inline if one has. Round zero counts
  // as confirmed. A round has at most one callback.
  void CallWhenConfirmed(uint64_t round, Callback<> callback);
  void HandleConfirmed(const ConfirmMessage& message);
  // Call periodically. Asks both backups again if a round has been open since the previous call,
  // at intervals that double while none is confirmed.
  void Poll();
  bool HasPending() const { return confirmed_round_ < last_round_; }
  uint64_t GetConfirmedRound() const { return confirmed_round_; }

 private:
  void SendRound(const FollowerLink& voter) const;

  const ReplicaGroup& group_;
  size_t preferred_voter_ = 0;
  uint64_t confirmed_round_ = 0;
  uint64_t last_round_ = 0;
  uint64_t last_round_at_poll_ = 0;
  uint64_t late_poll_count_ = 0;               // Since the last confirmation.
  PooledMap<uint64_t, Callback<>> callbacks_;  // By round.
  BatchQueue::Entry sender_{[this] { SendRound(*group_.GetVoters()[preferred_voter_]); }};
};

}  // namespace cleat
