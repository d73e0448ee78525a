#include "replication/log_merge.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/test_hooks.h"

namespace cleat {

bool MergedLog::IsValid() const {
  return checkpoint_seq <= last_seq && last_seq <= kMaxSeq &&
         (records.empty() || records.back().last_seq <= last_seq);
}

MergedLog MergeLogs(std::span<const LogSummary> replies, Epoch epoch) {
  MergedLog log{.epoch = epoch};
  for (const LogSummary& reply : replies) {
    log.merged_epoch = std::max(log.merged_epoch, reply.started_epoch);
  }
  bool has_forks = false;
  for (const LogSummary& reply : replies) {
    // An older log may hold records that a later merge dropped. They must not return.
    if (reply.started_epoch != log.merged_epoch && !CLEAT_MUTATION("merge_without_epoch_filter")) {
      CLEAT_COVER("merge_ignored_older_log");
      continue;
    }
    log.checkpoint_seq = std::max(log.checkpoint_seq, reply.checkpoint_seq);
    log.records = UniteRuns(log.records, reply.records);
    if (!std::exchange(has_forks, true)) log.forks = reply.forks;
    // A primary removes the forks of the replicas that have started its epoch.
    std::erase_if(log.forks, [&](const HistoryFork& fork) {
      return std::ranges::count(reply.forks, fork) == 0;
    });
  }
  log.stable_epoch = log.merged_epoch;
  for (const LogSummary& reply : replies) {
    if (reply.checkpoint_seq < log.checkpoint_seq) continue;
    log.stable_epoch = std::min(log.stable_epoch, reply.stable_epoch);
  }
  log.last_seq =
      std::max(log.checkpoint_seq, log.records.empty() ? 0 : log.records.back().last_seq);
  const LogRuns noops = FindGaps(log.records, log.checkpoint_seq + 1, log.last_seq, epoch);
  if (!noops.empty()) CLEAT_COVER("merge_filled_gap");
  log.records = UniteRuns(log.records, noops);
  // R2: the log has no gap above its checkpoint.
  CLEAT_CHECK(FindGaps(log.records, log.checkpoint_seq + 1, log.last_seq, epoch).empty());
  return log;
}

HistoryFork MakeFork(const MergedLog& log, ReplicaId replica_id) {
  const auto gap = std::ranges::find(log.records, log.epoch, &LogRun::epoch);
  return {replica_id, log.epoch, log.merged_epoch, log.checkpoint_seq,
          gap == log.records.end() ? log.last_seq : gap->first_seq - 1};
}

std::optional<LogSummary> ReduceDamagedLog(const LogSummary& damaged, const LogRuns& dispensable,
                                           std::span<const LogSummary> others,
                                           uint64_t unserved_epoch_count) {
  constexpr Epoch kGapEpoch = std::numeric_limits<Epoch>::max();
  const MergedLog log = MergeLogs(others, kGapEpoch);
  // The start of a witnessed merge adds records (M5), which only a second start can commit.
  LogRuns records = damaged.records;
  std::erase_if(records, [&](const LogRun& run) {
    return run.epoch > log.merged_epoch && run.epoch + unserved_epoch_count > damaged.started_epoch;
  });
  // Two members have held what it has checkpointed, in its stable epoch. Its last record is no
  // no-op, so two have also started that record's epoch. The others lack either only after a
  // rollback.
  const LogRuns checkpointed = ClipRuns(log.records, 1, damaged.checkpoint_seq);
  // It may have reached the others' checkpoint in an epoch that it started alone.
  const bool has_later_checkpoint =
      damaged.checkpoint_seq > log.checkpoint_seq &&
      std::min(damaged.stable_epoch, damaged.started_epoch) > log.merged_epoch;
  if (log.last_seq < damaged.checkpoint_seq ||
      std::ranges::count(checkpointed, kGapEpoch, &LogRun::epoch) > 0 || has_later_checkpoint ||
      (!records.empty() && records.back().epoch > log.merged_epoch)) {
    return std::nullopt;
  }
  records = ClipRuns(records, log.checkpoint_seq + 1, kMaxSeq);
  records = SubtractRuns(SubtractRuns(records, log.records), dispensable);
  const size_t older_run_count =
      std::erase_if(records, [&](const LogRun& run) { return run.epoch != log.merged_epoch; });
  // Its own epoch has kept records that the merged one dropped, and may have acknowledged a retry.
  if (older_run_count > 0 && damaged.started_epoch > log.merged_epoch) return std::nullopt;
  return LogSummary{
      .started_epoch = log.merged_epoch, .records = std::move(records), .forks = log.forks};
}

StartPlan PlanStart(const MergedLog& log, const LogSummary& local, Seq image_valid_at) {
  StartPlan plan{.last_seq = std::max({log.last_seq, image_valid_at, local.checkpoint_seq})};
  LogRuns records = log.records;
  // So an epoch that one replica started alone does not make the others copy its image.
  const bool agrees_through_checkpoint =
      local.started_epoch >= log.stable_epoch || CLEAT_MUTATION("trust_log_before_stable_epoch");
  // Final records are as valid as the local checkpoint, which could include them at any time.
  const Seq trusted_seq = agrees_through_checkpoint ? log.checkpoint_seq
                                                    : std::min(local.final_seq, log.checkpoint_seq);
  records = UniteRuns(records, ClipRuns(local.records, 1, trusted_seq));
  if (plan.last_seq > log.last_seq) {
    AppendRun(records, {log.last_seq + 1, plan.last_seq, log.epoch});
  }
  const Seq first_seq = local.checkpoint_seq + 1;
  if (CLEAT_MUTATION("fetch_by_seq_alone")) {
    LogRuns absent;
    for (const LogRun& gap : FindGaps(local.records, first_seq, plan.last_seq, 0)) {
      absent = UniteRuns(absent, ClipRuns(records, gap.first_seq, gap.last_seq));
    }
    records = UniteRuns(local.records, absent);
  }
  plan.records = ClipRuns(records, first_seq, plan.last_seq);
  plan.needs_copy = !FindGaps(plan.records, first_seq, plan.last_seq, log.epoch).empty();
  plan.missing = SubtractRuns(plan.records, local.records);
  return plan;
}

}  // namespace cleat
