#pragma once

// The tuning constants of the data path, and the relationships that it relies on. No answer's
// correctness depends on their values. Two uses share a constant only if they must change together.

#include <algorithm>

#include "base/product_limits.h"
#include "base/units.h"
#include "base/work_class.h"

namespace cleat {

// ---- Periodic work

// A wait for a local condition that has no notification checks it this often.
inline constexpr Duration kConditionPollInterval = 500us;
// Clients and primaries examine their open requests this often.
inline constexpr Duration kRequestTickInterval = 10ms;
// A chunk or a log is idle once it has had no request for this long.
inline constexpr Duration kIdlePeriod = 100ms;
// State that changes without a notification (addresses, limits, files) is at most this old.
inline constexpr Duration kStateRefreshInterval = 1s;
inline constexpr Duration kRevocationPollInterval = 5s;
// A new client waits this long for the revocation lists of a majority of the controllers.
inline constexpr Duration kFirstRevocationsTimeout = 1s;

// ---- Retries

inline constexpr Duration kMinRetryDelay = 2ms;
// The delay after a failure that a failover or a restart ends.
inline constexpr Duration kTransientRetryDelay = 20ms;
// The delay after a failure of a service that all nodes share.
inline constexpr Duration kSharedRetryDelay = 100ms;
// The delay after a failure that has lasted, or that needs an operator.
inline constexpr Duration kMaxRetryDelay = 1s;
// The delay after a failed background write, which usually lacks disk space.
inline constexpr Duration kDiskRetryDelay = 500ms;
inline constexpr Duration kRevocationSaveRetryDelay = 10s;
inline constexpr Duration kScrubRetryDelay = 5s;
// The delay after each controller has been tried once.
inline constexpr Duration kControllerRoundDelay = 50ms;
// An operation that fails this many times in a row does not fail by chance.
inline constexpr int kMaxFailedAttempts = 3;

static_assert(kMinRetryDelay < kTransientRetryDelay && kTransientRetryDelay < kSharedRetryDelay &&
              kSharedRetryDelay < kMaxRetryDelay);

// ---- Failure detection

// A healthy server answers a control message within this time.
inline constexpr Duration kPromptReplyTime = 50ms;
// A client that has had no answer for this long continues without it, or refreshes its route.
inline constexpr Duration kLateReplyTime = 2 * kPromptReplyTime;
// A client checks whether an unanswered request is lost after this long.
inline constexpr Duration kResendDelay = 500ms;
// A primary gives up on a follower, a disk write or a recovery without progress for this long.
inline constexpr Duration kStallTimeout = 1s;
// A record that has waited this long for a disk that serves others is queued behind their load.
inline constexpr Duration kQueuedRecordDelay = kStallTimeout / 2;
// A follower that stays behind for this long is not in sync.
inline constexpr Duration kMaxFollowerLag = 1s;
// A disk read that spans one whole period has stalled.
inline constexpr Duration kReadStallPeriod = 2s;
// A disk is slow if, for most of such a period, its oldest read has taken this long.
inline constexpr Duration kSlowDiskLatency = 250ms;
// A primary gives way if a record waits this long behind queues that send fewer bytes per second.
inline constexpr Duration kSlowSendTimeout = 5s;
inline constexpr uint64_t kMinPrimarySendRate = 4 * kMiB;
// A primary serves for at least this long before it gives up because of a failed read.
inline constexpr Duration kMinServingTime = 500ms;
// A server is given up after this long without an answer or any progress towards one.
inline constexpr Duration kUnusableServerTimeout = 2s;
// The timeout for progress that can depend on a whole checkpoint.
inline constexpr Duration kCheckpointStallTimeout = 3s;
// A disk whose opens or checks keep failing for this long has failed.
inline constexpr Duration kDiskFailureTimeout = 3s;
// A disk has stalled while one of its operations has been in progress for this long.
inline constexpr Duration kDiskStallTimeout = 5s;
inline constexpr Duration kDiskCheckInterval = 500ms;
// The timeout of a call that may wait behind a queue.
inline constexpr Duration kQueuedCallTimeout = 5s;
// A follower gets several probes before it is given up.
inline constexpr Duration kMaxProbeInterval = kStallTimeout / 4;
inline constexpr Duration kPingInterval = 100ms;
inline constexpr Duration kMinPingTickDelay = 1ms;
// A peer that has never answered a ping is unreachable after this long.
inline constexpr Duration kNewPeerTimeout = 2s;
// A primary repeats an unanswered read confirmation after at most this many polls.
inline constexpr uint64_t kMaxPollsPerConfirmation = 16;
// A record that is unacknowledged for at least this long may be lost, so its lane gets a barrier.
inline constexpr Duration kBarrierDelay = 15ms;
inline constexpr Duration kMinBarrierInterval = 20ms;

// A primary that is stalled for all clients gives up by itself first.
static_assert(kResendDelay < kStallTimeout && kStallTimeout < kUnusableServerTimeout);
static_assert(kMinServingTime < kStallTimeout && kStallTimeout < kCheckpointStallTimeout);
// A paced checkpoint that writes are waiting for resumes after at most two idle periods, and an
// idle primary polls as often.
static_assert(2 * kIdlePeriod < kMaxProbeInterval);

// ---- Scheduling

// The cost of a request beyond its payload, in bytes that take as long.
inline constexpr uint64_t kRequestOverheadCost = 16 * kKiB;
// The cost of reading or writing a database page.
inline constexpr uint64_t kPageCost = kRequestOverheadCost + 16 * kKiB;
// A volume's small writes are foreground work while less than this is in progress, and likewise its
// serial writes and its small reads.
inline constexpr uint64_t kPriorityBudgetCost = 512 * kKiB;
// The weight of admitted work against new requests, on a thread and on a disk. Otherwise a
// saturated shard would fall behind as a backup without limit, since the others commit without it.
inline constexpr int kAdmittedWorkWeight = 8;
// On a thread, repair counts as admitted work: a replica catches up only if it outruns the writes.
constexpr int GetWeight(WorkClass work_class) {
  return work_class == WorkClass::kBacklog ? 1 : kAdmittedWorkWeight;
}
// A class may run slices for this long in each round, times its weight.
inline constexpr Duration kSliceQuantum = 500us;
// A burst of foreground work of this length is not interrupted by any slice or disk operation.
inline constexpr Duration kMaxForegroundLead = 1ms;
// One slice copies or checksums this many bytes, and a flow may start disk operations of this cost
// in each round. So no turn takes longer than the largest small request.
inline constexpr uint64_t kBytesPerSlice = kMaxSmallPayloadBytes;
// One slice handles this many records, extents, table pages or connections.
inline constexpr uint64_t kItemsPerSlice = 32;

// A client lets its backlog queue for this long in the cluster, beyond the latency of the path.
inline constexpr Duration kTargetQueueDelay = 50ms;
// A longer latency of foreground requests is a queue or a fault, which a window must not fill.
inline constexpr Duration kMaxPathLatency = 5 * kTargetQueueDelay;
inline constexpr uint64_t kInitialWindowCost = 640 * kKiB;
// In bytes per second. A transfer at this rate does not count as queueing.
inline constexpr uint64_t kMinTransferRate = 64 * kMiB;
// A follower whose lane has this delay gets no more appends while the other two can commit.
inline constexpr Duration kCongestedLaneDelay = 120ms;

// This many background operations may always be in flight, so that one slow one blocks no other.
inline constexpr uint64_t kMinDiskQueueDepth = 2;
// Unless the BackgroundLimit is lower, background operations may queue for this much longer.
inline constexpr Duration kUnpacedDiskQueueDelay = 10ms;
// While checkpoints are overdue, foreground log writes beyond this many bytes in progress wait in
// the disk's queue, with this weight. One volume's pages stay below it. A checkpoint costs about
// twice as much as its records, and so gains on them.
inline constexpr uint64_t kMaxUnqueuedForegroundBytes = 320 * kKiB;
inline constexpr int kExcessForegroundWeight = 3;
// The idle latency of a busy disk is measured this often.
inline constexpr Duration kDiskProbePeriod = 500ms;

// A lane that clients keep full is not congested, and causes no resend.
static_assert(2 * kTargetQueueDelay < kCongestedLaneDelay && kCongestedLaneDelay < kResendDelay);
static_assert(kMaxSmallPayloadBytes + kRequestOverheadCost < kPriorityBudgetCost);
// Checkpoints keep up with a flood even if each block of the log takes an operation of its own.
static_assert(kAdmittedWorkWeight > (kRequestOverheadCost + 4 * kKiB) / (4 * kKiB));

// ---- Memory

// The capacity of a queue of requests: one of the largest waits while another is served.
inline constexpr uint64_t kMaxQueueBytes = 2 * kMaxRequestBytes;
// The memory that an entry of a queue is charged beside its payload.
inline constexpr uint64_t kQueueEntryBytes = kKiB;
// A channel drops messages beyond this. It also bounds the partly received frames of a thread.
inline constexpr uint64_t kMaxChannelQueueBytes = 256 * kMiB;
// Bounds a shard's payloads that are being checksummed in slices.
inline constexpr uint64_t kMaxUnverifiedBytes = kMaxRequestBytes + 8 * kMiB;
inline constexpr size_t kMaxPendingVerifications = 1024;
inline constexpr size_t kMaxPendingLoadRequests = 32;

// ---- Client

inline constexpr Duration kMaxRouteCallTimeout = 3s;
// See CallMonitor.
inline constexpr Duration kCallProbeInterval = 200ms;
inline constexpr Duration kCallProbeTimeout = 30s;
inline constexpr uint64_t kMinCallProgressBytes = 16 * kKiB;
// The first timeout for a write that a responsive primary has received.
inline constexpr Duration kHeldWriteTimeout = 8s;
// The first timeout for a write whose connection transfers less than this much.
inline constexpr Duration kSlowTransferTimeout = 4s;
inline constexpr uint64_t kSlowTransferBytes = 256 * kKiB;
// A saturated link can starve one connection for seconds. A client's bulk transfer may pause for
// this long, while its server answers on another connection.
inline constexpr Duration kBulkStallTimeout = 8s;
// A client of an earlier release accepts responses to this many of a request's latest copies.
inline constexpr size_t kMaxOpenAttempts = 3;
inline constexpr Duration kRoutePollTimeout = 15s;
inline constexpr Duration kMinNoSpaceRetryDelay = 10ms;
// A client returns from a relay to the primary after this long.
inline constexpr Duration kRelayDuration = 60s;
// See PrimaryCaller::IsPathCongested. It has expired when a client returns from a relay.
inline constexpr Duration kPathCongestionLifetime = kRelayDuration / 2;
// A chunk's primary avoids the members that its writer could not use for this long after the first
// report. A writer therefore causes at most two handovers of a chunk in this time.
inline constexpr Duration kUnusableMemberDuration = 5min;
// A handle's credit under a volume limit. Half of it is charged while the other half is used, so it
// must exceed two round trips.
inline constexpr Duration kLimitCredit = 20ms;
// A volume may exceed its limits by their amount for this long.
inline constexpr Duration kLimitBurstDuration = 100ms;
// A handle charges the first of this many chunks that answers. Without a bound, a writer that is
// cut off would report the primaries of all chunks.
inline constexpr size_t kMaxChargedChunks = 16;
// As kLimitBurstDuration, for the limits that each shard enforces by itself.
inline constexpr Duration kShardBurstDuration = 1s;
// The read buffers that a completion queue returns to the client's thread at once.
inline constexpr size_t kMaxSpentReadBuffers = 128;

static_assert(kResendDelay + 4 * kCallProbeInterval < kUnusableServerTimeout);
// The copies of a full window fit in a channel.
static_assert(kMaxOpenAttempts * kMaxQueueBytes < kMaxChannelQueueBytes);
static_assert(kRelayDuration < kUnusableMemberDuration);
// A shard's own bucket covers the shared burst, the credits, and requests that were delayed
// together.
static_assert(2 * (kLimitBurstDuration + kLimitCredit) < kShardBurstDuration);

// ---- Background transfers

// The operations in flight for one sequential transfer, or for one kind of background work.
inline constexpr size_t kBackgroundDepth = 4;
// The same for work that a write quorum may wait for.
inline constexpr size_t kUrgentDepth = 16;
// The size of one operation of a sequential transfer.
inline constexpr uint64_t kSequentialIoBytes = 512 * kKiB;
// Work that writes wait for moves this much in each round trip to the disk.
inline constexpr uint64_t kUrgentBatchBytes = 4 * kMiB;
inline constexpr size_t kMaxFetchRecords = 2048;
// Bounds the fetched records in a log's queue that no write quorum needs (journal/fleet-stall.md).
inline constexpr uint64_t kCatchUpWindowCost = 640 * kKiB;
// The first timeout of one fetch or one step of a block copy.
inline constexpr Duration kTransferTimeout = 2s;
// A replica waits this long for the records that a requested digest covers.
inline constexpr Duration kDigestWaitTimeout = 1s;
// Copies and scrubs may exceed their configured rates by the amount for this long.
inline constexpr Duration kBackgroundBurstDuration = 10ms;
// The bytes that one round trip to a disk of `latency` must carry for a rate of about 1 GB/s.
constexpr uint64_t GetTransferWindowBytes(Duration latency) {
  return std::clamp<uint64_t>(latency / 1us * kKiB, kSequentialIoBytes, kMaxTransferBytes);
}
// A replica reads at most this much for one step of a block copy or a verification.
inline constexpr uint32_t kCopyStepBytes = 2 * kMiB;
inline constexpr uint32_t kRepairStepBytes = kMiB;
inline constexpr uint64_t kScrubStepBytes = 256 * kKiB;
// The steps that share the snapshots and syncs of one image update.
inline constexpr size_t kMaxCopyBatchSteps = 32;

static_assert(kCopyStepBytes <= kMaxTransferBytes && kUrgentDepth <= kMaxCopyBatchSteps);
// A timed-out step of a copy is repeated before its epoch is given up.
static_assert(kTransferTimeout < kCheckpointStallTimeout);

// ---- Primary changes and partial replicas

// A quorum that has a damaged image waits this long for the third reply.
inline constexpr Duration kThirdReplyTimeout = 300ms;
inline constexpr Duration kRecoveryRetryDelay = 10ms;
// A primary that hands over waits this long for its writes in flight.
inline constexpr Duration kHandoverDrainTimeout = 20ms;
// A handover counts against kMaxConcurrentHandovers for at most this long after its release.
inline constexpr Duration kMaxHandoverDuration = 250ms;
// More handovers of a shard at once would stall each for longer (journal/rolling-restart.md).
inline constexpr size_t kMaxConcurrentHandovers = 8;
// A primary offers a floor once its write quorum has made no progress for this long (P2).
inline constexpr Duration kFloorDelay = 400ms;
// A follower that needs more copy rounds than this gets a floor (P7). The second round is long
// because `copy_rate` has limited the first.
inline constexpr int kMaxRoundsWithoutFloor = 2;
// A follower that the write quorum does not need keeps its log's queue this short, because a seal
// and the first needed record wait behind that queue.
inline constexpr Duration kMaxLaggingQueueDelay = 150ms;
inline constexpr size_t kMaxConcurrentSpillFiles = 8;
// Bounds a shard's records in overflow files. The minimum for each bounds the memory of their
// index.
inline constexpr uint64_t kMaxOverflowCharge = 16 * kGiB;
inline constexpr uint64_t kMinOverflowRecordCharge = 16 * kKiB;

// The third reply and the offer come before the primary gives up its epoch.
static_assert(kThirdReplyTimeout < kStallTimeout && 2 * kFloorDelay < kStallTimeout);

// ---- Store

// A store that opens keeps this much I/O in flight: a failover may be waiting for it.
inline constexpr uint64_t kRecoveryWindowBytes = 128 * kMiB;
// A batch of several log entries is at most this large. Log recovery relies on it not falling.
inline constexpr uint64_t kMaxGroupCommitBytes = 160 * kKiB;
// An idle log declares its durable position after this long.
inline constexpr Duration kIdleMarkerDelay = 20ms;
// Bounds the time that one step of reclaiming the log takes on the event loop.
inline constexpr size_t kMaxReclaimStepBatches = 2048;
// Reads that keep failing for this long are not expected to succeed. A disk that fails all of them
// is taken out of service earlier.
inline constexpr Duration kReadErrorTimeout = 10s;
// A replica remembers its damage as this many ranges, which may then include intact blocks.
inline constexpr size_t kMaxDamagedRanges = 64;
// A primary tries again to repair damage after at most this long.
inline constexpr Duration kMaxRepairRetryDelay = 4s;
// A heartbeat names at most this many chunks whose local replica has damage.
inline constexpr size_t kMaxReportedDamagedChunks = 1024;
inline constexpr Duration kSpaceSampleLifetime = 100ms;
// The payload bytes that a file system queues while its disks have space. Small, because a commit's
// write queues behind these in the connection and in the replicas' logs.
inline constexpr uint64_t kMaxWriteBehindBytes = 16 * kMiB;
inline constexpr size_t kMaxOpenImageFiles = 512;
inline constexpr size_t kRunsPerSubmissionLock = 256;
inline constexpr size_t kPrefetchedRecordCount = 16;
// An insertion into a full cache examines at most this many entries for eviction.
inline constexpr size_t kMaxEvictionSteps = 8;
// A search steps through this many neighbors before it starts from the root.
inline constexpr uint64_t kMaxLinearSearchSteps = 8;
// Every file of a chunkserver is checked for existence once in this period.
inline constexpr Duration kFileCheckPeriod = 10s;
// Returns how many of `file_count` files a check that runs every `interval` covers.
constexpr size_t CountFilesPerCheck(size_t file_count, Duration interval) {
  return std::max<size_t>(8, file_count / (kFileCheckPeriod / interval) + 1);
}

static_assert(kMaxSmallPayloadBytes < kMaxGroupCommitBytes);
static_assert(kDiskFailureTimeout < kReadErrorTimeout &&
              kMaxRepairRetryDelay < kReadErrorTimeout / 2);

// ---- Network and threads

// The most that one system call or one slice transfers on a socket.
inline constexpr size_t kSocketSliceBytes = 63 * kKiB;
// Bounds the time that one connection's small frames take in one iteration of the loop.
inline constexpr int kMaxReceiveSlices = 4;
inline constexpr int kMaxOutputRounds = 4;
// A thread polls without sleeping for this long after its last data transfer.
inline constexpr Duration kPollingDuration = 2ms;
// The first timeout is shorter than TCP's SYN retransmission, to notice a healed partition. It
// doubles for a path with long queues.
inline constexpr Duration kConnectTimeout = 500ms;
inline constexpr Duration kMaxConnectTimeout = 2s;
inline constexpr Duration kHandshakeTimeout = 5s;
// Ends a connection whose data stays unacknowledged, or whose peer's window stays closed. TCP
// retransmits after 0.2, 0.6 and 1.4 s, so it never backs off for more than 0.8 s.
inline constexpr Duration kSendTimeout = 2s;
// The oldest handshake is aborted after this long if another connection needs its slot.
inline constexpr Duration kContendedHandshakeTimeout = 1s;
inline constexpr Duration kHandshakeSlotPollInterval = 10ms;
// The delay after a failed bind or accept.
inline constexpr Duration kListenerRetryDelay = 10ms;
inline constexpr Duration kBindTimeout = 1s;
// The least times between two warnings about failed handshakes, and about a reached limit.
inline constexpr Duration kHandshakeWarningInterval = 1s;
inline constexpr Duration kLimitWarningInterval = 10s;
// A larger payload is encrypted from its own memory, into TLS records of its own.
inline constexpr size_t kMaxCopiedPayloadBytes = 4 * kKiB;
// A bulk frame lets other bulk work run after this many bytes.
inline constexpr size_t kBulkTurnBytes = 2 * kMiB;
// An inbound channel that has queued more than this is not read until its peer reads.
inline constexpr uint64_t kInboundPauseBytes = 4 * kMiB;
// While a bulk frame waits for memory, each other sender must deliver this much in each interval.
inline constexpr uint64_t kMinProgressBytes = 512 * kKiB;
inline constexpr Duration kReceiveProgressInterval = 500ms;
// A payload of this size, as in an idle mount's journal reads, does not start a spin.
inline constexpr size_t kMaxIdlePayloadBytes = 64;
// A shard spins for this long after a payload by default, which covers a commit on a fast disk.
inline constexpr Duration kShardPollTime = 600us;
// Each spinning thread needs this many usable cores. Spinning consumes a CPU quota even when it
// yields, and an exhausted quota stops the whole control group for the rest of the period.
inline constexpr int kCoresPerSpinningThread = 4;
// More than four that authenticate only contend on OpenSSL's locks (journal/tls-cost.md).
inline constexpr uint32_t kMaxListenerThreadCount = 5;
// The limits of one thread.
inline constexpr size_t kMaxInboundConnections = 8192;
inline constexpr size_t kMaxPendingHandshakes = 1024;
// This is more than a thread can authenticate within the handshake timeout.
inline constexpr size_t kMaxQueuedConnections = 4096;
inline constexpr unsigned kSubmissionEntryCount = 256;
inline constexpr unsigned kCompletionEntryCount = 2048;  // The kernel buffers any overflow.

// ---- Network threads (journal/network-threads.md)

// A shard is saturated before this many of its network threads are.
inline constexpr uint32_t kMaxNetworkThreadCount = 3;
// Longer than the gaps between the messages of a saturated loop, and far shorter than those between
// occasional bulk frames.
inline constexpr Duration kNetworkThreadPollTime = 200us;
// An offloaded connection is not read while this much of it waits for its home loop.
inline constexpr uint64_t kReceiveWindowBytes = 512 * kKiB;
// In a batch, a message takes about as long as this many more bytes.
inline constexpr uint64_t kMessageOverheadBytes = 4 * kKiB;
inline constexpr Duration kOffloadSamplePeriod = 10ms;
// A connection returns to its home loop once it has had no reason to stay for this many periods.
inline constexpr int kReturnPeriodCount = 20;
// A connection changes its network thread once that has been worthwhile for this many periods.
inline constexpr int kRebalancePeriodCount = 3;
// A closed loop at depth 1 stays below this, and would only lose by a hand-over.
inline constexpr double kSaturatedUtilization = 0.85;
// A saturated loop that stays above this also hands over the buffers of its disk transfers.
inline constexpr double kOverloadedUtilization = 0.45;
// A loop is no longer saturated if, with the work of its connections, it would stay below this.
inline constexpr double kLightUtilization = 0.7;
// One more network thread is used above the first mean utilization, and one less if the others
// would stay below the second.
inline constexpr double kMaxNetworkUtilization = 0.75;
inline constexpr double kMinNetworkUtilization = 0.45;

static_assert(kLightUtilization < kSaturatedUtilization &&
              kMinNetworkUtilization < kMaxNetworkUtilization);

// ---- Heartbeats

// The interval is a tenth of the lease duration, within these bounds.
inline constexpr Duration kMinHeartbeatInterval = 100ms;
inline constexpr Duration kMaxHeartbeatInterval = 1s;
inline constexpr Duration kStoppingHeartbeatInterval = 50ms;
// A chunkserver that stops or fails waits this long for its last report to be answered.
inline constexpr Duration kFinalHeartbeatTimeout = 500ms;
inline constexpr Duration kHeartbeatTimeout = 1500ms;
// A whole assignment or report may have megabytes, and every node may be sending one.
inline constexpr Duration kLargeHeartbeatTimeout = 4s;
inline constexpr size_t kHeartbeatFailuresPerWarning = 100;
// A report costs the shards time for each chunk. This keeps it to a small share of theirs.
inline constexpr Duration kReportSpacingPerChunk = 2us;
// An estimate of the controller's clock ages by this much with each later heartbeat.
inline constexpr Duration kUncertaintyPerSample = 200us;
// A pause of the process inflates the write latency for this long, and is not the disk's fault.
inline constexpr Duration kPausedLatencyLifetime = 3s;
inline constexpr int kMaxIrregularReplicas = 16'384;
// A size that has changed by less than half is sent no more often than this.
inline constexpr Duration kSizeReportInterval = 5s;
// A chunk's load is not estimated from a shorter period.
inline constexpr Duration kMinLoadSamplePeriod = 50ms;
inline constexpr size_t kBusiestChunkCount = 32;
inline constexpr double kMinBusyRequestsPerSecond = 5;
// For the balancing of primaries, this many bytes weigh as much as one more request.
inline constexpr uint64_t kLoadBytesPerRequest = 64 * kKiB;
inline constexpr double kLoadSmoothingFactor = 0.25;

}  // namespace cleat
