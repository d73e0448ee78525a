#pragma once

// What a chunkserver measures about itself. docs/reference/metrics.md has the exported names.

#include <vector>

#include "base/ids.h"
#include "base/wait_times.h"
#include "metrics/bucket_counts.h"
#include "store/store.h"

namespace cleat {

// Cumulative. Only the shard's thread reads and writes them, so recording is a plain addition.
struct ShardCounters {
  // Microseconds from the arrival of a client's request to its successful response.
  BucketCounts small_write_latency;  // Discards and fences included.
  BucketCounts bulk_write_latency;
  BucketCounts read_latency;
  // Microseconds in each stage of a write.
  BucketCounts admission_latency;  // From its arrival until it has a seq.
  BucketCounts log_latency;        // Until it is durable here, as a primary or as a follower.
  BucketCounts follower_latency;   // From sending it until a follower reports it durable. Sampled.
  BucketCounts window_depth;       // Uncommitted records of the chunk, at each admission.

  uint64_t failed_request_count = 0;
  uint64_t written_bytes = 0;  // Admitted as a primary.
  uint64_t read_bytes = 0;
  uint64_t copied_bytes = 0;  // Received by block copies.
  uint64_t repair_count = 0;  // Counts repairs of damaged blocks from another replica.
  uint64_t scrub_count = 0;   // Counts scrubs of whole chunks.
};

// The requests to one primary since its grant.
struct PrimaryLoad {
  ChunkId chunk;
  Epoch epoch = 0;
  uint64_t request_count = 0;
  uint64_t request_bytes = 0;
};

// Part of the meaning of the metrics: a wait is recent for one to two such periods.
inline constexpr Duration kRecentWaitPeriod = 1min;

struct VolumeMetrics {
  VolumeId id;
  std::string name;  // Empty if it is unknown.
  VolumeWaits waits;
  uint64_t recent_wait_us = 0;
};

// A snapshot of one shard.
struct ShardMetrics {
  ShardCounters counters;
  StoreStats store;
  bool has_lease = false;
  bool is_low_on_space = false;
  uint64_t replica_count = 0;
  uint64_t serving_primary_count = 0;
  uint64_t max_follower_lag = 0;   // In records, among the voters of the serving primaries.
  std::vector<PrimaryLoad> loads;  // Lists the primaries that have had a request.
  std::vector<VolumeMetrics> volumes;
};

}  // namespace cleat
