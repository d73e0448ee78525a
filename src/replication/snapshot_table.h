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
  // Whether applying `header` would change nothing.
  bool Covers(const RecordHeader& header) const;

  void Apply(const RecordHeader& header);

  // A sequence of 64-bit words.
  std::string Encode() const;
  static std::optional<SnapshotTable> Decode(std::string_view bytes);

  bool operator==(const SnapshotTable&) const = default;

 private:
  SnapshotId latest_id_ = 0;
  RangeSet deleted_ids_;
};

}  // namespace cleat
