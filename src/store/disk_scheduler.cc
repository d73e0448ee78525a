#include "store/disk_scheduler.h"

namespace cleat {

void DiskScheduler::Releaser::operator()(DiskScheduler* scheduler) const {
  scheduler->window_.RemoveOperation(operation);
  scheduler->ScheduleDispatch();
}

Task<DiskScheduler::Permit> DiskScheduler::Acquire(DiskFlow flow, uint64_t io_bytes) {
  const Promise<Permit> promise;
  queue_.Push(flow, {GetCost(io_bytes), promise});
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
    const auto [cost, promise] = queue_.Pop();
    promise.Set(Permit(this, Releaser(window_.AddOperation(cost, runtime_.clock.Now()))));
  }
}

}  // namespace cleat
