#include "fs/fuse/page_invalidator.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kLeaseCheckInterval = 10ms;

}  // namespace

// The next open needs the lease.
void PageInvalidator::RecordRelease(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || --inode->second.handle_count > 0) return;
  if (inode->second.has_pages) watchdog_->Send({lease_.GetExpiryTime(), number, 0});
  open_inodes_.erase(inode);
}

Errno PageInvalidator::RecordPages(InodeNumber number, uint64_t end_offset) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || end_offset == 0) return 0;
  inode->second.has_pages = true;
  lease_.RenewIfDue();
  if (!lease_keeper_.IsRunning()) lease_keeper_ = KeepLease();
  return watchdog_->Send({lease_.GetExpiryTime(), number, end_offset}) ? 0 : EIO;
}

// The pages are locked until the reply, so the watchdog cannot drop them too early.
Task<ReadResult> PageInvalidator::TrackFill(InodeNumber number, ByteRange range,
                                            Task<ReadResult> read) {
  // An overwrite during the read must drop its pages.
  if (const auto inode = open_inodes_.find(number); inode != open_inodes_.end()) {
    inode->second.has_pages = true;
  }
  lease_.RenewIfDue();
  ReadResult result = co_await read;
  if (result.error == 0) result.error = co_await lease_.Confirm();
  if (result.error == 0) result.error = RecordPages(number, range.end());
  co_return result;
}

// Before Linux 6.7, a write that bypasses the page cache leaves its pages there.
Task<Errno> PageInvalidator::DropOverwrittenPages(InodeNumber number, ByteRange range) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || !inode->second.has_pages) return MakeCompletedTask(0);
  return notifier_.DropPages(number, range);
}

Task<> PageInvalidator::DropAllPages() {
  std::vector<Task<Errno>> drops;
  drops.reserve(open_inodes_.size());
  for (const auto& [number, inode] : open_inodes_) {
    drops.push_back(DropOverwrittenPages(number, {0, kMaxFileBytes}));
  }
  for (const Task<Errno>& drop : drops) co_await drop;
}

Task<> PageInvalidator::KeepLease() {
  const auto has_pages = [](const auto& inode) { return inode.second.has_pages; };
  for (Instant sent_time; std::ranges::any_of(open_inodes_, has_pages);) {
    co_await Sleep(clock_, kLeaseCheckInterval);
    lease_.RenewIfDue();
    if (sent_time == lease_.GetExpiryTime()) continue;
    sent_time = lease_.GetExpiryTime();
    watchdog_->Send({sent_time});
  }
}

}  // namespace cleat::cleatfs
