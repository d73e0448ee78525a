#pragma once

#include <optional>

#include "client/volume.h"
#include "fs/format.h"
#include "fs/metadata.h"

namespace cleat::cleatfs {

Task<Result<Superblock>> ReadSuperblock(Volume& volume, Duration timeout);

// Committed metadata, and where its journal ends.
struct JournalState {
  Metadata metadata;
  JournalPosition position;
  size_t history_hash = 0;  // Of the headers, and so the CRCs, of this generation's entries.
};

// Loads the metadata and follows its journal, even while a writer changes it. Not thread-safe.
class JournalReader {
 public:
  explicit JournalReader(Volume& volume) : volume_(volume) {}

  // Applies at least every entry committed before the call. `timeout` is for each volume read.
  // One call at a time. Fails with kConflict if the volume was formatted after the first call.
  Task<Status> Refresh(Duration timeout);

  // Valid after a successful Refresh. A later Refresh invalidates all Inode pointers.
  JournalState& GetState() { return state_; }
  const JournalState& GetState() const { return state_; }

 private:
  // Applies entries to `state`. Returns the kind of the entry that ends the journal, or nothing if
  // the expected entry is not there. With `end_sequence`, it stops before that entry, returns
  // kRecords, and makes no check for a forced recovery.
  Task<Result<std::optional<EntryKind>>> ApplyEntries(JournalState& state, Duration timeout,
                                                      std::optional<uint64_t> end_sequence = {});
  // Succeeds if the completed reads continue the history of `state`. If it has changed
  // `verified_epoch_`, that holds only for later reads.
  Task<Status> CheckHistory(const JournalState& state, Duration timeout);
  // Whether the volume's journal still has exactly the entries that `state_` has applied.
  Task<Result<bool>> HasAppliedEntries(Duration timeout);
  Task<Result<std::string>> ReadBytes(ByteRange range, Duration timeout);

  Volume& volume_;
  JournalState state_;
  bool is_loaded_ = false;
  uint64_t refresh_count_since_entry_ = 0;
  // The writer epoch for which HasAppliedEntries has replaced the controller's answer.
  std::optional<WriterEpoch> verified_epoch_;
  Task<Status> recovery_check_;  // Fails the volume if that answer reports a forced recovery.
};

}  // namespace cleat::cleatfs
