#pragma once

#include <map>

#include "base/byte_range.h"
#include "base/status.h"
#include "fs/metadata.h"

namespace cleat::cleatfs {

// The parts of a volume that no extent uses. It is derived from the extents, and never stored.
class FreeSpace {
 public:
  // Fails with kCorruptData if extents overlap or lie outside the volume's data area.
  static Result<FreeSpace> Compute(const Metadata& metadata, uint64_t data_offset,
                                   uint64_t volume_bytes);

  uint64_t GetFreeBytes() const { return free_bytes_; }
  // The end of the data area.
  uint64_t GetEndOffset() const { return end_offset_; }

  // Returns the first free bytes within `range`, or an empty range.
  ByteRange FindFirstRange(ByteRange range) const;
  // Takes the first free bytes at or after `preferred_offset`, wrapping around: at most
  // `max_bytes`, and at least one. Requires GetFreeBytes() > 0.
  ByteRange AllocateRange(uint64_t preferred_offset, uint64_t max_bytes);
  void FreeRange(ByteRange range);
  // Adds the space that the volume has gained.
  void GrowToVolumeSize(uint64_t volume_bytes);

 private:
  // Returns false, and changes nothing, unless all of `range` is free.
  bool TakeRange(ByteRange range);

  std::map<uint64_t, uint64_t> begin_by_end_;  // No two ranges are adjacent.
  uint64_t free_bytes_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace cleat::cleatfs
