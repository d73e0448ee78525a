#include "chunkserver/scrub/verifier.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"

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
  Step step{.next_offset = range.end(), .is_repaired = true};
  for (const SnapshotSelector snapshot : snapshots) {
    for (ByteRange rest = range; !rest.empty();) {
      const Result<Step> part = co_await CompareRange(snapshot, rest, max_read_bytes);
      if (members_.IsDeleted(snapshot)) break;
      CLEAT_CO_RETURN_IF_ERROR(part);
      if (step.finding.ok()) step.finding = part->finding;
      step.is_repaired &= part->is_repaired;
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
  Status repair;
  std::array<uint64_t, kReplicaCount> values{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const RangeDigest& digest = digests[index];
    values[index] = digest.digest;
    if (digest.corrupt_ranges.empty()) continue;
    step.finding = Status(StatusCode::kCorruptData, "a replica of chunk {} is damaged at offset {}",
                          replica_.GetChunk(), digest.corrupt_ranges.front().offset);
    if (const Status status = co_await blocks_.RepairBlocks(index, digest); !status.ok())
      repair = status;
  }
  if (step.finding.ok()) {
    if (std::ranges::count(values, values[0]) != kReplicaCount) {
      // Valid checksums over different contents: a disk has lost or misdirected a write.
      CLEAT_COVER("replicas_differ");
      step.finding =
          Status(StatusCode::kCorruptData, "replicas of chunk {} differ in bytes {} to {}",
                 replica_.GetChunk(), range.offset, range.end());
      const std::optional<size_t> outlier = FindOutlier(values);
      repair = step.finding;
      if (outlier && snapshot.id == 0) repair = co_await blocks_.RepairDifference(*outlier, range);
    }
    RecordDifference(snapshot.id, range, /*is_unrepaired=*/!repair.ok());
  }
  if (!step.finding.ok() && snapshot.id != 0) {
    step.finding = step.finding.WithContext(fmt::format("snapshot {}", snapshot.id));
  }
  if (!step.finding.ok()) spdlog::error("{}; repair: {}", step.finding, repair);
  step.is_repaired = repair.ok();
  co_return step;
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
