#include "base/synchronization.h"

#include <algorithm>

namespace cleat {

struct Semaphore::State : std::enable_shared_from_this<State> {
  struct Waiter {
    uint64_t units;
    Promise<Permit> promise;
  };

  uint64_t capacity = 0;
  uint64_t available = 0;
  std::deque<Waiter> waiters;
  bool granting = false;

  void GrantPermits() {
    // The permit of a cancelled waiter is released inside the loop.
    if (std::exchange(granting, true)) return;
    while (!waiters.empty() && waiters.front().units <= available) {
      const Waiter waiter = std::move(waiters.front());
      waiters.pop_front();
      available -= waiter.units;
      auto release = [state = shared_from_this(), units = waiter.units](void*) {
        state->available += units;
        state->GrantPermits();
      };
      waiter.promise.Set(Permit(this, std::move(release), FreeListAllocator<char>()));
    }
    granting = false;
  }
};

Semaphore::Semaphore(uint64_t capacity) : state_(std::make_shared<State>()) {
  state_->capacity = capacity;
  state_->available = capacity;
}

Semaphore::~Semaphore() { state_->waiters.clear(); }

Task<Semaphore::Permit> Semaphore::Acquire(uint64_t units) {
  state_->waiters.push_back({.units = std::min(units, state_->capacity)});
  Task<Permit> task = state_->waiters.back().promise.GetTask();
  state_->GrantPermits();
  return task;
}

}  // namespace cleat
