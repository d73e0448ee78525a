#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace cleat {

// A peer that names a higher seq is faulty. A log that continues from this one can still be
// stored, and arithmetic on its seq values cannot overflow.
inline constexpr Seq kMaxSeq = Seq{1} << 62;

// The identities of consecutive records of one epoch. Stored and sent as is.
struct LogRun {
  Seq first_seq = 0;
  Seq last_seq = 0;
  Epoch epoch = 0;

  bool operator==(const LogRun&) const = default;
};

// The identities of a log's records: disjoint runs in order of seq, possibly with gaps.
using LogRuns = std::vector<LogRun>;

// Appends `run`, which follows the last run, joining the two if they are adjacent and of one epoch.
void AppendRun(LogRuns& runs, LogRun run);

// Returns the epoch of the record at `seq`, if there is one.
std::optional<Epoch> FindEpoch(std::span<const LogRun> runs, Seq seq);

// Returns the parts of `runs` from `first_seq` through `last_seq`.
LogRuns ClipRuns(std::span<const LogRun> runs, Seq first_seq, Seq last_seq);

// Returns the records of both logs. Where both have a seq, the run that begins first is used.
LogRuns UniteRuns(std::span<const LogRun> left, std::span<const LogRun> right);

// Returns the records of `runs` whose identity is not in `excluded`.
LogRuns SubtractRuns(std::span<const LogRun> runs, std::span<const LogRun> excluded);

// Returns the seq ranges from `first_seq` through `last_seq` that have no record, as runs of
// `epoch`.
LogRuns FindGaps(std::span<const LogRun> runs, Seq first_seq, Seq last_seq, Epoch epoch);

// Returns nothing unless `bytes` is an array of runs that are disjoint and in order.
std::optional<LogRuns> DecodeRuns(std::string_view bytes);

}  // namespace cleat
