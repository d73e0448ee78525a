#include "store/checkpoint/overlay_application.h"

#include <algorithm>
#include <set>

#include "base/blocks.h"
#include "base/tuning.h"
#include "store/checkpoint/cached_run.h"

namespace cleat {
namespace {

Task<Status> ApplyFragments(const ChunkView& view, ImageUpdate& update, uint64_t offset, Seq seq) {
  const Result<BlockFragments> fragments = co_await view.ReadFragments(offset);
  if (fragments.status().code() == StatusCode::kIoError) {
    co_return update.FailOnReadError({offset, kBlockBytes});
  }
  CLEAT_CO_RETURN_IF_ERROR(fragments);
  co_return co_await update.WriteFragments(*fragments, seq);
}

Task<Status> ReadAndApplyRun(const ChunkView& view, ImageUpdate& update, OverlayRun run) {
  Result<VerifiedBytes> read = co_await view.Read(run.range);
  if (read.ok() ? read->has_read_error : read.status().code() == StatusCode::kIoError) {
    co_return update.FailOnReadError(run.range);
  }
  CLEAT_CO_ASSIGN_OR_RETURN(VerifiedBytes blocks, std::move(read));
  const UpdateMode mode = run.is_covered ? UpdateMode::kReplayable : UpdateMode::kAtomic;
  // A block that was discarded piece by piece is freed too.
  if (blocks.corrupt_ranges.empty() && run.has_discard && IsAllZeros(blocks.bytes.view())) {
    co_return co_await update.DiscardBlocks(run.range, run.seq);
  }
  std::set<uint64_t> fragmented_offsets = ListPartlyDamagedBlocks(blocks);
  if (!run.is_covered) {
    CLEAT_CO_ASSIGN_OR_RETURN(const bool is_fragmented,
                              co_await update.IsFragmented(run.range.offset));
    if (is_fragmented) fragmented_offsets.insert(run.range.offset);
  }
  const auto write_blocks = [&](uint64_t begin, uint64_t end) {
    const Buffer bytes = blocks.bytes.Slice(begin - run.range.offset, end - begin);
    if (bytes.empty()) return MakeCompletedTask(Status());
    return update.WriteBlocks(begin, {bytes, blocks.corrupt_ranges}, run.seq, mode);
  };
  uint64_t next_offset = run.range.offset;
  for (const uint64_t offset : fragmented_offsets) {
    CLEAT_CO_RETURN_IF_ERROR(co_await write_blocks(next_offset, offset));
    CLEAT_CO_RETURN_IF_ERROR(co_await ApplyFragments(view, update, offset, run.seq));
    next_offset = offset + kBlockBytes;
  }
  co_return co_await write_blocks(next_offset, run.range.end());
}

Task<Status> ApplyDataRun(const ChunkView& view, ImageUpdate& update, OverlayRun run) {
  std::optional<CachedRun> cached = CachedRun::Find(view.GetOverlay(), run.range);
  const auto blocks =
      std::allocate_shared<std::optional<ChecksummedBlocks>>(FreeListAllocator<char>());
  if (cached) {
    const uint64_t work_bytes = cached->GetWorkBytes();
    Callback<> assemble = [source = *std::move(cached), blocks] {
      *blocks = source.AssembleBlocks();
    };
    co_await update.GetScheduler().RunBulkWork(work_bytes, std::move(assemble));
  }
  if (!*blocks) co_return co_await ReadAndApplyRun(view, update, run);
  co_return co_await update.OverwriteBlocks(run.range.offset, std::move(**blocks), run.seq);
}

}  // namespace

Task<Result<uint64_t>> ApplyOverlay(const ChunkView& view, ImageUpdate& update,
                                    Semaphore& submission_lock, uint64_t offset,
                                    uint64_t max_merged_block_count) {
  CLEAT_CHECK(max_merged_block_count > 0);
  uint64_t end = kChunkBytes;
  uint64_t merged_block_count = 0;
  std::vector<OverlayRun> data_runs;
  size_t run_count = 0;
  TaskWindow punches;
  Status status;
  for (auto run = view.FindOverlayRun(offset);
       run && status.ok() && (offset == 0 || end == kChunkBytes);
       run = view.FindOverlayRun(run->range.end())) {
    if (++run_count % kItemsPerSlice == 0) co_await update.WaitForSlice();
    if (run->has_data) {
      if (!run->is_covered && merged_block_count++ == max_merged_block_count)
        end = run->range.offset;
      if (run->range.offset < end) data_runs.push_back(*run);
    } else if (offset == 0) {
      status = co_await update.DiscardBlocks(run->range, run->seq, &punches);
    }
  }
  // On a full disk, the writes need the space that this frees.
  CLEAT_CO_RETURN_IF_ERROR(co_await punches.Drain());
  CLEAT_CO_RETURN_IF_ERROR(status);
  TaskWindow writes;
  for (size_t index = 0; index < data_runs.size() && !writes.HasFailed();) {
    const Semaphore::Permit lock = co_await submission_lock.Acquire();
    const size_t end_index = std::min(data_runs.size(), index + kRunsPerSubmissionLock);
    for (; index < end_index && !writes.HasFailed(); ++index) {
      const OverlayRun& run = data_runs[index];
      if (index % kPrefetchedRecordCount == 0) view.GetOverlay().PrefetchAfter(run.range.offset);
      co_await update.Schedule(writes, run.range.length,
                               [&] { return ApplyDataRun(view, update, run); });
    }
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await writes.Drain());
  co_return end;
}

}  // namespace cleat
