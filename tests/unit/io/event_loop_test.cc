#include "io/loop/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "io/loop/polling_policy.h"
#include "io/unique_fd.h"
#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::TestWithParam<bool> {
 protected:
  std::unique_ptr<IoThread> thread_ = StartThread({.polling = GetParam()});
  Runtime& runtime_ = thread_->GetRuntime();
};

TEST_P(EventLoopTest, PostedCallbacksOfEachThreadRunInOrder) {
  constexpr int kPostCount = 20000;
  std::array<int, 4> next_values = {};
  std::vector<std::jthread> posters;
  posters.reserve(next_values.size());
  for (int& next_value : next_values) {
    posters.emplace_back([&] {
      for (int value = 0; value < kPostCount; ++value) {
        runtime_.executor.Post([&next_value, value] { next_value += next_value == value; });
      }
    });
  }
  posters.clear();
  thread_->RunAndWait([] {});
  EXPECT_THAT(next_values, testing::Each(kPostCount));
}

TEST_P(EventLoopTest, NoWakeupIsLostBetweenPostAndSleep) {
  int call_count = 0;
  for (int index = 0; index < 3000; ++index) thread_->RunAndWait([&] { ++call_count; });
  EXPECT_EQ(call_count, 3000);
}

TEST_P(EventLoopTest, TimersFireInOrderAndNeverEarlyOrInline) {
  std::vector<Duration> fired_delays;
  thread_->RunAndWait([&] {
    Clock& clock = runtime_.clock;
    const Instant start = clock.Now();
    for (const Duration delay : {Duration(-1), Duration(30us), Duration(2ms), Duration(20ms)}) {
      clock.Schedule(delay, [&, start, delay] {
        EXPECT_GE(clock.Now() - start, delay);
        fired_delays.push_back(delay);
      });
    }
    const Clock::TimerId cancelled = clock.Schedule(1ms, [] { FAIL(); });
    clock.Cancel(cancelled);
    clock.Cancel(cancelled);
    clock.Schedule(Duration::max(), [] { FAIL(); });
    EXPECT_TRUE(fired_delays.empty());
  });
  ASSERT_TRUE(WaitUntil(*thread_, [&] { return fired_delays.size() == 4; }));
  EXPECT_THAT(fired_delays, ElementsAre(-1ns, 30us, 2ms, 20ms));
}

Task<> YieldUntil(Executor& executor, const bool& stopped) {
  while (!stopped) co_await executor.Yield();
}

TEST_P(EventLoopTest, RepeatedYieldDoesNotStarveTimers) {
  bool timer_fired = false;
  RunTaskAndWait(*thread_, [&] {
    runtime_.clock.Schedule(1ms, [&] { timer_fired = true; });
    return YieldUntil(runtime_.executor, timer_fired);
  });
  EXPECT_TRUE(timer_fired);
}

TEST_P(EventLoopTest, DescriptorWaitCompletesOnReadinessAndCanBeCancelled) {
  const UniqueFd event(eventfd(0, 0));
  Task<> readable;
  thread_->RunAndWait([&] { readable = thread_->WaitForDescriptor(event.get(), POLLIN); });
  RunTaskAndWait(*thread_, [&] { return thread_->WaitForDescriptor(event.get(), POLLOUT); });
  thread_->RunAndWait([&] { EXPECT_FALSE(readable.IsDone()); });
  eventfd_write(event.get(), 1);
  EXPECT_TRUE(WaitUntil(*thread_, [&] { return readable.IsDone(); }));
  // Destruction of the thread would block on a wait that was not cancelled.
  thread_->RunAndWait([&] {
    readable = thread_->WaitForDescriptor(event.get(), POLLPRI);
    readable = {};
  });
}

TEST_P(EventLoopTest, PendingCallbacksAreDestroyedWithTheThread) {
  const auto captured = std::make_shared<int>();
  thread_->RunAndWait([&] { runtime_.clock.Schedule(1h, [captured] { FAIL(); }); });
  thread_.reset();
  EXPECT_EQ(captured.use_count(), 1);
}

TEST_P(EventLoopTest, IdleLoopStopsSpinning) {
  const auto get_cpu_time = [&] {
    timespec time = {};
    thread_->RunAndWait([&] { clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time); });
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  for (int index = 0; index < 1000; ++index) thread_->RunAndWait([] {});
  const Duration start = get_cpu_time();
  std::this_thread::sleep_for(500ms);
  EXPECT_LT(get_cpu_time() - start, 50ms);
}

INSTANTIATE_TEST_SUITE_P(Polling, EventLoopTest, testing::Bool());

// K371. The wake-ups race with the loop's own calls into the kernel.
TEST(EventLoopWakeupTest, LoopSleepsAfterConcurrentWakeups) {
  const auto loop = *EventLoop::Start("test", 0ns);
  bool is_repeating = true;
  const std::function<void()> repeat_timer = [&] {
    if (is_repeating) loop->Schedule(2us, repeat_timer);
  };
  loop->Post(repeat_timer);
  for (const Instant end_time = loop->Now() + 500ms; loop->Now() < end_time;) {
    loop->Post([] {});
    for (const Instant post_time = loop->Now(); loop->Now() < post_time + 7us;) continue;
  }
  loop->RunAndWait([&] { is_repeating = false; });
  const Instant deadline = loop->Now() + kTestTimeout;
  for (Duration busy_time{};
       std::exchange(busy_time, loop->GetBusyTime()) != loop->GetBusyTime();) {
    ASSERT_LT(loop->Now(), deadline);
    std::this_thread::sleep_for(50ms);
  }
}

// Queues itself again until `stopped`.
void RepeatBulkSlice(EventLoop& loop, int& slice_count, const bool& stopped) {
  loop.GetSlices().PushBack(WorkClass::kBacklog, [&] {
    ++slice_count;
    if (!stopped) RepeatBulkSlice(loop, slice_count, stopped);
  });
}

TEST(BulkSliceTest, SlicesAndOtherWorkDoNotStarveEachOther) {
  int slice_count = 0;
  bool stopped = false;
  Task<> foreground;
  const auto loop = *EventLoop::Start("test", 0ns);
  loop->RunAndWait([&] { RepeatBulkSlice(*loop, slice_count, stopped); });
  // This callback runs although slices are always queued, and then the loop is never idle.
  loop->RunAndWait([&] {
    slice_count = 0;
    foreground = YieldUntil(*loop, stopped);
  });
  for (bool done = false; !done;) loop->RunAndWait([&] { done = stopped = slice_count >= 100; });
  loop->Stop([&] {
    EXPECT_GE(slice_count, 100);
    foreground = {};
  });
}

constexpr Instant kNow = Instant(1h);

Duration GetSpinTime(const PollingPolicy& policy, Instant now = kNow) {
  return policy.GetSpinDeadline(now, Instant::max()) - now;
}

void RecordIdleTimes(PollingPolicy& policy, Duration idle_time) {
  for (int index = 0; index < 200; ++index) policy.RecordIdleTime(idle_time);
}

TEST(PollingPolicyTest, SpinsUnderLoadOrForANearTimer) {
  PollingPolicy policy(100ms);
  EXPECT_EQ(GetSpinTime(policy), 0ns);
  EXPECT_EQ(policy.GetSpinDeadline(kNow, kNow + 50us), kNow + 50us);
  RecordIdleTimes(policy, 300us);
  EXPECT_GT(GetSpinTime(policy), 500us);
  RecordIdleTimes(policy, 2ms);
  EXPECT_EQ(GetSpinTime(policy), 0ns);
}

TEST(PollingPolicyTest, SpinsForThePollTimeAfterADataTransfer) {
  PollingPolicy policy(100ms);
  policy.RecordDataTransfer(kNow);
  EXPECT_EQ(GetSpinTime(policy, kNow + 30ms), 70ms);
  EXPECT_EQ(GetSpinTime(policy, kNow + 101ms), 0ns);
}

TEST(PollingPolicyTest, LightVolumeSpinsForUnderFivePercentOfTheTime) {
  PollingPolicy policy(IoOptions().poll_time);
  Duration spin_time{};
  Instant now = kNow;
  for (int commit_index = 0; commit_index < 1000; ++commit_index) {
    for (const Duration idle_time : {50us, 600us, 50us, 80'000us}) {
      policy.RecordDataTransfer(now);
      spin_time += std::min(GetSpinTime(policy, now), idle_time);
      policy.RecordIdleTime(idle_time);
      now += idle_time;
    }
  }
  EXPECT_LT(spin_time, (now - kNow) / 20);
}

TEST(PollingPolicyTest, RarePreemptionDoesNotSuspendPolling) {
  PollingPolicy policy(1min);
  policy.RecordDataTransfer(kNow);
  for (Instant now = kNow; now < kNow + 10s; now += 100ms) {
    policy.RecordPreemption(now, 4ms);
    ASSERT_GT(GetSpinTime(policy, now), 0ns);
  }
}

TEST(PollingPolicyTest, LoopBesideCpuBoundThreadLosesLittleTimeAndRecovers) {
  PollingPolicy policy(1h);
  policy.RecordDataTransfer(kNow);
  Duration lost_time{};
  Instant now = kNow;
  for (; now < kNow + 1min; now += 4ms) {
    if (GetSpinTime(policy, now) == 0ns) continue;
    policy.RecordPreemption(now + 4ms, 4ms);
    lost_time += 4ms;
  }
  EXPECT_LT(lost_time, 200ms);
  EXPECT_GT(GetSpinTime(policy, now + 3s), 0ns);
}

TEST(EventLoopStartTest, FailureToStartThreadIsError) {
  pthread_attr_t original;
  pthread_attr_t oversized;
  pthread_getattr_default_np(&original);
  pthread_attr_init(&oversized);
  pthread_attr_setstacksize(&oversized, size_t{1} << 60);
  pthread_setattr_default_np(&oversized);
  const Status status = EventLoop::Start("test", 0ns).status();
  pthread_setattr_default_np(&original);
  pthread_attr_destroy(&oversized);
  pthread_attr_destroy(&original);
  EXPECT_TRUE(status.message().starts_with("cannot start a thread")) << status.message();
}

}  // namespace
}  // namespace cleat
