#pragma once

// Single-threaded asynchronous results. No other thread may even copy or destroy a Task or Promise.
//
// A Task<T> is an operation that has already started: a coroutine, which runs until it first
// suspends, or the consumer side of a Promise<T>. It has one waiter at a time. Destroying a Task
// cancels its coroutine at the current suspension point, with the tasks that the coroutine owns,
// so an object that owns its tasks (declared last) may be destroyed at any time, except by one of
// those tasks. An operation behind a Promise continues, and its result is dropped. A coroutine that
// finishes destroys its frame and its parameters at once; the Task keeps only the result.
//
// Completion never runs the waiter inline: the event loop resumes it through RunReadyTasks.
// Coroutines take by value whatever they use after suspending, unless the caller owns the Task and
// outlives it. A capturing lambda must not be a coroutine.

#include <coroutine>
#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/free_list.h"

namespace cleat {

// Resumes the coroutines of this thread whose awaited tasks have completed, until none is left.
// Returns whether there was any. Not reentrant.
bool RunReadyTasks();

template <typename T>
class Task;

namespace task_internal {

struct Completion : FreeListAllocated {
  virtual ~Completion() = default;

  std::coroutine_handle<> waiter;
  uint32_t reference_count = 1;
  bool done = false;
};

struct Unit {};

template <typename T>
struct State : Completion {
  std::optional<std::conditional_t<std::is_void_v<T>, Unit, T>> value;
};

void DestroyCompletion(Completion* completion);
void Complete(Completion& completion);

// As std::shared_ptr, without atomic operations.
template <typename Target>
class IntrusivePointer {
 public:
  IntrusivePointer() = default;
  // Takes over one reference.
  explicit IntrusivePointer(Target* target) : target_(target) {}
  IntrusivePointer(const IntrusivePointer& other) : target_(other.target_) {
    if (target_ != nullptr) ++target_->reference_count;
  }
  IntrusivePointer(IntrusivePointer&& other) noexcept
      : target_(std::exchange(other.target_, nullptr)) {}
  IntrusivePointer& operator=(IntrusivePointer other) noexcept {
    std::swap(target_, other.target_);
    return *this;
  }
  ~IntrusivePointer() {
    if (target_ != nullptr && --target_->reference_count == 0) DestroyCompletion(target_);
  }

  explicit operator bool() const { return target_ != nullptr; }
  Target& operator*() const { return *target_; }
  Target* operator->() const { return target_; }

 private:
  Target* target_ = nullptr;
};

template <typename T>
using StatePointer = IntrusivePointer<State<T>>;

template <typename T>
struct CoroutineResult : FreeListAllocated {
  StatePointer<T> state{new State<T>};
  void return_value(T value) { state->value.emplace(std::move(value)); }
};

template <>
struct CoroutineResult<void> : FreeListAllocated {
  StatePointer<void> state{new State<void>};
  void return_void() {}
};

}  // namespace task_internal

template <typename T = void>
class [[nodiscard]] Task {
  using StatePointer = task_internal::StatePointer<T>;

 public:
  struct promise_type : task_internal::CoroutineResult<T> {
    Task get_return_object() {
      return Task(this->state, std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept {
      task_internal::Complete(*this->state);
      return {};
    }
    void unhandled_exception() { std::terminate(); }
  };

  // `Value` is T, or void to leave the result in the task.
  template <typename Value>
  class Awaiter {
   public:
    explicit Awaiter(StatePointer state) : state_(std::move(state)) { CLEAT_CHECK(state_); }
    Awaiter(const Awaiter&) = delete;
    ~Awaiter() { state_->waiter = nullptr; }

    bool await_ready() const { return state_->done; }
    void await_suspend(std::coroutine_handle<> waiter) {
      CLEAT_CHECK(!state_->waiter);
      state_->waiter = waiter;
    }
    Value await_resume() {
      if constexpr (!std::is_void_v<Value>) return std::move(*state_->value);
    }

   private:
    StatePointer state_;
  };

  Task() = default;
  Task(Task&& other) noexcept
      : state_(std::move(other.state_)), frame_(std::exchange(other.frame_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    Task previous(std::move(other));
    std::swap(state_, previous.state_);
    std::swap(frame_, previous.frame_);
    return *this;
  }
  ~Task() {
    if (frame_ && !state_->done) frame_.destroy();
    // A result that nothing will take may hold resources of the task's owner.
    if (state_ && !state_->waiter) state_->value.reset();
  }

  // An empty Task is neither done nor running.
  bool IsDone() const { return state_ && state_->done; }
  bool IsRunning() const { return state_ && !state_->done; }

  // For code that is not a coroutine. Requires IsDone().
  T TakeResult() {
    CLEAT_CHECK(IsDone());
    return Awaiter<T>(state_).await_resume();
  }

  Awaiter<T> operator co_await() const { return Awaiter<T>(state_); }
  // As co_await, without taking the result.
  Awaiter<void> WaitUntilDone() const { return Awaiter<void>(state_); }

 private:
  template <typename>
  friend class Promise;

  Task(StatePointer state, std::coroutine_handle<> frame)
      : state_(std::move(state)), frame_(frame) {}

  StatePointer state_;
  std::coroutine_handle<> frame_;  // Dangles once the coroutine has finished.
};

// The producer side of a Task. Copies refer to the same result. If none sets it, the Task never
// completes.
template <typename T = void>
class Promise {
 public:
  // Call once.
  Task<T> GetTask() const { return Task<T>(state_, nullptr); }
  bool IsSet() const { return state_->done; }

  template <typename... Args>
  void Set(Args&&... args) const {
    state_->value.emplace(std::forward<Args>(args)...);
    task_internal::Complete(*state_);
  }

 private:
  task_internal::StatePointer<T> state_{new task_internal::State<T>};
};

template <typename T>
Task<T> MakeCompletedTask(T value) {
  const Promise<T> promise;
  promise.Set(std::move(value));
  return promise.GetTask();
}

}  // namespace cleat
