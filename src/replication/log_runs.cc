#include "replication/log_runs.h"

#include <algorithm>
#include <iterator>

#include "base/buffer.h"
#include "base/check.h"

namespace cleat {

void AppendRun(LogRuns& runs, LogRun run) {
  CLEAT_CHECK(runs.empty() || runs.back().last_seq < run.first_seq);
  if (!runs.empty() && runs.back().epoch == run.epoch &&
      runs.back().last_seq + 1 == run.first_seq) {
    runs.back().last_seq = run.last_seq;
  } else {
    runs.push_back(run);
  }
}

std::optional<Epoch> FindEpoch(std::span<const LogRun> runs, Seq seq) {
  const auto run = std::ranges::lower_bound(runs, seq, {}, &LogRun::last_seq);
  if (run == runs.end() || run->first_seq > seq) return std::nullopt;
  return run->epoch;
}

LogRuns ClipRuns(std::span<const LogRun> runs, Seq first_seq, Seq last_seq) {
  LogRuns clipped;
  for (LogRun run : runs) {
    run.first_seq = std::max(run.first_seq, first_seq);
    run.last_seq = std::min(run.last_seq, last_seq);
    if (run.first_seq <= run.last_seq) clipped.push_back(run);
  }
  return clipped;
}

LogRuns UniteRuns(std::span<const LogRun> left, std::span<const LogRun> right) {
  LogRuns sorted;
  std::ranges::merge(left, right, std::back_inserter(sorted), {}, &LogRun::first_seq,
                     &LogRun::first_seq);
  LogRuns united;
  for (LogRun run : sorted) {
    if (!united.empty()) run.first_seq = std::max(run.first_seq, united.back().last_seq + 1);
    if (run.first_seq <= run.last_seq) AppendRun(united, run);
  }
  return united;
}

LogRuns SubtractRuns(std::span<const LogRun> runs, std::span<const LogRun> excluded) {
  LogRuns difference;
  for (const LogRun& run : runs) {
    LogRuns matching = ClipRuns(excluded, run.first_seq, run.last_seq);
    std::erase_if(matching, [&](const LogRun& other) { return other.epoch != run.epoch; });
    for (const LogRun& gap : FindGaps(matching, run.first_seq, run.last_seq, run.epoch)) {
      AppendRun(difference, gap);
    }
  }
  return difference;
}

LogRuns FindGaps(std::span<const LogRun> runs, Seq first_seq, Seq last_seq, Epoch epoch) {
  LogRuns gaps;
  Seq next_seq = first_seq;
  for (const LogRun& run : ClipRuns(runs, first_seq, last_seq)) {
    if (run.first_seq > next_seq) gaps.push_back({next_seq, run.first_seq - 1, epoch});
    next_seq = run.last_seq + 1;
  }
  if (next_seq <= last_seq) gaps.push_back({next_seq, last_seq, epoch});
  return gaps;
}

std::optional<LogRuns> DecodeRuns(std::string_view bytes) {
  LogRuns runs;
  while (const std::optional<LogRun> run = ConsumeStruct<LogRun>(bytes)) {
    const Seq previous_seq = runs.empty() ? 0 : runs.back().last_seq;
    if (run->first_seq <= previous_seq || run->last_seq < run->first_seq ||
        run->last_seq > kMaxSeq) {
      return std::nullopt;
    }
    runs.push_back(*run);
  }
  if (!bytes.empty()) return std::nullopt;
  return runs;
}

}  // namespace cleat
