#include "io/loop/event_loop.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <ctime>
#include <future>
#include <optional>

#include "base/fork_guard.h"
#include "base/thread.h"
#include "base/tuning.h"
#include "io/loop/fd_watcher.h"
#include "io/loop/preemption.h"
#include "io/loop/ring_setup.h"

namespace cleat {
namespace {

constexpr Duration kMaxSleepTime = 1h;
constexpr size_t kMaxThreadNameBytes = 15;
// The kernel's limit on a ring's worker threads for reads and writes would be RLIMIT_NPROC.
constexpr unsigned kMaxTransferWorkerCount = 64;

// The tolerated errors leave entries in the submission queue, for the next iteration.
void CheckEnterResult(int result) {
  CLEAT_CHECK(result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN ||
              result == -EBUSY || result == -ENOMEM);
}

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Start(const std::string& name, Duration poll_time) {
  std::unique_ptr<EventLoop> loop(new EventLoop(poll_time));
  std::promise<Status> created;
  std::future<Status> creation = created.get_future();
  Result<std::thread> thread =
      StartThread([self = loop.get(), name, created = std::move(created)]() mutable {
        pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameBytes).c_str());
        const Status status = self->CreateRing();  // A single-issuer ring belongs to its creator.
        created.set_value(status);
        if (status.ok()) self->Run();
      });
  CLEAT_ASSIGN_OR_RETURN(loop->thread_, std::move(thread));
  CLEAT_RETURN_IF_ERROR(creation.get());
  return loop;
}

Status EventLoop::CreateRing() {
  wakeup_event_ = UniqueFd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup_event_) return Status::FromErrno(errno, "eventfd");
  // With deferred task work, a completion sets a flag that the loop can poll, and interrupts
  // nothing.
  const io_uring_params parameters = {
      .cq_entries = kCompletionEntryCount,
      .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
               IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE};
  const int result = InitializeRing(kSubmissionEntryCount, ring_, parameters);
  if (result == 0) {
    std::array<unsigned, 2> worker_limits = {0, kMaxTransferWorkerCount};  // Zero changes nothing.
    io_uring_register_iowq_max_workers(&ring_, worker_limits.data());
    return {};
  }
  return {StatusCode::kIoError,
          "io_uring is unavailable ({}); it requires Linux 6.1 or later, the sysctl "
          "kernel.io_uring_disabled=0, a seccomp profile that allows it and a sufficient "
          "RLIMIT_MEMLOCK",
          Status::FromErrno(-result, "io_uring_setup")};
}

Status EventLoop::RetainFile(int fd) {
  const int result = io_uring_register_files(&ring_, &fd, 1);
  return result == 0 ? Status() : Status::FromErrno(-result, "io_uring_register");
}

void EventLoop::Stop(Callback<> cleanup) {
  if (!thread_.joinable()) return;
  cleanup_ = std::move(cleanup);
  Post([this] { stopping_ = true; });
  thread_.join();
}

void EventLoop::RunAndWait(Callback<> callback) {
  CLEAT_CHECK(std::this_thread::get_id() != thread_.get_id());
  std::promise<void> returned;
  const std::future<void> completion = returned.get_future();
  Post([callback = std::move(callback), returned = std::move(returned)]() mutable {
    callback();
    callback = nullptr;  // Its captures are destroyed before the caller continues.
    returned.set_value();
  });
  completion.wait();
}

Instant EventLoop::Now() const {
  timespec time = {};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Clock::TimerId EventLoop::Schedule(Duration delay, Callback<> callback) {
  const Instant now = Now();
  return timers_.Insert(now + std::clamp(delay, 1ns, Instant::max() - now), std::move(callback));
}

void EventLoop::Post(Callback<> callback) {
  if (!posted_callbacks_.Push(std::move(callback))) return;  // The first one has notified the loop.
  // Sequentially consistent, as in SleepForEvents: at least one side sees the other's store.
  if (sleeping_.load()) eventfd_write(wakeup_event_.get(), 1);
}

Task<> EventLoop::Yield() {
  Promise<> promise;
  Task<> task = promise.GetTask();
  Defer(Stage::kYield, [promise = std::move(promise)] { promise.Set(); });
  return task;
}

Task<> EventLoop::WaitForSlice(WorkClass work_class) {
  Promise<> promise;
  Task<> task = promise.GetTask();
  if (work_class == WorkClass::kForeground && !IsSaturated()) {
    promise.Set();
  } else {
    slices_.PushBack(work_class, [promise = std::move(promise)] { promise.Set(); });
  }
  return task;
}

Task<> EventLoop::RunBulkWork(uint64_t byte_count, Callback<> work) {
  EventLoop* helper = select_helper_ ? select_helper_(byte_count) : nullptr;
  if (helper == nullptr) return Executor::RunBulkWork(byte_count, std::move(work));
  // The helper only moves the promise, and the captures of `work` are destroyed on this thread.
  Promise<> promise;
  Task<> task = promise.GetTask();
  auto slice = [this, helper, work = std::move(work), promise = std::move(promise)]() mutable {
    helper->RecordDataTransfer();
    work();
    Post([work = std::move(work), promise = std::move(promise)] { promise.Set(); });
  };
  helper->Post([helper, slice = std::move(slice)]() mutable {
    helper->slices_.PushBack(WorkClass::kReplication, std::move(slice));
  });
  return task;
}

void EventLoop::Run() {
  {
    // Edge-triggered, so the counter needs no read.
    const FdWatcher wakeup_watcher(*this, wakeup_event_.get(), POLLIN, [](uint32_t) {});
    for (RunIteration(); !stopping_; RunIteration()) WaitForEvents();
  }
  while (DestroyPendingCallbacks()) continue;
  if (cleanup_) std::exchange(cleanup_, nullptr)();
  do {
    DrainOperations();
  } while (DestroyPendingCallbacks());
  io_uring_queue_exit(&ring_);
}

void EventLoop::RunIteration() {
  std::optional<ForkGuard> fork_guard;
  if (is_fork_guarded_) fork_guard.emplace();
  const Instant start = Now();
  RunCallbacks(stages_[static_cast<size_t>(Stage::kNextIteration)]);
  if (HasKernelWork()) RunKernelWork();
  ReapCompletions();
  // After a pause of the thread, the events that arrived meanwhile precede its timeouts.
  RunTimers(std::min(Now(), start + kMaxForegroundLead));
  RunPostedCallbacks();
  RunOutputStages();
  if (io_uring_sq_ready(&ring_) > 0) CheckEnterResult(io_uring_submit(&ring_));
  RunSlices(start);
}

void EventLoop::RunCallbacks(std::vector<Callback<>>& callbacks) {
  if (&callbacks != &running_callbacks_) running_callbacks_.swap(callbacks);
  for (Callback<>& callback : running_callbacks_) {
    std::exchange(callback, nullptr)();
    RunReadyTasks();
  }
  running_callbacks_.clear();
}

void EventLoop::RunPostedCallbacks() {
  if (posted_callbacks_.IsEmpty()) return;
  posted_callbacks_.TakeAll(running_callbacks_);
  RunCallbacks(running_callbacks_);
}

void EventLoop::RunTimers(Instant now) {
  while (timers_.GetNextDeadline() <= now) {
    timers_.RemoveNext()();
    RunReadyTasks();
  }
}

void EventLoop::RunOutputStages() {
  // One stage can queue work for an earlier one. A task that always does must not starve I/O.
  for (int round = 0; round < kMaxOutputRounds; ++round) {
    for (const Stage stage :
         {Stage::kHandOff, Stage::kYield, Stage::kHandOff, Stage::kSend, Stage::kMemoryIo}) {
      auto& callbacks = stages_[static_cast<size_t>(stage)];
      if (!callbacks.empty()) RunCallbacks(callbacks);
    }
  }
}

void EventLoop::RunSlices(Instant iteration_start) {
  Instant now = Now();
  slices_.ChargeForeground(now - iteration_start);
  while (slices_.PollSlice(HasForegroundWork() || timers_.GetNextDeadline() <= now)) {
    slices_.PopSlice()();
    RunReadyTasks();
    const Instant previous = std::exchange(now, Now());
    slices_.ChargeSlice(now - previous);
  }
  busy_time_.store(GetBusyTime() + (now - iteration_start), std::memory_order_relaxed);
}

void EventLoop::RunKernelWork() {
  CheckEnterResult(io_uring_get_events(&ring_));
  if (io_uring_cq_ready(&ring_) > 0 || !HasKernelWork()) return;
  // The kernel sets the flag after it has queued the work. If this thread ran that work in between,
  // the flag stays set until there is more, and the loop would never sleep (K371).
  __atomic_fetch_and(ring_.sq.kflags, ~IORING_SQ_TASKRUN, __ATOMIC_SEQ_CST);
  CheckEnterResult(io_uring_get_events(&ring_));
}

void EventLoop::ReapCompletions() {
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    io_uring_cqe* entry = nullptr;
    CLEAT_CHECK(io_uring_peek_cqe(&ring_, &entry) == 0);
    auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry));
    const int32_t result = entry->res;
    const uint32_t flags = entry->flags;
    io_uring_cqe_seen(&ring_, entry);
    if (!stopping_ && operation->handler) operation->handler(result, flags);
    if ((flags & IORING_CQE_F_MORE) == 0) {
      --operation_count_;
      delete operation;
    }
    if (!stopping_) RunReadyTasks();
  }
}

io_uring_sqe* EventLoop::GetSubmissionEntry() {
  while (io_uring_sq_space_left(&ring_) == 0) CheckEnterResult(io_uring_submit(&ring_));
  return io_uring_get_sqe(&ring_);
}

bool EventLoop::HasKernelWork() const {
  const unsigned flags = __atomic_load_n(ring_.sq.kflags, __ATOMIC_RELAXED);
  return (flags & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

bool EventLoop::HasEvents() const {
  return HasKernelWork() || io_uring_cq_ready(&ring_) > 0 || !posted_callbacks_.IsEmpty();
}

bool EventLoop::HasForegroundWork() const {
  return io_uring_sq_ready(&ring_) > 0 || HasEvents() ||
         std::ranges::any_of(stages_, [](const auto& stage) { return !stage.empty(); });
}

void EventLoop::WaitForEvents() {
  if (!slices_.IsEmpty() || HasForegroundWork()) return;
  const Instant start = Now();
  if (std::exchange(has_transferred_data_, false)) polling_policy_.RecordDataTransfer(start);
  if (!polling_ || !SpinForEvents(start)) SleepForEvents();
  polling_policy_.RecordIdleTime(Now() - start);
}

bool EventLoop::SpinForEvents(Instant now) {
  const Instant next_timer = timers_.GetNextDeadline();
  const Instant deadline = polling_policy_.GetSpinDeadline(now, next_timer);
  while (!HasEvents() && now < next_timer) {
    if (now >= deadline) return false;
    sched_yield();  // The thread that would produce the event may be waiting for this CPU.
    const Instant previous = std::exchange(now, Now());
    if (DetectPreemption(now - previous)) {
      polling_policy_.RecordPreemption(now, now - previous);
      break;
    }
  }
  return true;
}

void EventLoop::SleepForEvents() {
  const Duration timeout = std::min(timers_.GetNextDeadline() - Now(), kMaxSleepTime);
  if (timeout <= 0ns) return;
  sleeping_.store(true);
  if (posted_callbacks_.IsEmpty()) {
    __kernel_timespec time = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    io_uring_cqe* entry = nullptr;
    CheckEnterResult(io_uring_wait_cqe_timeout(&ring_, &entry, &time));
  }
  sleeping_.store(false, std::memory_order_relaxed);
}

// Returns whether there was any. Their destructors may queue or cancel others.
bool EventLoop::DestroyPendingCallbacks() {
  std::vector<Callback<>> callbacks;
  posted_callbacks_.TakeAll(callbacks);
  for (auto& stage : stages_) {
    std::ranges::move(std::exchange(stage, {}), std::back_inserter(callbacks));
  }
  while (!slices_.IsEmpty()) callbacks.push_back(slices_.PopSlice());
  while (!timers_.IsEmpty()) callbacks.push_back(timers_.RemoveNext());
  return !callbacks.empty();
}

void EventLoop::DrainOperations() {
  while (operation_count_ > 0) {
    CheckEnterResult(io_uring_submit_and_wait(&ring_, 1));
    ReapCompletions();
  }
}

}  // namespace cleat
