#include "chunkserver/scrub/block_repairer.h"

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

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

Task<BlockRepairer::Repair> BlockRepairer::RepairBlocks(size_t target, RangeDigest damage) {
  Repair repair;
  for (const ByteRange range : damage.corrupt_ranges) repair.remaining.Insert(range);
  repair.without_source = repair.remaining;
  repair.status = co_await CopyFromSources(target, damage, repair);
  // Merged fragments have no single source.
  RangeSet merged = repair.without_source;
  for (const ByteRange range : repair.remaining.GetRanges()) merged.Erase(range);
  for (const ByteRange range : merged.GetRanges()) repair.without_source.Erase(range);
  co_return repair;
}

Task<Status> BlockRepairer::CopyFromSources(size_t target, const RangeDigest& damage,
                                            Repair& repair) {
  // The source must be as new as any checkpoint that the target may take meanwhile.
  members_.LowerCheckpointLimitToStableSeq();
  members_.DeselectBase();
  RangeSet& ranges = repair.remaining;
  Status failure;
  size_t absent_count = 0;
  for (size_t step = 1; step < kReplicaCount && !ranges.IsEmpty(); ++step) {
    const size_t source = (target + step) % kReplicaCount;
    const Status status = co_await CopyIntactBlocks(source, target, repair, damage.has_read_error);
    if (status.ok()) continue;
    if (members_.IsAvailable(source)) {
      failure = status;
    } else if (MayBecomeSource(group_, source - 1)) {
      ++absent_count;
    }
  }
  if (!ranges.IsEmpty() && failure.ok()) failure = co_await MergeFragments(target, ranges);
  for (size_t source = 1; source < kReplicaCount && target == 0; ++source) {
    if (ranges.IsEmpty() || members_.IsAvailable(source)) continue;
    // After a failure, the voter still counts as absent.
    std::ignore = co_await CopyMatchingBlocks(group_.GetVoters()[source - 1], ranges);
  }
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

Task<Status> BlockRepairer::CopyIntactBlocks(size_t source, size_t target, Repair& repair,
                                             bool is_target_unreadable) {
  RangeSet& ranges = repair.remaining;
  Status failure;
  RangeSet sendable = ranges;
  RangeSet intact;
  for (ByteRange rest = GetBounds(ranges); !rest.empty();) {
    CLEAT_CO_ASSIGN_OR_RETURN(const RangeDigest digest,
                              co_await members_.ComputeDigest(source, rest, kCopyStepBytes));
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
  for (const ByteRange range : sendable.GetRanges()) repair.without_source.Erase(range);
  // An image update takes many round trips to the disk, so each has as many ranges as possible.
  while (!sendable.IsEmpty()) {
    const ByteRange first = sendable.GetRanges().front();
    intact.Erase({0, first.offset});
    ReadImageRequest request{.range = GetBounds(sendable).Intersect(intact.GetRanges().front()),
                             .includes_unchanged = 1,
                             .max_read_bytes = kCopyStepBytes};
    auto image = co_await members_.CopyBlocks(source, target, request, &sendable);
    if (image.status().code() == StatusCode::kUnavailable && is_target_unreadable) {
      // An unreadable table page can only be replaced whole.
      request.range = GetTableRepairRange(first.offset);
      request.max_read_bytes = 2 * request.range.length;
      image = co_await members_.CopyBlocks(source, target, request);
    }
    CLEAT_CO_RETURN_IF_ERROR(image);
    const ByteRange copied = image->body.range;
    if (!copied.Overlaps(first)) co_return Status(StatusCode::kUnavailable, "no block was sent");
    sendable.Erase(copied);
    ranges.Erase(copied);
  }
  co_return failure;
}

Task<Status> BlockRepairer::MergeFragments(size_t target, RangeSet& ranges) {
  const Seq image_valid_at = replica_.GetState().image_valid_at;
  for (size_t source = 0; source < kReplicaCount && !ranges.IsEmpty(); ++source) {
    if (source == target || !members_.IsAvailable(source)) continue;
    for (ByteRange rest = GetBounds(ranges); !rest.empty();) {
      const auto image = co_await members_.CopyBlocks(source, target,
                                                      {.range = rest,
                                                       .includes_unchanged = 1,
                                                       .includes_damage = 1,
                                                       .max_read_bytes = kCopyStepBytes},
                                                      &ranges);
      if (image.status().code() == StatusCode::kCorruptData) break;
      CLEAT_CO_RETURN_IF_ERROR(image);
      CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t end,
                                co_await UpdateDamage(target, image->body.range, ranges));
      rest = ByteRange::FromBounds(end, rest.end());
    }
  }
  if (ranges.IsEmpty() || replica_.GetState().image_valid_at == image_valid_at) co_return Status();
  co_return Status(StatusCode::kUnavailable,
                   "a damaged record may hide the merged bytes until its checkpoint");
}

Task<Status> BlockRepairer::CopyMatchingBlocks(ReplicaGroup::Link voter, RangeSet& ranges) {
  ShardContext& context = replica_.GetContext();
  const SnapshotId snapshot_id = members_.GetSelectedSnapshotId();
  const SnapshotId frozen_id = snapshot_id != 0 ? snapshot_id - 1 : kMaxSnapshotId;
  // Its image, and then that with the records that it knows to be stable.
  std::vector<Seq> seqs(1, 0);
  if (const StatusMessage& status = voter->GetStatus();
      voter->HasStarted() && status.is_copying == 0 && status.is_partial == 0) {
    seqs.push_back(std::min(status.stable_seq, status.contiguous_seq));
  }
  for (const Seq seq : seqs) {
    if (ranges.IsEmpty()) break;
    for (ByteRange rest = GetBounds(ranges); !rest.empty();) {
      if (!voter->IsResponsive(context.Now())) co_return Status(StatusCode::kUnavailable);
      const ReadImageRequest request{.address = voter->GetAddress(),
                                     .range = rest,
                                     .min_checkpoint_seq = seq,
                                     .includes_unchanged = 1,
                                     .includes_damage = 1,
                                     .max_read_bytes = kCopyStepBytes};
      CLEAT_CO_ASSIGN_OR_RETURN(
          const Packet<ImageHeader> image,
          co_await context.rpc.Call(
              voter->GetChannel(Lane::kRepair), kReadImage,
              {.body = request, .trailer = EncodeReceiverState({}, frozen_id)},
              kStallTimeout + 4 * voter->GetDiskLatency()));
      CLEAT_CO_ASSIGN_OR_RETURN(const ImageBlocks blocks,
                                DecodeImage(image.body, image.payload, image.trailer.view()));
      if (blocks.range.offset != rest.offset) co_return Status(StatusCode::kInvalidArgument);
      CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage([&](BlockTransfer& transfer) {
        return transfer.WriteMatchingBlocks(blocks, snapshot_id);
      }));
      CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t end,
                                co_await UpdateDamage(0, blocks.range.Intersect(rest), ranges));
      rest = ByteRange::FromBounds(end, rest.end());
    }
  }
  co_return Status();
}

Task<Result<uint64_t>> BlockRepairer::UpdateDamage(size_t target, ByteRange range,
                                                   RangeSet& ranges) {
  CLEAT_CO_ASSIGN_OR_RETURN(const RangeDigest digest,
                            co_await members_.ComputeDigest(target, range, kCopyStepBytes));
  ranges.Erase(digest.range);
  for (const ByteRange corrupt : digest.corrupt_ranges) ranges.Insert(corrupt);
  co_return digest.range.end();
}

// Two replicas may agree because one was copied from the other, which had lost a write. Where they
// have never been written, the outlier's data is provably later.
Task<Status> BlockRepairer::RepairDifference(size_t outlier, ByteRange range) {
  members_.LowerCheckpointLimitToStableSeq();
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

Task<Result<RangeSet>> BlockRepairer::CopyWrittenBlocks(size_t source, size_t target,
                                                        ByteRange range) {
  RangeSet unwritten;
  unwritten.Insert(range);
  while (!range.empty()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        const Packet<ImageHeader> image,
        co_await members_.CopyBlocks(source, target,
                                     {.range = range, .max_read_bytes = kRepairStepBytes}, nullptr,
                                     /*has_won_vote=*/true));
    for (const ByteRange copied : ListExportedRanges(image.payload.view())) unwritten.Erase(copied);
    range = ByteRange::FromBounds(image.body.range.end(), range.end());
  }
  co_return unwritten;
}

}  // namespace cleat
