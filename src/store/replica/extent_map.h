#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "base/tuning.h"
#include "replication/record.h"
#include "store/replica/logged_record.h"

namespace cleat {

using RecordList = absl::InlinedVector<const LoggedRecord*, kPrefetchedRecordCount>;

// A record has left the processor's cache by the time of its checkpoint. This overlaps the misses.
void PrefetchRecords(const RecordList& records);

// A part of a write or discard record's range.
struct Extent {
  ByteRange range;
  std::shared_ptr<const LoggedRecord> record;

  Seq GetSeq() const { return record->header.seq; }
  ByteRange GetPayloadRange() const {
    return {range.offset - record->header.range.offset, range.length};
  }
  bool IsDiscard() const { return record->header.type == RecordType::kDiscard; }
};

using Extents = absl::InlinedVector<Extent, 3>;

// For each byte, the record with the highest seq among those inserted that covers it.
class ExtentMap {
 public:
  bool IsEmpty() const { return extents_.empty(); }

  // In any order.
  void Insert(const Extent& extent);
  // Removes what is left of `record`. The extents that it replaced do not return.
  void Erase(const LoggedRecord& record);

  // Removes the first `extent_count` extents, or all.
  void EraseFirst(size_t extent_count);
  // Returns the first extent that ends after `offset`, or null. Valid until the map changes.
  const Extent* FindNext(uint64_t offset) const;
  // Returns the extents that overlap `range`, in order and clipped to it.
  Extents FindAll(ByteRange range) const;
  // Calls PrefetchRecords for the first extents that end after `offset`.
  void PrefetchAfter(uint64_t offset) const;

 private:
  // Disjoint, by end offset.
  absl::btree_map<uint64_t, Extent, std::less<uint64_t>,
                  FreeListAllocator<std::pair<const uint64_t, Extent>>>
      extents_;
};

}  // namespace cleat
