#pragma once

#include <algorithm>
#include <cstdint>

#include "base/product_limits.h"
#include "base/tuning.h"
#include "store/log/log_format.h"

namespace cleat {

// How a log's capacity is divided. From the top down: space that only copy-forward may use, space
// that metadata may use too, space for appends that skip admission, and space for admitted records.
struct LogLimits {
  explicit LogLimits(uint64_t capacity)
      : capacity_bytes(capacity),
        max_payload_bytes(std::min(kMaxRequestBytes, (capacity + kSuperblockBytes) / 4)),
        group_commit_bytes(std::min(kMaxGroupCommitBytes, capacity / 32)),
        max_batch_bytes(GetBatchBytes(max_payload_bytes + group_commit_bytes)),
        metadata_limit_bytes(capacity - max_batch_bytes),
        record_limit_bytes(metadata_limit_bytes - capacity / 8),
        admission_limit_bytes(record_limit_bytes - capacity / 8),
        gap_admission_limit_bytes(
            std::min(capacity / 2, admission_limit_bytes - GetCharge(max_payload_bytes + kKiB))),
        max_queued_bytes(2 * max_payload_bytes) {}

  // An upper bound on the space that an entry takes after copy-forward has packed it. Tiny entries
  // are charged more, which bounds the number of entries and so the memory that indexes them.
  uint64_t GetCharge(uint64_t entry_bytes) const {
    const uint64_t padding_bytes = std::min(entry_bytes / 4, kBlockBytes);
    // Capped, so that a log which is large enough takes the entries of any number of others.
    const uint64_t min_charge = std::min(capacity_bytes / (256 * kKiB), 2 * kKiB);
    return std::max(entry_bytes + entry_bytes / 64 + padding_bytes, min_charge);
  }

  // An upper bound on the total size of the batches that have a position and are not durable.
  // Recovery relies on it, so it covers every release that has written this format. The two record
  // lanes now have less than two of the largest batches each, and metadata and copy-forward one.
  uint64_t GetMaxUnfinishedBytes() const {
    return 6 * max_batch_bytes + 8 * GetBatchBytes(group_commit_bytes + kMaxSmallPayloadBytes);
  }

  // The replicas whose metadata entries fit a quarter of the log. One takes about 200 bytes,
  // without its request table and generations: see CheckpointWriter::StoreRequestTable and
  // ShouldMergeGenerations.
  uint64_t GetMaxReplicaCount() const { return capacity_bytes / 4 / GetCharge(512); }

  // Metadata entries stay in the log. Beyond this charge they leave no room for the largest record.
  uint64_t GetMaxMetadataCharge() const {
    return admission_limit_bytes - GetCharge(max_payload_bytes);
  }

  // Entries grow with the data of their replicas, which nothing refuses. Records get as much of the
  // catch-up reserve as the entries exceed the above by, up to this.
  uint64_t GetMaxMetadataExcess() const { return capacity_bytes / 16; }

  Status CheckPayloadBytes(uint64_t payload_bytes) const {
    if (payload_bytes <= max_payload_bytes) return {};
    return {StatusCode::kTooLarge, "length {} exceeds {}, the limit for a log of {} bytes",
            payload_bytes, max_payload_bytes, capacity_bytes + kSuperblockBytes};
  }

  uint64_t capacity_bytes;
  uint64_t max_payload_bytes;
  uint64_t group_commit_bytes;  // A batch of several entries is at most this large.
  uint64_t max_batch_bytes;
  uint64_t metadata_limit_bytes;
  uint64_t record_limit_bytes;
  uint64_t admission_limit_bytes;
  uint64_t gap_admission_limit_bytes;  // For a record that does not extend its replica's prefix.
  uint64_t max_queued_bytes;
};

}  // namespace cleat
