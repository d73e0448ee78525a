#pragma once

// The decisions of a primary change: which log the new epoch begins with (R2), and what one replica
// needs before it can start that epoch (R3).

#include <limits>
#include <span>

#include "replication/history_fork.h"
#include "replication/log_runs.h"

namespace cleat {

// A sealed replica's durable log.
struct LogSummary {
  Epoch started_epoch = 0;
  Seq checkpoint_seq = 0;
  LogRuns records;
  // `checkpoint_seq` became stable in this epoch or an earlier one.
  Epoch stable_epoch = std::numeric_limits<Epoch>::max();
  // The records through it are stable, so a checkpoint may apply them. Not sent to peers.
  Seq final_seq = 0;
  HistoryForks forks{};  // Those of the log that it has started.
};

// The log that `epoch` begins with.
struct MergedLog {
  Epoch epoch = 0;
  Epoch merged_epoch = 0;  // The highest started epoch among the replies.
  Seq checkpoint_seq = 0;
  Seq last_seq = 0;
  // No gap above `checkpoint_seq`: a record of `epoch` is a no-op that fills one. At or below it,
  // the records that some reply still had.
  LogRuns records;
  // The logs of this epoch and all later ones agree through `checkpoint_seq`.
  Epoch stable_epoch = merged_epoch;
  HistoryForks forks{};

  // Whether the checkpoint and the records end by `last_seq`. PlanStart requires it.
  bool IsValid() const;
};

// `replies` are from a quorum of replicas that have sealed `epoch`.
MergedLog MergeLogs(std::span<const LogSummary> replies, Epoch epoch);

// Returns the fork of `log`, which has no added no-ops yet, for a replica outside its merge.
HistoryFork MakeFork(const MergedLog& log, ReplicaId replica_id);

// For a merge that should not depend on the replica with the log `damaged`, although one of the
// `others` may be rolled back. Returns the reply that stands for that replica: the records that
// only it has, without the `dispensable` ones. Returns nothing if its whole log is needed.
// In its last `unserved_epoch_count` epochs, it has started only as a primary that did not serve.
std::optional<LogSummary> ReduceDamagedLog(const LogSummary& damaged, const LogRuns& dispensable,
                                           std::span<const LogSummary> others,
                                           uint64_t unserved_epoch_count = 0);

struct StartPlan {
  // Some record is known only as part of a peer's image. The other fields are then incomplete.
  bool needs_copy = false;
  Seq last_seq = 0;
  LogRuns records;  // The replica's log from its checkpoint through `last_seq`.
  LogRuns missing;  // Those of `records` that are not in its present log.
};

// A replica whose image holds bytes through `image_valid_at` needs the log at least that far (C4).
StartPlan PlanStart(const MergedLog& log, const LogSummary& local, Seq image_valid_at);

}  // namespace cleat
