#pragma once

#include <deque>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "fs/file_system.h"
#include "fs/free_space.h"
#include "fs/journal_writer.h"

namespace cleat::cleatfs {

struct NewInode {
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::string symlink_target;
};

struct AttributeChanges {
  std::optional<uint64_t> size_bytes;
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<int64_t> access_time_ns;
  std::optional<int64_t> modification_time_ns;
};

struct EntryName {
  InodeNumber directory = 0;
  std::string name;
};

// The one view that changes a file system. Changes are visible at once and durable after Sync.
// Metadata changes survive a crash in order: some prefix of them does.
//
// The caller checks permissions. After a failed volume write, fencing included, operations fail
// with EIO.
class Writer final : public FileSystem {
 public:
  // `volume` is open for writing.
  static Task<Result<std::unique_ptr<Writer>>> Open(Volume& volume, Clock& clock);
  // Use Open.
  Writer(Volume& volume, Clock& clock, JournalState state, FreeSpace free_space);

  Task<Errno> Refresh() override;
  Task<Status> CheckNotFenced() override;
  const Metadata& GetMetadata() const override { return journal_.GetMetadata(); }

  // Names (writer_names.cc).
  Task<Errno> Create(EntryName entry, NewInode inode);
  Task<Errno> Link(EntryName entry, InodeNumber number);
  Task<Errno> Remove(EntryName entry, bool is_directory);
  Task<Errno> Rename(EntryName source, EntryName target, bool may_replace);
  // An inode without a name exists while it has references.
  void AddReference(InodeNumber number);
  void DropReferences(InodeNumber number, uint64_t count);

  // Contents and attributes (writer_data.cc).
  // Does not wait for the volume. Fails with ENOSPC while the cluster is full, so that its reserve
  // lasts for the earlier writes and for the journal, which frees space. `data` holds at most
  // kMaxRequestBytes.
  Task<Errno> Write(InodeNumber number, uint64_t offset, Buffer data);
  Task<Errno> Allocate(InodeNumber number, ByteRange range, bool keep_size);
  // Zeroes the range and returns its space to the cluster, and soon to the file system.
  Task<Errno> PunchHole(InodeNumber number, ByteRange range);
  Task<Errno> ChangeAttributes(InodeNumber number, AttributeChanges changes);
  // Journals the modification time that overwrites have changed in memory only.
  void SaveTimes(InodeNumber number);

  // Waits for the inode's earlier writes, and every metadata change up to its last.
  Task<Errno> Sync(InodeNumber number);
  // Also saves the modification time of overwrites.
  Task<Errno> SyncWithTimes(InodeNumber number);
  // Waits for every earlier change.
  Task<Status> SyncAll();
  // Call before the first write, or each new writer would use more of a full cluster's reserve.
  Task<> FindFullChunks() { return queue_.FindFullChunks(); }
  // Returns to the cluster whatever it stores in free space, as after a crash between a truncation
  // and its discards. Runs beside other operations, one request at a time and with pauses. It may
  // be cancelled.
  Task<> TrimFreeSpace();
  // For when no other operation follows.
  void StopTrimPacing();
  // As SyncAll, and waits until the space of deleted files is returned. No change may follow.
  Task<Status> Close();

 private:
  struct InodeState {
    uint64_t reference_count = 0;
    ChangeNumber last_change = 0;
    ChangeNumber last_time_change = 0;
    ChangeNumber last_partial_truncation = 0;  // The last that left truncated bytes mapped.
    bool has_unsaved_times = false;
    bool is_zeroing = false;  // A DataChange is suspended.
  };

  struct PunchedFile {
    // Aligned, disjoint ranges that have been neither unmapped nor written since their punch.
    std::map<uint64_t, uint64_t> begin_by_end;
    bool has_new_hole = false;
  };

  // Suspends only in ZeroExtents, before it has any effect.
  using DataChange = std::function<Task<Errno>()>;

  const Superblock& GetSuperblock() const override { return journal_.GetSuperblock(); }
  Task<Result<Buffer>> ReadVolume(ByteRange range) override;

  const Inode& GetInode(InodeNumber number) const;
  InodeState GetInodeState(InodeNumber number) const;
  // Waits for capacity in the journal. Every change of names starts with this, and then takes
  // effect without suspending.
  Task<Errno> AdmitChange();
  // A Sync of any of `inodes` waits for the transaction.
  void Commit(const Transaction& transaction, std::initializer_list<InodeNumber> inodes);
  void DeleteIfUnused(InodeNumber number);
  // A reader's open is several requests, so an inode outlives the name that a rename gives to
  // another, unless its space is needed.
  void RetainReplacedInode(InodeNumber number);
  void ReleaseReplacedInodes(Instant max_release_time = Instant::max());
  Task<> ReleaseReplacedInodesWhenDue();
  // Frees `extents` once the last change, which unmapped them, is durable.
  Task<> ReclaimExtents(std::vector<Extent> extents);

  Errno CheckDirectory(const EntryName& entry) const;
  Errno CheckNewEntry(const EntryName& entry, uint64_t extra_record_bytes) const;
  Errno CheckRemovable(InodeNumber number, bool is_directory) const;
  bool IsWithinDirectory(InodeNumber directory, InodeNumber ancestor) const;
  // Adds a record that sets the change time, and for a directory's entries also the other.
  void TouchInode(Transaction& transaction, InodeNumber number, bool is_modified) const;

  Errno CheckFileRange(InodeNumber number, ByteRange range) const;
  // Runs `change` as soon as the journal and the queue have capacity. It may overwrite truncated
  // bytes in place, so it also waits until no crash can undo their truncation. Fails with ENOSPC
  // instead if a write of `checked_range` lacks space in the cluster.
  Task<Errno> RunDataChange(InodeNumber number, DataChange change, ByteRange checked_range = {});
  // As RunDataChange. If `change` returns ENOSPC, looks for more space and runs it again.
  Task<Errno> RunAllocatingChange(InodeNumber number, DataChange change,
                                  ByteRange checked_range = {});
  // Whether a write of `range` would go to a chunk that is known to be full.
  Task<bool> LacksClusterSpace(InodeNumber number, ByteRange range);
  Task<Errno> StartWrite(InodeNumber number, uint64_t offset, const Buffer& data);
  Task<Errno> StartAllocate(InodeNumber number, ByteRange range, bool keep_size);
  Task<Errno> StartAttributeChange(InodeNumber number, const AttributeChanges& changes);
  // Takes free space for the holes of `range`. Returns nothing if there is too little.
  std::optional<ExtentMap> ReserveExtents(InodeNumber number, ByteRange range);
  uint64_t ChoosePreferredOffset(InodeNumber number, uint64_t file_offset) const;
  // Returns the mapped bytes from the end of the file to `end`, whose contents are arbitrary.
  std::vector<Extent> FindExtentsPastEnd(InodeNumber number, uint64_t end) const;
  // Zeroes `extents` before the next journal entry exposes them. Every file's entries would wait
  // for those discards, so it waits itself if they are many. Frees `reserved` unless it succeeds.
  Task<Errno> ZeroExtents(InodeNumber number, const std::vector<Extent>& extents,
                          const ExtentMap& reserved);
  void MarkModified(InodeNumber number);

  // Holes (writer_holes.cc).
  Task<Errno> StartPunchHole(InodeNumber number, ByteRange range);
  // Removes the aligned `range` from the file's punched ranges. Must precede a write to it.
  void KeepRangeMapped(InodeNumber number, ByteRange range);
  Task<> UnmapSeriesOfHoles(InodeNumber number);
  void UnmapHoles(InodeNumber number);
  void UnmapAllHoles();

  Clock& clock_;
  WriteQueue queue_;
  JournalWriter journal_;
  FreeSpace free_space_;
  std::unordered_map<InodeNumber, InodeState> inode_states_;
  std::map<InodeNumber, PunchedFile> punched_files_;
  uint64_t reclamation_count_ = 0;
  Condition reclaimed_;
  Condition zeroing_finished_;
  bool is_trim_paced_ = true;
  Condition trim_unpaced_;
  std::deque<std::pair<Instant, InodeNumber>> replaced_inodes_;  // By release time.
  TaskGroup reclamations_;
  Task<> replaced_inode_releaser_;
};

}  // namespace cleat::cleatfs
