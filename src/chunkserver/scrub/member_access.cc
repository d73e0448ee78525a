#include "chunkserver/scrub/member_access.h"

#include "base/blocks.h"
#include "base/tuning.h"
#include "store/transfer/block_encoding.h"

namespace cleat {
namespace {

// A call may wait for one image update, and then make another.
constexpr int kMaxCallDiskRoundTrips = 32;

}  // namespace

template <typename Request, typename Body>
Response<Body> MemberAccess::Call(size_t index, Method<Request, Body> method,
                                  Response<Body> (*serve)(Replica&, Packet<Request>),
                                  Packet<Request> request) {
  if (index == 0) {
    request.body.address = {replica_.GetChunk(), replica_.GetId(), epoch_};
    co_return co_await serve(replica_, std::move(request));
  }
  const FollowerLink& voter = *group_.GetVoters()[index - 1];
  // A replica that has not started holds an older log, so it is no source of blocks.
  if (!IsAvailable(index)) {
    co_return Status(StatusCode::kUnavailable, "the replica of chunk {} at {} is not in sync",
                     replica_.GetChunk(), voter.GetMember().endpoint.address);
  }
  request.body.address = voter.GetAddress();
  ShardContext& context = replica_.GetContext();
  const Response<Body> call =
      context.rpc.Call(voter.GetChannel(Lane::kRepair), method, std::move(request),
                       kQueuedCallTimeout + kMaxCallDiskRoundTrips * voter.GetDiskLatency());
  // Checkpoints are held during the call, so waiting out its timeout could fill the logs.
  while (!co_await WaitWithTimeout(context.runtime.clock, call, kMaxProbeInterval)) {
    if (IsAvailable(index)) continue;
    co_return Status(StatusCode::kUnavailable, "the replica at {} does not answer",
                     voter.GetMember().endpoint.address);
  }
  co_return co_await call;
}

Task<Semaphore::Permit> MemberAccess::HoldCheckpoints(SnapshotSelector snapshot) {
  Semaphore::Permit lock = co_await lock_.Acquire();
  checkpoint_limit_ = sequencer_.GetLastSeq();
  snapshot_ = snapshot;
  if (IsSnapshotSelected()) LowerCheckpointLimitToStableSeq();
  co_return Semaphore::Permit(
      this, [this, lock = std::move(lock)](void*) { checkpoint_limit_ = UINT64_MAX; });
}

Task<Semaphore::Permit> MemberAccess::HoldCheckpointsOutsideScrub(SnapshotId snapshot_id) {
  // Release 0.3.0 records no progress for a base without a snapshot.
  Semaphore::Permit hold = co_await HoldCheckpoints({snapshot_id, SnapshotId{snapshot_id == 0}});
  LowerCheckpointLimitToStableSeq();
  co_return hold;
}

std::vector<SnapshotSelector> MemberAccess::ListSnapshots() const {
  std::vector<SnapshotSelector> snapshots;
  for (SnapshotId base_id = 0;
       const SnapshotId id : replica_.GetStored().GetSnapshotReader().ListSnapshots()) {
    snapshots.push_back({id, std::exchange(base_id, id)});
  }
  return snapshots;
}

bool MemberAccess::IsDeleted(SnapshotSelector snapshot) const {
  return std::ranges::any_of(std::array{snapshot.id, snapshot.base_id}, [this](SnapshotId id) {
    return id != 0 && !sequencer_.GetCommittedSnapshots().HasLiveSnapshot(id, id);
  });
}

std::string MemberAccess::DescribeReplica(size_t index) const {
  if (index == 0) return "the primary's replica";
  return "the replica at " + group_.GetVoters()[index - 1]->GetMember().endpoint.address;
}

bool MemberAccess::IsAvailable(size_t index) const {
  return index == 0 || group_.GetVoters()[index - 1]->IsAvailable(replica_.GetContext().Now());
}

Task<Result<std::vector<ByteRange>>> MemberAccess::ListDamage(size_t index) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Packet<Empty> response,
                            co_await Call(index, kListDamage, ServeListDamage, {}));
  std::vector<ByteRange> ranges;
  std::string_view trailer = response.trailer.view();
  while (const auto range = ConsumeStruct<ByteRange>(trailer)) {
    if (range->FitsWithin(kChunkBytes)) ranges.push_back(WidenToBlocks(*range));
  }
  co_return ranges;
}

Task<> MemberAccess::MarkScrubbed(ByteRange range, bool is_equal) {
  std::array<Response<Empty>, kReplicaCount> calls;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    calls[index] = Call(index, kMarkScrubbed, ServeMarkScrubbed, {{{}, range, is_equal}});
  }
  for (const Response<Empty>& call : calls) co_await call.WaitUntilDone();
}

Task<Result<RangeDigest>> MemberAccess::ComputeDigest(size_t index, ByteRange range,
                                                      uint64_t max_read_bytes) {
  CLEAT_CO_ASSIGN_OR_RETURN(const Packet<DigestResponse> response,
                            co_await Call(index, kDigest, ServeDigest,
                                          {.body = {{}, range, checkpoint_limit_, max_read_bytes},
                                           .trailer = Buffer::CopyFrom(ViewBytes(snapshot_))}));
  std::string_view payload = response.payload.view();
  const std::optional<DigestDetails> details = ConsumeStruct<DigestDetails>(payload);
  if (!details)
    co_return Status(StatusCode::kInvalidArgument, "a DigestResponse lacks its DigestDetails");
  frozen_ids_[index] = ConsumeStruct<SnapshotId>(payload).value_or(0);
  RangeDigest digest{.range = response.body.range,
                     .digest = details->digest,
                     .has_read_error = details->has_read_error != 0,
                     .has_recent_read_error = details->has_recent_read_error != 0};
  digest.origins = ImageOrigins::FromBits(ConsumeStruct<uint64_t>(payload).value_or(0));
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

Task<Result<Packet<ImageHeader>>> MemberAccess::CopyBlocks(size_t source, size_t target,
                                                           ReadImageRequest request,
                                                           const RangeSet* selection,
                                                           bool has_won_vote) {
  request.min_checkpoint_seq = checkpoint_limit_;
  const SnapshotId frozen_id = IsSnapshotSelected() ? snapshot_.id - 1 : frozen_ids_[target];
  CLEAT_CO_ASSIGN_OR_RETURN(
      Packet<ImageHeader> image,
      co_await Call(source, kReadImage, ServeReadImage,
                    {.body = request, .trailer = EncodeReceiverState({}, frozen_id)}));
  if (image.body.range.offset != request.range.offset || image.body.range.empty()) {
    co_return Status(StatusCode::kInvalidArgument, "the source sent another range");
  }
  if (selection != nullptr && !selection->Contains(image.body.range)) {
    CLEAT_CO_ASSIGN_OR_RETURN(ImageBlocks blocks,
                              DecodeImage(image.body, image.payload, image.trailer.view()));
    CLEAT_CO_ASSIGN_OR_RETURN(blocks, SelectBlocks(std::move(blocks), *selection));
    image.payload = std::move(blocks.encoded);
    image.body.payload_crc = ComputeCrc32c(image.payload.view());
  }
  const std::string_view details =
      has_won_vote ? RemoveOrigins(image.trailer.view()) : image.trailer.view();
  const Buffer trailer = Buffer::CopyFrom(std::string(ViewBytes(snapshot_.id)).append(details));
  CLEAT_CO_RETURN_IF_ERROR(
      co_await Call(target, kRepair, ServeRepair, {{{}, image.body}, image.payload, trailer}));
  co_return image;
}

}  // namespace cleat
