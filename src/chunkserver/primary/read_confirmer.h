#pragma once

#include <deque>

#include "chunkserver/primary/replica_group.h"

namespace cleat {

// Establishes, without a clock, that no later epoch had begun when a read arrived (D2).
// It asks the backup that answered last unless the other is much faster, and both if that one is
// late.
class ReadConfirmer {
 public:
  ReadConfirmer(Executor& executor, const ReplicaGroup& group)
      : executor_(executor), group_(group) {}

  // Completes when a backup confirms a round that was sent after this call. The calls of one loop
  // iteration share a message.
  Task<> Confirm();
  void HandleConfirmed(const ConfirmMessage& message);
  // Call periodically. Asks both backups again if a round has been open since the previous call,
  // at intervals that double while none is confirmed.
  void Poll();
  bool HasPending() const { return !pending_.empty(); }
  uint64_t GetConfirmedRound() const { return confirmed_round_; }

 private:
  Task<> SendAfterYield();
  void SendRound(const FollowerLink& voter) const;
  uint64_t GetLastRound() const { return confirmed_round_ + pending_.size(); }

  Executor& executor_;
  const ReplicaGroup& group_;
  size_t preferred_voter_ = 0;
  uint64_t confirmed_round_ = 0;
  uint64_t last_round_at_poll_ = 0;
  uint64_t late_poll_count_ = 0;  // Since the last confirmation.
  std::deque<Promise<>> pending_;
  Task<> sender_;
};

}  // namespace cleat
