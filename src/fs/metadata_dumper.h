#pragma once

#include "fs/metadata.h"

namespace cleat::cleatfs {

// Encodes a Metadata in slices, while it changes. A cursor passes the inodes with their extents,
// and then the directory entries. Changes behind the cursor are added to the output, and the cursor
// finds the others. So once it has finished, the output turns an empty Metadata into the current
// one. Not thread-safe.
class MetadataDumper {
 public:
  explicit MetadataDumper(const Metadata& metadata) : metadata_(metadata) {}

  // Adds about `slice_bytes` to the output, or the rest.
  void AdvanceCursor(uint64_t slice_bytes);
  bool IsFinished() const { return phase_ == Phase::kFinished; }
  // Call with all records that have been applied to the metadata, in order.
  void RecordChanges(std::string_view records);

  uint64_t GetOutputBytes() const { return output_.GetBytes().size(); }
  Transaction TakeOutput() { return std::exchange(output_, {}); }

 private:
  enum class Phase : uint8_t { kInodes, kEntries, kFinished };

  // These add at most one record.
  void AdvanceInInodes();
  void AdvanceInEntries();
  void RecordChange(const RecordHeader& header, std::string_view body);
  bool HasPassedEntry(InodeNumber directory, std::string_view name) const;

  const Metadata& metadata_;
  Phase phase_ = Phase::kInodes;
  // The cursor has passed this inode's attributes, its extents below `file_offset_`, and in the
  // second phase its entries up to `name_`.
  InodeNumber inode_number_ = 0;
  uint64_t file_offset_ = 0;
  std::string name_;
  Transaction output_;
};

}  // namespace cleat::cleatfs
