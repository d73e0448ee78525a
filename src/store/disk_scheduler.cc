#include "store/disk_scheduler.h"

namespace cleat {
namespace {

// A batch of small records, with its headers.
constexpr uint64_t kMaxSmallOperationBytes = kMaxGroupCommitBytes * 5 / 4;

}  // namespace

void DiskScheduler::Releaser::operator()(DiskScheduler* scheduler) const {
  if (operation) {
    scheduler->window_.RemoveOperation(*operation);
  } else {
    --scheduler->bypass_count_;
  }
  scheduler->ScheduleDispatch();
}

Task<DiskScheduler::Permit> DiskScheduler::Acquire(DiskFlow flow, uint64_t io_bytes) {
  const Promise<Permit> promise;
  const auto waiter = std::make_shared<std::optional<Promise<Permit>>>(promise);
  queue_.Push(flow, {GetCost(io_bytes), waiter});
  if (io_bytes <= kMaxSmallOperationBytes && flow.work_class != WorkClass::kCheckpoint &&
      flow.work_class != WorkClass::kRepair) {
    small_operations_.push_back(waiter);
  }
  ScheduleDispatch();
  return promise.GetTask();
}

void DiskScheduler::PaceCheckpoints(std::optional<int64_t> cost) {
  queue_.PaceCheckpoints(cost);
  ScheduleDispatch();
}

void DiskScheduler::BeginForegroundWrite() {
  if (foreground_write_count_++ == 0) gap_deadline_ = runtime_.clock.Now() + kMaxForegroundLead;
}

void DiskScheduler::EndForegroundWrite() {
  if (--foreground_write_count_ > 0) return;
  gap_timer_.Cancel();
  ScheduleDispatch();
}

bool DiskScheduler::CanStartOperation() const {
  return queue_.HasReadyEntry() && window_.HasRoom(runtime_.clock.Now());
}

// A dispatcher that has started fills the window, however short the gap was.
void DiskScheduler::ScheduleDispatch() {
  if (!small_operations_.empty() && !bypass_timer_.IsPending()) {
    bypass_timer_.Start(std::max(dispatch_time_ + kTargetQueueDelay - runtime_.clock.Now(), 0ns),
                        [this] { BypassStalledWindow(); });
  }
  if (dispatcher_.IsRunning() || !CanStartOperation()) return;
  const Duration delay = gap_deadline_ - runtime_.clock.Now();
  if (foreground_write_count_ == 0 || delay <= 0ns) {
    dispatcher_ = DispatchOperations();
  } else if (!gap_timer_.IsPending()) {
    gap_timer_.Start(delay, [this] { ScheduleDispatch(); });
  }
}

// One operation starts in each slice, so a flow that queues one at a time keeps its turn. The queue
// has divided the work among the classes already, so all slices have the highest weight.
Task<> DiskScheduler::DispatchOperations() {
  while (CanStartOperation()) {
    co_await WaitForSlice(WorkClass::kReplication);
    const auto [cost, waiter] = queue_.Pop();
    const auto promise = std::exchange(*waiter, std::nullopt);
    if (!promise) continue;
    dispatch_time_ = runtime_.clock.Now();
    promise->Set(Permit(this, Releaser(window_.AddOperation(cost, dispatch_time_))));
    while (!small_operations_.empty() && !*small_operations_.front()) small_operations_.pop_front();
  }
}

void DiskScheduler::BypassStalledWindow() {
  const Duration delay = dispatch_time_ + kTargetQueueDelay - runtime_.clock.Now();
  if (delay > 0ns && !small_operations_.empty()) return ScheduleDispatch();
  while (!small_operations_.empty() && bypass_count_ < kMinDiskQueueDepth) {
    const Waiter waiter = small_operations_.front();
    small_operations_.pop_front();
    const auto promise = std::exchange(*waiter, std::nullopt);
    if (!promise) continue;
    ++bypass_count_;
    promise->Set(Permit(this, Releaser()));
  }
}

}  // namespace cleat
