#pragma once

#include "chunkserver/scrub/member_access.h"

namespace cleat {

// Whether a repair has failed because no replica that is in sync has the blocks.
inline bool LacksSource(const Status& status) {
  return status.code() == StatusCode::kCorruptData || status.code() == StatusCode::kNotFound;
}

// Replaces blocks of one replica with those of another (V1). Indexes are those of MemberAccess, and
// callers hold the permit of MemberAccess::HoldCheckpoints.
class BlockRepairer {
 public:
  BlockRepairer(Replica& replica, const ReplicaGroup& group, MemberAccess& members)
      : replica_(replica), group_(group), members_(members) {}

  struct Repair {
    // kCorruptData if no replica has a good copy, and kNotFound if only one that is not in sync
    // may have.
    Status status;
    RangeSet remaining;       // Not repaired.
    RangeSet without_source;  // The part of `remaining` that no source was found to have intact.
  };

  // Replaces the corrupt ranges of `damage`, as far as a source has them.
  Task<Repair> RepairBlocks(size_t target, RangeDigest damage);
  // `outlier` differs from the other two in `range`, with valid checksums.
  Task<Status> RepairDifference(size_t outlier, ByteRange range);

 private:
  // Copies the blocks of `range` that `source` has ever had written or discarded, and returns the
  // others.
  Task<Result<RangeSet>> CopyWrittenBlocks(size_t source, size_t target, ByteRange range);
  // Returns the status of `repair`, and updates its ranges.
  Task<Status> CopyFromSources(size_t target, const RangeDigest& damage, Repair& repair);
  // Updates the ranges of `repair`.
  Task<Status> CopyIntactBlocks(size_t source, size_t target, Repair& repair,
                                bool is_target_unreadable);
  // Removes from `ranges` the blocks of which a source has the bytes that `target` lacks (V5).
  Task<Status> MergeFragments(size_t target, RangeSet& ranges);
  // V7. Removes from `ranges` the local blocks that a voter which is not in sync can restore.
  Task<Status> CopyMatchingBlocks(ReplicaGroup::Link voter, RangeSet& ranges);
  // Updates the part of `ranges` within `range` from a digest of `target`. Returns where that
  // ended.
  Task<Result<uint64_t>> UpdateDamage(size_t target, ByteRange range, RangeSet& ranges);

  Replica& replica_;
  const ReplicaGroup& group_;
  MemberAccess& members_;
};

}  // namespace cleat
