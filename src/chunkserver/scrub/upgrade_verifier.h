#pragma once

#include "chunkserver/scrub/block_repairer.h"

namespace cleat {

// K292. Until its first scrub, an image of version 1 may be another member's outdated one, with
// valid checksums. So a serving primary compares each range with a peer before it first reads it.
class UpgradeVerifier {
 public:
  UpgradeVerifier(Replica& replica, MemberAccess& members, BlockRepairer& blocks)
      : replica_(replica), members_(members), blocks_(blocks) {}

  bool IsVerificationNeeded();
  // A `snapshot_id` of zero selects the present contents. Fails with kUnavailable while no peer
  // confirms them.
  Task<Status> VerifyRange(ByteRange range, SnapshotId snapshot_id);

 private:
  // `range` is within one table span. Returns false if damage has prevented a comparison.
  Task<Result<bool>> CompareWithPeers(ByteRange range, SnapshotId snapshot_id);
  bool IsMarked() const {
    return replica_.GetStored().GetHints().scrub_time == kUnverifiedScrubTime;
  }

  Replica& replica_;
  MemberAccess& members_;
  BlockRepairer& blocks_;
  bool is_needed_ = IsMarked();
  RangeSet verified_spans_;  // Of the present contents.
};

}  // namespace cleat
