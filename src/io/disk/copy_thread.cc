#include "io/disk/copy_thread.h"

#include "base/tuning.h"

namespace cleat {

void CopyThread::Submit(std::unique_ptr<Job> job) {
  if (!batch_) {
    batch_ = std::make_unique<Batch>();
    home_.Defer(EventLoop::Stage::kHandOff, [this] { SubmitBatch(); });
  }
  batch_->jobs.push_back(std::move(job));
}

void CopyThread::SubmitBatch() {
  batch_->submit_time = home_.Now();
  loop_->Post([this, batch = std::move(batch_)] {
    for (std::unique_ptr<Job>& job : batch->jobs) {
      const Duration delay =
          job->Prepare() ? job->delay : batch->submit_time + job->delay - loop_->Now();
      loop_->Schedule(delay, [this, job = std::move(job)]() mutable { StartJob(std::move(job)); });
    }
  });
}

void CopyThread::StartJob(std::unique_ptr<Job> job) {
  if (job->is_foreground) return RunJob(std::move(job));
  loop_->GetSlices().PushBack(WorkClass::kBacklog,
                              [this, job = std::move(job)]() mutable { RunJob(std::move(job)); });
}

void CopyThread::RunJob(std::unique_ptr<Job> job) {
  if (job->CopyPart()) return home_.Post([job = std::move(job)] { job->Finish(); });
  loop_->Defer(EventLoop::Stage::kYield,
               [this, job = std::move(job)]() mutable { StartJob(std::move(job)); });
}

Result<std::unique_ptr<CopyThreads>> CopyThreads::Start(EventLoop& home, bool polling) {
  CLEAT_ASSIGN_OR_RETURN(
      auto overwrites, EventLoop::Start("emulated-disk-0", polling ? kNetworkThreadPollTime : 0us));
  CLEAT_ASSIGN_OR_RETURN(auto allocations, EventLoop::Start("emulated-disk-1", 0us));
  return std::unique_ptr<CopyThreads>(
      new CopyThreads{{home, std::move(overwrites)}, {home, std::move(allocations)}});
}

}  // namespace cleat
