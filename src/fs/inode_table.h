#pragma once

#include <deque>
#include <initializer_list>
#include <unordered_map>

#include "fs/file_system.h"
#include "fs/space_allocator.h"

namespace cleat::cleatfs {

// What a writer knows of its inodes besides their metadata: their references, and the changes for
// which their syncs wait. Deletes those with neither a name nor a reference. Not thread-safe.
class InodeTable {
 public:
  InodeTable(Clock& clock, WriteQueue& queue, JournalWriter& journal, SpaceAllocator& allocator)
      : clock_(clock), queue_(queue), journal_(journal), allocator_(allocator) {}

  // A Sync of any of `inodes` waits for the transaction.
  void Commit(const Transaction& transaction, std::initializer_list<InodeNumber> inodes);
  // Sets the modification time in memory only.
  void MarkModified(InodeNumber number);
  void DeleteIfUnused(InodeNumber number);
  // A reader's open is several requests, so an inode outlives the name that a rename gives to
  // another, unless its space is needed.
  void RetainReplacedInode(InodeNumber number);
  void ReleaseReplacedInodes(Instant max_release_time = Instant::max());

  // As the Writer's.
  void AddReference(InodeNumber number);
  void DropReferences(InodeNumber number, uint64_t count);
  void SaveTimes(InodeNumber number);
  Task<Errno> Sync(InodeNumber number);
  Task<Errno> SyncWithTimes(InodeNumber number);
  Task<Status> SyncAll();

 private:
  struct InodeState {
    uint64_t reference_count = 0;
    ChangeNumber last_change = 0;
    ChangeNumber last_time_change = 0;
    bool has_unsaved_times = false;
  };

  InodeState GetInodeState(InodeNumber number) const;
  Task<> ReleaseReplacedInodesWhenDue();

  Clock& clock_;
  WriteQueue& queue_;
  JournalWriter& journal_;
  const Metadata& metadata_ = journal_.GetMetadata();
  SpaceAllocator& allocator_;
  std::unordered_map<InodeNumber, InodeState> inode_states_;
  std::deque<std::pair<Instant, InodeNumber>> replaced_inodes_;  // By release time.
  Task<> replaced_inode_releaser_;
};

// Returns the attributes of `inode` after a modification at this time.
Attributes MakeModifiedAttributes(const Inode& inode, uint64_t min_size_bytes);

}  // namespace cleat::cleatfs
