#include "chunkserver/scrub/upgrade_verifier.h"

#include "base/blocks.h"
#include "base/tuning.h"

namespace cleat {

Task<Result<bool>> UpgradeVerifier::VerifyRange(ByteRange range, SnapshotId snapshot_id) {
  const SnapshotReader& reader = replica_.GetStored().GetSnapshotReader();
  bool is_complete = true;
  for (ByteRange rest = WidenToBlocks(range); !rest.empty();) {
    const ByteRange part = reader.ClipToDataBytes(rest, kCopyStepBytes);
    rest = ByteRange::FromBounds(part.end(), rest.end());
    if (!IsVerificationNeeded(part)) continue;
    const ByteRange spans =
        EncloseRanges(GetTableRepairRange(part.offset), GetTableRepairRange(part.end() - 1));
    if (snapshot_id == 0 && co_await VerifySpans(spans)) continue;
    CLEAT_CO_ASSIGN_OR_RETURN(const bool is_part_complete,
                              co_await VerifyBlocks(part, snapshot_id));
    is_complete &= is_part_complete;
  }
  co_return is_complete;
}

Task<bool> UpgradeVerifier::VerifySpans(ByteRange spans) {
  // The repair of new damage may bring a peer's outdated block.
  const uint64_t discovery_count = replica_.GetState().damage_discovery_count;
  if (std::exchange(discovery_count_, discovery_count) != discovery_count) verified_spans_ = {};
  if (verified_spans_.Contains(spans)) co_return true;
  const Semaphore::Permit hold = co_await members_.HoldCheckpointsOutsideScrub(0);
  if (verified_spans_.Contains(spans)) co_return true;
  if (co_await CollectDigests(spans) || discovery_count_ != discovery_count) co_return false;
  verified_spans_.Insert(spans);
  co_return true;
}

Task<Result<bool>> UpgradeVerifier::VerifyBlocks(ByteRange range, SnapshotId snapshot_id) {
  Semaphore::Permit hold = co_await members_.HoldCheckpointsOutsideScrub(snapshot_id);
  const std::optional<Answers> answers = co_await CollectDigests(range);
  hold.reset();
  if (!answers) co_return true;
  Digests digests;
  Status failure;
  bool needs_bisection = false;
  bool has_difference = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Result<RangeDigest>& answer = *(*answers)[index];
    if (!answer.ok()) {
      failure = {StatusCode::kUnavailable, "{}", answer.status()};
      if (index == 0) co_return failure;
      continue;
    }
    digests[index] = *answer;
    const bool is_comparable = answer->range == range && !answer->IsDamaged();
    has_difference |= is_comparable && answer->digest != digests[0].digest;
    needs_bisection |= !is_comparable || has_difference;
  }
  if (needs_bisection && range.length > kBlockBytes) {
    bool is_complete = true;
    for (const ByteRange half : BisectBlocks(range)) {
      CLEAT_CO_ASSIGN_OR_RETURN(const bool is_half_complete,
                                co_await VerifyBlocks(half, snapshot_id));
      is_complete &= is_half_complete;
    }
    co_return is_complete;
  }
  if (digests[0].IsDamaged()) co_return false;
  CLEAT_CO_RETURN_IF_ERROR(failure);
  if (!has_difference) co_return true;  // No member has evidence against the block.
  // This repairs an outlier, or else reports the chunk as damaged.
  std::ignore = co_await verifier_.VerifyStep(range.offset, kScrubStepBytes);
  const bool may_be_repaired =
      FindOutlier(digests) || std::ranges::any_of(digests, &RangeDigest::IsDamaged);
  co_return Status(may_be_repaired ? StatusCode::kUnavailable : StatusCode::kCorruptData,
                   "the replicas of chunk {} differ at offset {}, which an earlier release wrote",
                   replica_.GetChunk(), range.offset);
}

Task<std::optional<UpgradeVerifier::Answers>> UpgradeVerifier::CollectDigests(ByteRange range) {
  const auto answers = std::make_shared<Answers>();
  const auto matches_local = [&](size_t index, auto predicate) {
    const auto& [local, peer] = std::tie(answers->front(), (*answers)[index]);
    return local && peer && local->ok() && peer->ok() && (*local)->range == range &&
           predicate(**local, **peer);
  };
  while (!matches_local(1, ConfirmEachOther) && !matches_local(2, ConfirmEachOther) &&
         !(matches_local(1, AreEqual) && matches_local(2, AreEqual))) {
    if (std::ranges::all_of(*answers, [](const auto& answer) { return answer.has_value(); }))
      co_return *answers;
    const Task<> answered = answered_.Wait();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (!(*answers)[index] && !is_busy_[index])
        requests_.Add(RequestDigest(index, range, answers));
    }
    co_await answered;
  }
  co_return std::nullopt;
}

Task<> UpgradeVerifier::RequestDigest(size_t index, ByteRange range,
                                      std::shared_ptr<Answers> answers) {
  is_busy_[index] = true;
  (*answers)[index] = co_await members_.ComputeDigest(index, range, 2 * kCopyStepBytes);
  is_busy_[index] = false;
  answered_.NotifyAll();
}

}  // namespace cleat
