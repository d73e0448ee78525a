#include "fs/fuse/page_invalidator.h"

namespace cleat::cleatfs {
namespace {

using enum WatchdogMessage::Kind;

constexpr Duration kLeaseCheckInterval = 10ms;

}  // namespace

void PageInvalidator::RecordOpen(InodeNumber number, bool is_cached) {
  open_inodes_[number].is_cached |= is_cached;
  if (open_inodes_[number].handle_count++ == 0) watchdog_->Send({kOpen, number});
  if (!lease_keeper_.IsRunning()) lease_keeper_ = KeepLease();
}

// The next open needs the lease.
void PageInvalidator::RecordRelease(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || --inode->second.handle_count > 0) return;
  watchdog_->Send({kRelease, number});
  open_inodes_.erase(inode);
}

Errno PageInvalidator::RecordPages(InodeNumber number, ByteRange range) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || range.end() == 0) return 0;
  inode->second.has_pages = true;
  lease_.RenewIfDue();
  const auto kind = inode->second.is_cached ? kPagesToEnd : kPages;
  return watchdog_->Send({kind, number, range, lease_.GetExpiryTime()}) ? 0 : EIO;
}

// The pages are locked until the reply, so the watchdog cannot drop them too early.
Task<ReadResult> PageInvalidator::ReadPages(InodeNumber number, ByteRange range, pid_t thread_id) {
  // An overwrite during the read must drop its pages.
  if (const auto inode = open_inodes_.find(number); inode != open_inodes_.end()) {
    inode->second.has_pages = true;
  }
  lease_.RenewIfDue();
  if (const Errno error = co_await file_system_.Refresh()) co_return {error};
  const Inode* inode = file_system_.GetMetadata().FindInode(number);
  if (inode == nullptr) co_return {ESTALE};
  const Attributes attributes = inode->attributes;
  std::erase_if(refill_deadlines_,
                [this](const auto& entry) { return entry.second <= clock_.Now(); });
  if (refill_deadlines_.contains(thread_id)) {
    if (const std::optional<Buffer> data = refill_cache_.FindPages(number, attributes, range)) {
      co_return {RecordPages(number, range), *data};
    }
  }
  ReadResult result = co_await file_system_.Read(number, range);
  if (result.error == 0) result.error = co_await lease_.Confirm();
  if (result.error == 0) result.error = RecordPages(number, range);
  if (lease_.GetRemainingTime() > 2 * kMinLeaseForPages) {
    refill_cache_.RemoveAllPages();
  } else if (result.error == 0) {
    refill_cache_.AddPages(number, attributes, range, result.data);
    refill_deadlines_[thread_id] = clock_.Now() + kMinPageLifetime;
  }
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

// A renewal is also how an idle mount finds that it has been fenced.
Task<> PageInvalidator::KeepLease() {
  for (Instant sent_time; !open_inodes_.empty();) {
    co_await Sleep(clock_, kLeaseCheckInterval);
    if (co_await file_system_.Refresh() != 0) {
      watchdog_->Send({kFailure});
      co_return;
    }
    lease_.RenewIfDue();
    if (sent_time == lease_.GetExpiryTime()) continue;
    sent_time = lease_.GetExpiryTime();
    watchdog_->Send({.kind = kLease, .lease_expiry_time = sent_time});
  }
}

}  // namespace cleat::cleatfs
