#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/ids.h"
#include "base/product_limits.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"

namespace cleat {

inline constexpr Duration kDefaultRequestTimeout = 30s;

// A size that was not refreshed within this time is the last known one. Longer than the failover of
// a controller.
inline constexpr Duration kSizeRefreshTimeout = 8s;

// A writer may answer from a cache for this long after it started a read that succeeded, less the
// error of clock rates. Each later writer's open waits as long after it has fenced every chunk.
inline constexpr Duration kCacheLeaseDuration = 250ms;

// Limits on the incomplete writes of one volume. See RequestBudget. Further writes wait, in
// order for each chunk.
inline constexpr uint64_t kMaxOutstandingBytes = 256 * kMiB;
inline constexpr size_t kMaxOutstandingRequests = 16384;
// The limit while the MemoryReserve cannot be refilled.
inline constexpr size_t kMaxRequestsWithoutReserve = 64;

struct WriteOptions {
  std::optional<uint32_t> data_crc;  // The data's CRC32C, if the caller has already computed that.
  // Its source (a completion queue, an NBD connection or a file) has no other write in progress, as
  // is usual for a commit log. Such writes have a PriorityBudget of their own, as have those that
  // LogDetector recognizes.
  bool is_serial = false;
};

struct ReaderStateList {
  std::vector<std::string> states;
  bool is_complete = true;  // False for a while after the election of a controller.
};

struct SnapshotInfo {
  SnapshotId id = 0;
  std::string name;
  uint64_t identity = 0;  // Random. An imported copy has that of its original.
  uint64_t size_bytes = 0;
  int64_t creation_time_seconds = 0;  // Unix time, or zero if it is unknown.
};

struct ChangedRange {
  ByteRange range;
  bool has_data = false;  // Otherwise it reads as zeros.
};

struct ChangeList {
  uint64_t next_offset = 0;          // The snapshot's size at the end.
  std::vector<ChangedRange> ranges;  // Ascending, and before `next_offset`.
};

// An open volume or snapshot. Requests are retried through failovers. Once the writer is fenced
// (kFenced) or the volume is deleted (kNotFound), every request fails with that error.
//
// Not thread-safe. Destroy its Tasks before the volume, and the volume before its Client.
class Volume {
 public:
  virtual ~Volume() = default;

  virtual VolumeId GetId() const = 0;
  // Zero for a reader.
  virtual WriterEpoch GetWriterEpoch() const = 0;
  // The highest epoch of any writer whose fence a completed read has reported.
  virtual WriterEpoch GetObservedWriterEpoch() const { return GetWriterEpoch(); }
  // The last known size. A request beyond it asks the controller before it fails (kOutOfRange).
  virtual uint64_t GetSizeBytes() const = 0;
  virtual Task<Status> RefreshSize(Duration timeout = kDefaultRequestTimeout) = 0;
  // A longer write may fail with kTooLarge, because of a small log. RefreshSize may lower it.
  virtual uint64_t GetMaxWriteBytes() const { return kMaxRequestBytes; }

  // The ID of the next call of Write or Discard. Each call takes one, even if it fails.
  virtual RequestId GetNextRequestId() const = 0;

  // Overlapping writes and discards take effect in the order of the calls (W1). `data` must not
  // change afterwards.
  //
  // Neither kTimeout, kNoSpace nor destroying the Task ends a write that was sent (W6). A write
  // whose timeout elapses while it waits for the limits above fails with kUnavailable, and is
  // never sent. A write that has reported kNoSpace and holds up a discard of its chunk is
  // cancelled: Retry returns kCancelled, and it is applied before the discard or not at all.
  virtual Task<Status> Write(uint64_t offset, Buffer data,
                             Duration timeout = kDefaultRequestTimeout,
                             WriteOptions options = {}) = 0;
  virtual Task<Status> Discard(ByteRange range, Duration timeout = kDefaultRequestTimeout) = 0;
  // Returns the result of an earlier write or discard, waiting for it again if it is incomplete.
  // The request is applied at most once (W5).
  virtual Task<Status> Retry(RequestId request_id, Duration timeout = kDefaultRequestTimeout) = 0;
  // For a caller that cannot lose a write. One that has reported kNoSpace is not cancelled, but
  // uses the disks' reserve. The caller then issues only writes that free space, until IsChunkFull
  // is false.
  virtual void DisableWriteCancellation() {}
  // For such a caller, while it has an incomplete write to the chunk. If each volume queues at most
  // twice this many bytes there, the disks can store them all. Zero until the chunk has answered.
  virtual uint64_t GetWriteBehindBytes(uint64_t /*chunk_index*/) const { return UINT64_MAX; }
  // Whether the disks of the chunk have only their reserve left. Has no timeout.
  virtual Task<bool> IsChunkFull(uint64_t chunk_index) = 0;

  // Asks a chunk, and returns the permanent error of a writer if it has one. Succeeds if that chunk
  // does not answer within `timeout`.
  virtual Task<Status> CheckNotFenced(Duration /*timeout*/) { co_return Status(); }

  // For a reader that keeps state between its reads. Fails with kFenced, as do all later requests,
  // if a completed read may have followed a forced recovery that was after the open. Asks the
  // controller once for each writer epoch.
  virtual Task<Status> CheckNoForcedRecovery(Duration /*timeout*/) { co_return Status(); }

  // Is not ordered with incomplete writes. Destroying the Task cancels the read. A writer gets
  // kFenced, never a later writer's data.
  virtual Task<Result<Buffer>> Read(ByteRange range, Duration timeout = kDefaultRequestTimeout) = 0;
  // As current as Read, and has no timeout. Fails unless `range` is within the known size.
  // The run also ends with its chunk.
  virtual Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) = 0;

  // Returns null unless this is a snapshot. Once that is deleted, its reads fail with kNotFound.
  virtual const SnapshotInfo* GetSnapshot() const { return nullptr; }
  // Lists the next ranges from `offset` in which this snapshot may differ from the earlier snapshot
  // with `base_id` and `base_size_bytes`, or from zeros if both are zero. Has no timeout.
  virtual Task<Result<ChangeList>> ListChanges(SnapshotId /*base_id*/, uint64_t /*base_size_bytes*/,
                                               uint64_t /*offset*/) {
    co_return Status(StatusCode::kInvalidArgument, "only a snapshot can list its changes");
  }

  // These pass opaque states from readers to the writer, within rpc/reader_state_limits.h. They
  // fail within seconds if no controller leads. An empty `state` withdraws this reader's.
  virtual Task<Status> PublishReaderState(std::string /*state*/) { co_return Status(); }
  virtual Task<Result<ReaderStateList>> ListReaderStates() { co_return ReaderStateList(); }
};

}  // namespace cleat
