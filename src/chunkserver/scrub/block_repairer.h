#pragma once

#include "chunkserver/scrub/member_access.h"

namespace cleat {

// Replaces blocks of one replica with those of another (V1). Indexes are those of MemberAccess, and
// callers hold the permit of MemberAccess::HoldCheckpoints.
class BlockRepairer {
 public:
  BlockRepairer(Replica& replica, const ReplicaGroup& group, MemberAccess& members)
      : replica_(replica), group_(group), members_(members) {}

  // Replaces the corrupt ranges of `damage`, as far as a source has them. Fails with kCorruptData
  // if no replica has a good copy, and with kNotFound if only one that is not in sync may have.
  Task<Status> RepairBlocks(size_t target, RangeDigest damage);
  // `outlier` differs from the other two in `range`, with valid checksums.
  Task<Status> RepairDifference(size_t outlier, ByteRange range);

 private:
  // Copies the blocks of `range` that `source` has ever had written or discarded, and returns the
  // others.
  Task<Result<RangeSet>> CopyWrittenBlocks(size_t source, size_t target, ByteRange range);
  // Removes what it has copied from `ranges`.
  Task<Status> CopyIntactBlocks(size_t source, size_t target, RangeSet& ranges,
                                bool is_target_unreadable);
  // As CopyIntactBlocks, for blocks of which a source has the bytes that `target` lacks (V5).
  Task<Status> MergeFragments(size_t target, RangeSet& ranges);

  Replica& replica_;
  const ReplicaGroup& group_;
  MemberAccess& members_;
};

}  // namespace cleat
