#include "fs/fuse/submitter_tracker.h"

#include <fcntl.h>

#include "fs/fuse/calling_thread.h"

namespace cleat::cleatfs {

SubmitterTracker::SubmitterTracker(Clock& clock, const TransferReplier& replier)
    : clock_(clock),
      replier_(replier),
      process_exits_([&clock] { return WaitForProcessExits(clock); }) {}

void SubmitterTracker::RecordOpen(pid_t thread_id, const fuse_file_info& file) {
  if ((file.flags & O_ACCMODE) == O_RDONLY) return;
  files_[file.fh].opener_process_id = ReadProcessId(thread_id);
}

Task<bool> SubmitterTracker::MayHaveBeenKilled(pid_t thread_id, fuse_file_info file) {
  if (IsThreadKilled(thread_id)) co_return true;
  OpenFile& state = files_[file.fh];
  const bool is_process_known = state.lock_owner == file.lock_owner && state.process_id != 0 &&
                                !HasThreadExited(state.process_id);
  if (!HasThreadExited(thread_id)) {
    if (!is_process_known) state.process_id = ReadProcessId(thread_id);
    state.lock_owner = file.lock_owner;
    co_return false;
  }
  if (const pid_t process_id = state.process_id; is_process_known) {
    co_await WaitForSystemCall(clock_, process_id);
    co_return ReadProcessState(process_id) != ProcessState::kAlive;
  }
  // A process closes its descriptors before its exit completes. A direct descriptor of io_uring
  // has no close, and belongs to the opener.
  const pid_t opener_process_id = state.opener_process_id;
  const Status status = co_await process_exits_.Call();
  co_return !status.ok() || replier_.HasStartedClose(file) ||
      ReadProcessState(opener_process_id) != ProcessState::kAlive;
}

}  // namespace cleat::cleatfs
