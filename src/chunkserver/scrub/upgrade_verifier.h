#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/task_group.h"
#include "chunkserver/scrub/verifier.h"

namespace cleat {

// V6. Compares the blocks of a serving primary with its peers before a client gets them, for as
// long as they have ImageOrigins.
class UpgradeVerifier {
 public:
  UpgradeVerifier(Replica& replica, Epoch epoch, const ReplicaGroup& group,
                  const Sequencer& sequencer, Verifier& verifier)
      : replica_(replica), verifier_(verifier), members_(replica, epoch, group, sequencer) {}

  // As MemberAccess::GetCheckpointLimit.
  Seq GetCheckpointLimit() const { return members_.GetCheckpointLimit(); }
  bool IsVerificationNeeded(ByteRange range) const {
    return !replica_.GetStored().GetHints().GetOrigins(range).IsEmpty();
  }
  // A `snapshot_id` of zero selects the present contents. Returns false if it has skipped a block
  // that is damaged in the local replica. Fails with kUnavailable until the peers confirm the
  // others, and with kCorruptData if the replicas differ and no vote can decide.
  Task<Result<bool>> VerifyRange(ByteRange range, SnapshotId snapshot_id);

 private:
  // The answers so far, by the index of MemberAccess.
  using Answers = std::array<std::optional<Result<RangeDigest>>, kReplicaCount>;

  // These two require the permit of HoldCheckpointsOutsideScrub. The first returns nothing once
  // one peer confirms the local replica, or both equal it.
  Task<std::optional<Answers>> CollectDigests(ByteRange range);
  Task<> RequestDigest(size_t index, ByteRange range, std::shared_ptr<Answers> answers);
  Task<bool> VerifySpans(ByteRange spans);
  Task<Result<bool>> VerifyBlocks(ByteRange range, SnapshotId snapshot_id);

  Replica& replica_;
  Verifier& verifier_;
  MemberAccess members_;     // Not that of `verifier_`, whose steps wait for the slowest member.
  RangeSet verified_spans_;  // Of the present contents.
  uint64_t discovery_count_ = 0;               // See DamageState. As of `verified_spans_`.
  std::array<bool, kReplicaCount> is_busy_{};  // With a request of this or an earlier comparison.
  Condition answered_;
  TaskGroup requests_;
};

}  // namespace cleat
