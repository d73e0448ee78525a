#include "fs/fuse/size_notifier.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kSizeRefreshInterval = 40ms;

}  // namespace

void SizeNotifier::RecordOpen(InodeNumber number) {
  ++open_inodes_[number].handle_count;
  if (!size_follower_.IsRunning()) size_follower_ = FollowSizes();
}

void SizeNotifier::RecordRelease(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  if (inode != open_inodes_.end() && --inode->second.handle_count == 0) open_inodes_.erase(inode);
}

Task<Errno> SizeNotifier::RaiseSize(InodeNumber number) {
  if (!open_inodes_.contains(number)) co_return 0;
  const std::optional<SizeVersion> size = FindSize(number);
  if (!size) co_return ESTALE;
  if (size->size_bytes == 0 || size == open_inodes_[number].raised_size) co_return 0;
  const Errno error = co_await notifier_.RaiseSize(number, size->size_bytes);
  if (error == 0 && open_inodes_.contains(number)) open_inodes_[number].raised_size = *size;
  co_return error;
}

Task<Errno> SizeNotifier::PrepareSizeReply(InodeNumber number) {
  const auto inode = open_inodes_.find(number);
  const std::optional<SizeVersion> size = FindSize(number);
  if (inode == open_inodes_.end() || !size) co_return 0;
  // Only the reply can lower the size, so it must not follow a notification.
  if (std::exchange(inode->second.replied_truncation_count, size->truncation_count) !=
      size->truncation_count) {
    co_return 0;
  }
  co_return co_await RaiseSize(number);
}

std::optional<SizeNotifier::SizeVersion> SizeNotifier::FindSize(InodeNumber number) const {
  const Inode* inode = file_system_.GetMetadata().FindInode(number);
  if (inode == nullptr) return std::nullopt;
  return SizeVersion{inode->attributes.size_bytes, inode->attributes.truncation_count};
}

Task<> SizeNotifier::FollowSizes() {
  while (true) {
    co_await Sleep(clock_, kSizeRefreshInterval);
    if (open_inodes_.empty()) co_return;
    if (co_await file_system_.Refresh() != 0) continue;
    std::vector<Task<Errno>> updates;
    updates.reserve(open_inodes_.size());
    for (const auto& [number, inode] : open_inodes_) updates.push_back(RaiseSize(number));
    for (const Task<Errno>& update : updates) co_await update;
  }
}

}  // namespace cleat::cleatfs
