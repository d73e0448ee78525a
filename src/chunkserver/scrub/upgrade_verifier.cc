#include "chunkserver/scrub/upgrade_verifier.h"

#include <spdlog/spdlog.h>

#include "base/blocks.h"

namespace cleat {

bool UpgradeVerifier::IsVerificationNeeded() {
  // The scrub's last digest clears the mark, and a repair may follow in the same step.
  if (is_needed_) is_needed_ = IsMarked() || members_.GetCheckpointLimit() != UINT64_MAX;
  return is_needed_;
}

Task<Status> UpgradeVerifier::VerifyRange(ByteRange range, SnapshotId snapshot_id) {
  range = WidenToBlocks(range);
  for (ByteRange span = GetTableRepairRange(range.offset); span.Overlaps(range);
       span = GetTableRepairRange(span.end())) {
    if (snapshot_id == 0) {
      if (verified_spans_.Contains(span)) continue;
      if (const Result<bool> is_equal = co_await CompareWithPeers(span, 0);
          is_equal.ok() && *is_equal) {
        verified_spans_.Insert(span);
        continue;
      }
    }
    const Result<bool> is_equal = co_await CompareWithPeers(span.Intersect(range), snapshot_id);
    if (!is_equal.ok()) co_return Status(StatusCode::kUnavailable, "{}", is_equal.status());
  }
  co_return Status();
}

Task<Result<bool>> UpgradeVerifier::CompareWithPeers(ByteRange range, SnapshotId snapshot_id) {
  // A base without a snapshot keeps the digests from counting as the progress of a scrub.
  const Semaphore::Permit hold =
      co_await members_.HoldCheckpoints({snapshot_id, SnapshotId{snapshot_id == 0}});
  if (snapshot_id == 0 && verified_spans_.Contains(range)) co_return true;
  const uint64_t max_read_bytes = 2 * GetTableRepairRange(0).length;
  CLEAT_CO_ASSIGN_OR_RETURN(const RangeDigest own,
                            co_await members_.ComputeDigest(0, range, max_read_bytes));
  if (own.range != range) co_return Status(StatusCode::kUnavailable, "the digest has ended early");
  if (!own.corrupt_ranges.empty()) co_return false;
  std::vector<uint64_t> other_digests;
  bool has_damaged_peer = false;
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const Result<RangeDigest> peer = co_await members_.ComputeDigest(index, range, max_read_bytes);
    if (!peer.ok() || peer->range != range) continue;
    if (!peer->corrupt_ranges.empty()) {
      has_damaged_peer = true;
    } else if (peer->digest == own.digest) {
      co_return true;
    } else {
      other_digests.push_back(peer->digest);
    }
  }
  if (other_digests.empty() && has_damaged_peer) co_return false;
  if (other_digests.size() == 2 && other_digests[0] == other_digests[1] && snapshot_id == 0) {
    spdlog::error("the upgraded image of chunk {} differs from both others in bytes {} to {}",
                  replica_.GetChunk(), range.offset, range.end());
    CLEAT_CO_RETURN_IF_ERROR(co_await blocks_.RepairDifference(0, range));
  }
  co_return Status(StatusCode::kUnavailable,
                   "no other replica confirms bytes {} to {} of the upgraded image of chunk {}",
                   range.offset, range.end(), replica_.GetChunk());
}

}  // namespace cleat
