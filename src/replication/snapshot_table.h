#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/range_set.h"
#include "replication/record.h"

namespace cleat {

// A chunk's snapshot ID (X3), and the IDs through it that are deleted (X9). The others are *live*.
// The result of applying a set of records does not depend on their order.
class SnapshotTable {
 public:
  SnapshotId GetLatestId() const { return latest_id_; }
  // Whether any ID from `first_id` through `last_id` is live.
  bool HasLiveSnapshot(SnapshotId first_id, SnapshotId last_id) const;
  // Ascending.
  std::vector<SnapshotIdRange> ListLiveIds() const;
  // Returns the markers that add `target` to this table.
  std::vector<RecordHeader> ListMissingMarkers(ChunkId chunk, const SnapshotTable& target) const;

  void Apply(const RecordHeader& header);
  void Merge(const SnapshotTable& other);

  // A sequence of 64-bit words.
  std::string Encode() const;
  static std::optional<SnapshotTable> Decode(std::string_view bytes);

  bool operator==(const SnapshotTable&) const = default;

 private:
  SnapshotId latest_id_ = 0;
  RangeSet deleted_ids_;
};

// X5. The refusal of a request whose snapshot ID is below `chunk_id`. Its code is final for a
// writer of release 0.2.0.
Status MakeStaleSnapshotError(SnapshotId chunk_id);
// Returns that `chunk_id`, or nothing for any other status.
std::optional<SnapshotId> ParseStaleSnapshotError(const Status& status);

}  // namespace cleat
