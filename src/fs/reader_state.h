#pragma once

#include <set>

#include "fs/format.h"
#include "fs/records.h"

namespace cleat::cleatfs {

// What one reader needs of the writer, or all of them together. The default needs nothing.
struct ReaderState {
  // Of the inodes that had no name at this version, only `open_orphans` are in use.
  JournalVersion version = {UINT64_MAX, UINT64_MAX};
  std::set<InodeNumber> open_orphans;
  bool needs_write_through = false;
};

// Omits the orphans that exceed kMaxReaderStateBytes.
std::string EncodeReaderState(const ReaderState& state);
// Ignores malformed states.
ReaderState CombineReaderStates(std::span<const std::string> encoded_states);

}  // namespace cleat::cleatfs
