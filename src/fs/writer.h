#pragma once

#include <memory>

#include "fs/caching_reader.h"
#include "fs/directory_editor.h"
#include "fs/file_editor.h"
#include "fs/lock_manager.h"
#include "fs/reader_monitor.h"

namespace cleat::cleatfs {

struct WriterOptions {
  uint64_t cache_bytes = 0;
  bool serves_readers = false;                       // See ReaderMonitor.
  std::map<InodeNumber, uint64_t> reference_counts;  // Those of a promoted reader.
};

// The one view that changes a file system. Changes are visible at once and durable after Sync.
// Metadata changes survive a crash in order: some prefix of them does.
//
// The caller checks permissions. After a failed volume write, fencing included, operations fail
// with EIO. While JournalWriter::LacksClusterSpace, changes that free no space fail with ENOSPC.
class Writer final : public FileSystem {
 public:
  // `volume` is open for writing.
  static Task<Result<std::unique_ptr<Writer>>> Open(Volume& volume, Clock& clock,
                                                    WriterOptions options = {});
  // As Open, with a `state` that was read after the open of `volume`. Only success consumes it.
  static Result<std::unique_ptr<Writer>> OpenFromState(Volume& volume, Clock& clock,
                                                       JournalState& state,
                                                       const WriterOptions& options);
  // Use Open.
  Writer(Volume& volume, Clock& clock, JournalState state, FreeSpace free_space,
         uint64_t cache_bytes);

  Task<Errno> Refresh() override;
  Task<Errno> ConfirmMetadata() override;
  Task<Status> CheckNotFenced() override;
  const Metadata& GetMetadata() const override { return journal_.GetMetadata(); }
  CacheLease& GetLease() { return lease_; }
  LockManager& GetLocks() { return locks_; }

  // These three need WriterOptions::serves_readers.
  // Whether the caller may report a write as complete before Sync (F3). Ask after Write.
  bool MayWriteBehind() const { return readers_->MayWriteBehind(); }
  // Makes that true whenever no reader objects. Completes after the first attempt.
  Task<Status> RequestWriteBehind() { return readers_->RequestWriteBehind(); }
  // Lets readers open files with O_RDWR, also after this writer has ended.
  Task<Status> EndWriteBehind() { return readers_->EndWriteBehind(); }

  Task<Errno> Create(EntryName entry, NewInode inode);
  Task<Errno> Link(EntryName entry, InodeNumber number);
  Task<Errno> Remove(EntryName entry, bool is_directory) {
    return directories_.Remove(std::move(entry), is_directory);
  }
  Task<Errno> Rename(EntryName source, EntryName target, bool may_replace);
  // An inode without a name exists while it has references.
  void AddReference(InodeNumber number) { inodes_.AddReference(number); }
  void DropReferences(InodeNumber number, uint64_t count) { inodes_.DropReferences(number, count); }

  // Does not wait for the volume. Fails with ENOSPC while the cluster is full, so that its reserve
  // lasts for the earlier writes and for the journal, which frees space. `data` holds at most
  // kMaxRequestBytes. `is_serial` is as in WriteOptions.
  Task<Errno> Write(InodeNumber number, uint64_t offset, Buffer data, bool is_serial = true);
  Task<Errno> Allocate(InodeNumber number, ByteRange range, bool keep_size);
  // Zeroes the range and returns its space to the cluster, and soon to the file system.
  Task<Errno> PunchHole(InodeNumber number, ByteRange range) {
    return files_.PunchHole(number, range);
  }
  Task<Errno> ChangeAttributes(InodeNumber number, AttributeChanges changes);
  // Journals the modification time that overwrites have changed in memory only.
  void SaveTimes(InodeNumber number) { inodes_.SaveTimes(number); }

  // Waits for the inode's earlier writes, and every metadata change up to its last.
  Task<Errno> Sync(InodeNumber number) { return inodes_.Sync(number); }
  // Also saves the modification time of overwrites.
  Task<Errno> SyncWithTimes(InodeNumber number) { return inodes_.SyncWithTimes(number); }
  // Waits for every earlier change.
  Task<Status> SyncAll() { return inodes_.SyncAll(); }
  // Call before the first write, or each new writer would use more of a full cluster's reserve.
  Task<> FindFullChunks() { return queue_.FindFullChunks(); }
  // Returns to the cluster whatever it stores in free space, as after a crash between a truncation
  // and its discards. Runs beside other operations, one request at a time and with pauses. It may
  // be cancelled.
  Task<> TrimFreeSpace() { return allocator_.TrimFreeSpace(); }
  // For when no other operation follows.
  void StopTrimPacing() { allocator_.StopTrimPacing(); }
  // As SyncAll, and waits until the space of deleted files is returned. No change may follow.
  Task<Status> Close();

 private:
  const Superblock& GetSuperblock() const override { return journal_.GetSuperblock(); }
  Task<Result<Buffer>> ReadVolume(ByteRange range) override { return reads_.ReadVolume(range); }
  void ReadAhead(InodeNumber number, ByteRange file_range) override {
    reads_.ReadAhead(number, GetMetadata().GetInode(number), file_range);
  }
  // Calls `change`, which frees no space, unless the journal lacks space in the cluster.
  template <typename Change>
  Task<Errno> RunIfJournalHasSpace(Change change);
  template <typename Change>
  Task<Errno> RunAfterSpaceCheck(Change change);

  Clock& clock_;
  DataCache cache_;
  WriteQueue queue_;
  JournalWriter journal_;
  SpaceAllocator allocator_;
  InodeTable inodes_;
  HolePuncher holes_;
  DirectoryEditor directories_{queue_, journal_, inodes_};
  FileEditor files_{*this, GetVolume(), queue_, journal_, allocator_, inodes_, holes_};
  CacheLease lease_;
  CachingReader reads_{GetVolume(), queue_, cache_, lease_};
  LockManager locks_{*this};
  std::unique_ptr<ReaderMonitor> readers_;
};

}  // namespace cleat::cleatfs
