#include "chunkserver/scrub/verifier.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "rpc/verify_findings.h"

namespace cleat {
namespace {

// Returns the replica that differs from the other two, if exactly one does.
std::optional<size_t> FindOutlier(std::span<const uint64_t, kReplicaCount> digests) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const uint64_t next = digests[(index + 1) % kReplicaCount];
    if (digests[index] != next && next == digests[(index + 2) % kReplicaCount]) return index;
  }
  return std::nullopt;
}

}  // namespace

Task<Result<Verifier::Step>> Verifier::VerifyStep(uint64_t offset, uint64_t max_read_bytes) {
  ByteRange range = ByteRange::FromBounds(offset, kChunkBytes);
  std::vector<SnapshotSelector> snapshots = members_.ListSnapshots();
  if (snapshots.empty()) co_return co_await CompareRange({}, range, max_read_bytes);
  range = replica_.GetStored().GetSnapshotReader().ClipToDataBytes(range, max_read_bytes);
  snapshots.emplace_back();  // The present contents are last, as their digest records the progress.
  Step step{.next_offset = range.end()};
  for (const SnapshotSelector snapshot : snapshots) {
    for (ByteRange rest = range; !rest.empty();) {
      const Result<Step> part = co_await CompareRange(snapshot, rest, max_read_bytes);
      if (members_.IsDeleted(snapshot)) break;
      CLEAT_CO_RETURN_IF_ERROR(part);
      std::ranges::copy(part->findings, std::back_inserter(step.findings));
      step.read_bytes += part->read_bytes;
      rest = ByteRange::FromBounds(part->next_offset, rest.end());
    }
  }
  co_return step;
}

Task<Result<Verifier::Step>> Verifier::CompareRange(SnapshotSelector snapshot, ByteRange range,
                                                    uint64_t max_read_bytes) {
  const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
  const Semaphore::Permit hold = co_await members_.HoldCheckpoints(snapshot);
  CLEAT_CO_ASSIGN_OR_RETURN(const Digests digests, co_await ComputeDigests(range, max_read_bytes));
  range = digests[0].range;
  // A snapshot's digest is zero if nothing has changed.
  const bool is_unchanged = snapshot.id != 0 && digests[0].digest == 0;
  Step step{.next_offset = range.end(), .read_bytes = is_unchanged ? kBlockBytes : max_read_bytes};
  step.findings = co_await RepairDamage(digests);
  if (step.findings.empty()) {
    std::array<uint64_t, kReplicaCount> values{};
    std::ranges::transform(digests, values.begin(), &RangeDigest::digest);
    bool is_unrepaired = std::ranges::count(values, values[0]) != kReplicaCount;
    if (is_unrepaired) {
      // Valid checksums over different contents: a disk has lost or misdirected a write.
      CLEAT_COVER("replicas_differ");
      if (const std::optional<size_t> outlier = FindOutlier(values); outlier && snapshot.id == 0) {
        is_unrepaired = !(co_await blocks_.RepairDifference(*outlier, range)).ok();
      }
      const uint64_t offset = replica_.GetChunk().index * kChunkBytes + range.offset;
      step.findings.push_back(fmt::format("the replicas differ in bytes {} to {}; {}", offset,
                                          offset + range.length,
                                          is_unrepaired ? "the repair failed" : kRepairedFinding));
    }
    RecordDifference(snapshot.id, range, is_unrepaired);
  }
  for (std::string& finding : step.findings) {
    if (snapshot.id != 0) finding.insert(0, MakeSnapshotFindingPrefix(snapshot.id));
    spdlog::error("chunk {}: {}", replica_.GetChunk(), finding);
  }
  co_return step;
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

Task<Result<Verifier::Digests>> Verifier::ComputeDigests(ByteRange range, uint64_t max_read_bytes) {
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
