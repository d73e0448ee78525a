#include "chunkserver/catch_up/image_copier.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "chunkserver/catch_up/peer_service.h"

namespace cleat {
namespace {

constexpr uint32_t kBackgroundCopyStepBytes = 512 * kKiB;
constexpr ImagePrefetcher::Limits kUrgentCopyLimits = {.max_read_bytes = 8 * kMiB, .depth = 3};
// A fetch takes one unit of ShardContext::urgent_transfers.
constexpr uint64_t kUrgentCopyStepUnits = 4;

}  // namespace

Task<Status> ImageCopier::CopyImage() {
  is_copying_ = true;
  const absl::Cleanup finish = [this] { is_copying_ = false; };
  Status status(StatusCode::kUnavailable, "no replica can be the source of a copy");
  for (const SyncSource& source : session_.ListSources()) {
    status = replica_.GetState().copy ? Status() : co_await BeginCopy(source);
    if (status.ok()) status = co_await CopyBlocks(source);
    if (status.ok()) {
      CLEAT_COVER("copy_finished");
      ++round_count_;
      co_return status;
    }
  }
  // No source has reached the target of the interrupted copy.
  if (status.code() == StatusCode::kConflict && replica_.GetState().copy) {
    CLEAT_CO_RETURN_IF_ERROR(co_await AbortCopy());
  }
  co_return status;
}

Task<Status> ImageCopier::BeginCopy(SyncSource source) {
  // The copy suspends checkpoints, and these records would hold log space until it ends.
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.GetStored().CheckpointNow());
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Packet<BeginCopyResponse> response,
      co_await session_.CallSource(source, kBeginCopy,
                                   {{session_.GetAddress(source), replica_.GetId()}}));
  std::optional<RequestTable> requests = RequestTable::Decode(response.payload.view());
  if (!requests) co_return Status(StatusCode::kInvalidArgument, "malformed request table");
  if (CLEAT_MUTATION("copy_without_request_table")) {
    requests = RequestTable(requests->GetWriterEpoch());
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage([&](StoredReplica& stored) {
    return stored.BeginCopy({response.body.checkpoint_seq, *std::move(requests)});
  }));
  session_.RecordStep();
  co_return Status();
}

Task<Status> ImageCopier::CopyBlocks(SyncSource source) {
  const std::optional<CopyProgress> progress = replica_.GetState().copy;
  if (!progress) co_return Status(StatusCode::kConflict, "the copy has ended");
  const ReadImageRequest request{.address = session_.GetAddress(source),
                                 .min_checkpoint_seq = progress->target_seq,
                                 .changed_after = replica_.GetState().checkpoint_seq};
  ImagePrefetcher prefetcher(progress->next_offset, [&](ByteRange range, uint32_t max_read_bytes) {
    ReadImageRequest step_request = request;
    step_request.range = range;
    step_request.max_read_bytes = max_read_bytes;
    return ReadBlocks(source, step_request);
  });
  while (!prefetcher.IsFinished()) {
    CLEAT_CO_ASSIGN_OR_RETURN(ImagePrefetcher::Step step,
                              co_await prefetcher.ReadNext(GetCopyLimits()));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage(
        [&](StoredReplica& stored) { return stored.WriteImage(std::move(step.blocks)); }));
    session_.RecordStep();
  }
  if (CLEAT_MUTATION("copy_takes_final_checkpoint") && (co_await BeginCopy(source)).ok()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        ImagePrefetcher::Step step,
        co_await ReadBlocks(source, {.address = request.address,
                                     .range = {0, kChunkBytes},
                                     .min_checkpoint_seq = replica_.GetState().copy->target_seq,
                                     .changed_after = UINT64_MAX,
                                     .max_read_bytes = kBackgroundCopyStepBytes}));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.GetStored().WriteImage(std::move(step.blocks)));
  }
  co_return co_await replica_.ChangeImage(&StoredReplica::FinishCopy);
}

ImagePrefetcher::Limits ImageCopier::GetCopyLimits() const {
  if (session_.IsUrgent()) return kUrgentCopyLimits;
  // Small steps delay foreground writes less, but cannot reach the rates of later rounds.
  return {.max_read_bytes = kBackgroundCopyStepBytes << std::min(round_count_, 3U)};
}

Task<Result<ImagePrefetcher::Step>> ImageCopier::ReadBlocks(SyncSource source,
                                                            ReadImageRequest request) {
  ShardContext& context = replica_.GetContext();
  Semaphore::Permit permit = co_await session_.AcquireTransfer(kUrgentCopyStepUnits);
  Result<Packet<ImageHeader>> response =
      co_await session_.CallSource(source, kReadImage, {request});
  CLEAT_CO_RETURN_IF_ERROR(response);
  context.metrics.copied_bytes += response->payload.size();
  if (!session_.IsUrgent()) {
    permit.reset();
    // Each further round may go twice as fast, so the copy overtakes any write rate.
    const uint64_t charged_bytes = response->payload.size() >> std::min(round_count_, 16U);
    co_await context.copy_rate.Consume(charged_bytes * 100 /
                                       (100 + context.extra_copy_rate_percent));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(ImageBlocks blocks,
                            DecodeImage(response->body, std::move(response->payload)));
  co_return ImagePrefetcher::Step{std::move(blocks), std::move(permit)};
}

Task<Status> ImageCopier::AbortCopy() {
  CLEAT_COVER("copy_aborted");
  return replica_.ChangeImage(&StoredReplica::AbortCopy);
}

}  // namespace cleat
