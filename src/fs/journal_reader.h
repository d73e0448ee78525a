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
  // the expected entry is not there.
  Task<Result<std::optional<EntryKind>>> ApplyEntries(JournalState& state, Duration timeout);
  Task<Result<std::string>> ReadBytes(ByteRange range, Duration timeout);

  Volume& volume_;
  JournalState state_;
  bool is_loaded_ = false;
  uint64_t refresh_count_since_entry_ = 0;
};

}  // namespace cleat::cleatfs
