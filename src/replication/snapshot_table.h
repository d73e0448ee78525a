#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/range_set.h"
#include "replication/record.h"

namespace cleat {

// A chunk's snapshot ID (X3), and the IDs through it that are deleted (X9). The others are *live*,
// and have a description once they are complete (X11).
// The result of applying a set of records does not depend on their order.
class SnapshotTable {
 public:
  SnapshotId GetLatestId() const { return latest_id_; }
  // Whether any ID from `first_id` through `last_id` is live.
  bool HasLiveSnapshot(SnapshotId first_id, SnapshotId last_id) const;
  // Ascending.
  std::vector<SnapshotIdRange> ListLiveIds() const;
  const std::map<SnapshotId, SnapshotDescription>& GetDescriptions() const { return descriptions_; }
  // Returns zero if no import is unfinished.
  SnapshotId GetImportGuardId() const { return import_guard_id_; }
  // Returns the markers that add `target` to this table.
  std::vector<RecordHeader> ListMissingMarkers(ChunkId chunk, const SnapshotTable& target) const;

  void Apply(const RecordHeader& header);
  void Merge(const SnapshotTable& other);

  // A sequence of 64-bit words.
  std::string Encode() const;
  static std::optional<SnapshotTable> Decode(std::string_view bytes);

  bool operator==(const SnapshotTable&) const = default;

 private:
  void UpdateImportGuardId();

  SnapshotId latest_id_ = 0;
  RangeSet deleted_ids_;
  std::map<SnapshotId, SnapshotDescription> descriptions_;
  SnapshotId import_guard_id_ = 0;  // From `descriptions_`, as every read checks it.
};

// X12. Clients retry, as the deletion of the guard may be on its way.
Status MakeUnfinishedImportError();
// X5. The refusal of a request whose snapshot ID is below `chunk_id`. Its code is final for a
// writer of release 0.2.0.
Status MakeStaleSnapshotError(SnapshotId chunk_id);
// Returns that `chunk_id`, or nothing for any other status.
std::optional<SnapshotId> ParseStaleSnapshotError(const Status& status);

}  // namespace cleat
