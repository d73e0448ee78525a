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
  while (open_inodes_.contains(number)) {
    const std::optional<SizeVersion> size = FindSize(number);
    if (!size) co_return ESTALE;
    if (size->size_bytes <= open_inodes_[number].min_kernel_size_bytes) break;
    if (const Errno error = co_await notifier_.RaiseSize(number, size->size_bytes)) co_return error;
    // After a truncation, a reply may have lowered the size again.
    const std::optional<SizeVersion> current = FindSize(number);
    if (!current || current->truncation_count != size->truncation_count) continue;
    if (const auto inode = open_inodes_.find(number); inode != open_inodes_.end()) {
      uint64_t& min_size_bytes = inode->second.min_kernel_size_bytes;
      min_size_bytes = std::max(min_size_bytes, size->size_bytes);
    }
    break;
  }
  co_return 0;
}

void SizeNotifier::RecordSizeReply(InodeNumber number, uint64_t size_bytes) {
  if (const auto inode = open_inodes_.find(number); inode != open_inodes_.end()) {
    uint64_t& min_size_bytes = inode->second.min_kernel_size_bytes;
    min_size_bytes = std::min(min_size_bytes, size_bytes);
  }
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
