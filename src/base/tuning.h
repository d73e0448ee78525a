#pragma once

// The tuning constants of the data path, and the relationships that it relies on. No answer's
// correctness depends on their values.

#include <algorithm>

#include "base/product_limits.h"
#include "base/units.h"
#include "base/work_class.h"

namespace cleat {

// ---- Scheduling

// The cost of a request beyond its payload, in bytes that take as long.
inline constexpr uint64_t kRequestOverheadCost = 16 * kKiB;
// A volume's small writes are foreground work while less than this is in progress, and likewise its
// small reads: 16 pages of 16 KiB.
inline constexpr uint64_t kPriorityBudgetCost = 512 * kKiB;

// Work that has been admitted outweighs new requests. Otherwise a saturated shard would fall behind
// as a backup without limit, since the other two replicas commit without it.
constexpr int GetWeight(WorkClass work_class) {
  return work_class == WorkClass::kReplication || work_class == WorkClass::kCheckpoint ? 8 : 1;
}
// A class may run slices for this long in each round, times its weight.
inline constexpr Duration kSliceQuantum = 500us;
// A burst of foreground work of this length is not interrupted by any slice.
inline constexpr Duration kMaxForegroundLead = 1ms;

// A client lets its backlog queue for this long in the cluster, beyond the latency of the disks.
inline constexpr Duration kTargetQueueDelay = 50ms;
inline constexpr uint64_t kInitialWindowCost = 640 * kKiB;
// In bytes per second. A transfer at this rate does not count as queueing.
inline constexpr uint64_t kMinTransferRate = 64 * kMiB;
// A follower whose lane has this delay gets no more appends while the other two can commit.
inline constexpr Duration kCongestedLaneDelay = 120ms;

// A lane that clients keep full is not congested.
static_assert(2 * kTargetQueueDelay < kCongestedLaneDelay);
static_assert(kMaxSmallPayloadBytes + kRequestOverheadCost < kPriorityBudgetCost);

// ---- Disk

// The records, extents or table pages that the store handles in one slice.
inline constexpr uint64_t kItemsPerSlice = 32;
// A flow may start disk operations of this cost in each round.
inline constexpr int64_t kDiskQuantumCost = 128 * kKiB;
inline constexpr int64_t kCheckpointDiskWeight = 8;
// This many background operations may always be in flight, so that one slow one blocks no other.
inline constexpr uint64_t kMinDiskQueueDepth = 2;
// While checkpoints are not paced, background operations may queue for this much longer.
inline constexpr Duration kUnpacedDiskQueueDelay = 3ms;
// The idle latency of a busy disk is measured this often.
inline constexpr Duration kDiskProbePeriod = 500ms;
// Checkpoints are not paced once nothing has been logged for this long.
inline constexpr Duration kLogIdlePeriod = 100ms;

// Checkpoints keep up with a flood even if each block of the log takes an operation of its own.
static_assert(kCheckpointDiskWeight > (kRequestOverheadCost + 4 * kKiB) / (4 * kKiB));

// ---- Failure detection

// A primary gives up on a peer, a disk write or a recovery that makes no progress for this long.
inline constexpr Duration kStallTimeout = 1s;
// The timeout for progress that can depend on a whole checkpoint.
inline constexpr Duration kCheckpointStallTimeout = 3s;
// A disk read that spans one whole period has stalled.
inline constexpr Duration kReadStallPeriod = 2s;
// A primary serves for this long after a failed read, which limits the rate of new epochs if reads
// fail on every replica.
inline constexpr Duration kMinServingTime = 500ms;
// A follower that stays behind for longer than this is not in sync.
inline constexpr Duration kMaxFollowerLag = 1s;
// A client gives up on a serving primary, or on a relay, that leaves its oldest request unanswered
// for this long.
inline constexpr Duration kUnusableServerTimeout = 2s;
// A client returns from a relay to the primary after this long.
inline constexpr Duration kRelayDuration = 60s;
// A chunk's primary avoids the members that its writer could not use for this long after the first
// report. A writer therefore causes at most two handovers of a chunk in this time.
inline constexpr Duration kUnusableMemberDuration = 5min;

// A primary that is stalled for all clients gives up by itself first.
static_assert(kStallTimeout < kUnusableServerTimeout);
static_assert(kStallTimeout < kCheckpointStallTimeout && kMinServingTime < kStallTimeout);
// A paced checkpoint that writes are waiting for resumes after at most two idle periods.
static_assert(2 * kLogIdlePeriod < kStallTimeout);

// ---- Catch-up

inline constexpr Duration kTransferTimeout = 2s;
// A source whose machine has not answered pings for this long is unreachable.
inline constexpr Duration kSourceSilenceTimeout = 2s;
inline constexpr Duration kSyncRetryDelay = 20ms;
inline constexpr size_t kMaxFetchRecords = 2048;
// The bytes that one round trip to a disk of `latency` must carry for a rate of about 1 GB/s.
constexpr uint64_t GetTransferWindowBytes(Duration latency) {
  return std::clamp<uint64_t>(latency / 1us * kKiB, 512 * kKiB, 8 * kMiB);
}
// A source reads at most this much for one step of a block copy, and typically half of it.
inline constexpr uint32_t kCopyStepBytes = 2 * kMiB;
// The steps that one copy may have requested from its source.
inline constexpr size_t kMaxCopyRequests = 16;
// The steps that share the snapshots and syncs of one image update.
inline constexpr size_t kMaxCopyBatchSteps = 32;
// The steps that a shard holds in memory for its urgent copies, and likewise for the others.
inline constexpr size_t kMaxBufferedCopySteps = 64;

// A copy reads its next batch while it writes one.
static_assert(2 * kMaxCopyBatchSteps <= kMaxBufferedCopySteps);
// A timed-out step of a copy is repeated before its epoch is given up.
static_assert(kTransferTimeout < kCheckpointStallTimeout);

// ---- Partial replicas

// A primary offers a floor once its write quorum has made no progress for this long (P2).
inline constexpr Duration kFloorDelay = 400ms;
// A follower that the write quorum does not need keeps its log's queue this short, because a seal
// and the first needed record wait behind that queue.
inline constexpr Duration kMaxLaggingQueueDelay = 150ms;
// A partial replica fetches about this much before it waits for its disk.
inline constexpr uint64_t kPartialFetchBytes = 4 * kMiB;
inline constexpr uint64_t kSpillFileBytes = 4 * kMiB;
inline constexpr size_t kMaxConcurrentSpillFiles = 8;
inline constexpr Duration kSpillRetryDelay = 500ms;
// Of a shard's records in overflow files. The minimum for each bounds the memory of their index.
inline constexpr uint64_t kMaxOverflowCharge = 16 * kGiB;
inline constexpr uint64_t kMinOverflowRecordCharge = 16 * kKiB;

// The offer comes before the primary gives up its epoch.
static_assert(2 * kFloorDelay < kStallTimeout);

}  // namespace cleat
