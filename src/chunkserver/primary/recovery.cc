#include "chunkserver/primary/recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/catch_up/record_fetcher.h"
#include "chunkserver/primary/write_repetition.h"
#include "replication/commit_tracker.h"

namespace cleat {
namespace {

// A primary that has fetched records for this long gives way to a member that has them.
constexpr Duration kMaxPrimaryFetchTime = 2s;

struct SealReply {
  std::shared_ptr<MonitoredLanes> lanes;  // Null for the local replica.
  ReplicaId replica_id;
  LogSummary log;
  bool has_damaged_image = false;
  std::shared_ptr<const SupportExpiry> support_expiry;
  LogTrust trust = LogTrust::kConfirmed;
  SealFlags flags;
  LogRuns dispensable_records;        // See Replica::ListDispensableRecords.
  uint32_t unserved_epoch_count = 0;  // See Replica::CountUnservedEpochs.
  Floor image_prefix;  // See Replica::GetImagePrefix. May be zero if `log` includes it.
};

struct SealRound {
  Condition& changed;
  std::vector<SealReply> replies{};
  Status failure{};
};

// Removes the empty run that carries SealReply::image_prefix from the front of `payload`.
Floor ConsumeImagePrefix(std::string_view& payload) {
  std::string_view rest = payload;
  const std::optional<LogRun> run = ConsumeStruct<LogRun>(rest);
  if (!run || run->last_seq != 0) return {};
  payload = rest;
  return {run->first_seq, run->epoch};
}

Task<> SealMember(ShardContext& context, ReplicaAddress address, Member member, SealRound& round) {
  const std::shared_ptr<MonitoredLanes> lanes = context.lanes.GetLanes(member.endpoint);
  Instant start_time = context.Now();
  for (Duration timeout = kPromptReplyTime;;) {
    const auto response =
        co_await context.rpc.Call(lanes->GetChannel(Lane::kForeground), kSeal, {address}, timeout);
    const bool is_valid = response.ok() && response->body.checkpoint_seq <= kMaxSeq;
    if (auto runs = is_valid ? DecodeRuns(response->trailer.view()) : std::nullopt) {
      std::string_view payload = response->payload.view();
      const LogTrust trust = ConsumeStruct<LogTrust>(payload).value_or(LogTrust::kConfirmed);
      const SealFlags flags = ConsumeStruct<SealFlags>(payload).value_or(SealFlags());
      LogSummary log{response->body.started_epoch, response->body.checkpoint_seq, *std::move(runs),
                     response->body.stable_epoch};
      log.forks = ConsumeForkRuns(payload);
      const Floor image_prefix = ConsumeImagePrefix(payload);
      round.replies.push_back({lanes, address.replica_id, std::move(log),
                               response->body.has_damaged_image != 0, member.support_expiry, trust,
                               flags, DecodeRuns(payload).value_or(LogRuns()),
                               response->body.unserved_epoch_count, image_prefix});
      break;
    }
    if (response.status().code() == StatusCode::kStaleEpoch) {
      round.failure = response.status();
      break;
    }
    Duration delay = (context.Now() - start_time) / 8;
    if (response.status().code() == StatusCode::kTimeout) {
      timeout = std::min(2 * timeout, 2 * kQueuedCallTimeout);
      delay = {};
    }
    co_await Sleep(context.runtime.clock, std::clamp(delay, kRecoveryRetryDelay, kMaxRetryDelay));
    // A merge may wait for days (M5), beside those of all other chunks of that member.
    if (member.support_expiry->load() <= context.Now()) {
      const Instant wait_time = context.Now();
      co_await lanes->WaitUntilReachable(context.rpc, context.runtime.clock);
      if (context.Now() - wait_time >= kRecoveryRetryDelay) start_time = context.Now();
    }
  }
  round.changed.NotifyAll();
}

bool HasEnoughReplies(const SealRound& round, const Grant& grant) {
  const size_t quorum_size = CLEAT_MUTATION("one_seal") ? 1 : kQuorumSize;
  return round.replies.size() >= quorum_size &&
         std::ranges::all_of(grant.required_seals, [&](ReplicaId id) {
           return std::ranges::count(round.replies, id, &SealReply::replica_id) > 0;
         });
}

// For a round that has a quorum. Returns whether the third reply has come in time.
Task<bool> WaitForAllReplies(Clock& clock, SealRound& round) {
  if (round.replies.size() < kReplicaCount) {
    const Task<> change = round.changed.Wait();
    co_await WaitWithTimeout(clock, change, kThirdReplyTimeout);
  }
  co_return round.replies.size() == kReplicaCount;
}

MergedLog MergeReplies(const std::vector<SealReply>& replies, Epoch epoch) {
  std::vector<LogSummary> summaries;
  std::ranges::transform(replies, std::back_inserter(summaries), &SealReply::log);
  return MergeLogs(summaries, epoch);
}

// Whether `log` has a record above the complete prefix whose only copy in `replies` is damaged. No
// follower can start with it. The records that a witnessed start adds would keep a later merge of
// all three logs from dropping it (ReduceDamagedLog).
bool HasUnfetchableRecord(const MergedLog& log, const std::vector<SealReply>& replies) {
  LogRuns damaged;
  for (const SealReply& reply : replies) {
    damaged = UniteRuns(
        damaged, SubtractRuns(log.records, SubtractRuns(log.records, reply.dispensable_records)));
  }
  for (const SealReply& reply : replies) {
    damaged = SubtractRuns(damaged, SubtractRuns(reply.log.records, reply.dispensable_records));
  }
  return !damaged.empty();
}

// M5. Only stable records reach an image, so only a rollback can remove them from a quorum's logs.
bool HasImageBeyondLog(const MergedLog& log, const std::vector<SealReply>& replies) {
  HistoryFork fork = MakeFork(log, ReplicaId());
  // A checkpoint or a floor from after the merged epoch may differ from the records below it.
  fork.checkpoint_seq = 0;
  for (const SealReply& reply : replies) {
    if (reply.log.started_epoch == log.merged_epoch && reply.log.stable_epoch <= log.merged_epoch) {
      fork.checkpoint_seq = std::max(fork.checkpoint_seq, reply.log.checkpoint_seq);
    }
  }
  const auto is_lost = [&](Floor stable) {
    return stable.seq > fork.last_shared_seq || fork.Excludes(stable);
  };
  return std::ranges::any_of(replies, [&](const SealReply& reply) {
    return is_lost({reply.log.checkpoint_seq, reply.log.stable_epoch}) ||
           is_lost(reply.image_prefix);
  });
}

// M5. A forced recovery accepts the loss of what its survivor lacks.
bool IsWitnessAwaited(const SealRound& round, const Grant& grant) {
  std::vector<LogTrust> trusts;
  std::ranges::transform(round.replies, std::back_inserter(trusts), &SealReply::trust);
  return round.failure.ok() && !grant.is_forced_recovery && NeedsWitness(trusts);
}

const Member& FindAbsentMember(const SealRound& round, const Grant& grant) {
  const auto absent = std::ranges::find_if(grant.members, [&](const Member& member) {
    return std::ranges::count(round.replies, member.replica_id, &SealReply::replica_id) == 0;
  });
  CLEAT_CHECK(absent != grant.members.end());
  return *absent;
}

// Completes with the third reply, with a report of the writers whose records are all in the two
// replies or held, or with the round's failure. A member that answers pings gets a moment first.
Task<> WaitForWitness(const Replica& replica, const Grant& grant, SealRound& round,
                      WitnessExchange& witness) {
  ShardContext& context = replica.GetContext();
  const auto set_request = [&](std::optional<WitnessRequest> request) {
    if (std::exchange(witness.request, request) != request) context.events.on_report_changed();
  };
  const Member& absent = FindAbsentMember(round, grant);
  if (context.Now() < absent.support_expiry->load()) {
    co_await WaitForAllReplies(context.runtime.clock, round);
  }
  // A copy is presumed to lack records: a report omits those that only a reader has seen.
  // The controller then answers only if `absent` is lost.
  const bool has_copy = std::ranges::count(round.replies, LogTrust::kCopied, &SealReply::trust) > 0;
  for (bool lacks_records = has_copy || witness.lacks_records; IsWitnessAwaited(round, grant);) {
    if (witness.report) {
      const MergedLog log = MergeReplies(round.replies, replica.GetSealedEpoch());
      const WitnessReport& report = *witness.report;
      const bool is_incomplete = witness.lacks_records ||
                                 !HasAcknowledgedRecords(log, report.acknowledged) ||
                                 HasImageBeyondLog(log, round.replies);
      if (is_incomplete || HasUnfetchableRecord(log, round.replies)) {
        CLEAT_COVER(is_incomplete ? "merge_lacked_acknowledged_record"
                                  : "merge_had_unreadable_record");
        lacks_records = true;
        witness.report.reset();
      } else if (!report.sends_unanswered_writes ||
                 witness.held_writes.HasUnansweredWrites(report)) {
        CLEAT_COVER("merge_witnessed_by_writer");
        if (report.sends_unanswered_writes)
          witness.repeated_writes = witness.held_writes.ListUnansweredWrites(report);
        co_return set_request(std::nullopt);
      }
    }
    set_request(WitnessRequest{absent.replica_id, lacks_records});
    co_await round.changed.Wait();
  }
  witness.report.reset();
  set_request(std::nullopt);
}

// Returns the replica with damage that the merge should do without, if any. Of several, each gets a
// turn, but only once some epochs have failed: the third reply is also evidence against a rollback.
std::optional<ReplicaId> SelectDamagedReplica(Runtime& runtime, const SealRound& round,
                                              Epoch epoch) {
  std::vector<ReplicaId> ids;
  size_t recent_count = 0;
  for (const SealReply& reply : round.replies) {
    if (reply.has_damaged_image) ids.push_back(reply.replica_id);
    if (reply.log.started_epoch + kMaxFailedAttempts >= epoch) ++recent_count;
  }
  if (ids.size() == 1) return ids.front();
  if (ids.empty() || recent_count >= kQuorumSize) return std::nullopt;
  const size_t index = runtime.random() % (ids.size() + 1);
  return index < ids.size() ? std::optional(ids[index]) : std::nullopt;
}

// After a restore, the third log is the evidence against a rollback of another member. Its damaged
// records are given up only once they have stopped a recovery.
bool MayExcludeRequiredReplica(const Replica& replica, const Grant& grant) {
  return !grant.is_forced_recovery && replica.GetDamagedRecoveryCount() >= kMaxFailedAttempts;
}

// Any two of three replies are a quorum. The third stays as far as it is evidence against a
// rollback.
void ExcludeReply(const Grant& grant, SealRound& round, ReplicaId id) {
  std::vector<LogSummary> others;
  bool may_be_rolled_back = false;
  for (const SealReply& reply : round.replies) {
    if (reply.replica_id == id) continue;
    if (reply.trust == LogTrust::kCopied && !grant.is_forced_recovery) return;  // M5
    others.push_back(reply.log);
    may_be_rolled_back |= !grant.is_forced_recovery && MayBeRolledBack(reply.trust);
  }
  const auto excluded = std::ranges::find(round.replies, id, &SealReply::replica_id);
  if (std::ranges::count(grant.required_seals, id) > 0 || may_be_rolled_back) {
    std::optional<LogSummary> reduced = ReduceDamagedLog(
        excluded->log, excluded->dispensable_records, others, excluded->unserved_epoch_count);
    if (!reduced) return;
    excluded->log = *std::move(reduced);
    if (!excluded->log.records.empty()) return;
  }
  round.replies.erase(excluded);
}

// A merge that includes a replica with damage can make a lagging replica copy that block or record,
// which may never succeed.
Task<> ExcludeDamagedReplica(const Replica& replica, const Grant& grant, SealRound& round,
                             ReplicaId id) {
  const bool is_required = std::ranges::count(grant.required_seals, id) > 0;
  if (is_required && !MayExcludeRequiredReplica(replica, grant)) co_return;
  if (!co_await WaitForAllReplies(replica.GetContext().runtime.clock, round)) co_return;
  CLEAT_COVER("merge_excluded_damaged_replica");
  ExcludeReply(grant, round, id);
}

// No follower can start with a record whose only copy is damaged, or with a copy that fails at a
// damaged block. If that replica's log is also needed as evidence against a rollback, the writers
// take its place, as if its reply were lost (M5).
Task<> ReplaceDamagedReplyByWitness(Replica& replica, const Grant& grant, SealRound& round,
                                    ReplicaId id, WitnessExchange& witness) {
  if (id == replica.GetId() || round.replies.size() < kReplicaCount || witness.report ||
      !grant.required_seals.empty()) {
    co_return;
  }
  if (!HasUnfetchableRecord(MergeReplies(round.replies, replica.GetSealedEpoch()), round.replies)) {
    // The writers may not answer, so the other attempts use all three replies.
    if (replica.GetDamagedRecoveryCount() % (kMaxFailedAttempts + 1) != kMaxFailedAttempts)
      co_return;
    replica.CountDamagedRecovery();
  }
  CLEAT_COVER("merge_replaced_damaged_reply_by_witness");
  round.replies.erase(std::ranges::find(round.replies, id, &SealReply::replica_id));
  co_await WaitForWitness(replica, grant, round, witness);
}

uint64_t CountMissingRecords(const MergedLog& log, const LogSummary& summary) {
  const StartPlan plan = PlanStart(log, summary, /*image_valid_at=*/0);
  if (plan.needs_copy) return kMaxSeq;
  uint64_t record_count = 0;
  for (const LogRun& run : plan.missing) {
    if (run.epoch != log.epoch) record_count += run.last_seq - run.first_seq + 1;
  }
  return record_count;
}

// Whether it could be the primary of `log` at once, beside a partial backup.
bool IsCurrentMember(const SealReply& reply, const MergedLog& log) {
  return reply.flags.is_partial == 0 &&
         CountMissingRecords(log, reply.log) <= kMaxRecordsPastPrefix;
}

// Returns the last primary of the log that `replies` would merge, if it has stalled, or null.
const SealReply* FindStalledPrimary(const std::vector<SealReply>& replies) {
  const Epoch merged_epoch = std::ranges::max(
      replies | std::views::transform([](const auto& reply) { return reply.log.started_epoch; }));
  const auto stalled = std::ranges::find_if(replies, [merged_epoch](const SealReply& reply) {
    return reply.flags.has_stalled_as_primary != 0 && reply.log.started_epoch == merged_epoch;
  });
  return stalled == replies.end() ? nullptr : &*stalled;
}

// The records that the last primary could not replicate would probably be as slow to fetch. The
// other two can serve without those, unless they have damage or would first need a long transfer.
Task<> ExcludeStalledPrimary(const Replica& replica, const Grant& grant, SealRound& round) {
  if (FindStalledPrimary(round.replies) == nullptr || !grant.required_seals.empty()) co_return;
  if (!co_await WaitForAllReplies(replica.GetContext().runtime.clock, round)) co_return;
  const SealReply* stalled = FindStalledPrimary(round.replies);
  if (stalled == nullptr || std::ranges::any_of(round.replies, &SealReply::has_damaged_image)) {
    co_return;
  }
  std::vector<SealReply> others = round.replies;
  others.erase(others.begin() + (stalled - round.replies.data()));
  const MergedLog log = MergeReplies(others, replica.GetSealedEpoch());
  if (std::ranges::any_of(others, [](const auto& reply) { return reply.flags.is_partial != 0; }) &&
      std::ranges::none_of(others,
                           [&](const auto& reply) { return IsCurrentMember(reply, log); })) {
    co_return;
  }
  CLEAT_COVER("merge_excluded_stalled_primary");
  ExcludeReply(grant, round, stalled->replica_id);
}

Task<Result<std::vector<SealReply>>> SealQuorum(Replica& replica, Epoch epoch, const Grant& grant,
                                                LogSync& sync, WitnessExchange& witness) {
  // First, so that this process cannot be the primary of a lower epoch after a restart.
  CLEAT_CO_RETURN_IF_ERROR(co_await replica.Seal(epoch));
  sync.RecordStep();
  const LogRuns dispensable_records = co_await replica.ListDispensableRecords();
  SealRound round{witness.changed};
  TaskGroup calls;
  for (const Member& member : grant.members) {
    if (member.replica_id == replica.GetId()) {
      round.replies.push_back({nullptr,
                               member.replica_id,
                               replica.SummarizeLog(),
                               replica.HasDamagedImage(),
                               nullptr,
                               replica.GetLogTrust(),
                               {replica.GetState().IsPartial()},
                               dispensable_records,
                               replica.CountUnservedEpochs(),
                               replica.GetImagePrefix()});
    } else {
      calls.Add(SealMember(replica.GetContext(), {replica.GetChunk(), member.replica_id, epoch},
                           member, round));
    }
  }
  while (!HasEnoughReplies(round, grant) && round.failure.ok()) co_await round.changed.Wait();
  if (IsWitnessAwaited(round, grant)) {
    CLEAT_COVER("merge_waited_for_witness");
    sync.RecordStep();
    co_await WaitForWitness(replica, grant, round, witness);
  }
  const auto damaged_id = SelectDamagedReplica(replica.GetContext().runtime, round, epoch);
  if (round.failure.ok() && damaged_id) {
    co_await ExcludeDamagedReplica(replica, grant, round, *damaged_id);
    co_await ReplaceDamagedReplyByWitness(replica, grant, round, *damaged_id, witness);
  } else if (round.failure.ok()) {
    co_await ExcludeStalledPrimary(replica, grant, round);
  }
  CLEAT_CO_RETURN_IF_ERROR(round.failure);
  co_return std::move(round.replies);
}

// M5. Removes the forks of the replicas that have started the merged log or left the chunk. If the
// merge `is_witnessed`, adds one for each replica that has not replied.
void UpdateForks(MergedLog& log, const std::vector<SealReply>& replies, const Grant& grant,
                 bool is_witnessed) {
  const HistoryForks earlier_forks = std::exchange(log.forks, {});
  std::set<ReplicaId> ids;
  for (const auto* members : {&grant.members, &grant.next_members, &grant.learners}) {
    for (const Member& member : *members) ids.insert(member.replica_id);
  }
  for (const ReplicaId id : ids) {
    const auto reply = std::ranges::find(replies, id, &SealReply::replica_id);
    if (reply != replies.end() && reply->log.started_epoch == log.merged_epoch) continue;
    for (const HistoryFork& fork : earlier_forks) {
      if (fork.replica_id == id) AddFork(log.forks, fork);
    }
    if (is_witnessed && reply == replies.end()) AddFork(log.forks, MakeFork(log, id));
  }
}

// The remote replicas that hold the merged epoch's log, highest checkpoint first.
std::vector<SyncSource> ListSources(std::vector<SealReply> replies, const MergedLog& log) {
  std::ranges::sort(replies, std::greater(),
                    [](const SealReply& reply) { return reply.log.checkpoint_seq; });
  std::vector<SyncSource> sources;
  for (const SealReply& reply : replies) {
    if (reply.lanes && (reply.log.started_epoch == log.merged_epoch ||
                        CLEAT_MUTATION("merge_without_epoch_filter"))) {
      sources.push_back(
          {reply.lanes->GetChannel(Lane::kRepair), reply.replica_id, reply.support_expiry});
    }
  }
  return sources;
}

bool HasOnlyEmptyPeers(const std::vector<SealReply>& replies) {
  return std::ranges::all_of(
      replies, [](const SealReply& reply) { return !reply.lanes || reply.log.started_epoch == 0; });
}

// Declares the present image to be that of `checkpoint`.
Task<Status> RelabelImage(Replica& replica, Checkpoint checkpoint) {
  CLEAT_CO_RETURN_IF_ERROR(co_await replica.ChangeImage(
      [&](BlockTransfer& transfer) { return transfer.BeginCopy(checkpoint); }));
  co_return co_await replica.ChangeImage(&BlockTransfer::FinishCopy);
}

// F3. The records through the floor are lost with the other two members. Those above it are kept.
Task<Status> AbandonFloor(Replica& replica) {
  CLEAT_COVER("forced_recovery_abandoned_floor");
  spdlog::warn("chunk {}: the last replica was partial, so it lacks writes between seq {} and {}",
               replica.GetChunk(), replica.GetState().checkpoint_seq, replica.GetState().floor.seq);
  CLEAT_CO_RETURN_IF_ERROR(co_await replica.ChangeImage(&BlockTransfer::AbortCopy));
  CLEAT_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                            co_await replica.GetCheckpointer().CheckpointNow());
  if (!replica.GetState().IsPartial()) co_return Status();
  checkpoint.seq = replica.GetState().floor.seq;
  co_return co_await RelabelImage(replica, std::move(checkpoint));
}

// F3. Changes are found by their seq (C3, Y7), so no new record may reuse one through the result.
Seq GetLastCopiedSeq(const ReplicaState& state) {
  return std::max({state.image_valid_at, state.copied_seq, state.last_cut_seq});
}

// F3. Applies all of `log` to the image and moves the checkpoint above the copied blocks, so that
// the new members copy this image and never replay a log that does not explain it.
Task<Result<MergedLog>> AdoptImage(Replica& replica, MergedLog log, LogSync& sync) {
  CLEAT_COVER("forced_recovery_adopted_image");
  spdlog::warn(
      "chunk {}: the last replica was copying blocks, so lost writes may be partly present",
      replica.GetChunk());
  CLEAT_CO_RETURN_IF_ERROR(co_await sync.StartEpoch(log, {.ignores_image_valid_at = true}));
  replica.RaiseStableSeq(log.last_seq);
  CLEAT_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                            co_await replica.GetCheckpointer().CheckpointNow());
  if (checkpoint.seq < log.last_seq) {
    co_return Status(StatusCode::kUnavailable, "checkpoint {} has not reached seq {}",
                     checkpoint.seq, log.last_seq);
  }
  if (checkpoint.seq < GetLastCopiedSeq(replica.GetState())) {
    checkpoint.seq = GetLastCopiedSeq(replica.GetState());
    CLEAT_CO_RETURN_IF_ERROR(co_await RelabelImage(replica, checkpoint));
  }
  co_return MergedLog{.epoch = log.epoch,
                      .merged_epoch = log.merged_epoch,
                      .checkpoint_seq = checkpoint.seq,
                      .last_seq = checkpoint.seq,
                      .stable_epoch = log.epoch};
}

// P5. Both other members hold the log through a floor, even if they have not started the merged
// epoch. Their later records may be void.
std::vector<SyncSource> ListFloorHolder(const std::vector<SealReply>& replies, const MergedLog& log,
                                        Floor floor) {
  for (const SealReply& reply : replies) {
    const auto excludes_image = [&](const HistoryFork& fork) {
      return fork.replica_id == reply.replica_id &&
             fork.Excludes({reply.log.checkpoint_seq, reply.log.stable_epoch});
    };
    if (reply.lanes && reply.log.started_epoch >= floor.epoch &&
        std::ranges::none_of(log.forks, excludes_image)) {
      return {{reply.lanes->GetChannel(Lane::kRepair), reply.replica_id, reply.support_expiry}};
    }
  }
  return {};
}

bool NeedsCopy(const Replica& replica, const MergedLog& log) {
  const ReplicaState& state = replica.GetState();
  return state.IsPartial() ||
         PlanStart(log, replica.SummarizeLog(), state.image_valid_at).needs_copy;
}

// P5. Whether another member of the merge lacks less than half of the records that this one does.
bool HasBetterCandidate(const Replica& replica, const std::vector<SealReply>& replies,
                        const MergedLog& log) {
  const uint64_t missing_count = CountMissingRecords(log, replica.SummarizeLog());
  return std::ranges::any_of(replies, [&](const SealReply& reply) {
    return reply.lanes && 2 * CountMissingRecords(log, reply.log) < missing_count;
  });
}

bool HasAbsentRecords(Replica& replica, const MergedLog& log) {
  const StartPlan plan = PlanStart(log, replica.SummarizeLog(), replica.GetState().image_valid_at);
  return !ListAbsentRecords(replica.GetRecordLog(), plan.missing).empty();
}

// Returns a member that could serve at once, with the local replica as a partial backup, or null.
const SealReply* FindCurrentMember(const std::vector<SealReply>& replies, const MergedLog& log) {
  const auto reply = std::ranges::find_if(
      replies, [&](const SealReply& other) { return other.lanes && IsCurrentMember(other, log); });
  return reply == replies.end() ? nullptr : &*reply;
}

Task<> WaitForLeaseRenewal(ShardContext& context, const SealReply& member) {
  for (int64_t expiry_ns = INT64_MAX;; co_await Sleep(context.runtime.clock, kLateReplyTime)) {
    const auto lease = co_await context.rpc.Call(member.lanes->GetChannel(Lane::kForeground),
                                                 kGetLeaseStatus, {}, kQueuedCallTimeout);
    if (lease.ok() && std::exchange(expiry_ns, lease->body.expiry_ns) < lease->body.expiry_ns)
      break;
  }
}

// P5. Completes when the local replica should give way to a member that lags less. Nothing is
// returned if it should not. The delay doubles, so a copy ends even if no other member is granted.
std::optional<Task<>> StartDeclineTimer(Replica& replica, const std::vector<SealReply>& replies,
                                        const MergedLog& log) {
  if (!NeedsCopy(replica, log) && !HasBetterCandidate(replica, replies, log)) return std::nullopt;
  const SealReply* member = FindCurrentMember(replies, log);
  const int decline_count = replica.GetDeclinedGrantCount();
  if (member == nullptr && decline_count > 0) return std::nullopt;
  return [](ShardContext& context, const SealReply* candidate, int count) -> Task<> {
    const Duration delay =
        count == 0 ? kMaxPrimaryFetchTime : kStallTimeout / 2 * (1 << std::min(count, 20));
    co_await Sleep(context.runtime.clock, kLateReplyTime);  // Most recoveries have ended by then.
    const Task<> renewal = candidate ? WaitForLeaseRenewal(context, *candidate) : Task<>();
    co_await Sleep(context.runtime.clock, delay - kLateReplyTime);
    if (count > 0) co_await renewal;
  }(replica.GetContext(), member, decline_count);
}

// Returns whether `timer` has completed before `start`.
Task<bool> WaitForTimer(Clock& clock, const Task<>& timer, const Task<Status>& start) {
  while (!timer.IsDone()) {
    if (co_await WaitWithTimeout(clock, start, kRequestTickInterval)) co_return false;
  }
  co_return !start.IsDone();
}

// An earlier merge of `epoch` may have staged no-ops through `staged_seq`. The start makes those
// live, so the log must include them.
Task<Result<MergedLog>> MergeAndStartLog(Replica& replica, Epoch epoch, Grant grant, LogSync& sync,
                                         WitnessExchange& witness, Seq staged_seq) {
  // F2. Otherwise a metadata restore could merge the forked log with those of the old members.
  while (grant.is_forced_recovery && !replica.CanVote()) {
    co_await Sleep(replica.GetContext().runtime.clock, kRecoveryRetryDelay);
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<SealReply> replies,
                            co_await SealQuorum(replica, epoch, grant, sync, witness));
  CLEAT_CHECK(replies.size() >= kQuorumSize || CLEAT_MUTATION("one_seal"));  // R1
  sync.RecordStep();
  MergedLog log = MergeReplies(replies, epoch);
  if (log.merged_epoch >= epoch) {
    co_return Status(StatusCode::kStaleEpoch, "epoch {} has already been started", epoch);
  }
  UpdateForks(log, replies, grant, /*is_witnessed=*/witness.report.has_value());
  CLEAT_CO_RETURN_IF_ERROR(replica.CheckHistory(log));
  // A forced recovery, in this epoch or in one that the replica has missed, reuses seq values.
  // A new member may run an earlier release.
  if (!grant.required_seals.empty() || !grant.next_members.empty() ||
      replica.GetState().started_epoch != log.merged_epoch) {
    replica.ForgetCompletePrefix();
  }
  if (grant.is_forced_recovery && HasOnlyEmptyPeers(replies)) {
    const ReplicaState& state = replica.GetState();
    if (state.IsPartial()) CLEAT_CO_RETURN_IF_ERROR(co_await AbandonFloor(replica));
    // The image holds copied blocks whose records no member may have any more.
    if (GetLastCopiedSeq(state) > state.checkpoint_seq) {
      co_return co_await AdoptImage(replica, std::move(log), sync);
    }
  }
  WriteRepetition repetition(replica, sync, witness, grant.min_writer_epoch);
  repetition.SkipUnwitnessedSeqs(log);
  if (staged_seq > log.last_seq) AppendNoops(log, staged_seq - log.last_seq);
  const bool may_decline = grant.required_seals.empty();
  if (may_decline && replica.GetDeclinedGrantCount() == 0 && NeedsCopy(replica, log)) {
    CLEAT_COVER("lagging_replica_declined_grant");
    replica.CountDeclinedGrant();
    co_return Status(StatusCode::kUnavailable, "the local replica needs a block copy");
  }

  std::vector<SyncSource> sources = ListSources(replies, log);
  if (sources.empty() && replica.GetState().IsPartial()) {
    CLEAT_COVER("partial_primary_copied_from_older_log");
    sources = ListFloorHolder(replies, log, replica.GetState().floor);
    // A resumed copy would make that source checkpoint its own records through the copy's target.
    CLEAT_CO_RETURN_IF_ERROR(co_await replica.ChangeImage(&BlockTransfer::AbortCopy));
  }
  sync.SetSources(sources);
  sync.SetUrgent(true);
  co_await sync.RepairRecords();
  // The merge does not show the sizes of the records, so only the attempt shows what they cost.
  const std::optional<Task<>> decline_timer =
      may_decline ? StartDeclineTimer(replica, replies, log) : std::nullopt;
  Clock& clock = replica.GetContext().runtime.clock;
  replica.RecordStartAsPrimary(log);
  while (true) {
    const Task<Status> start = repetition.StartEpoch(log);
    if (decline_timer && co_await WaitForTimer(clock, *decline_timer, start) &&
        (NeedsCopy(replica, log) || HasAbsentRecords(replica, log))) {
      CLEAT_COVER("fetching_replica_declined_grant");
      replica.CountDeclinedGrant();
      co_return Status(StatusCode::kUnavailable, "another member lacks fewer records");
    }
    const Status status = co_await start;
    if (witness.lacks_records && witness.report) {
      witness.report.reset();
      co_return co_await MergeAndStartLog(replica, epoch, std::move(grant), sync, witness,
                                          log.last_seq);
    }
    if (status.ok()) {
      // Followers have no other source, and the local checkpoint may be below the merged one.
      log.records = UniteRuns(
          log.records, ClipRuns(replica.GetRecordLog().ListRecords(), 1, log.checkpoint_seq));
      co_return log;
    }
    if (status.code() == StatusCode::kCorruptData) {
      // The next epoch may fail in the same way, and each costs a transaction.
      const Duration delay = kRecoveryRetryDelay * replica.GetDamagedRecoveryCount();
      replica.CountDamagedRecovery();
      co_await Sleep(replica.GetContext().runtime.clock, std::min(delay, kStallTimeout / 2));
    }
    if (status.code() == StatusCode::kStaleEpoch || status.code() == StatusCode::kIoError ||
        status.code() == StatusCode::kCorruptData) {
      co_return status;
    }
    // The stall timeout grows for slow sources, and would hold the epoch long after a death.
    const Instant now = replica.GetContext().Now();
    if (std::ranges::any_of(sources,
                            [now](const auto& source) { return !source.IsReachable(now); })) {
      CLEAT_COVER("recovery_lost_its_source");
      co_return Status(StatusCode::kUnavailable, "a source has stopped answering: {}", status);
    }
    CLEAT_COVER("recovery_retried_sync");
    spdlog::debug("chunk {}: recovery in epoch {} failed: {}", replica.GetChunk(), epoch, status);
    co_await Sleep(replica.GetContext().runtime.clock, kRecoveryRetryDelay);
  }
}

}  // namespace

Task<Result<MergedLog>> RecoverLog(Replica& replica, Epoch epoch, Grant grant, LogSync& sync,
                                   WitnessExchange& witness) {
  return MergeAndStartLog(replica, epoch, std::move(grant), sync, witness, /*staged_seq=*/0);
}

}  // namespace cleat
