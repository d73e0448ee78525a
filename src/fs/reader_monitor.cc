#include "fs/reader_monitor.h"

#include <spdlog/spdlog.h>

#include "fs/reader_state.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kReaderPollInterval = 1s;
// Between the polls that deletions cause.
constexpr Duration kMinReaderPollInterval = 100ms;
// A commit waits for one such slice at most.
constexpr size_t kOrphansPerSlice = 32;
constexpr Duration kOrphanSlicePause = 50us;

}  // namespace

ReaderMonitor::ReaderMonitor(Volume& volume, Clock& clock, JournalWriter& journal,
                             InodeTable& inodes)
    : volume_(volume),
      clock_(clock),
      journal_(journal),
      inodes_(inodes),
      write_mode_update_([this] { return UpdateWriteMode(); }),
      poll_([this] { return ApplyReaderStates(); }),
      poller_(PollPeriodically()) {
  inodes.EnableOrphanRetention();
}

Task<Status> ReaderMonitor::RequestWriteBehind() {
  is_write_behind_requested_ = true;
  return PollReaders();
}

Task<Status> ReaderMonitor::EndWriteBehind() {
  is_write_behind_requested_ = false;
  return write_mode_update_.Call();
}

Task<> ReaderMonitor::PollPeriodically() {
  Task<> new_orphan = inodes_.WaitForRetainedOrphan();
  while (true) {
    co_await WaitWithTimeout(clock_, new_orphan, kReaderPollInterval - kMinReaderPollInterval);
    if (new_orphan.IsDone()) new_orphan = inodes_.WaitForRetainedOrphan();
    if ((co_await PollReaders()).code() == StatusCode::kFenced) co_return;
    co_await Sleep(clock_, kMinReaderPollInterval);
  }
}

Task<Status> ReaderMonitor::ApplyReaderStates() {
  // A reader that the list lacks has started later, and so cannot find the names of these.
  const std::vector orphans(inodes_.GetRetainedOrphans().begin(),
                            inodes_.GetRetainedOrphans().end());
  CLEAT_CO_RETURN_IF_ERROR(
      co_await journal_.WaitUntilDurable(orphans.empty() ? 0 : journal_.GetLastChange()));
  const JournalVersion version = journal_.GetVersion();
  CLEAT_CO_ASSIGN_OR_RETURN(const ReaderStateList list, co_await volume_.ListReaderStates());
  const ReaderState readers = CombineReaderStates(list.states);
  if (readers.needs_write_through || list.is_complete) {
    readers_permit_write_behind_ = !readers.needs_write_through;
  }
  const Task<Status> mode_update = write_mode_update_.Call();
  auto earlier_versions = std::exchange(orphan_versions_, {});
  for (size_t index = 0; list.is_complete && index < orphans.size(); ++index) {
    if (index % kOrphansPerSlice == kOrphansPerSlice - 1) co_await Sleep(clock_, kOrphanSlicePause);
    const auto& orphan = *earlier_versions.try_emplace(orphans[index], version).first;
    if (readers.version < orphan.second || readers.open_orphans.contains(orphan.first)) {
      orphan_versions_.insert(orphan);
    } else {
      inodes_.DeleteRetainedOrphan(orphan.first);
    }
  }
  co_return co_await mode_update;
}

Task<Status> ReaderMonitor::UpdateWriteMode() {
  const bool writes_behind = is_write_behind_requested_ && readers_permit_write_behind_;
  if (writes_behind == may_write_behind_) co_return Status();
  if (!writes_behind) {
    if (is_write_behind_requested_) {
      spdlog::info("writing through, because a reader has opened a file with O_RDWR");
    }
    may_write_behind_ = false;
    CLEAT_CO_RETURN_IF_ERROR(co_await inodes_.SyncAll());
  }
  inodes_.SetWriteThroughEpoch(writes_behind ? 0 : volume_.GetWriterEpoch());
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.WaitUntilDurable(journal_.GetLastChange()));
  may_write_behind_ = writes_behind;
  co_return Status();
}

}  // namespace cleat::cleatfs
