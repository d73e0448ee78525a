#include "store/checkpoint/slot_reclaimer.h"

#include <utility>

#include "base/tuning.h"
#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_context.h"
#include "store/replica/replica_image.h"
#include "store/replica/replica_owner.h"

namespace cleat {

SlotReclaimer::SlotReclaimer(const ReplicaParts& parts)
    : context_(parts.context),
      owner_(parts.owner),
      metadata_(parts.metadata),
      damage_(parts.damage),
      image_(parts.image) {}

void SlotReclaimer::AddDeferredRange(ByteRange range) {
  ReplicaMetadata& next = metadata_.GetNext();
  if (next.unfreed.range.empty()) next.unfreed.changed_after = next.checkpoint.seq;
  next.unfreed.range = EncloseRanges(next.unfreed.range, range);
  next_freeing_range_ = EncloseRanges(next_freeing_range_, range);
}

void SlotReclaimer::ScheduleFreeing() {
  if (metadata_.GetDurable().unfreed.range.empty() || damage_.IsRetired() ||
      std::exchange(is_freeing_, true))
    return;
  std::ignore = owner_.Detach(RunFreeing());
}

Task<Status> SlotReclaimer::RunFreeing() {
  while (metadata_.CheckUsable().ok() && !damage_.IsRetired() &&
         !metadata_.GetNext().unfreed.range.empty()) {
    co_await context_.images.scheduler.WaitForSlice(WorkClass::kRepair);
    ReplicaImage::Lock lock = co_await image_.AcquireLock();
    const Status status = co_await FreeNextBlocks();
    lock.reset();
    if (!status.ok()) co_await Sleep(context_.images.clock, kDiskRetryDelay);
  }
  is_freeing_ = false;
  co_return Status();
}

Task<Status> SlotReclaimer::FreeAllBlocks() {
  while (!metadata_.GetNext().unfreed.range.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await FreeNextBlocks());
  }
  co_return Status();
}

Task<Status> SlotReclaimer::FreeNextBlocks() {
  ReplicaMetadata& next = metadata_.GetNext();
  if (next.unfreed.range.empty()) co_return Status();
  ImageUpdate update = image_.MakeUpdate(WorkClass::kRepair);
  Status status = co_await image_.BeginUpdate(update, /*is_requested=*/false);
  if (freeing_range_.empty()) {
    freeing_range_ = next.unfreed.range;
    next_freeing_range_ = {};
  }
  ByteRange rest = freeing_range_;
  TaskWindow loads;
  for (uint64_t block_count = 0;
       status.ok() && !rest.empty() && block_count < kMaxBlocksPerPunch;) {
    const ByteRange span = GetTableSpan(rest.offset);
    rest = ByteRange::FromBounds(span.end(), rest.end());
    if (!image_.GetBlocks().IsSpanMapped(span.offset)) continue;
    block_count += span.length / kBlockBytes;
    co_await update.Schedule(loads, kBlockBytes, [&] {
      return update.FreeUnusedSlots(span, next.unfreed.changed_after);
    });
  }
  if (status.ok()) status = co_await loads.Drain();
  if (status.ok()) status = co_await update.Commit();
  CLEAT_CO_RETURN_IF_ERROR(image_.FinishUpdate(update, status, {}));
  freeing_range_ = rest;
  next.unfreed.range = EncloseRanges(rest, next_freeing_range_);
  co_return co_await metadata_.SaveNext(/*is_requested=*/false);
}

}  // namespace cleat
