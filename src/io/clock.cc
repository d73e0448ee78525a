#include "io/clock.h"

namespace cleat {

namespace {

// Its pointer fits into another Callback without an allocation.
struct BoxedCallback : FreeListAllocated {
  Callback<> function;
};

}  // namespace

void Timer::Start(Duration delay, Callback<> callback) {
  Cancel();
  auto boxed = std::make_unique<BoxedCallback>(FreeListAllocated(), std::move(callback));
  id_ = clock_.Schedule(delay, [this, boxed = std::move(boxed)] {
    id_ = 0;
    boxed->function();
  });
}

void Timer::Cancel() {
  if (id_ != 0) clock_.Cancel(std::exchange(id_, 0));
}

Task<> Sleep(Clock& clock, Duration duration) {
  const Promise<> elapsed;
  Timer timer(clock);
  timer.Start(duration, [elapsed] { elapsed.Set(); });
  co_await elapsed.GetTask();
}

}  // namespace cleat
