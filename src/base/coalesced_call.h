#pragma once

#include <functional>
#include <vector>

#include "base/status.h"
#include "base/task.h"

namespace cleat {

// Runs an operation for many callers, one run at a time. Not thread-safe.
class CoalescedCall {
 public:
  explicit CoalescedCall(std::function<Task<Status>()> start) : start_(std::move(start)) {}
  CoalescedCall(const CoalescedCall&) = delete;

  // Returns the result of a run that starts no earlier than this call.
  Task<Status> Call() {
    Task<Status> result = callers_.emplace_back().GetTask();
    if (!runner_.IsRunning()) runner_ = ServeCallers();
    return result;
  }

 private:
  Task<> ServeCallers() {
    while (!callers_.empty()) {
      const std::vector<Promise<Status>> callers = std::exchange(callers_, {});
      const Status status = co_await start_();
      for (const Promise<Status>& caller : callers) caller.Set(status);
    }
  }

  std::function<Task<Status>()> start_;
  std::vector<Promise<Status>> callers_;
  Task<> runner_;
};

}  // namespace cleat
