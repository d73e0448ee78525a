#pragma once

#include <string>

#include "fs/inode_table.h"

namespace cleat::cleatfs {

struct NewInode {
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::string symlink_target;
};

struct EntryName {
  InodeNumber directory = 0;
  std::string name;
};

// The Writer's operations on directory entries. Not thread-safe.
class DirectoryEditor {
 public:
  DirectoryEditor(const WriteQueue& queue, JournalWriter& journal, InodeTable& inodes)
      : queue_(queue), journal_(journal), inodes_(inodes) {}

  Task<Errno> Create(EntryName entry, NewInode inode);
  Task<Errno> Link(EntryName entry, InodeNumber number);
  Task<Errno> Remove(EntryName entry, bool is_directory);
  Task<Errno> Rename(EntryName source, EntryName target, bool may_replace);

 private:
  // Waits for capacity in the journal. Every operation starts with this, and then takes effect
  // without suspending.
  Task<Errno> AdmitChange();
  Errno CheckDirectory(const EntryName& entry) const;
  Errno CheckNewEntry(const EntryName& entry, uint64_t extra_record_bytes) const;
  Errno CheckRemovable(InodeNumber number, bool is_directory) const;
  bool IsWithinDirectory(InodeNumber directory, InodeNumber ancestor) const;
  // Adds a record that sets the change time, and for a directory's entries also the other.
  void TouchInode(Transaction& transaction, InodeNumber number, bool is_modified) const;

  const WriteQueue& queue_;
  JournalWriter& journal_;
  const Metadata& metadata_ = journal_.GetMetadata();
  InodeTable& inodes_;
};

}  // namespace cleat::cleatfs
