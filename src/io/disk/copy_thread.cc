#include "io/disk/copy_thread.h"

namespace cleat {
namespace {

// About the time of a wake-up.
constexpr Duration kCopyThreadPollTime = 50us;

}  // namespace

void CopyThread::Submit(Callback<int64_t()> copy, Callback<void(int64_t)> finish) {
  if (jobs_.empty()) home_.Defer(EventLoop::Stage::kMemoryIo, [this] { SubmitBatch(); });
  jobs_.push_back({std::move(copy), std::move(finish)});
}

void CopyThread::SubmitBatch() {
  loop_->Post([&home = home_, &loop = *loop_, batch = std::exchange(jobs_, {})]() mutable {
    loop.RecordDataTransfer();
    for (Job& job : batch) job.result = job.copy();
    home.Post([batch = std::move(batch)]() mutable {
      for (Job& job : batch) job.finish(job.result);
    });
  });
}

Result<std::unique_ptr<CopyThreads>> CopyThreads::Start(EventLoop& home, bool polling) {
  const Duration poll_time = polling ? kCopyThreadPollTime : 0us;
  CLEAT_ASSIGN_OR_RETURN(auto foreground, EventLoop::Start("emulated-disk-0", poll_time));
  CLEAT_ASSIGN_OR_RETURN(auto background, EventLoop::Start("emulated-disk-1", poll_time));
  return std::unique_ptr<CopyThreads>(
      new CopyThreads{{home, std::move(foreground)}, {home, std::move(background)}});
}

}  // namespace cleat
