#include "replication/witness.h"

#include <algorithm>

#include "base/product_limits.h"
#include "base/test_hooks.h"

namespace cleat {

bool AcknowledgedRecords::AddAcknowledgment(const Acknowledgment& acknowledgment) {
  const auto [epoch, seq, prefix_seq] = acknowledgment;
  if (epoch < sealed_epoch_) return false;
  if (epoch < GetAcknowledgedEpoch(runs_)) return true;
  if (epoch > GetAcknowledgedEpoch(runs_)) runs_.clear();
  if (prefix_seq > 0) AddRun({1, prefix_seq, epoch});
  if (seq > prefix_seq) AddRun({seq, seq, epoch});
  return true;
}

// In place, unlike UniteRuns, so that an acknowledgment allocates nothing.
void AcknowledgedRecords::AddRun(LogRun run) {
  const auto first = std::ranges::lower_bound(runs_, run.first_seq - 1, {}, &LogRun::last_seq);
  const auto end =
      std::ranges::upper_bound(first, runs_.end(), run.last_seq + 1, {}, &LogRun::first_seq);
  if (first == end) {
    runs_.insert(first, run);
    return;
  }
  first->first_seq = std::min(first->first_seq, run.first_seq);
  first->last_seq = std::max(std::prev(end)->last_seq, run.last_seq);
  runs_.erase(std::next(first), end);
}

LogRuns UniteAcknowledgments(const LogRuns& left, const LogRuns& right) {
  if (GetAcknowledgedEpoch(left) == GetAcknowledgedEpoch(right)) return UniteRuns(left, right);
  return GetAcknowledgedEpoch(left) > GetAcknowledgedEpoch(right) ? left : right;
}

bool NeedsWitness(std::span<const LogTrust> trusts) {
  return trusts.size() < kReplicaCount && std::ranges::any_of(trusts, MayBeRolledBack) &&
         std::ranges::count(trusts, LogTrust::kLastPrimary) == 0 &&
         !CLEAT_MUTATION("merge_without_witness");
}

bool HasAcknowledgedRecords(const MergedLog& log, const LogRuns& acknowledged) {
  const Epoch epoch = GetAcknowledgedEpoch(acknowledged);
  if (epoch != log.merged_epoch) return epoch < log.merged_epoch;
  LogRuns records = log.records;
  std::erase_if(records, [&](const LogRun& run) { return run.epoch == log.epoch; });  // The no-ops.
  return std::ranges::all_of(
      ClipRuns(acknowledged, log.checkpoint_seq + 1, kMaxSeq), [&](const LogRun& run) {
        return FindGaps(records, run.first_seq, run.last_seq, epoch).empty() ||
               CLEAT_MUTATION("witness_checks_only_epoch");
      });
}

}  // namespace cleat
