#include "store/log/log_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

Task<Status> LogScrubber::ScrubLog(uint64_t max_unused_bytes) {
  if (!co_await log_.GetFile().IsSuperblockIntact()) log_.GetReclaimer().RequestSuperblock();
  const uint64_t tail_position = log_.GetSuperblock().tail_position;
  const uint64_t length = std::min(log_.GetLimits().capacity_bytes,
                                   log_.GetUsedBytes() + AlignDown(max_unused_bytes, kBlockBytes));
  RangeSet invalid_blocks;
  CLEAT_CO_RETURN_IF_ERROR(co_await VerifyRange({tail_position, length}, invalid_blocks));
  if (invalid_blocks.IsEmpty()) co_return Status();
  CLEAT_COVER("store_scrub_found_invalid_log_block");
  spdlog::warn("the log is damaged or unreadable at position {}, and is rewritten there",
               invalid_blocks.GetRanges().front().offset);
  co_return co_await RepairBlocks(invalid_blocks);
}

Task<Status> LogScrubber::VerifyRange(ByteRange range, RangeSet& invalid_blocks) {
  while (!range.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(log_.GetFailure());
    const ByteRange part =
        range.Intersect({range.offset, disk_.LimitOperationBytes(kSequentialIoBytes)});
    CLEAT_CO_RETURN_IF_ERROR(co_await VerifyBlocks(part, invalid_blocks));
    range = ByteRange::FromBounds(part.end(), range.end());
  }
  co_return Status();
}

Task<Status> LogScrubber::VerifyBlocks(ByteRange range, RangeSet& invalid_blocks) {
  DiskScheduler::Permit permit = co_await disk_.Acquire({WorkClass::kRepair}, range.length);
  const uint64_t durable_position = log_.GetRing().GetDurablePosition();
  const Result<Buffer> blocks =
      co_await disk_.Track(std::move(permit), log_.GetFile().Read(range.offset, range.length));
  if (blocks.status().code() != StatusCode::kIoError) CLEAT_CO_RETURN_IF_ERROR(blocks);
  for (uint64_t position = range.offset; position < range.end(); position += kBlockBytes) {
    if (!blocks.ok() && range.length > kBlockBytes) {  // One bad sector fails a whole read.
      CLEAT_CO_RETURN_IF_ERROR(co_await VerifyBlocks({position, kBlockBytes}, invalid_blocks));
      continue;
    }
    std::optional<std::string_view> block;
    if (blocks.ok()) block = blocks->view().substr(position - range.offset, kBlockBytes);
    if (IsInvalid(position, block, durable_position))
      invalid_blocks.Insert({position, kBlockBytes});
  }
  co_return Status();
}

bool LogScrubber::IsInvalid(uint64_t position, std::optional<std::string_view> block,
                            uint64_t durable_position) const {
  const Superblock& superblock = log_.GetSuperblock();
  const uint64_t capacity_bytes = log_.GetLimits().capacity_bytes;
  const uint64_t head_position = log_.GetRing().GetHeadPosition();
  // A write may have overlapped the read.
  if (position + capacity_bytes < head_position ||
      (position >= durable_position && position < head_position)) {
    return false;
  }
  if (!block) return true;
  const LogBlockHeader header = ParseLogBlockHeader(*block);
  if (position < durable_position) {
    return header.position != position || !HasValidLogChecksum(*block) ||
           (position >= superblock.generation_position &&
            header.generation != superblock.generation);
  }
  const bool is_dropped = header.position == position && header.generation < superblock.generation;
  // With other sectors than the table has, a torn write of the block would count as damage.
  return !(is_dropped || IsUnusedLogBlock(header, position, capacity_bytes)) ||
         ComputeSectorCrcs(*block) != log_.GetFile().GetSectorCrcs()->GetCrcs(position);
}

Task<Status> LogScrubber::RepairBlocks(const RangeSet& invalid_blocks) {
  const uint64_t capacity_bytes = log_.GetLimits().capacity_bytes;
  const Instant deadline = clock_.Now() + kReadErrorTimeout;
  for (const ByteRange range : invalid_blocks.GetRanges()) {
    for (uint64_t position = range.offset; position < range.end(); position += kBlockBytes) {
      uint64_t unused_position = position;
      if (position < log_.GetRing().GetHeadPosition()) {
        while (log_.GetSuperblock().tail_position <= position) {
          CLEAT_CO_RETURN_IF_ERROR(log_.GetFailure());
          if (clock_.Now() >= deadline) {
            co_return Status(StatusCode::kUnavailable,
                             "the log entries before position {} cannot be copied yet", position);
          }
          log_.GetReclaimer().RequestTail(std::min(range.end(), log_.GetRing().GetHeadPosition()));
          co_await Sleep(clock_, kSharedRetryDelay);
        }
        unused_position += capacity_bytes;
      }
      CLEAT_CO_RETURN_IF_ERROR(co_await log_.ClearUnusedBlock(unused_position));
    }
  }
  co_return Status();
}

}  // namespace cleat
