#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/synchronization.h"

namespace cleat::cleatfs {

// Parts of a writer's volume, as they are once its writes so far have completed. Evicts the least
// recently used. Not thread-safe.
class DataCache {
 public:
  // The data of one read or write.
  struct Segment {
    ByteRange range;
    Buffer data;  // Empty while it is being loaded.
    Condition load_ended;
    size_t part_count = 0;
  };

  // Bytes of a segment that no later write overlaps.
  struct Part {
    ByteRange range;
    std::shared_ptr<Segment> segment;
  };

  explicit DataCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t GetCapacityBytes() const { return capacity_bytes_; }
  // Whether a caller's read or write of `range` is worth a copy. Larger ones are bulk transfers.
  bool ShouldStore(ByteRange range) const;
  // Returns the parts that make up `range`, in order, or none unless they cover it.
  std::vector<Part> FindParts(ByteRange range);
  // Replaces what the cache has of `range`. The caller sets the data, or calls DropRange.
  std::shared_ptr<Segment> AddSegment(ByteRange range);
  // Returns whether the cache had any of it.
  bool DropRange(ByteRange range);
  // Call for every change of the volume, in order. `data` is empty for a discard.
  void RecordWrite(ByteRange range, const Buffer& data);

 private:
  using PartList = std::list<Part>;

  void InsertPart(PartList::iterator position, Part part);
  // The caller has removed it from `parts_by_end_`.
  void ErasePart(PartList::iterator part);
  void EvictExcess();

  const uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  PartList parts_;  // Least recently used first.
  std::map<uint64_t, PartList::iterator> parts_by_end_;
};

}  // namespace cleat::cleatfs
