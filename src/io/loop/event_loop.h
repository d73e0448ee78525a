#pragma once

#include <liburing.h>

#include <array>
#include <atomic>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "io/clock.h"
#include "io/executor.h"
#include "io/loop/polling_policy.h"
#include "io/loop/post_queue.h"
#include "io/loop/timer_queue.h"
#include "io/unique_fd.h"
#include "scheduling/slice_queue.h"

namespace cleat {

// Separates the members that different threads write.
inline constexpr size_t kCacheLineBytes = 64;

// A thread with an io_uring instance. One iteration:
//   1. handles completions, posted callbacks, timers and Stage::kNextIteration;
//   2. runs Stage::kYield, Stage::kSend and Stage::kMemoryIo, in that order, with Stage::kHandOff
//      before each of the first two;
//   3. submits to the ring;
//   4. runs slices of the other work classes until other work arrives;
//   5. waits, if no work is left.
// Only Post, RunAndWait, Stop and GetBusyTime may be called from other threads.
class EventLoop final  // NOLINT(clang-analyzer-optin.performance.Padding)
    : public Clock,
      public Executor {
 public:
  enum class Stage : uint8_t { kNextIteration, kHandOff, kYield, kSend, kMemoryIo };
  // Receives `res` and `flags` of each completion queue entry of one operation.
  using CompletionHandler = Callback<void(int32_t result, uint32_t flags)>;

  // The loop spins for `poll_time` after its last data transfer. With zero it never spins.
  static Result<std::unique_ptr<EventLoop>> Start(const std::string& name, Duration poll_time);
  ~EventLoop() override { Stop(nullptr); }

  // Ends the iterations, destroys pending callbacks, runs `cleanup` on the loop's thread, waits for
  // submitted operations without calling their handlers, and joins the thread. Later calls do
  // nothing. Not from the loop's own thread.
  void Stop(Callback<> cleanup);
  void RunAndWait(Callback<> callback);

  Instant Now() const override;
  TimerId Schedule(Duration delay, Callback<> callback) override;
  void Cancel(TimerId id) override { timers_.Remove(id); }
  void Post(Callback<> callback) override;
  Task<> Yield() override;
  Task<> WaitForSlice(WorkClass work_class) override;
  Task<> RunBulkWork(uint64_t byte_count, Callback<> work) override;
  // `selector` returns the loop for RunBulkWork of that many bytes, or null to run it inline.
  void SetHelperSelector(Callback<EventLoop*(uint64_t)> selector) {
    select_helper_ = std::move(selector);
  }

  // Whether work that another thread can do should leave this loop. Its NetworkThreadPool decides.
  bool IsSaturated() const { return is_saturated_; }
  void SetSaturated(bool is_saturated) { is_saturated_ = is_saturated; }
  // Whether it is busy even without its connections, so that foreground work should leave it too.
  bool IsOverloaded() const { return is_overloaded_ && select_helper_; }
  void SetOverloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  // Returns the loop for such work. Requires IsOverloaded().
  EventLoop& SelectHelper() { return *select_helper_(UINT64_MAX); }
  // Whether the loop may spin at present, which shows that the machine has spare cores.
  bool IsPolling() const { return polling_ && !polling_policy_.IsSuspended(Now()); }

  // Runs each later iteration under a ForkGuard. Only for a loop that is mostly idle.
  void GuardAgainstFork() { is_fork_guarded_ = true; }

  // Tells the loop that requests are in progress, so that it polls for the next event.
  void RecordDataTransfer() { has_transferred_data_ = true; }

  // The total time of the finished iterations, without their waits.
  Duration GetBusyTime() const { return busy_time_.load(std::memory_order_relaxed); }

  void Defer(Stage stage, Callback<> callback) {
    stages_[static_cast<size_t>(stage)].push_back(std::move(callback));
  }
  SliceQueue& GetSlices() { return slices_; }

  // See IoThread. Uses the ring's table of registered files.
  Status RetainFile(int fd);

  // Queues the entry that `prepare(io_uring_sqe*)` fills in. The loop owns `handler` until the
  // operation's last completion. Returns the operation's `user_data`.
  template <typename Prepare>
  uint64_t Submit(Prepare prepare, CompletionHandler handler) {
    io_uring_sqe* entry = GetSubmissionEntry();
    prepare(entry);
    io_uring_sqe_set_data(entry, new Operation{.handler = std::move(handler)});
    ++operation_count_;
    return entry->user_data;
  }

  // For an operation on a disk. io_uring would first attempt it on the loop's thread, where the
  // file system may wait despite the no-wait flag, as ext4 does to journal a timestamp.
  template <typename Prepare>
  void SubmitToWorker(Prepare prepare, CompletionHandler handler) {
    Submit(
        [&](io_uring_sqe* entry) {
          prepare(entry);
          entry->flags |= IOSQE_ASYNC;
        },
        std::move(handler));
  }

 private:
  struct Operation : FreeListAllocated {
    CompletionHandler handler;
  };

  explicit EventLoop(Duration poll_time) : polling_(poll_time > 0ns), polling_policy_(poll_time) {}

  Status CreateRing();
  void Run();
  void RunIteration();
  void RunCallbacks(std::vector<Callback<>>& callbacks);
  void RunPostedCallbacks();
  void RunTimers(Instant now);
  void RunOutputStages();
  void RunSlices(Instant iteration_start);
  void RunKernelWork();
  void ReapCompletions();
  io_uring_sqe* GetSubmissionEntry();
  bool HasKernelWork() const;
  bool HasEvents() const;
  bool HasForegroundWork() const;
  void WaitForEvents();
  bool SpinForEvents(Instant now);
  void SleepForEvents();
  bool DestroyPendingCallbacks();
  void DrainOperations();

  const bool polling_;
  bool is_fork_guarded_ = false;
  bool is_saturated_ = false;
  bool is_overloaded_ = false;
  io_uring ring_ = {};
  size_t operation_count_ = 0;
  bool stopping_ = false;
  Callback<> cleanup_;
  TimerQueue timers_;
  PollingPolicy polling_policy_;
  bool has_transferred_data_ = false;
  std::array<std::vector<Callback<>>, 5> stages_;
  std::vector<Callback<>> running_callbacks_;
  SliceQueue slices_;
  std::atomic<Duration> busy_time_{};
  Callback<EventLoop*(uint64_t)> select_helper_;

  alignas(kCacheLineBytes) PostQueue posted_callbacks_;
  std::atomic<bool> sleeping_ = false;
  UniqueFd wakeup_event_;
  std::thread thread_;
};

}  // namespace cleat
