#include "fs/fuse/page_invalidator.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kLeaseCheckInterval = 20ms;
// Pages are dropped when less of the lease remains.
constexpr Duration kMinLeaseForPages = 3 * kLeaseCheckInterval;

}  // namespace

// The next open needs the lease.
void PageInvalidator::RecordRelease(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode != open_inodes_.end() && --inode->second.handle_count == 0) open_inodes_.erase(inode);
}

void PageInvalidator::RecordPages(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end()) return;
  inode->second.has_pages = true;
  lease_.RenewIfDue();
  if (!lease_watcher_.IsRunning()) lease_watcher_ = WatchLease();
}

Task<ReadResult> PageInvalidator::TrackFill(InodeNumber number, ByteRange range,
                                            Task<ReadResult> read) {
  RecordPages(number);
  const auto fill = fills_.insert(fills_.end(), {number, range});
  ReadResult result = co_await read;
  if (result.error == 0) result.error = co_await lease_.Confirm();
  fills_.erase(fill);
  RecordPages(number);
  co_return result;
}

// Before Linux 6.7, a write that bypasses the page cache leaves its pages there.
Task<Errno> PageInvalidator::DropOverwrittenPages(InodeNumber number, ByteRange range) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end() || !inode->second.has_pages) return MakeCompletedTask(0);
  return notifier_.DropPages(number, {range});
}

std::vector<ByteRange> PageInvalidator::FindRangesWithoutFill(InodeNumber number) const {
  std::vector<ByteRange> ranges = {{0, kMaxFileBytes}};
  for (const Fill& fill : fills_) {
    if (fill.number != number) continue;
    for (const ByteRange& range : std::exchange(ranges, {})) {
      for (const ByteRange& outside : {ByteRange{0, fill.range.offset},
                                       ByteRange::FromBounds(fill.range.end(), kMaxFileBytes)}) {
        if (range.Overlaps(outside)) ranges.push_back(range.Intersect(outside));
      }
    }
  }
  return ranges;
}

Task<> PageInvalidator::WatchLease() {
  const auto has_pages = [](const auto& inode) { return inode.second.has_pages; };
  while (std::ranges::any_of(open_inodes_, has_pages)) {
    co_await Sleep(clock_, kLeaseCheckInterval);
    lease_.RenewIfDue();
    if (lease_.GetRemainingTime() >= kMinLeaseForPages) continue;
    std::vector<Task<Errno>> drops;
    for (auto& [number, inode] : open_inodes_) {
      if (!std::exchange(inode.has_pages, false)) continue;
      drops.push_back(notifier_.DropPages(number, FindRangesWithoutFill(number)));
    }
    for (const Task<Errno>& drop : drops) co_await drop;
  }
}

}  // namespace cleat::cleatfs
