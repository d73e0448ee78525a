#include "chunkserver/scrub/verifier.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/verify_findings.h"

namespace cleat {
namespace {

bool HasIntactDifference(const Digests& digests) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const RangeDigest& next = digests[(index + 1) % kReplicaCount];
    if (!digests[index].IsDamaged() && !next.IsDamaged() && !AreEqual(digests[index], next))
      return true;
  }
  return false;
}

}  // namespace

std::array<ByteRange, 2> BisectBlocks(ByteRange range) {
  const uint64_t middle = range.offset + AlignUp(range.length / 2, kBlockBytes);
  return {ByteRange::FromBounds(range.offset, middle), ByteRange::FromBounds(middle, range.end())};
}

bool AreEqual(const RangeDigest& first, const RangeDigest& second) {
  return !first.IsDamaged() && !second.IsDamaged() && first.range == second.range &&
         first.digest == second.digest;
}

bool ConfirmEachOther(const RangeDigest& first, const RangeDigest& second) {
  return AreEqual(first, second) && first.origins.IsIndependentOf(second.origins);
}

std::optional<size_t> FindOutlier(const Digests& digests) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const RangeDigest& next = digests[(index + 1) % kReplicaCount];
    if (!AreEqual(digests[index], next) &&
        ConfirmEachOther(next, digests[(index + 2) % kReplicaCount]))
      return index;
  }
  return std::nullopt;
}

Task<Result<Verifier::Step>> Verifier::VerifyStep(uint64_t offset, uint64_t max_read_bytes) {
  const SnapshotReader& reader = replica_.GetStored().GetSnapshotReader();
  const SnapshotId last_listed_id = reader.GetLastListedId();
  ByteRange range = ByteRange::FromBounds(offset, kChunkBytes);
  Step step;
  if (std::vector<SnapshotSelector> snapshots = members_.ListSnapshots(); snapshots.empty()) {
    CLEAT_CO_ASSIGN_OR_RETURN(step, co_await CompareRange({}, range, max_read_bytes));
  } else {
    range = reader.ClipToDataBytes(range, max_read_bytes);
    CLEAT_CO_ASSIGN_OR_RETURN(step, co_await CompareLayers(snapshots, range, max_read_bytes));
  }
  // V6. A snapshot that was not listed may keep an outdated block that is overwritten by now.
  const bool is_equal =
      !step.may_have_difference && last_listed_id >= members_.GetLatestSnapshotId();
  co_await members_.MarkScrubbed(ByteRange::FromBounds(offset, step.next_offset), is_equal);
  co_return step;
}

Task<Result<Verifier::Step>> Verifier::CompareLayers(std::vector<SnapshotSelector> snapshots,
                                                     ByteRange range, uint64_t max_read_bytes) {
  snapshots.emplace_back();  // Last, as release 0.3.0 takes that digest for the end of the step.
  Step step{.next_offset = range.end()};
  for (SnapshotSelector snapshot : snapshots) {
    // A later layer has its own copy of each hole, which is not among its changes.
    if (!step.findings.empty()) snapshot.base_id = 0;
    for (ByteRange rest = range; !rest.empty();) {
      const Result<Step> part = co_await CompareRange(snapshot, rest, max_read_bytes);
      if (members_.IsDeleted(snapshot)) {
        step.may_have_difference = true;  // Later digests cover only the changes since it.
        break;
      }
      CLEAT_CO_RETURN_IF_ERROR(part);
      std::ranges::copy(part->findings, std::back_inserter(step.findings));
      step.read_bytes += part->read_bytes;
      step.may_have_difference |= part->may_have_difference;
      rest = ByteRange::FromBounds(part->next_offset, rest.end());
    }
  }
  co_return step;
}

Task<Result<Verifier::Step>> Verifier::CompareRange(SnapshotSelector snapshot, ByteRange range,
                                                    uint64_t max_read_bytes) {
  const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
  Semaphore::Permit hold = co_await members_.HoldCheckpoints(snapshot);
  // A write that reads do not see yet could hide an outdated block.
  if (replica_.GetStored().GetHints().IsUnverified()) members_.LowerCheckpointLimitToStableSeq();
  CLEAT_CO_ASSIGN_OR_RETURN(const Digests digests, co_await ComputeDigests(range, max_read_bytes));
  range = digests[0].range;
  // A snapshot's digest is zero if nothing has changed.
  const bool is_unchanged = snapshot.id != 0 && digests[0].digest == 0;
  Step step{.next_offset = range.end(), .read_bytes = is_unchanged ? kBlockBytes : max_read_bytes};
  const bool has_origins = std::ranges::any_of(
      digests, [](const RangeDigest& digest) { return !digest.origins.IsEmpty(); });
  step.findings = co_await RepairDamage(digests);
  hold.reset();
  const bool has_damage = !step.findings.empty();
  Difference difference = Difference::kNone;
  const bool has_difference = !has_damage && HasIntactDifference(digests);
  // Digests with damage or with a base do not cover every block.
  if (has_difference || (has_origins && (has_damage || snapshot.base_id != 0))) {
    step.read_bytes = max_read_bytes;
    const Result<Difference> outcome = co_await RepairDifferences(snapshot.id, range);
    // Without a known difference, a failure is only that of the step.
    if (!has_difference || members_.IsDeleted(snapshot)) CLEAT_CO_RETURN_IF_ERROR(outcome);
    difference = outcome.ok() ? *outcome : Difference::kUnrepaired;
  }
  step.may_have_difference = difference == Difference::kUnrepaired;
  if (difference != Difference::kNone) {
    // Valid checksums over different contents: a disk has lost or misdirected a write.
    CLEAT_COVER("replicas_differ");
    const uint64_t offset = replica_.GetChunk().index * kChunkBytes + range.offset;
    step.findings.push_back(
        fmt::format("the replicas differ in bytes {} to {}; {}", offset, offset + range.length,
                    step.may_have_difference ? "the repair failed" : kRepairedFinding));
  }
  if (!has_damage || step.may_have_difference)
    RecordDifference(snapshot.id, range, step.may_have_difference);
  for (std::string& finding : step.findings) {
    if (snapshot.id != 0) finding.insert(0, MakeSnapshotFindingPrefix(snapshot.id));
    spdlog::error("chunk {}: {}", replica_.GetChunk(), finding);
  }
  co_return step;
}

Task<Result<Verifier::Difference>> Verifier::RepairDifferences(SnapshotId snapshot_id,
                                                               ByteRange range) {
  Difference difference = Difference::kNone;
  for (std::vector<ByteRange> pending{range}; !pending.empty();) {
    const ByteRange rest = pending.back();
    pending.pop_back();
    const Semaphore::Permit hold = co_await members_.HoldCheckpointsOutsideScrub(snapshot_id);
    CLEAT_CO_ASSIGN_OR_RETURN(Digests digests, co_await ComputeDigests(rest, kCopyStepBytes));
    range = digests[0].range;
    if (range != rest) pending.push_back(ByteRange::FromBounds(range.end(), rest.end()));
    const bool has_damage = std::ranges::any_of(digests, &RangeDigest::IsDamaged);
    if (const std::optional<size_t> outlier = FindOutlier(digests); outlier && !has_damage) {
      difference = std::max(difference, Difference::kRepaired);
      if ((co_await blocks_.RepairDifference(*outlier, range)).ok()) {
        CLEAT_CO_ASSIGN_OR_RETURN(digests, co_await ComputeDigests(range, 2 * kCopyStepBytes));
        if (digests[0].range != range)
          pending.push_back(ByteRange::FromBounds(digests[0].range.end(), range.end()));
      }
    } else if (range.length > kBlockBytes && (has_damage || !(AreEqual(digests[0], digests[1]) ||
                                                              AreEqual(digests[1], digests[2]) ||
                                                              AreEqual(digests[2], digests[0])))) {
      // Each replica may be the outlier in another block.
      std::ranges::reverse_copy(BisectBlocks(range), std::back_inserter(pending));
      continue;
    }
    if (HasIntactDifference(digests)) difference = Difference::kUnrepaired;
  }
  co_return difference;
}

Task<std::vector<std::string>> Verifier::RepairDamage(const Digests& digests) {
  std::map<std::string, RangeSet> ranges_by_outcome;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (digests[index].corrupt_ranges.empty()) continue;
    const BlockRepairer::Repair repair = co_await blocks_.RepairBlocks(index, digests[index]);
    const auto add_ranges = [&](const std::vector<ByteRange>& ranges, const RangeSet& excluded,
                                const std::string& outcome) {
      RangeSet set;
      for (const ByteRange range : ranges) set.Insert(range);
      for (const ByteRange range : excluded.GetRanges()) set.Erase(range);
      for (const ByteRange range : set.GetRanges()) ranges_by_outcome[outcome].Insert(range);
    };
    add_ranges(digests[index].corrupt_ranges, repair.remaining, std::string(kRepairedFinding));
    add_ranges(repair.remaining.GetRanges(), repair.without_source,
               fmt::format("the repair of {} failed, but another replica has a good copy",
                           members_.DescribeReplica(index)));
    add_ranges(repair.without_source.GetRanges(), {},
               LacksSource(repair.status)
                   ? "the repair failed, as no replica has a good copy"
                   : "the repair failed, and no good copy has been found yet");
  }
  std::vector<std::string> findings;
  for (const auto& [outcome, ranges] : ranges_by_outcome) {
    for (const ByteRange range : ranges.GetRanges()) {
      findings.push_back(
          fmt::format("a range of {} bytes is damaged at offset {}; {}", range.length,
                      replica_.GetChunk().index * kChunkBytes + range.offset, outcome));
    }
  }
  co_return findings;
}

Task<> Verifier::RunScrubs() {
  ShardContext& context = replica_.GetContext();
  const Duration interval = context.options.scrub_interval;
  const Duration retry_delay =
      std::clamp<Duration>(interval / 32, kSharedRetryDelay, 10 * kScrubRetryDelay);
  // The followers need a moment to be in sync.
  Duration min_delay = std::min(retry_delay, kStallTimeout);
  while (true) {
    co_await Sleep(context.runtime.clock, std::max(replica_.GetScrubDelay(), min_delay));
    min_delay = retry_delay;
    if (replica_.GetScrubDelay() > 0s || !members_.IsAvailable(1) || !members_.IsAvailable(2))
      continue;
    for (uint64_t offset = replica_.GetScrubOffset(); !(co_await ScrubOnce(offset)).ok();) {
      do {
        co_await Sleep(context.runtime.clock, retry_delay);
      } while (!members_.IsAvailable(1) || !members_.IsAvailable(2));
    }
  }
}

bool Verifier::CanVerifyImage() const {
  return replica_.GetStored().GetHints().IsUnverified() && members_.IsAvailable(1) &&
         members_.IsAvailable(2);
}

bool Verifier::HasUncomparedCopy() const {
  return CanVerifyImage() &&
         compared_export_count_ != replica_.GetStored().GetBlockTransfer().CountUnverifiedExports();
}

Task<> Verifier::RunCopyComparisons() {
  ShardContext& context = replica_.GetContext();
  while (replica_.GetStored().GetHints().IsUnverified()) {
    co_await Sleep(context.runtime.clock, kSharedRetryDelay);
    const bool delays_learner =
        members_.HasLearner() && CanVerifyImage() && !HasUnrepairedDifference();
    if (!HasUncomparedCopy() && !delays_learner) continue;
    const uint64_t count = replica_.GetStored().GetBlockTransfer().CountUnverifiedExports();
    if (!(co_await CompareCopies()).ok()) continue;
    compared_export_count_ = count;
    context.events.on_report_changed();
  }
}

Task<Status> Verifier::CompareCopies() {
  Semaphore::Permit hold = co_await members_.HoldCheckpointsOutsideScrub(0);
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Digests last,
      co_await ComputeDigests({kChunkBytes - kBlockBytes, kBlockBytes}, kScrubStepBytes));
  hold.reset();
  bool are_independent = true;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    are_independent &=
        last[index].origins.IsIndependentOf(last[(index + 1) % kReplicaCount].origins);
  }
  if (are_independent && !members_.HasLearner()) co_return Status();
  for (uint64_t offset = replica_.GetScrubOffset(); offset < kChunkBytes;) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Step step, co_await VerifyStep(offset, kCopyStepBytes));
    offset = step.next_offset;
    co_await replica_.GetContext().copy_rate.Consume(step.read_bytes);
  }
  if (!replica_.GetStored().GetHints().IsUnverified() || HasUnrepairedDifference())
    co_return Status();
  co_return Status(StatusCode::kUnavailable, "the snapshots changed during the comparison");
}

Task<Status> Verifier::ScrubOnce(uint64_t& offset) {
  ShardContext& context = replica_.GetContext();
  const Semaphore::Permit permit = co_await context.scrubs.Acquire();
  while (offset < kChunkBytes) {
    const Result<Step> step = co_await VerifyStep(offset, kScrubStepBytes);
    // The next attempt resumes here. Meanwhile other chunks get the permit.
    CLEAT_CO_RETURN_IF_ERROR(step);
    offset = step->next_offset;
    if (offset < kChunkBytes) co_await context.scrub_rate.Consume(step->read_bytes);
  }
  CLEAT_COVER("scrub_finished");
  ++context.metrics.scrub_count;
  co_return Status();
}

Task<Result<Digests>> Verifier::ComputeDigests(ByteRange range, uint64_t max_read_bytes) {
  // Replicas allocate space differently, so their steps may end at different offsets.
  while (true) {
    std::array<Task<Result<RangeDigest>>, kReplicaCount> calls;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      calls[index] = members_.ComputeDigest(index, range, max_read_bytes);
    }
    Digests digests;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      CLEAT_CO_ASSIGN_OR_RETURN(digests[index], co_await calls[index]);
    }
    const auto [shortest, longest] = std::ranges::minmax_element(
        digests, {}, [](const RangeDigest& digest) { return digest.range.length; });
    if (shortest->range == longest->range) co_return digests;
    range = shortest->range;
    max_read_bytes *= 2;
  }
}

void Verifier::RecordDifference(SnapshotId snapshot_id, ByteRange range, bool is_unrepaired) {
  if (is_unrepaired) {
    difference_offset_ = range.offset;
    difference_snapshot_id_ = snapshot_id;
  } else if (difference_offset_ && range.Overlaps({*difference_offset_, 1}) &&
             (snapshot_id == difference_snapshot_id_ ||
              members_.IsDeleted({difference_snapshot_id_}))) {
    difference_offset_.reset();
  } else {
    return;
  }
  replica_.GetContext().events.on_report_changed();
}

}  // namespace cleat
