#pragma once

#include "base/callback.h"
#include "base/task.h"
#include "base/work_class.h"

namespace cleat {

// Runs callbacks on one event loop. The loop calls RunReadyTasks after the callbacks it runs.
class Executor {
 public:
  virtual ~Executor() = default;

  // Thread-safe. Runs `callback` on the loop, in order of posting and never inline.
  virtual void Post(Callback<> callback) = 0;

  // Loop thread only. Completes once the loop has handled the events that it has already received,
  // and before it submits I/O or sleeps. Awaiting it batches work without adding latency.
  virtual Task<> Yield() = 0;
  // Loop thread only. Completes when `work_class` may run for tens of microseconds. The loop
  // submits I/O and handles new events between slices. For WorkClass::kForeground, it is complete
  // on return unless the loop is saturated.
  virtual Task<> WaitForSlice(WorkClass work_class) = 0;
  // Loop thread only. Runs `work`, which processes `byte_count` bytes for WorkClass::kReplication,
  // inline or on another thread. It must own all that it uses: destroying the Task does not stop
  // it.
  virtual Task<> RunBulkWork(uint64_t /*byte_count*/, Callback<> work) {
    work();
    co_return;
  }
};

}  // namespace cleat
