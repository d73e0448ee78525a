#include "fs/fuse/submitter_tracker.h"

#include <fcntl.h>

#include "fs/fuse/calling_thread.h"

namespace cleat::cleatfs {

SubmitterTracker::SubmitterTracker(ProcReader& reader, const TransferReplier& replier)
    : reader_(reader),
      replier_(replier),
      process_exits_([this] { return WaitForProcessExits(reader_, child_start_ticks_); }) {}

void SubmitterTracker::RecordOpen(pid_t thread_id, const fuse_file_info& file) {
  if ((file.flags & O_ACCMODE) == O_RDONLY) return;
  files_[file.fh].opener = {ReadProcessId(thread_id), ReadStackAddress(thread_id)};
  files_[file.fh].open_tick = GetCurrentTick();
}

Task<bool> SubmitterTracker::MayHaveKilledThreads(Process process) {
  const SystemCall call = co_await WaitForSystemCall(reader_, process.id);
  const ThreadStatus status = co_await ReadThreadStatus(reader_, process.id);
  co_return call.IsExec() || status.state != ThreadState::kAlive ||
      status.stack_address != process.stack_address;
}

Task<bool> SubmitterTracker::MayBeInherited(InodeNumber number, const OpenFile& state) {
  std::vector<pid_t> child_ids;
  for (const auto& [child_id, start_tick] : child_start_ticks_[state.opener.id]) {
    if (start_tick < state.open_tick) continue;
    if (!child_start_ticks_[child_id].empty()) co_return true;
    child_ids.push_back(child_id);
  }
  if (child_ids.empty()) co_return false;
  const Task<std::optional<bool>> search = reader_.RunCheck([child_ids, number] {
    return std::ranges::any_of(child_ids,
                               [number](pid_t id) { return MayHaveDescriptor(id, number); });
  });
  if ((co_await search).value_or(true)) co_return true;
  // A child that has just closed it sends FUSE_FLUSH before it sleeps, for which this waits.
  const Status status = co_await process_exits_.Call();
  co_return !status.ok();
}

Task<bool> SubmitterTracker::MayHaveBeenKilled(pid_t thread_id, InodeNumber number,
                                               fuse_file_info file) {
  const ThreadStatus thread = co_await ReadThreadStatus(reader_, thread_id);
  if (thread.is_killed) co_return true;
  OpenFile& state = files_[file.fh];  // The write keeps it from being released.
  const Process process = state.last_writer;
  const bool is_process_known =
      state.lock_owner == file.lock_owner && process.id != 0 && !HasThreadExited(process.id);
  if (thread.state == ThreadState::kAlive &&
      (!is_process_known || process.stack_address != thread.stack_address)) {
    const pid_t process_id = co_await ReadProcessId(reader_, thread_id);
    state.last_writer = {process_id, thread.stack_address};
    state.lock_owner = file.lock_owner;
  }
  if (thread.state != ThreadState::kEnded || !HasThreadExited(thread_id)) {
    // Once execve(2) has killed all other threads, its caller takes over the main thread's ID.
    if (thread.thread_count > 2) co_return false;
    const SystemCall call = co_await WaitForSystemCall(reader_, thread_id);
    co_return call.IsExec();
  }
  if (is_process_known) co_return co_await MayHaveKilledThreads(process);
  // A process closes its descriptors before its exit completes. A direct descriptor of io_uring
  // has no close, and belongs to the opener.
  const Status status = co_await process_exits_.Call();
  if (!status.ok()) co_return true;
  // A child that has inherited the descriptor keeps it when execve(2) kills its threads.
  const bool may_be_inherited = co_await MayBeInherited(number, state);
  if (may_be_inherited || replier_.HasStartedClose(file)) co_return true;
  co_return co_await MayHaveKilledThreads(state.opener);
}

}  // namespace cleat::cleatfs
