#include "fuse/lock_handler.h"

#include <fcntl.h>
#include <sys/syscall.h>

namespace cleat::cleatfs {
namespace {

Task<> NotifyAfter(const Task<Errno>& task, Condition& finished) {
  co_await task.WaitUntilDone();
  finished.NotifyAll();
}

}  // namespace

Task<Errno> LockHandler::TestLock(fuse_req_t request, FileLock lock) {
  if (context_.writer == nullptr) co_return ENOLCK;
  if (const Errno error = co_await context_.Refresh(request)) co_return error;
  struct flock reply = {.l_type = F_UNLCK};
  if (const std::optional<FileLock> held = context_.writer->GetLocks().FindConflict(lock)) {
    const bool is_unbounded = held->range.end() == kWholeFileLockRange.end();
    reply = {.l_type = static_cast<int16_t>(held->mode == LockMode::kShared ? F_RDLCK : F_WRLCK),
             .l_start = static_cast<off_t>(held->range.offset),
             .l_len = is_unbounded ? 0 : static_cast<off_t>(held->range.length),
             .l_pid = held->process_id};
  }
  fuse_reply_lock(request, &reply);
  co_return kReplied;
}

Task<Errno> LockHandler::SetLock(fuse_req_t request, FileLock lock, bool may_wait) {
  if (context_.writer == nullptr)
    co_return lock.mode == LockMode::kUnlocked ? kReplyWithSuccess : ENOLCK;
  const Errno error =
      co_await context_.CancelIfKilled(request, context_.writer->GetLocks().TrySetLock(lock));
  if (error != EAGAIN || !may_wait) co_return error;
  // It does not count as active, because a stop leaves the request that unlocks unread.
  waits_.Add(ReplyWithResult(request, WaitForLock(request, lock)));
  co_return kReplied;
}

Task<Errno> LockHandler::WaitForLock(fuse_req_t request, FileLock lock) {
  if (!lock.is_flock) {  // The request does not show the command.
    const auto call = co_await ReadSystemCall(context_.clock, GetThreadId(request));
    lock.is_open_file_wait =
        call && call->number == SYS_fcntl && static_cast<int>(call->arguments[1]) == F_OFD_SETLKW;
  }
  Condition ended;
  Task<Errno> wait = context_.writer->GetLocks().WaitAndSetLock(lock);
  const Task<> notification = NotifyAfter(wait, ended);
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* condition) { static_cast<Condition*>(condition)->NotifyAll(); },
      &ended);
  while (!wait.IsDone() && fuse_req_interrupted(request) == 0) co_await ended.Wait();
  fuse_req_interrupt_func(request, nullptr, nullptr);
  co_return wait.IsDone() ? wait.TakeResult() : EINTR;
}

}  // namespace cleat::cleatfs
