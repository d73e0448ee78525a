#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/byte_budget.h"
#include "base/synchronization.h"
#include "base/tuning.h"
#include "chunkserver/shard/batch_queue.h"
#include "chunkserver/shard/lane_monitor.h"
#include "chunkserver/shard/rate_limiter.h"
#include "chunkserver/shard/read_scheduler.h"
#include "chunkserver/shard/volume_table.h"
#include "chunkserver/shard_control.h"
#include "rpc/rpc.h"

namespace cleat {

// M5. Covers the outstanding requests that a client permits for one chunk.
inline constexpr uint64_t kMaxRepeatedWriteBytes = 288 * kMiB;

// Bounds the catch-up transfers that a shard has requested and not yet stored.
struct TransferBudget {
  Semaphore fetches;
  Semaphore copy_steps{2 * kMaxCopyBatchSteps};  // A copy reads one batch while it writes one.
};

// A record that waits for its turn at a log which serves others has not stalled for this long, or
// for as long as checkpoints free space. It then has the priority of a commit.
inline constexpr Duration kMaxLogSpaceWait = 10s;

// A shard runs this many recoveries that no client waits for. One that takes longer than this
// duration, as with an absent member, lets the next one begin.
inline constexpr size_t kMaxConcurrentIdleRecoveries = 256;
inline constexpr Duration kMaxRecoveryTurn = 250ms;

// The polls of this many primaries take about as long as one small request.
inline constexpr size_t kMaxPollsPerIteration = 8;

constexpr LogPriority GetLogPriority(WorkClass work_class) {
  return work_class == WorkClass::kForeground ? LogPriority::kForeground : LogPriority::kBacklog;
}

// What the chunks of one shard share. The budgets bound the shard's memory under overload.
struct ShardContext {
  ShardContext(Runtime& shard_runtime, Store& shard_store, ShardOptions shard_options,
               ShardEvents shard_events)
      : runtime(shard_runtime),
        store(shard_store),
        options(shard_options),
        events(std::move(shard_events)),
        rpc(runtime),
        lanes(rpc, runtime),
        copy_rate(runtime.clock, options.copy_bytes_per_second),
        scrub_rate(runtime.clock, options.scrub_bytes_per_second) {}

  Instant Now() const { return runtime.clock.Now(); }
  Duration GetWallTime() const {
    return options.get_wall_time != nullptr ? options.get_wall_time().time_since_epoch()
                                            : Now().time_since_epoch();
  }

  // StoreStats::backlog_write_latency, as of at most kConditionPollInterval before `now`.
  Duration SampleDiskLatency(Instant now) {
    if (now >= disk_latency_expiry) {
      disk_latency = store.GetStats().backlog_write_latency;
      disk_latency_expiry = now + kConditionPollInterval;
    }
    return disk_latency;
  }
  // Changes while a record that has waited for log space for `wait_time` gets closer to its turn.
  uint64_t GetStoreProgress(Duration wait_time) const {
    const StoreStats stats = store.GetStats();
    return (wait_time < kMaxLogSpaceWait ? stats.log_bytes_written : 0) + stats.image_bytes_written;
  }
  // Whether the disk has completed a write for any chunk within kStallTimeout. A record that waits
  // for it then waits for load, which any other primary would have too.
  bool IsStoreAdvancing(Instant now) {
    if (now >= next_store_sample_time) {
      next_store_sample_time = now + kRequestTickInterval;
      const StoreStats stats = store.GetStats();
      const uint64_t progress = stats.position + stats.image_bytes_written;
      if (std::exchange(sampled_store_progress, progress) != progress) store_progress_time = now;
    }
    return now < store_progress_time + kStallTimeout && !is_disk_stalled;
  }
  // This disk's limit for a WriteResponse. A file system can queue twice that, and the
  // other half of the free space is for the journals and for the age of this answer.
  uint64_t GetWriteBehindBytes() const {
    const uint64_t share_bytes =
        store.GetAvailableBytes() / std::max<size_t>(volumes.GetVolumeCount(), 1);
    return std::min(share_bytes / 4, kMaxWriteBehindBytes);
  }
  // Fails with kUnavailable if the log has room for foreground records only.
  Status CheckLogHeadroom() const {
    const Status status = store.CheckCapacity(max_payload_bytes / 2, /*extends_prefix=*/true);
    return status.code() == StatusCode::kUnavailable ? status : Status();
  }

  Runtime& runtime;
  Store& store;
  const uint64_t max_payload_bytes = store.GetStats().max_payload_bytes;
  ShardOptions options;
  ShardEvents events;
  Rpc rpc;
  LanePool lanes;
  VolumeTable volumes;
  Instant lease_expiry = Instant::min();
  uint64_t extra_copy_rate_percent = 0;
  uint64_t restore_version = 0;                      // See AssignmentUpdate.
  absl::flat_hash_set<ReplicaId> lost_replicas;      // See AssignmentUpdate.
  absl::flat_hash_set<ReplicaId> detached_replicas;  // See AssignmentUpdate.
  bool is_disk_stalled = false;                      // See StallDetectingDisk.
  Duration disk_latency{};                           // See SampleDiskLatency.
  Instant disk_latency_expiry = Instant::min();
  // These three are for IsStoreAdvancing.
  Instant next_store_sample_time = Instant::min();
  uint64_t sampled_store_progress = 0;
  Instant store_progress_time = Instant::min();
  ShardCounters metrics;

  BatchQueue acknowledgments{runtime};  // Of the followers that have new durable records.
  BatchQueue busy_polls{runtime, kMaxPollsPerIteration};
  BatchQueue idle_polls{runtime, kMaxPollsPerIteration};
  ReadScheduler read_scheduler{runtime.executor};

  ByteBudget waiting_requests{2 * kMaxQueueBytes};     // Held by a primary, not yet admitted.
  ByteBudget repeated_writes{kMaxRepeatedWriteBytes};  // See HeldWrites::ReserveListedWrite.
  ByteBudget append_backlog{kMaxQueueBytes};           // Received by a follower whose log is full.
  ByteBudget reads{kMaxQueueBytes};
  ByteBudget verify_requests{kMaxPendingVerifications * kQueueEntryBytes};
  Semaphore bulk_read_bytes{kMaxQueueBytes};
  TransferBudget background_transfers{Semaphore(kBackgroundDepth)};
  TransferBudget urgent_transfers{Semaphore(kUrgentDepth)};
  Semaphore partial_fetches{kUrgentDepth};
  Semaphore catch_up_window{kCatchUpWindowCost};
  Semaphore verify_steps{kBackgroundDepth};
  Semaphore scrubs{1};
  Semaphore handovers{kMaxConcurrentHandovers};
  Semaphore idle_recoveries{kMaxConcurrentIdleRecoveries};
  Instant next_handover_time = Instant::min();  // Of a direct one.
  RateLimiter copy_rate;
  RateLimiter scrub_rate;
};

}  // namespace cleat
