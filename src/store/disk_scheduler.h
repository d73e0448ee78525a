#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "io/runtime.h"
#include "scheduling/background_limit.h"
#include "scheduling/checkpoint_pacer.h"
#include "scheduling/disk_queue.h"
#include "scheduling/disk_window.h"
#include "scheduling/preemption_allowance.h"

namespace cleat {

// Starts the background I/O of one store, in the order of a DiskQueue, and within both a DiskWindow
// and a BackgroundLimit. Foreground I/O does not wait for it. Not thread-safe.
class DiskScheduler {
  struct Releaser {
    Releaser() = default;
    explicit Releaser(DiskWindow::Operation added) : operation(added) {}
    std::optional<DiskWindow::Operation> operation;  // Absent if it has bypassed the window.
    void operator()(DiskScheduler* scheduler) const;
  };

 public:
  // A share of the window. Must not outlive the scheduler, and its holder must not wait for
  // another.
  using Permit = std::unique_ptr<DiskScheduler, Releaser>;

  explicit DiskScheduler(Runtime& runtime, bool splits_transfers = true)
      : runtime_(runtime), splits_transfers_(splits_transfers), gap_timer_(runtime.clock) {}

  // Completes in a slice of its own, in which the caller prepares and starts the operation.
  Task<Permit> Acquire(DiskFlow flow, uint64_t io_bytes) {
    return Acquire(flow, io_bytes, io_bytes);
  }
  // For one of the operations of a transfer of `transfer_bytes`.
  Task<Permit> Acquire(DiskFlow flow, uint64_t io_bytes, uint64_t transfer_bytes);
  // Returns the size of the next operation of a transfer that would prefer `max_bytes`.
  uint64_t LimitOperationBytes(uint64_t max_bytes) const;

  // Holds `permit` until `operation`, which has just started, completes.
  template <typename T>
  Task<T> Track(Permit permit, Task<T> operation) {
    if (operation.IsDone()) co_return operation.TakeResult();
    T result = co_await operation;
    completion_time_ = runtime_.clock.Now();
    if (const auto& counted = permit.get_deleter().operation) {
      window_.RecordCompletion(*counted, completion_time_, kUnpacedDiskQueueDelay);
    }
    co_return result;
  }

  // Counts `read`, which has just started, in GetStall.
  template <typename T>
  Task<T> TrackRead(Task<T> read) {
    if (read.IsDone()) co_return read.TakeResult();
    const auto entry = read_start_times_.insert(read_start_times_.end(), runtime_.clock.Now());
    const absl::Cleanup erase_entry = [this, entry] { read_start_times_.erase(entry); };
    T result = co_await read;
    completion_time_ = runtime_.clock.Now();
    co_return result;
  }
  // The time since an operation completed, or the age of the oldest such read if that is more.
  Duration GetStall() const {
    const Instant read_time =
        read_start_times_.empty() ? Instant::max() : read_start_times_.front();
    return runtime_.clock.Now() - std::min(completion_time_, read_time);
  }

  // Call around each foreground log write. Its flush would have to cover whatever starts meanwhile,
  // so operations wait for a gap between such writes, for up to kMaxForegroundLead.
  void BeginForegroundWrite(Instant now);
  void EndForegroundWrite();

  // Call before EndForegroundWrite, if the write has a record that is not part of a flood.
  void RecordCommit(Instant start_time, Instant now);
  // `delay` is by how much a timer of this thread was late.
  void RecordSchedulingDelay(Duration delay) { preemption_.RecordDelay(delay); }
  // Lets checkpoints incur `cost` more, and from then on no more than further calls allow. Without
  // a `cost` they are not paced, as is the case initially.
  void PaceCheckpoints(std::optional<double> cost);
  // `pressure` rises from 0 to 1 as the log fills, and the delay that commits may suffer with it.
  void SetLogPressure(double pressure) {
    extra_delay_ = std::chrono::round<Duration>(pressure * kUnpacedDiskQueueDelay);
  }
  // While checkpoints are overdue, foreground writes that load the disk wait for their turn too.
  void SetCheckpointsOverdue(bool are_overdue) { are_checkpoints_overdue_ = are_overdue; }
  bool AreCheckpointsOverdue() const { return are_checkpoints_overdue_; }
  Task<> WaitForSlice(WorkClass work_class) { return runtime_.executor.WaitForSlice(work_class); }
  Task<> RunBulkWork(uint64_t byte_count, Callback<> work) {
    return runtime_.executor.RunBulkWork(byte_count, std::move(work));
  }

 private:
  // Emptied by the first of its two queues that reaches it.
  using Waiter = std::shared_ptr<std::optional<Promise<Permit>>>;

  bool IsAtLimit(Instant now) const { return window_.GetInFlightCost() >= limit_.GetMaxCost(now); }
  void QueuePacedOperations();
  bool CanStartOperation();
  void ScheduleDispatch();
  Task<> DispatchOperations();
  // Starts small operations of clients while slow ones occupy the window.
  void BypassStalledWindow();
  // Does nothing if the operation has started.
  void BypassLimits(const Waiter& waiter);

  Runtime& runtime_;
  const bool splits_transfers_;
  DiskQueue<Waiter> queue_;
  std::deque<DiskQueue<Waiter>::Entry> paced_operations_;  // They enter `queue_` in order.
  CheckpointPacer pacer_;
  bool are_checkpoints_paced_ = false;
  Timer pacing_timer_{runtime_.clock};
  DiskWindow window_;
  BackgroundLimit limit_;
  PreemptionAllowance preemption_;
  Duration extra_delay_{};
  std::list<Instant> read_start_times_;
  Instant completion_time_ = runtime_.clock.Now();
  bool are_checkpoints_overdue_ = false;
  size_t foreground_write_count_ = 0;
  Instant gap_deadline_;  // Valid while `foreground_write_count_` is not zero.
  Timer gap_timer_;
  std::deque<Waiter> small_operations_;  // They are in `queue_` too.
  Waiter small_log_write_;               // The last of those from the log's backlog lane.
  size_t bypass_count_ = 0;
  size_t large_operation_count_ = 0;  // In `window_`.
  Instant dispatch_time_ = runtime_.clock.Now();
  Timer bypass_timer_{runtime_.clock};
  Task<> dispatcher_;
};

}  // namespace cleat
