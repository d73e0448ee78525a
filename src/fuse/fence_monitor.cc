#include "fuse/fence_monitor.h"

#include "guard/query_client.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kLeaseCheckInterval = 10ms;
// Lets the calls that have already checked an inode's attributes read its size.
constexpr Duration kSizeRaiseDelay = 50ms;

}  // namespace

void FenceMonitor::RecordOpen(InodeNumber number) {
  open_inodes_.insert(number);
  if (!watcher_.IsRunning()) watcher_ = WatchForFence();
}

void FenceMonitor::RecordRelease(InodeNumber number) { open_inodes_.extract(number); }

Task<> FenceMonitor::WatchForFence() {
  while (co_await writer_.Refresh() == 0) {
    if (open_inodes_.empty()) co_return;
    writer_.GetLease().RenewIfDue();
    co_await Sleep(clock_, kLeaseCheckInterval);
  }
  const std::set<InodeNumber> numbers(open_inodes_.begin(), open_inodes_.end());
  for (const InodeNumber number : numbers) notifier_.InvalidateAttributes(number);
  if (guard::QueryClient().IsGuardActive()) co_return;
  co_await Sleep(clock_, kSizeRaiseDelay);
  for (const InodeNumber number : numbers) {
    const Inode* inode = writer_.GetMetadata().FindInode(number);
    if (inode != nullptr) co_await notifier_.RaiseSize(number, inode->attributes.size_bytes + 1);
  }
}

}  // namespace cleat::cleatfs
