#pragma once

#include <memory>
#include <vector>

#include "io/loop/event_loop.h"

namespace cleat {

// Stands in for the DMA engine of the emulated disk: runs copies in order, in one batch for each
// iteration of a home loop. Home loop only, destruction included, which waits for the thread.
class CopyThread {
 public:
  CopyThread(EventLoop& home, std::unique_ptr<EventLoop> loop)
      : home_(home), loop_(std::move(loop)) {}

  // Runs `copy` on the thread, and then `finish` with its result on the home loop.
  void Submit(Callback<int64_t()> copy, Callback<void(int64_t)> finish);

 private:
  struct Job {
    Callback<int64_t()> copy;
    Callback<void(int64_t)> finish;
    int64_t result = 0;
  };

  void SubmitBatch();

  EventLoop& home_;
  const std::unique_ptr<EventLoop> loop_;
  std::vector<Job> jobs_;
};

struct CopyThreads {
  static Result<std::unique_ptr<CopyThreads>> Start(EventLoop& home, bool polling);

  CopyThread foreground;  // For reads and durable writes.
  CopyThread background;
};

}  // namespace cleat
