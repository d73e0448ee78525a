#pragma once

// M5. A merge that relies on the writers may lack stable records, which a rollback has removed. A
// replica outside that merge may have them in its image, where no start can void them. So the
// merged log carries a HistoryFork for each such replica, which checks it before it starts.

#include <string_view>
#include <vector>

#include "base/byte_range.h"
#include "replication/floor.h"
#include "replication/log_runs.h"

namespace cleat {

// Stored and sent through EncodeForkRuns or EncodeForkRanges.
struct HistoryFork {
  ReplicaId replica_id;  // The merge of `epoch` did not include its log.
  Epoch epoch = 0;
  Epoch merged_epoch = 0;  // This and the next are those of the MergedLog.
  Seq checkpoint_seq = 0;
  Seq last_shared_seq = 0;  // The merged logs had no gap through it.

  // Whether the records through `stable.seq`, which were stable in `stable.epoch`, may include one
  // that the merged log lacks.
  bool Excludes(Floor stable) const;
  bool operator==(const HistoryFork&) const = default;
};

using HistoryForks = std::vector<HistoryFork>;

inline constexpr size_t kMaxForksPerReplica = 4;

// Appends `fork`, which is the latest. Beyond kMaxForksPerReplica, the two forks of that replica
// with the closest epochs become one, which excludes all that either did. Two with the same
// checkpoint are preferred.
void AddFork(HistoryForks& forks, const HistoryFork& fork);

// These encodings consist of runs and of ranges that are empty, which release 0.3.0 skips.
LogRuns EncodeForkRuns(const HistoryForks& forks);
std::vector<ByteRange> EncodeForkRanges(const HistoryForks& forks);
// These remove such an encoding from the front of `bytes`.
HistoryForks ConsumeForkRuns(std::string_view& bytes);
HistoryForks ConsumeForkRanges(std::string_view& bytes);

}  // namespace cleat
