#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "support/random.h"

namespace cleat {

// An immutable block of a simulated file.
struct FileBlock {
  Buffer data;  // kBlockBytes, or empty for zeros.
  bool allocated = false;

  static FileBlock CopyFrom(const char* bytes);
  void CopyTo(char* destination) const;
};

// Returns a block in which each sector comes from `first` or from `second`.
FileBlock MixSectors(const FileBlock& first, const FileBlock& second, Random& random);

// The sparse contents of a simulated file, with each earlier state that a power loss can restore.
// Copies share the blocks' memory.
class FileContents {
 public:
  // See FileAttributes. A copy of the object has the same, as in a snapshot of the whole drive.
  uint64_t GetId() const { return id_; }
  void SetId(uint64_t id) { id_ = id; }
  uint64_t GetSize() const { return size_bytes_; }
  uint64_t GetAllocatedBytes() const { return blocks_.size() * kBlockBytes; }
  FileBlock GetBlock(uint64_t index) const;
  bool IsDurablyAllocated(uint64_t index) const;
  // Returns the indices of the blocks that hold a byte other than zero.
  std::vector<uint64_t> ListNonzeroBlocks() const;

  void SetBlock(uint64_t index, FileBlock block, bool durable);
  void Extend(uint64_t size_bytes);
  void PunchHole(ByteRange range);
  // Shrinks the file, and makes all of it durable.
  void Truncate(uint64_t size_bytes);

  // A sync covers the changes up to the count that was read when it started.
  uint64_t GetChangeCount() const { return change_count_; }
  void SyncChanges(uint64_t change_count);
  // Each unsynced sector takes any value that it has had since it was last durable.
  void TearUnsyncedChanges(Random& random);
  void DropUnsyncedChanges();

 private:
  struct Undo {
    uint64_t change_number = 0;
    FileBlock previous;
  };

  struct SizeChange {
    uint64_t change_number = 0;
    uint64_t size_bytes = 0;
  };

  void StoreBlock(uint64_t index, FileBlock block);
  void SetDurableSize(uint64_t size_bytes);

  absl::btree_map<uint64_t, Buffer> blocks_;
  absl::btree_map<uint64_t, absl::InlinedVector<Undo, 1>> unsynced_blocks_;  // Oldest first.
  std::vector<SizeChange> unsynced_sizes_;
  uint64_t id_ = 1;
  uint64_t size_bytes_ = 0;
  uint64_t durable_size_bytes_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace cleat
