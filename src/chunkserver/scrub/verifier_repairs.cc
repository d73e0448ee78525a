// Replacing damaged blocks with those of another replica (V1, V2).

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/test_hooks.h"
#include "chunkserver/scrub/verifier.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

// Whether a repair has failed because no replica that is in sync has the blocks.
bool LacksSource(const Status& status) {
  return status.code() == StatusCode::kCorruptData || status.code() == StatusCode::kNotFound;
}

// V4. A blocked voter can serve its blocks only together with the other one.
bool MayBecomeSource(const ReplicaGroup& group, size_t voter_index) {
  const FollowerLink& voter = *group.GetVoters()[voter_index];
  return !voter.IsLost() &&
         !(voter.GetStatus().IsBlockedByDamage() && group.GetVoters()[1 - voter_index]->IsLost());
}

// `ranges` is not empty.
ByteRange GetBounds(const RangeSet& ranges) {
  return ByteRange::FromBounds(ranges.GetRanges().front().offset, ranges.GetRanges().back().end());
}

}  // namespace

Task<Status> Verifier::RepairLocal(ByteRange range) {
  for (range = WidenToBlocks(range); !range.empty();) {
    CLEAT_CO_ASSIGN_OR_RETURN(const bool was_damaged, co_await RepairStep(0, range));
    if (was_damaged) break;
  }
  co_return Status();
}

void Verifier::HandleDamagedVoter(size_t voter_index) {
  has_reported_damage_[voter_index + 1] = true;
  ScheduleRepairs();
}

bool Verifier::HasKnownDamage(size_t index) const {
  return index == 0 ? replica_.HasDamagedImage() : has_reported_damage_[index];
}

void Verifier::ScheduleRepairs() {
  if (!repairs_.IsRunning()) repairs_ = RunRepairs();
}

Task<> Verifier::RunRepairs() {
  ShardContext& context = replica_.GetContext();
  const auto has_damage = [this] {
    return HasKnownDamage(0) || HasKnownDamage(1) || HasKnownDamage(2);
  };
  // A change of these may let a failed repair succeed, or adds another.
  const auto get_conditions = [this] {
    return std::tuple(replica_.GetState().damage_discovery_count, has_reported_damage_,
                      IsAvailable(1), IsAvailable(2));
  };
  if (has_damage()) co_await context.runtime.executor.Yield();
  for (Duration delay = kSharedRetryDelay; has_damage();) {
    const auto conditions = get_conditions();
    const Instant start_time = context.Now();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const Status status = HasKnownDamage(index) ? co_await RepairKnownDamage(index) : Status();
      const bool has_failed = !status.ok() && IsAvailable(index);
      if (std::exchange(has_failed_repair_[index], has_failed) == has_failed) continue;
      if (has_failed)
        spdlog::error("a replica of chunk {} stays damaged: {}", replica_.GetChunk(), status);
      context.events.on_report_changed();
    }
    // Much damage with no good copy must not keep the disks busy.
    const Instant retry_time = context.Now() + std::max(delay, 4 * (context.Now() - start_time));
    while (has_damage() && context.Now() < retry_time) {
      co_await Sleep(context.runtime.clock, kSharedRetryDelay);
      if (get_conditions() != conditions) break;
    }
    delay = std::min(2 * delay, kMaxRepairRetryDelay);
  }
  if (std::ranges::count(std::exchange(has_failed_repair_, {}), true) > 0) {
    context.events.on_report_changed();
  }
}

Task<Result<std::vector<ByteRange>>> Verifier::ListDamage(size_t index) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Packet<Empty> response,
                            co_await Call(index, kListDamage, ServeListDamage, {}));
  std::vector<ByteRange> ranges;
  std::string_view trailer = response.trailer.view();
  while (const auto range = ConsumeStruct<ByteRange>(trailer)) {
    if (range->FitsWithin(kChunkBytes)) ranges.push_back(WidenToBlocks(*range));
  }
  co_return ranges;
}

Task<Status> Verifier::RepairKnownDamage(size_t index) {
  const uint64_t discovery_count = replica_.GetState().damage_discovery_count;
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<ByteRange> ranges, co_await ListDamage(index));
  Status failure;
  for (ByteRange range : ranges) {
    while (!range.empty()) {
      const ByteRange rest = range;
      const Semaphore::Permit permit = co_await replica_.GetContext().verify_steps.Acquire();
      const Status status = (co_await RepairStep(index, range)).status();
      if (!status.ok() && (failure.ok() || !LacksSource(status))) failure = status;
      if (range == rest) co_return status;
    }
  }
  if (index == 0 && (failure.ok() || LacksSource(failure))) {
    exhausted_discovery_count_ = discovery_count;
  }
  // A voter that still has damage reports it again.
  if (failure.ok()) has_reported_damage_[index] = false;
  co_return failure;
}

void Verifier::CheckpointDamage() {
  if (!damage_checkpoint_.IsRunning()) damage_checkpoint_ = RepairRecordsAndCheckpoint();
}

Task<> Verifier::RepairRecordsAndCheckpoint() {
  if (co_await RepairRecords(replica_.GetState().damage.GetRanges())) co_return;
  std::ignore = replica_.GetCheckpointer().CheckpointNow();
}

Task<bool> Verifier::RepairRecords(std::vector<ByteRange> ranges) {
  StoredReplica& stored = replica_.GetStored();
  bool has_replaced = false;
  for (const LogRun& run : stored.GetRecordLog().ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      const std::optional<RecordHeader> header = stored.GetRecordLog().FindHeader(run.epoch, seq);
      const auto overlaps = [&](ByteRange range) { return range.Overlaps(header->range); };
      if (!header || std::ranges::none_of(ranges, overlaps)) continue;
      const Result<Record> local = co_await stored.GetRecordLog().ReadRecord(run.epoch, seq);
      if (local.status().code() != StatusCode::kCorruptData) continue;
      for (size_t index = 0; index < kReplicaCount - 1; ++index) {
        if (!(co_await ReplaceRecord(*header, group_.GetVoters()[index])).ok()) continue;
        has_replaced = true;
        break;
      }
    }
  }
  co_return has_replaced;
}

// A record is fetched by its identity, so the voter need not be in sync.
Task<Status> Verifier::ReplaceRecord(RecordHeader header, ReplicaGroup::Link voter) {
  ShardContext& context = replica_.GetContext();
  if (!voter->HasStarted() || !voter->IsResponsive(context.Now()))
    co_return Status(StatusCode::kUnavailable);
  const LogRun run{header.seq, header.seq, header.epoch};
  CLEAT_CO_ASSIGN_OR_RETURN(const Packet<Empty> response,
                            co_await context.rpc.Call(voter->GetChannel(Lane::kRepair), kFetch,
                                                      {.body = voter->GetAddress(),
                                                       .trailer = Buffer::CopyFrom(ViewBytes(run))},
                                                      kStallTimeout));
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<Record> records, DecodeRecords(response));
  if (!context.store.HasReserveFor(header.GetPayloadBytes()))
    co_return Status(StatusCode::kUnavailable);
  co_return co_await replica_.GetStored().GetDamageTracker().ReplaceDamagedRecord(
      std::move(records.front()));
}

Task<Result<bool>> Verifier::RepairStep(size_t index, ByteRange& range) {
  const Semaphore::Permit hold = co_await HoldCheckpoints();
  CLEAT_CO_ASSIGN_OR_RETURN(Digest digest, co_await ComputeDigest(index, range, kRepairStepBytes));
  // Also for a voter's damage, because the local replica checkpoints to be its source.
  if (!digest.corrupt_ranges.empty() && co_await RepairRecords(digest.corrupt_ranges)) {
    CLEAT_CO_ASSIGN_OR_RETURN(digest, co_await ComputeDigest(index, range, kRepairStepBytes));
  }
  range = ByteRange::FromBounds(digest.range.end(), range.end());
  if (digest.corrupt_ranges.empty()) co_return false;
  CLEAT_CO_RETURN_IF_ERROR(co_await RepairBlocks(index, digest));
  spdlog::error("a replica of chunk {} was damaged at offset {}, and has been repaired",
                replica_.GetChunk(), digest.corrupt_ranges.front().offset);
  co_return true;
}

Task<Status> Verifier::RepairBlocks(size_t target, RangeDigest damage) {
  // The source must be as new as any checkpoint that the target may take meanwhile.
  checkpoint_limit_ = std::min(checkpoint_limit_, sequencer_.GetStableSeq());
  RangeSet ranges;
  for (const ByteRange range : damage.corrupt_ranges) ranges.Insert(range);
  Status failure;
  size_t absent_count = 0;
  for (size_t step = 1; step < kReplicaCount && !ranges.IsEmpty(); ++step) {
    const size_t source = (target + step) % kReplicaCount;
    const Status status = co_await CopyIntactBlocks(source, target, ranges, damage.has_read_error);
    if (status.ok()) continue;
    if (IsAvailable(source)) {
      failure = status;
    } else if (MayBecomeSource(group_, source - 1)) {
      ++absent_count;
    }
  }
  if (!ranges.IsEmpty() && failure.ok()) failure = co_await MergeFragments(target, ranges);
  if (ranges.IsEmpty()) {
    CLEAT_COVER("blocks_repaired");
    ++replica_.GetContext().metrics.repair_count;
    co_return Status();
  }
  const Status damaged(StatusCode::kCorruptData, "chunk {} is damaged at offset {}",
                       replica_.GetChunk(), ranges.GetRanges().front().offset);
  if (!failure.ok()) co_return Status(StatusCode::kUnavailable, "{}: {}", damaged, failure);
  if (damage.has_recent_read_error || absent_count == kReplicaCount - 1) {
    co_return Status(StatusCode::kUnavailable, "{}, and no replica has a good copy yet", damaged);
  }
  if (absent_count == 0) co_return damaged;
  co_return Status(StatusCode::kNotFound,
                   "{}, and only a replica that is not in sync may have a good copy", damaged);
}

Task<Status> Verifier::CopyIntactBlocks(size_t source, size_t target, RangeSet& ranges,
                                        bool is_target_unreadable) {
  Status failure;
  RangeSet sendable = ranges;
  RangeSet intact;
  for (ByteRange rest = GetBounds(ranges); !rest.empty();) {
    CLEAT_CO_ASSIGN_OR_RETURN(const Digest digest,
                              co_await ComputeDigest(source, rest, kCopyStepBytes));
    rest = ByteRange::FromBounds(digest.range.end(), rest.end());
    intact.Insert(digest.range);
    for (const ByteRange corrupt : digest.corrupt_ranges) {
      intact.Erase(corrupt);
      sendable.Erase(corrupt);
    }
    if (digest.has_recent_read_error && sendable != ranges) {
      failure = {StatusCode::kIoError, "a source is unreadable"};
    }
  }
  // An image update takes many round trips to the disk, so each has as many ranges as possible.
  while (!sendable.IsEmpty()) {
    const ByteRange first = sendable.GetRanges().front();
    intact.Erase({0, first.offset});
    ReadImageRequest request{.range = GetBounds(sendable).Intersect(intact.GetRanges().front()),
                             .includes_unchanged = 1,
                             .max_read_bytes = kCopyStepBytes};
    auto image = co_await CopyBlocks(source, target, request, &sendable);
    if (image.status().code() == StatusCode::kUnavailable && is_target_unreadable) {
      // An unreadable table page can only be replaced whole.
      request.range = GetTableRepairRange(first.offset);
      request.max_read_bytes = 2 * request.range.length;
      image = co_await CopyBlocks(source, target, request);
    }
    CLEAT_CO_RETURN_IF_ERROR(image);
    const ByteRange copied = image->body.range;
    if (!copied.Overlaps(first)) co_return Status(StatusCode::kUnavailable, "no block was sent");
    sendable.Erase(copied);
    ranges.Erase(copied);
  }
  co_return failure;
}

Task<Status> Verifier::MergeFragments(size_t target, RangeSet& ranges) {
  const Seq image_valid_at = replica_.GetState().image_valid_at;
  for (size_t source = 0; source < kReplicaCount && !ranges.IsEmpty(); ++source) {
    if (source == target || !IsAvailable(source)) continue;
    for (ByteRange rest = GetBounds(ranges); !rest.empty();) {
      const auto image = co_await CopyBlocks(source, target,
                                             {.range = rest,
                                              .includes_unchanged = 1,
                                              .includes_damage = 1,
                                              .max_read_bytes = kCopyStepBytes},
                                             &ranges);
      if (image.status().code() == StatusCode::kCorruptData) break;
      CLEAT_CO_RETURN_IF_ERROR(image);
      CLEAT_CO_ASSIGN_OR_RETURN(const Digest digest,
                                co_await ComputeDigest(target, image->body.range, kCopyStepBytes));
      ranges.Erase(digest.range);
      for (const ByteRange corrupt : digest.corrupt_ranges) ranges.Insert(corrupt);
      rest = ByteRange::FromBounds(digest.range.end(), rest.end());
    }
  }
  if (ranges.IsEmpty() || replica_.GetState().image_valid_at == image_valid_at) co_return Status();
  co_return Status(StatusCode::kUnavailable,
                   "a damaged record may hide the merged bytes until its checkpoint");
}

// Two replicas may agree because one was copied from the other, which had lost a write. Where they
// have never been written, the outlier's data is provably later.
Task<Status> Verifier::RepairDifference(size_t outlier, ByteRange range) {
  checkpoint_limit_ = std::min(checkpoint_limit_, sequencer_.GetStableSeq());
  const size_t first = (outlier + 1) % kReplicaCount;
  const size_t second = (outlier + 2) % kReplicaCount;
  CLEAT_CO_ASSIGN_OR_RETURN(const RangeSet unwritten,
                            co_await CopyWrittenBlocks(first, outlier, range));
  for (const ByteRange gap : unwritten.GetRanges()) {
    for (const size_t target : {first, second}) {
      CLEAT_CO_RETURN_IF_ERROR(co_await CopyWrittenBlocks(outlier, target, gap));
    }
  }
  CLEAT_COVER("blocks_repaired");
  ++replica_.GetContext().metrics.repair_count;
  co_return Status();
}

Task<Result<RangeSet>> Verifier::CopyWrittenBlocks(size_t source, size_t target, ByteRange range) {
  RangeSet unwritten;
  unwritten.Insert(range);
  while (!range.empty()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        const Packet<ImageHeader> image,
        co_await CopyBlocks(source, target, {.range = range, .max_read_bytes = kRepairStepBytes}));
    for (const ByteRange copied : ListExportedRanges(image.payload.view())) unwritten.Erase(copied);
    range = ByteRange::FromBounds(image.body.range.end(), range.end());
  }
  co_return unwritten;
}

Task<Result<Packet<ImageHeader>>> Verifier::CopyBlocks(size_t source, size_t target,
                                                       ReadImageRequest request,
                                                       const RangeSet* selection) {
  request.min_checkpoint_seq = checkpoint_limit_;
  CLEAT_CO_ASSIGN_OR_RETURN(Packet<ImageHeader> image,
                            co_await Call(source, kReadImage, ServeReadImage, {request}));
  if (image.body.range.offset != request.range.offset || image.body.range.empty()) {
    co_return Status(StatusCode::kInvalidArgument, "the source sent another range");
  }
  if (selection != nullptr && !selection->Contains(image.body.range)) {
    CLEAT_CO_ASSIGN_OR_RETURN(ImageBlocks blocks, DecodeImage(image.body, image.payload));
    CLEAT_CO_ASSIGN_OR_RETURN(blocks, SelectBlocks(std::move(blocks), *selection));
    image.payload = std::move(blocks.encoded);
    image.body.payload_crc = ComputeCrc32c(image.payload.view());
  }
  CLEAT_CO_RETURN_IF_ERROR(
      co_await Call(target, kRepair, ServeRepair, {{{}, image.body}, image.payload}));
  co_return image;
}

}  // namespace cleat
