#include "fs/hole_puncher.h"

namespace cleat::cleatfs {
namespace {

// A series ends after the first of these without a punch, plus the second for each extent.
constexpr Duration kMinUnmapDelay = 1s;
constexpr Duration kUnmapDelayPerExtent = 20us;
// A series that continues is unmapped after this many such delays.
constexpr int kMaxUnmapDelayCount = 30;

}  // namespace

void HolePuncher::StartPunchHole(InodeNumber number, ByteRange range) {
  // The bytes past the end of the file are arbitrary.
  const bool reaches_end = range.end() >= metadata_.GetInode(number).attributes.size_bytes;
  const ByteRange units = ByteRange::FromBounds(
      AlignUp(range.offset, kExtentAlignmentBytes),
      std::max(AlignDown(range.end(), kExtentAlignmentBytes),
               reaches_end ? AlignUp(metadata_.GetInode(number).attributes.size_bytes,
                                     kExtentAlignmentBytes)
                           : 0));
  if (!metadata_.GetInode(number).extents.FindExtents(units).empty()) {
    KeepRangeMapped(number, units);
    const auto [file, is_first] = punched_files_.try_emplace(number);
    file->second.begin_by_end.emplace(units.end(), units.offset);
    file->second.has_new_hole = true;
    if (is_first) unmappers_.Add(UnmapSeriesOfHoles(number));
  }
  for (const Extent& extent : metadata_.GetInode(number).extents.FindExtents(range)) {
    queue_.StartDiscard(extent.volume_range, {.inode = number});
  }
  inodes_.MarkModified(number);
}

void HolePuncher::KeepRangeMapped(InodeNumber number, ByteRange range) {
  const auto file = punched_files_.find(number);
  if (file == punched_files_.end()) return;
  std::map<uint64_t, uint64_t>& holes = file->second.begin_by_end;
  for (auto hole = holes.upper_bound(range.offset);
       hole != holes.end() && hole->second < range.end();) {
    if (hole->second < range.offset) holes.emplace(range.offset, hole->second);
    hole->second = range.end();
    if (hole->first <= range.end()) hole = holes.erase(hole);
  }
}

Task<> HolePuncher::UnmapSeriesOfHoles(InodeNumber number) {
  PunchedFile& file = punched_files_[number];
  while (!file.begin_by_end.empty() && metadata_.FindInode(number) != nullptr) {
    UnmapHoles(number);
    const auto extent_count =
        static_cast<int64_t>(metadata_.GetInode(number).extents.GetExtentCount());
    int delay_count = 0;
    do {
      file.has_new_hole = false;
      co_await Sleep(clock_, kMinUnmapDelay + extent_count * kUnmapDelayPerExtent);
    } while (file.has_new_hole && ++delay_count < kMaxUnmapDelayCount);
  }
  punched_files_.erase(number);
}

void HolePuncher::UnmapAllHoles() {
  for (const auto& [number, file] : punched_files_) UnmapHoles(number);
}

void HolePuncher::UnmapHoles(InodeNumber number) {
  const std::map<uint64_t, uint64_t> holes = std::exchange(punched_files_[number].begin_by_end, {});
  const Inode* inode = metadata_.FindInode(number);
  if (inode == nullptr || holes.empty()) return;
  Transaction transaction;
  const uint64_t tail_offset = holes.begin()->second;
  transaction.UnmapTail(number, tail_offset);
  std::vector<Extent> freed;
  uint64_t extent_count = inode->extents.FindExtents({0, tail_offset}).size();
  for (auto next = holes.begin(); next != holes.end();) {
    const auto [end, begin] = *next++;
    std::ranges::copy(inode->extents.FindExtents(ByteRange::FromBounds(begin, end)),
                      std::back_inserter(freed));
    const uint64_t kept_end = next == holes.end() ? kMaxFileBytes : next->second;
    for (const Extent& extent : inode->extents.FindExtents(ByteRange::FromBounds(end, kept_end))) {
      transaction.MapExtent(number, extent);
      ++extent_count;
    }
  }
  const uint64_t added_count =
      extent_count - std::min(extent_count, inode->extents.GetExtentCount());
  if (freed.empty() || !journal_.HasMetadataSpace(added_count * kExtentRecordBytes)) return;
  Attributes attributes = inode->attributes;
  ++attributes.truncation_count;
  transaction.PutInode(number, attributes);
  inodes_.Commit(transaction, {number});
  allocator_.StartReclamation(std::move(freed));
}

}  // namespace cleat::cleatfs
