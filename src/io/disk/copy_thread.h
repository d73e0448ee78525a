#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "io/loop/event_loop.h"

namespace cleat {

// Stands in for the DMA engine of the emulated disk. It receives one batch of jobs for each
// iteration of a home loop. Home loop only, destruction included, which waits for the thread.
class CopyThread {
 public:
  struct Job : FreeListAllocated {
    virtual ~Job() = default;
    // On the thread, first. Returns whether it had work, which `delay` then follows.
    virtual bool Prepare() = 0;
    // On the thread, no earlier than `delay` after the hand-off. Repeated until it returns true.
    virtual bool CopyPart() = 0;
    // On the home loop, afterwards.
    virtual void Finish() = 0;

    Duration delay{};
    bool is_foreground = false;  // Other jobs let it pass between their parts.
  };

  CopyThread(EventLoop& home, std::unique_ptr<EventLoop> loop)
      : home_(home), loop_(std::move(loop)) {}
  ~CopyThread() { loop_->Stop(nullptr); }

  void Submit(std::unique_ptr<Job> job);

 private:
  struct Batch : FreeListAllocated {
    absl::InlinedVector<std::unique_ptr<Job>, 6> jobs;
    Instant submit_time;
  };

  void SubmitBatch();
  // On the thread.
  void StartJob(std::unique_ptr<Job> job);
  void RunJob(std::unique_ptr<Job> job);

  EventLoop& home_;
  const std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Batch> batch_;  // Null if it would be empty.
};

struct CopyThreads {
  static Result<std::unique_ptr<CopyThreads>> Start(EventLoop& home, bool polling);

  CopyThread overwrites;   // And reads.
  CopyThread allocations;  // Filling a hole allocates pages, which can take milliseconds.
};

}  // namespace cleat
