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

bool DiskScheduler::CanStartOperation() const {
  return queue_.HasReadyEntry() && window_.HasRoom(runtime_.clock.Now());
}

void DiskScheduler::ScheduleDispatch() {
  if (!dispatcher_.IsRunning() && CanStartOperation()) dispatcher_ = DispatchOperations();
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
