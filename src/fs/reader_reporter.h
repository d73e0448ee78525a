#pragma once

#include "fs/reader.h"
#include "fs/reader_state.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// Publishes what a reader's open files need of the writer. Not thread-safe.
class ReaderReporter {
 public:
  ReaderReporter(Volume& volume, Clock& clock, Reader& reader);

  void RecordOpen(InodeNumber number) { open_inodes_.insert(number); }
  void RecordClose(InodeNumber number) { open_inodes_.extract(number); }
  // While `count` is positive, and for a while after, the writer is asked to write through.
  void SetReadWriteFileCount(size_t count);
  // As Reader::Refresh, and then waits until every write that has returned on the writer is
  // visible (F3). Fails with EROFS if it keeps writing behind.
  Task<Errno> RefreshUntilWriteThrough();
  Task<Status> PublishState() { return publication_.Call(); }
  Task<Status> WithdrawState();

 private:
  bool NeedsWriteThrough() const {
    return read_write_file_count_ > 0 || clock_.Now() < write_through_end_time_;
  }
  ReaderState BuildState() const;
  Task<Status> SendState();
  Task<> PublishPeriodically();

  Volume& volume_;
  Clock& clock_;
  Reader& reader_;
  std::multiset<InodeNumber> open_inodes_;
  size_t read_write_file_count_ = 0;
  Instant write_through_end_time_ = Instant::min();
  // Lags, because an open follows its lookup, which may have found a name that is gone by now.
  JournalVersion settled_version_ = reader_.GetVersion();
  std::string published_state_;
  Instant next_publication_time_ = Instant::min();
  bool is_withdrawn_ = false;
  CoalescedCall publication_;
  Task<> publisher_;
};

}  // namespace cleat::cleatfs
