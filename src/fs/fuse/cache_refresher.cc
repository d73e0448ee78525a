#include "fs/fuse/cache_refresher.h"

#include <unistd.h>

namespace cleat::cleatfs {
namespace {

constexpr Duration kRefreshInterval = 40ms;

}  // namespace

CacheRefresher::CacheRefresher(fuse_session* session, Runtime& runtime, FileSystem& file_system,
                               bool is_reader)
    : clock_(runtime.clock),
      file_system_(file_system),
      is_reader_(is_reader),
      notifier_(session, runtime.executor) {}

void CacheRefresher::RecordOpen(InodeNumber number) {
  OpenInode& inode = open_inodes_[number];
  ++inode.handle_count;
  if (is_reader_) inode.filled_ranges.clear();  // The open drops the pages.
  if (is_reader_ && !size_follower_.IsRunning()) size_follower_ = FollowSizes();
}

// The next open drops the pages.
void CacheRefresher::RecordRelease(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode != open_inodes_.end() && --inode->second.handle_count == 0) open_inodes_.erase(inode);
}

// A reader does not drop pages that are being filled, because the notification would wait for them.
// If the mount were killed during that wait, the kernel would keep its connection open.
void CacheRefresher::RecordFillRequest(InodeNumber number, ByteRange range) {
  const auto inode = open_inodes_.find(number);
  if (!is_reader_ || inode == open_inodes_.end()) return;
  std::vector<ByteRange>& ranges = inode->second.filled_ranges;
  for (const ByteRange& filled : std::exchange(ranges, {})) {
    for (const ByteRange& outside :
         {ByteRange{0, range.offset}, ByteRange::FromBounds(range.end(), kMaxFileBytes)}) {
      if (filled.Overlaps(outside)) ranges.push_back(filled.Intersect(outside));
    }
  }
}

void CacheRefresher::RecordFill(InodeNumber number, ByteRange range) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end()) return;
  std::vector<ByteRange>& ranges = inode->second.filled_ranges;
  if (is_reader_) {
    ranges.push_back(range);
  } else {
    ranges = {{0, kMaxFileBytes}};
  }
  if (!page_expirer_.IsRunning()) page_expirer_ = ExpirePages();
}

Task<Errno> CacheRefresher::RaiseSize(InodeNumber number) {
  while (open_inodes_.contains(number)) {
    const std::optional<SizeVersion> size = FindSize(number);
    if (!size) co_return ESTALE;
    if (size->size_bytes == 0 || size == open_inodes_[number].raised_size) break;
    const ByteRange last_range = {size->size_bytes - 1, 1};
    const ReadResult last = co_await file_system_.Read(number, last_range);
    if (last.error != 0) co_return last.error;
    if (last.data.empty()) continue;  // The file was truncated meanwhile.
    // A cached last page has zeros where the file has grown.
    if (const Errno error = co_await DropPages(number)) co_return error;
    const Errno error = co_await notifier_.RaiseSize(number, size->size_bytes, *last.data.data());
    if (error != 0 || !open_inodes_.contains(number)) co_return error;
    open_inodes_[number].raised_size = *size;
    // The stored byte is then all of its page, which the kernel takes for filled.
    if (last_range.offset % getpagesize() == 0) RecordFill(number, last_range);
    break;
  }
  co_return 0;
}

Task<Errno> CacheRefresher::PrepareSizeReply(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  const std::optional<SizeVersion> size = FindSize(number);
  if (!is_reader_ || inode == open_inodes_.end() || !size) co_return 0;
  // Only the reply can lower the size, so it must not follow a notification.
  if (std::exchange(inode->second.replied_truncation_count, size->truncation_count) !=
      size->truncation_count) {
    co_return 0;
  }
  co_return co_await RaiseSize(number);
}

std::optional<CacheRefresher::SizeVersion> CacheRefresher::FindSize(InodeNumber number) const {
  const Inode* inode = file_system_.GetMetadata().FindInode(number);
  if (inode == nullptr) return std::nullopt;
  return SizeVersion{inode->attributes.size_bytes, inode->attributes.truncation_count};
}

bool CacheRefresher::HasFilledRanges() const {
  return std::ranges::any_of(open_inodes_,
                             [](const auto& inode) { return !inode.second.filled_ranges.empty(); });
}

Task<> CacheRefresher::FollowSizes() {
  while (true) {
    co_await Sleep(clock_, kRefreshInterval);
    if (open_inodes_.empty()) co_return;
    if (co_await file_system_.Refresh() == 0) co_await UpdateOpenInodes(&CacheRefresher::RaiseSize);
  }
}

// A reader does not learn of overwrites. A writer's pages stay right until it is fenced.
Task<> CacheRefresher::ExpirePages() {
  while (HasFilledRanges()) {
    co_await Sleep(clock_, kRefreshInterval);
    if (!is_reader_ && (co_await file_system_.CheckNotFenced()).ok()) continue;
    co_await UpdateOpenInodes(&CacheRefresher::DropPages);
  }
}

Task<Errno> CacheRefresher::DropPages(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode == open_inodes_.end()) return MakeCompletedTask(0);
  return notifier_.DropPages(number, std::exchange(inode->second.filled_ranges, {}));
}

Task<> CacheRefresher::UpdateOpenInodes(Task<Errno> (CacheRefresher::*update)(InodeNumber)) {
  std::vector<Task<Errno>> updates;
  updates.reserve(open_inodes_.size());
  for (const auto& [number, inode] : open_inodes_) updates.push_back((this->*update)(number));
  for (const Task<Errno>& task : updates) co_await task;
}

}  // namespace cleat::cleatfs
