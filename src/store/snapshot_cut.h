#pragma once

#include "base/ids.h"

namespace cleat {

// The consecutive snapshots that one layer holds. No record between their cuts changed a block.
// All zero if there is none.
struct SnapshotCut {
  bool IsEmpty() const { return last_id == 0; }
  bool Contains(SnapshotId id) const { return !IsEmpty() && first_id <= id && id <= last_id; }
  // The record that cuts snapshot `last_id` (X3), or zero.
  Seq GetCutSeq() const { return IsEmpty() ? 0 : last_seq + 1; }
  bool operator==(const SnapshotCut&) const = default;

  SnapshotId first_id = 0;
  SnapshotId last_id = 0;
  Seq first_seq = 0;  // The last record in snapshot `first_id`,
  Seq last_seq = 0;   // and that in snapshot `last_id`.
};

}  // namespace cleat
