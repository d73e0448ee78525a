#pragma once

#include <map>

#include "chunkserver/primary/read_service.h"

namespace cleat {

// A checkpoint cannot apply a change to part of a damaged block (V5). So such a block is read, and
// if necessary repaired, before the change is admitted. Not thread-safe.
class PartialBlockChecker {
 public:
  // `on_checked` runs after a check has ended, and never from within a method.
  PartialBlockChecker(const Replica& replica, const ReplicaGroup& group, ReadService& reads,
                      Callback<> on_checked)
      : replica_(replica),
        group_(group),
        reads_(reads),
        on_checked_(std::move(on_checked)),
        timer_(replica.GetContext().runtime.clock) {}

  // Checks the blocks that `range` covers partly: those with known damage, and all while a voter is
  // not available. Fails as their read does, and with kUnavailable until that has ended.
  Status CheckRange(ByteRange range, WorkClass work_class);
  // Call periodically, after the waiting changes have been checked again.
  void ExpireResults(Instant now);

 private:
  struct BlockCheck {
    Status result{StatusCode::kUnavailable};
    Instant expiry = Instant::max();
    Task<> task;
  };

  Task<> CheckBlock(uint64_t offset, BlockCheck& check);

  const Replica& replica_;
  const ReplicaGroup& group_;
  ReadService& reads_;
  Callback<> on_checked_;
  Timer timer_;
  uint64_t damage_discovery_count_ = 0;
  size_t read_count_ = 0;                  // In progress.
  std::map<uint64_t, BlockCheck> checks_;  // By offset.
};

}  // namespace cleat
