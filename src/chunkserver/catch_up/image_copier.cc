#include "chunkserver/catch_up/image_copier.h"

#include <absl/cleanup/cleanup.h>

#include "base/test_hooks.h"
#include "chunkserver/catch_up/peer_service.h"

namespace cleat {
namespace {

// A full replica pauses between two searches for discarded blocks for this many times their length.
constexpr int kHoleSearchPauseFactor = 8;

}  // namespace

Task<Status> ImageCopier::CopyImage() {
  is_copying_ = true;
  const absl::Cleanup finish = [this] { is_copying_ = false; };
  if (std::exchange(was_write_refused_, false)) {
    co_await Sleep(replica_.GetContext().runtime.clock, kDiskRetryDelay);
  }
  Status status(StatusCode::kUnavailable, "no replica can be the source of a copy");
  Status damage;
  for (const SyncSource& source : session_.ListSources()) {
    status = replica_.GetState().copy ? Status() : co_await BeginCopy(source);
    if (status.ok()) status = co_await CopyBlocks(source);
    // Y3. There is one more pass for each snapshot that the replica lacks.
    while (status.ok() && replica_.GetState().copy) status = co_await CopyBlocks(source);
    if (status.ok()) {
      CLEAT_COVER("copy_finished");
      co_return status;
    }
    if (status.code() == StatusCode::kCorruptData) damage = status;
  }
  // No source has reached the target of the interrupted copy.
  if (status.code() == StatusCode::kConflict && replica_.GetState().copy) {
    CLEAT_CO_RETURN_IF_ERROR(co_await AbortCopy());
  }
  // A source that is merely behind must not hide why the other one failed.
  co_return status.code() == StatusCode::kConflict && !damage.ok() ? damage : status;
}

Task<Status> ImageCopier::BeginCopy(SyncSource source) {
  // The copy suspends checkpoints, and these records would hold log space until it ends.
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.GetCheckpointer().CheckpointNow());
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Packet<BeginCopyResponse> response,
      co_await session_.CallSource(source, kBeginCopy,
                                   {{session_.GetAddress(source), replica_.GetId()}}));
  std::optional<RequestTable> requests = RequestTable::Decode(response.payload.view());
  if (!requests) co_return Status(StatusCode::kInvalidArgument, "malformed request table");
  if (response.body.checkpoint_seq > kMaxSeq) {
    co_return Status(StatusCode::kInvalidArgument, "the source's checkpoint {} exceeds seq {}",
                     response.body.checkpoint_seq, kMaxSeq);
  }
  if (CLEAT_MUTATION("copy_without_request_table")) {
    requests = RequestTable(requests->GetWriterEpoch());
  }
  std::string_view trailer = response.trailer.view();
  const Epoch stable_epoch = ConsumeStruct<Epoch>(trailer).value_or(kUnknownEpoch);
  CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage([&](BlockTransfer& transfer) {
    return transfer.BeginCopy({response.body.checkpoint_seq, *std::move(requests)}, stable_epoch);
  }));
  is_blocked_by_damage_ = false;
  session_.RecordStep();
  co_return Status();
}

Task<Status> ImageCopier::CopyBlocks(SyncSource source) {
  const std::optional<CopyProgress> progress = replica_.GetState().copy;
  if (!progress) co_return Status(StatusCode::kConflict, "the copy has ended");
  replica_.GetCopyRounds().BeginRound(replica_.GetState().checkpoint_seq, progress->target_seq);
  const uint32_t step_bytes = replica_.GetContext().options.copy_step_bytes;
  const ReadImageRequest request{.address = session_.GetAddress(source),
                                 .min_checkpoint_seq = progress->target_seq,
                                 .changed_after = replica_.GetState().copied_seq,
                                 .max_read_bytes = step_bytes};
  std::ignore = co_await ReplaceTablePages(source, request);
  ImagePrefetcher prefetcher(progress->next_offset, step_bytes, [&](ByteRange range) {
    ReadImageRequest step_request = request;
    step_request.range = range;
    return ReadBlocks(source, step_request);
  });
  std::deque<ImagePrefetcher::Step> steps;
  Status refusal;
  Task<Status> writes = MakeCompletedTask(Status());
  Status read_status;
  while (!prefetcher.IsFinished()) {
    Result<ImagePrefetcher::Step> step = co_await prefetcher.ReadNext();
    read_status = step.status();
    if (!read_status.ok()) break;
    const uint64_t received_bytes = step->blocks.encoded.size();
    steps.push_back(*std::move(step));
    if (writes.IsDone()) {
      CLEAT_CO_RETURN_IF_ERROR(writes.TakeResult());
      writes = WriteSteps(steps, refusal);
    }
    co_await PaceCopy(received_bytes);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writes);
  CLEAT_CO_RETURN_IF_ERROR(read_status);
  is_blocked_by_damage_ = !refusal.ok();
  CLEAT_CO_RETURN_IF_ERROR(refusal);
  if (CLEAT_MUTATION("copy_takes_final_checkpoint") && (co_await BeginCopy(source)).ok()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        ImagePrefetcher::Step step,
        co_await ReadBlocks(source, {.address = request.address,
                                     .range = {0, kChunkBytes},
                                     .min_checkpoint_seq = replica_.GetState().copy->target_seq,
                                     .changed_after = UINT64_MAX,
                                     .max_read_bytes = step_bytes}));
    CLEAT_CO_RETURN_IF_ERROR(
        co_await replica_.GetStored().GetBlockTransfer().WriteImage(std::move(step.blocks)));
  }
  co_return co_await replica_.ChangeImage(&BlockTransfer::FinishCopy);
}

Task<Status> ImageCopier::ReplaceTablePages(SyncSource source, ReadImageRequest request) {
  const ByteRange range = std::exchange(refused_range_, {});
  request.includes_unchanged = 1;
  for (request.range = GetTableRepairRange(range.offset); request.range.offset < range.end();
       request.range = GetTableRepairRange(request.range.end())) {
    request.max_read_bytes = 2 * request.range.length;
    if (!replica_.GetState().damage.Contains(request.range)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const ImagePrefetcher::Step step,
                              co_await ReadBlocks(source, request));
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage(
        [&](BlockTransfer& transfer) { return transfer.WriteImage(step.blocks); }));
    session_.RecordStep();
  }
  co_return Status();
}

// An image update is seven or more disk round trips in series, whatever its size. It takes all the
// steps that arrived during the previous one, so its size grows with the disk's latency.
Task<Status> ImageCopier::WriteSteps(std::deque<ImagePrefetcher::Step>& steps, Status& refusal) {
  // The caller may be waiting for the permits of the steps.
  const absl::Cleanup release_steps = [&steps] { steps.clear(); };
  while (!steps.empty()) {
    std::vector<ImageBlocks> batch;
    std::vector<Semaphore::Permit> permits;
    // An update needs space for its blocks before it frees those that they replace.
    const size_t max_step_count =
        replica_.GetContext().store.IsLowOnSpace() ? 1 : kMaxCopyBatchSteps;
    for (; !steps.empty() && batch.size() < max_step_count; steps.pop_front()) {
      batch.push_back(std::move(steps.front().blocks));
      permits.push_back(std::move(steps.front().permit));
    }
    if (batch.size() > 1) CLEAT_COVER("copy_steps_batched");
    Status status = co_await replica_.ChangeImage(
        [&](BlockTransfer& transfer) { return transfer.WriteImageBatch(batch); });
    if (status.code() == StatusCode::kUnavailable) {
      refused_range_ = EncloseRanges(batch.front().range, batch.back().range);
    }
    if (status.code() == StatusCode::kAlreadyExists && !is_blocked_by_damage_) {
      CLEAT_COVER("copy_skipped_damage");
      refusal = status;
      status = co_await replica_.ChangeImage(
          [&](BlockTransfer& transfer) { return transfer.WriteIntactBlocks(std::move(batch)); });
    }
    was_write_refused_ =
        status.code() == StatusCode::kUnavailable || status.code() == StatusCode::kAlreadyExists;
    CLEAT_CO_RETURN_IF_ERROR(status);
    session_.RecordStep();
  }
  co_return Status();
}

// A later round carries only what clients wrote during the previous one. An in-sync replica would
// have received that too, and any limit on it could keep the copy from converging.
Task<> ImageCopier::PaceCopy(uint64_t received_bytes) {
  if (session_.IsUrgent() || replica_.GetCopyRounds().GetRoundCount() > 1) co_return;
  ShardContext& context = replica_.GetContext();
  co_await context.copy_rate.Consume(received_bytes * 100 /
                                     (100 + context.extra_copy_rate_percent));
}

Task<Result<ImagePrefetcher::Step>> ImageCopier::ReadBlocks(SyncSource source,
                                                            ReadImageRequest request) {
  ShardContext& context = replica_.GetContext();
  Semaphore::Permit permit = co_await session_.GetBudget().copy_steps.Acquire();
  const CopyReceiverState state{replica_.GetState().image_valid_at, IsBlockedByDamage()};
  Result<Packet<ImageHeader>> response = co_await session_.CallSource(
      source, kReadImage,
      {.body = request,
       .trailer = EncodeReceiverState(state, replica_.GetState().frozen_id,
                                      replica_.GetState().stable_epoch)});
  CLEAT_CO_RETURN_IF_ERROR(response);
  context.metrics.copied_bytes += response->payload.size();
  replica_.GetCopyRounds().AddBytes(response->payload.size());
  CLEAT_CO_ASSIGN_OR_RETURN(
      ImageBlocks blocks,
      DecodeImage(response->body, std::move(response->payload), response->trailer.view()));
  std::string_view trailer = response->trailer.view();
  blocks.damage_scope =
      std::min(ConsumeStruct<DamageScope>(trailer).value_or(DamageScope()), DamageScope::kNone);
  if (const auto source_bytes = ConsumeStruct<uint64_t>(trailer)) {
    replica_.GetStored().GetBlockTransfer().SetCopySourceBytes(*source_bytes);
  }
  co_return ImagePrefetcher::Step{std::move(blocks), std::move(permit)};
}

Task<> ImageCopier::CopyHoles() {
  const ShardContext& context = replica_.GetContext();
  if (context.Now() < next_hole_copy_time_ || session_.ListSources().empty()) co_return;
  const Instant start_time = context.Now();
  std::ignore = co_await CopyHolesFrom(session_.ListSources().front());
  const Duration pause = kHoleSearchPauseFactor * (context.Now() - start_time);
  next_hole_copy_time_ = context.Now() + std::max(pause, kDiskRetryDelay);
}

Task<Status> ImageCopier::CopyHolesFrom(SyncSource source) {
  ReadImageRequest request{
      .address = session_.GetAddress(source),
      .range = {0, kChunkBytes},
      .changed_after = std::max(replica_.GetState().checkpoint_seq, copied_holes_seq_),
      .max_read_bytes = kMaxTransferBytes};
  Seq covered_seq = UINT64_MAX;
  while (!request.range.empty()) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        Packet<ImageHeader> response,
        co_await session_.CallSource(source, kReadImage,
                                     {request, Buffer::CopyFrom("holes"),
                                      EncodeReceiverState({}, replica_.GetState().frozen_id)}));
    CLEAT_CO_ASSIGN_OR_RETURN(
        const ImageBlocks blocks,
        DecodeImage(response.body, std::move(response.payload), response.trailer.view()));
    if (blocks.range.offset != request.range.offset) {
      co_return Status(StatusCode::kInvalidArgument, "the source sent another range");
    }
    if (const std::optional<SnapshotTable> snapshots = DecodeSourceSnapshots(response)) {
      CLEAT_CO_RETURN_IF_ERROR(
          co_await replica_.GetStored().GetBlockTransfer().ApplyDeletions(*snapshots));
    }
    covered_seq = std::min(covered_seq, blocks.checkpoint_seq);
    if (covered_seq <= request.changed_after) co_return Status();
    CLEAT_COVER("full_replica_copied_holes");
    CLEAT_CO_RETURN_IF_ERROR(co_await replica_.ChangeImage(
        [&](BlockTransfer& transfer) { return transfer.WriteHoles(blocks); }));
    session_.RecordStep();
    request.range = ByteRange::FromBounds(blocks.range.end(), kChunkBytes);
  }
  copied_holes_seq_ = covered_seq;
  co_return Status();
}

Task<Status> ImageCopier::AbortCopy() {
  CLEAT_COVER("copy_aborted");
  return replica_.ChangeImage(&BlockTransfer::AbortCopy);
}

}  // namespace cleat
