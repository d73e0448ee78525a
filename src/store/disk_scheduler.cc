#include "store/disk_scheduler.h"

namespace cleat {
namespace {

// A batch of small records, with its headers.
constexpr uint64_t kMaxSmallOperationBytes = kMaxGroupCommitBytes * 5 / 4;

}  // namespace

void DiskScheduler::Releaser::operator()(DiskScheduler* scheduler) const {
  if (operation) {
    scheduler->window_.RemoveOperation(*operation);
    if (operation->cost > kBackgroundOperationBytes) --scheduler->large_operation_count_;
  } else {
    --scheduler->bypass_count_;
  }
  scheduler->ScheduleDispatch();
}

Task<DiskScheduler::Permit> DiskScheduler::Acquire(DiskFlow flow, uint64_t io_bytes,
                                                   uint64_t transfer_bytes) {
  const Promise<Permit> promise;
  const auto waiter =
      std::allocate_shared<Waiter::element_type>(FreeListAllocator<char>(), promise);
  if (flow.work_class == WorkClass::kCheckpoint) {
    paced_operations_.push_back({GetCost(io_bytes), waiter});
    QueuePacedOperations();
    return promise.GetTask();
  }
  queue_.Push(flow, {GetCost(io_bytes), waiter});
  if (transfer_bytes <= kMaxSmallOperationBytes && flow.work_class != WorkClass::kRepair) {
    small_operations_.push_back(waiter);
    if (flow.work_class == WorkClass::kReplication) small_log_write_ = waiter;
  }
  ScheduleDispatch();
  return promise.GetTask();
}

uint64_t DiskScheduler::LimitOperationBytes(uint64_t max_bytes) const {
  const bool should_split = splits_transfers_ && limit_.HasCommits(runtime_.clock.Now());
  return should_split ? std::min(max_bytes, kBackgroundOperationBytes) : max_bytes;
}

void DiskScheduler::PaceCheckpoints(std::optional<double> cost) {
  are_checkpoints_paced_ = cost.has_value();
  if (cost) pacer_.AddCredit(*cost, runtime_.clock.Now());
  if (!paced_operations_.empty()) QueuePacedOperations();
}

void DiskScheduler::QueuePacedOperations() {
  const Instant now = runtime_.clock.Now();
  for (; !paced_operations_.empty(); paced_operations_.pop_front()) {
    if (are_checkpoints_paced_) {
      const std::optional<Duration> delay = pacer_.GetDelay(now);
      if (delay > 0s && !pacing_timer_.IsPending()) {
        pacing_timer_.Start(std::max(*delay, kConditionPollInterval),
                            [this] { QueuePacedOperations(); });
      }
      if (delay != 0s) break;
      pacer_.Charge(paced_operations_.front().cost);
    }
    queue_.Push({WorkClass::kCheckpoint}, std::move(paced_operations_.front()));
  }
  ScheduleDispatch();
}

void DiskScheduler::RecordCommit(Instant start_time, Instant now) {
  limit_.RecordCommit(start_time, now, extra_delay_);
}

void DiskScheduler::BeginForegroundWrite(Instant now) {
  if (foreground_write_count_++ == 0) gap_deadline_ = now + kMaxForegroundLead;
}

void DiskScheduler::EndForegroundWrite() {
  if (--foreground_write_count_ > 0) return;
  gap_timer_.Cancel();
  ScheduleDispatch();
}

bool DiskScheduler::CanStartOperation() {
  if (queue_.IsEmpty()) return false;
  if (window_.GetInFlightCost() < preemption_.GetCost()) return true;
  const Instant now = runtime_.clock.Now();
  const bool is_at_limit = IsAtLimit(now);
  const bool has_room = !is_at_limit && window_.HasRoom(now);
  // Until the next operation starts, the limit is still the cause of the wait.
  if (!has_room) limit_.SetQueueing(is_at_limit, now);
  return has_room;
}

// A dispatcher that has started fills the window, however short the gap was.
void DiskScheduler::ScheduleDispatch() {
  if (!small_operations_.empty() && !bypass_timer_.IsPending()) {
    bypass_timer_.Start(std::max(dispatch_time_ + kTargetQueueDelay - runtime_.clock.Now(), 0ns),
                        [this] { BypassStalledWindow(); });
  }
  if (dispatcher_.IsRunning()) return;
  if (!CanStartOperation()) {
    // One large operation may fill the limit, and a small record never waits for a bulk one.
    if (small_log_write_ && large_operation_count_ > 0 && bypass_count_ == 0 &&
        IsAtLimit(runtime_.clock.Now())) {
      BypassLimits(std::exchange(small_log_write_, nullptr));
    }
    return;
  }
  const Duration delay = gap_deadline_ - runtime_.clock.Now();
  if (foreground_write_count_ == 0 || delay <= 0ns || limit_.IsHigh()) {
    dispatcher_ = DispatchOperations();
  } else if (!gap_timer_.IsPending()) {
    gap_timer_.Start(delay, [this] { ScheduleDispatch(); });
  }
}

// One operation starts in each slice, so a flow that queues one at a time keeps its turn. The queue
// has divided the work among the classes already, so all slices have the highest weight.
Task<> DiskScheduler::DispatchOperations() {
  while (CanStartOperation()) {
    const Instant ready_time = runtime_.clock.Now();
    co_await WaitForSlice(WorkClass::kReplication);
    const auto [cost, waiter] = queue_.Pop();
    const Instant now = runtime_.clock.Now();
    limit_.SetQueueing(false, now);
    limit_.RecordSliceWait(now - ready_time);
    const auto promise = std::exchange(*waiter, std::nullopt);
    if (!promise) continue;
    dispatch_time_ = now;
    if (cost > kBackgroundOperationBytes) ++large_operation_count_;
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
    BypassLimits(waiter);
  }
}

void DiskScheduler::BypassLimits(const Waiter& waiter) {
  const auto promise = std::exchange(*waiter, std::nullopt);
  if (!promise) return;
  ++bypass_count_;
  promise->Set(Permit(this, Releaser()));
}

}  // namespace cleat
