#pragma once

#include <sys/stat.h>

#include <deque>
#include <map>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "fs/extent_map.h"
#include "fs/records.h"

namespace cleat::cleatfs {

struct Inode {
  Attributes attributes;
  std::string symlink_target;
  std::map<std::string, InodeNumber, std::less<>> entries;
  ExtentMap extents;
  uint32_t entry_reference_count = 0;  // The directory entries that name this inode.
  uint32_t subdirectory_count = 0;
  InodeNumber parent = kRootInode;  // Set only for a directory.

  bool IsDirectory() const { return S_ISDIR(attributes.mode); }
  bool IsRegularFile() const { return S_ISREG(attributes.mode); }
  // Returns 0 if there is no such entry.
  InodeNumber FindEntry(std::string_view name) const {
    const auto entry = entries.find(name);
    return entry == entries.end() ? 0 : entry->second;
  }
};

// All inodes, directories and extents of a file system. It changes only by applying records.
class Metadata {
 public:
  // Returns null if there is no such inode. The pointer is valid until the inode is deleted.
  const Inode* FindInode(InodeNumber number) const;
  // As FindInode, for an inode that exists.
  const Inode& GetInode(InodeNumber number) const;
  const std::map<InodeNumber, Inode>& GetInodes() const { return inodes_; }
  InodeNumber GetNextInodeNumber() const { return next_inode_number_; }
  // Whether the inode exists only because it was in use when its last name was removed.
  bool IsOrphan(InodeNumber number) const;
  bool HasOrphans() const { return inodes_.size() > named_inode_count_ + 1; }
  uint32_t GetWriteModeChangeCount() const {
    return GetInode(kRootInode).attributes.write_mode_change_count;
  }
  // The epoch of the writer that has declared that it writes through (F3), or zero.
  WriterEpoch GetWriteThroughEpoch() const {
    return GetInode(kRootInode).attributes.truncation_count;
  }
  // Counts the records that have shrunk a file or unmapped its tail.
  uint64_t GetTruncationIndex() const { return dropped_truncation_count_ + truncations_.size(); }
  // Returns an offset below which no such record since `truncation_index` has affected the file.
  uint64_t FindLowestTruncation(InodeNumber number, uint64_t truncation_index) const;
  uint64_t GetAllocatedBytes() const { return allocated_bytes_; }
  uint64_t GetDumpBytes() const { return dump_bytes_; }

  // Fails with kCorruptData at the first invalid record, having applied those before it.
  Status ApplyRecords(std::string_view records);
  // Checks what single records cannot violate: the root exists and reaches every directory.
  Status CheckTree() const;

 private:
  // These return whether the record is valid.
  bool ApplyRecord(const RecordHeader& header, std::string_view body);
  bool PutInode(InodeNumber number, std::string_view body);
  bool DeleteInode(InodeNumber number, Inode& inode);
  bool AddEntry(InodeNumber number, Inode& directory, std::string_view body);
  bool RemoveEntry(Inode& directory, std::string_view name);
  bool MapExtent(Inode& inode, std::string_view body);
  bool UnmapTail(InodeNumber number, Inode& inode, std::string_view body);
  void RecordTruncation(InodeNumber number, uint64_t file_offset);
  // Applies `change` to the extents of `inode`, and updates the totals.
  template <typename Change>
  void ChangeExtents(Inode& inode, Change change);

  std::map<InodeNumber, Inode> inodes_;
  InodeNumber next_inode_number_ = kRootInode;
  uint64_t named_inode_count_ = 0;
  uint64_t allocated_bytes_ = 0;
  uint64_t dump_bytes_ = sizeof(RecordHeader);
  std::deque<std::pair<InodeNumber, uint64_t>> truncations_;  // The latest, with their offsets.
  uint64_t dropped_truncation_count_ = 0;
};

bool IsValidName(std::string_view name);
// Whether `mode` has a file type that the file system stores: any but a device.
bool IsSupportedFileType(uint32_t mode);

}  // namespace cleat::cleatfs
