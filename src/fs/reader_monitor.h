#pragma once

#include "base/coalesced_call.h"
#include "fs/inode_table.h"

namespace cleat::cleatfs {

// Polls the readers' states for a writer. Deletes the orphans that no reader has open (F2), and
// ends write-behind while a reader needs that (F3). No operation waits for it. Not thread-safe.
class ReaderMonitor {
 public:
  ReaderMonitor(Volume& volume, Clock& clock, JournalWriter& journal, InodeTable& inodes);

  // As the Writer's.
  Task<Status> RequestWriteBehind();
  bool MayWriteBehind() const { return may_write_behind_; }
  Task<Status> EndWriteBehind();
  Task<Status> PollReaders() { return poll_.Call(); }

 private:
  Task<> PollPeriodically();
  Task<Status> ApplyReaderStates();
  Task<Status> UpdateWriteMode();

  Volume& volume_;
  Clock& clock_;
  JournalWriter& journal_;
  InodeTable& inodes_;
  bool is_write_behind_requested_ = false;
  bool readers_permit_write_behind_ = false;
  bool may_write_behind_ = false;
  // For each retained orphan, a version of the journal at which it has no name.
  std::map<InodeNumber, JournalVersion> orphan_versions_;
  CoalescedCall write_mode_update_;
  CoalescedCall poll_;
  Task<> poller_;
};

}  // namespace cleat::cleatfs
