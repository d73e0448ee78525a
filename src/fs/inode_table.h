#pragma once

#include <deque>
#include <initializer_list>
#include <map>
#include <set>

#include "fs/file_system.h"
#include "fs/former_sizes.h"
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
  // Sets the modification time, and journals it once the file's writes are durable. That wait
  // starts within 1 s: at once if the stored time is older than that. Sync does not wait for it.
  void MarkModified(InodeNumber number);
  // Call with a transaction that sets the file's modification time to the present.
  void RecordTimeSave(InodeNumber number);
  void SetWriteThroughEpoch(WriterEpoch epoch);
  // Call before a transaction that sets the file's size to `size_bytes`.
  void RecordResize(InodeNumber number, uint64_t size_bytes);
  // Completes once no crash or read can end `range` at an earlier size of the file (F5). The file
  // must not grow meanwhile.
  Task<Status> InvalidateFormerSizes(InodeNumber number, ByteRange range);
  void DeleteIfUnused(InodeNumber number);
  // DeleteIfUnused then only lists an orphan as retained, because a reader may have it open.
  void EnableOrphanRetention() { retains_orphans_ = true; }
  const std::set<InodeNumber>& GetRetainedOrphans() const { return retained_orphans_; }
  Task<> WaitForRetainedOrphan() { return orphan_retained_.Wait(); }
  // Ignores an inode that is no longer retained.
  void DeleteRetainedOrphan(InodeNumber number);
  // For a writer that lacks space.
  void DeleteInodesKeptForReaders();
  // Whether DeleteInodesKeptForReaders would delete the inode.
  bool IsKeptOnlyForReaders(InodeNumber number) const;
  // A reader's open is several requests, so an inode outlives the name that a rename gives to
  // another, unless its space is needed.
  void RetainReplacedInode(InodeNumber number);
  void ReleaseReplacedInodes(Instant max_release_time = Instant::max());

  // As the Writer's.
  void AddReference(InodeNumber number, uint64_t count = 1);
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
    uint64_t overwrite_count = 0;        // With the other changes while the times are unsaved.
    uint64_t saved_overwrite_count = 0;  // The overwrites that the journaled time covers.
    bool is_saving_times = false;
    Instant next_time_save = Instant::min();
    FormerSizes former_sizes;
  };

  InodeState GetInodeState(InodeNumber number) const;
  void DeleteInode(InodeNumber number);
  // Journals the present times once the file's writes are durable. With `covers_whole_second`, it
  // also waits for writes that start meanwhile in the same second, the resolution of rsync.
  Task<> CommitTimesAfterWrites(InodeNumber number, bool covers_whole_second);
  Task<> SaveTimesInBackground(InodeNumber number);
  void ScheduleTimeSave();
  Task<> SaveTimesAfterInterval();
  Task<> ReleaseReplacedInodesWhenDue();

  Clock& clock_;
  WriteQueue& queue_;
  JournalWriter& journal_;
  const Metadata& metadata_ = journal_.GetMetadata();
  SpaceAllocator& allocator_;
  std::map<InodeNumber, InodeState> inode_states_;   // Growing a hash table would stall commits.
  std::set<InodeNumber> inodes_with_unsaved_times_;  // Their times are pinned.
  bool retains_orphans_ = false;
  std::set<InodeNumber> retained_orphans_;
  Condition orphan_retained_;
  std::deque<std::pair<Instant, InodeNumber>> replaced_inodes_;  // By release time.
  Task<> replaced_inode_releaser_;
  Task<> time_saver_;
  TaskGroup time_saves_;
};

// Returns the attributes of `inode` after a modification at this time.
Attributes MakeModifiedAttributes(const Inode& inode, uint64_t min_size_bytes);

}  // namespace cleat::cleatfs
