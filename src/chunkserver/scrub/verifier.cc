#include "chunkserver/scrub/verifier.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {
namespace {

// Returns the replica that differs from the other two, if exactly one does.
std::optional<size_t> FindOutlier(std::span<const RangeDigest, kReplicaCount> digests) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const uint64_t next = digests[(index + 1) % kReplicaCount].digest;
    if (digests[index].digest != next && next == digests[(index + 2) % kReplicaCount].digest) {
      return index;
    }
  }
  return std::nullopt;
}

// Checkpoints are held during the call, so waiting out its timeout could fill the logs.
template <typename Body>
Response<Body> AwaitWhileResponsive(Clock& clock, const FollowerLink& voter, Response<Body> call) {
  while (!co_await WaitWithTimeout(clock, call, kMaxProbeInterval)) {
    if (voter.IsResponsive(clock.Now())) continue;
    co_return Status(StatusCode::kUnavailable, "the replica at {} does not answer",
                     voter.GetMember().endpoint.address);
  }
  co_return co_await call;
}

}  // namespace

template <typename Request, typename Body>
Response<Body> Verifier::Call(size_t index, Method<Request, Body> method,
                              Response<Body> (*serve)(Replica&, Packet<Request>),
                              Packet<Request> request) {
  if (index == 0) {
    request.body.address = {replica_.GetChunk(), replica_.GetId(), epoch_};
    return serve(replica_, std::move(request));
  }
  const FollowerLink& voter = *group_.GetVoters()[index - 1];
  // A replica that has not started holds an older log, so it is no source of blocks.
  if (!voter.IsInSync() || !voter.IsResponsive(replica_.GetContext().Now())) {
    return MakeCompletedTask<Result<Packet<Body>>>(
        Status(StatusCode::kUnavailable, "the replica of chunk {} at {} is not in sync",
               replica_.GetChunk(), voter.GetMember().endpoint.address));
  }
  request.body.address = voter.GetAddress();
  ShardContext& context = replica_.GetContext();
  return AwaitWhileResponsive(context.runtime.clock, voter,
                              context.rpc.Call(voter.GetChannel(Lane::kRepair), method,
                                               std::move(request), kQueuedCallTimeout));
}

Task<Result<Verifier::Step>> Verifier::VerifyStep(uint64_t offset, uint64_t max_read_bytes) {
  const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
  const Semaphore::Permit hold = co_await HoldCheckpoints();
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Digests digests,
      co_await ComputeDigests(ByteRange::FromBounds(offset, kChunkBytes), max_read_bytes));
  const ByteRange range = digests[0].range;
  Step step{.next_offset = range.end()};
  Status repair;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::vector<ByteRange>& damage = digests[index].corrupt_ranges;
    if (damage.empty()) continue;
    step.finding = Status(StatusCode::kCorruptData, "a replica of chunk {} is damaged at offset {}",
                          replica_.GetChunk(), damage.front().offset);
    if (const Status status = co_await RepairBlocks(index, damage); !status.ok()) repair = status;
  }
  const auto differs = [&](const RangeDigest& other) { return other.digest != digests[0].digest; };
  if (step.finding.ok() && std::ranges::any_of(digests, differs)) {
    // Valid checksums over different contents: a disk has lost or misdirected a write.
    CLEAT_COVER("replicas_differ");
    step.finding = Status(StatusCode::kCorruptData, "replicas of chunk {} differ in bytes {} to {}",
                          replica_.GetChunk(), range.offset, range.end());
    const std::optional<size_t> outlier = FindOutlier(digests);
    repair = outlier ? co_await RepairBlocks(*outlier, {range}) : step.finding;
  }
  if (!step.finding.ok()) spdlog::error("{}; repair: {}", step.finding, repair);
  RecordOutcome(range, repair);
  step.is_repaired = repair.ok();
  co_return step;
}

Task<Status> Verifier::RepairLocal(ByteRange range) {
  const uint64_t end = AlignUp(range.end(), kBlockBytes);
  for (uint64_t offset = AlignDown(range.offset, kBlockBytes); offset < end;) {
    const Semaphore::Permit hold = co_await HoldCheckpoints();
    CLEAT_CO_ASSIGN_OR_RETURN(
        const RangeDigest digest,
        co_await ComputeDigest(0, ByteRange::FromBounds(offset, end), kRepairStepBytes));
    if (!digest.corrupt_ranges.empty()) {
      const Status status = co_await RepairBlocks(0, digest.corrupt_ranges);
      spdlog::error("chunk {} is damaged at offset {}; repair: {}", replica_.GetChunk(),
                    digest.corrupt_ranges.front().offset, status);
      RecordOutcome(digest.corrupt_ranges.front(), status);
      co_return status;
    }
    offset = digest.range.end();
  }
  co_return Status();
}

Task<> Verifier::RunScrubs() {
  ShardContext& context = replica_.GetContext();
  const Duration interval = context.options.scrub_interval;
  // A random phase spreads the work, and keeps the mean rate when primaries move or restart.
  Duration delay(context.runtime.random() % std::max<int64_t>(interval.count(), 1));
  while (true) {
    co_await Sleep(context.runtime.clock, delay);
    const Status status = co_await ScrubOnce();
    delay = status.ok() ? interval : std::min(interval, 10 * kScrubRetryDelay);
  }
}

Task<Status> Verifier::ScrubOnce() {
  ShardContext& context = replica_.GetContext();
  const Semaphore::Permit permit = co_await context.scrubs.Acquire();
  bool has_failed = false;
  for (uint64_t offset = 0; offset < kChunkBytes;) {
    const Result<Step> step = co_await VerifyStep(offset, kScrubStepBytes);
    if (step.ok()) {
      offset = step->next_offset;
      if (offset < kChunkBytes) co_await context.scrub_rate.Consume(kScrubStepBytes);
    } else if (has_failed || offset == 0) {
      co_return step.status();
    } else {
      co_await Sleep(context.runtime.clock, kScrubRetryDelay);
    }
    has_failed = !step.ok();
  }
  CLEAT_COVER("scrub_finished");
  ++context.metrics.scrub_count;
  co_return Status();
}

Task<Semaphore::Permit> Verifier::HoldCheckpoints() {
  Semaphore::Permit lock = co_await lock_.Acquire();
  checkpoint_limit_ = sequencer_.GetLastSeq();
  co_return Semaphore::Permit(
      this, [this, lock = std::move(lock)](void*) { checkpoint_limit_ = UINT64_MAX; });
}

Task<Result<RangeDigest>> Verifier::ComputeDigest(size_t index, ByteRange range,
                                                  uint64_t max_read_bytes) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Packet<DigestResponse> response,
      co_await Call(index, kDigest, ServeDigest, {{{}, range, checkpoint_limit_, max_read_bytes}}));
  RangeDigest digest{response.body.range, response.body.digest};
  std::string_view damage = response.trailer.view();
  while (const auto damaged = ConsumeStruct<ByteRange>(damage)) {
    digest.corrupt_ranges.push_back(damaged->Intersect(range));
  }
  if (digest.range.offset != range.offset || digest.range.empty() ||
      digest.range.length > range.length) {
    co_return Status(StatusCode::kInvalidArgument, "a replica digested another range");
  }
  co_return digest;
}

Task<Result<Verifier::Digests>> Verifier::ComputeDigests(ByteRange range, uint64_t max_read_bytes) {
  // Replicas allocate space differently, so their steps may end at different offsets.
  while (true) {
    std::array<Task<Result<RangeDigest>>, kReplicaCount> calls;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      calls[index] = ComputeDigest(index, range, max_read_bytes);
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

Task<Status> Verifier::RepairBlocks(size_t target, std::vector<ByteRange> ranges) {
  for (ByteRange range : ranges) {
    // If both sources are damaged in a step, they may still be damaged in different blocks.
    uint64_t step_bytes = range.length;
    while (!range.empty()) {
      const ByteRange step{range.offset, std::min(range.length, step_bytes)};
      Result<uint64_t> end = co_await CopyBlocks((target + 1) % kReplicaCount, target, step);
      if (!end.ok()) {
        const Status first_failure = end.status();
        end = co_await CopyBlocks((target + 2) % kReplicaCount, target, step);
        if (!end.ok() && first_failure.code() != StatusCode::kCorruptData) co_return first_failure;
      }
      if (end.status().code() == StatusCode::kCorruptData && step.length > kBlockBytes) {
        step_bytes = kBlockBytes;
        continue;
      }
      CLEAT_CO_RETURN_IF_ERROR(end);
      range = ByteRange::FromBounds(*end, range.end());
    }
  }
  CLEAT_COVER("blocks_repaired");
  ++replica_.GetContext().metrics.repair_count;
  co_return Status();
}

Task<Result<uint64_t>> Verifier::CopyBlocks(size_t source, size_t target, ByteRange range) {
  // The source must be as new as any checkpoint that the target may take meanwhile.
  checkpoint_limit_ = std::min(checkpoint_limit_, sequencer_.GetStableSeq());
  CLEAT_CO_ASSIGN_OR_RETURN(Packet<ImageHeader> image,
                            co_await Call(source, kReadImage, ServeReadImage,
                                          {{.range = range,
                                            .min_checkpoint_seq = checkpoint_limit_,
                                            .includes_unchanged = 1,
                                            .max_read_bytes = kRepairStepBytes}}));
  CLEAT_CO_RETURN_IF_ERROR(
      co_await Call(target, kRepair, ServeRepair, {{{}, image.body}, std::move(image.payload)}));
  co_return std::max(image.body.range.end(), range.offset + kBlockBytes);
}

void Verifier::RecordOutcome(ByteRange range, const Status& status) {
  const bool had_unrepairable_data = HasUnrepairableData();
  if (status.code() == StatusCode::kCorruptData) {
    unrepairable_offset_ = range.offset;
  } else if (status.ok() && had_unrepairable_data && range.Overlaps({*unrepairable_offset_, 1})) {
    unrepairable_offset_.reset();
  }
  if (HasUnrepairableData() != had_unrepairable_data) {
    replica_.GetContext().events.on_report_changed();
  }
}

}  // namespace cleat
