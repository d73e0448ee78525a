#pragma once

#include <algorithm>
#include <cstdint>

#include "base/product_limits.h"
#include "store/log_format.h"

namespace cleat {

// Batches in progress, for each lane. Metadata and copy-forward have one each. Recovery relies on
// these limits, so it needs the highest values that any release has written with.
inline constexpr size_t kMaxSmallWrites = 8;
inline constexpr size_t kMaxBulkWrites = 4;

// How a log's capacity is divided. From the top down: space that only copy-forward may use, space
// that metadata may use too, space for appends that skip admission, and space for admitted records.
struct LogLimits {
  explicit LogLimits(uint64_t capacity)
      : capacity_bytes(capacity),
        max_payload_bytes(std::min(kMaxRequestBytes, (capacity + kSuperblockBytes) / 4)),
        group_commit_bytes(std::min(160 * kKiB, capacity / 32)),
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
    return std::max(entry_bytes + entry_bytes / 128 + padding_bytes, capacity_bytes / (256 * kKiB));
  }

  // An upper bound on the total size of the batches that have a position and are not durable.
  uint64_t GetMaxUnfinishedBytes() const {
    return (kMaxBulkWrites + 2) * max_batch_bytes +
           kMaxSmallWrites * GetBatchBytes(group_commit_bytes + kMaxSmallPayloadBytes);
  }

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
