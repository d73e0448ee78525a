#pragma once

#include <map>

#include "fs/inode_table.h"

namespace cleat::cleatfs {

// A punch zeroes its range at once. Unmapping it rewrites the file's later extents, because the
// format can unmap only a tail, and makes concurrent reads repeat. So only the first of a series of
// holes is unmapped at once, and the others together. Not thread-safe.
class HolePuncher {
 public:
  HolePuncher(Clock& clock, WriteQueue& queue, const JournalWriter& journal,
              SpaceAllocator& allocator, InodeTable& inodes)
      : clock_(clock), queue_(queue), journal_(journal), allocator_(allocator), inodes_(inodes) {}

  // The inode is a regular file.
  void StartPunchHole(InodeNumber number, ByteRange range);
  // Removes the aligned `range` from the file's punched ranges. Must precede a write to it.
  void KeepRangeMapped(InodeNumber number, ByteRange range);
  void UnmapAllHoles();

 private:
  struct PunchedFile {
    // Aligned, disjoint ranges that have been neither unmapped nor written since their punch.
    std::map<uint64_t, uint64_t> begin_by_end;
    bool has_new_hole = false;
  };

  Task<> UnmapSeriesOfHoles(InodeNumber number);
  void UnmapHoles(InodeNumber number);

  Clock& clock_;
  WriteQueue& queue_;
  const JournalWriter& journal_;
  const Metadata& metadata_ = journal_.GetMetadata();
  SpaceAllocator& allocator_;
  InodeTable& inodes_;
  std::map<InodeNumber, PunchedFile> punched_files_;
  TaskGroup unmappers_;
};

}  // namespace cleat::cleatfs
