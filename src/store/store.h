#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/callback.h"
#include "base/tuning.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "store/space_shortage.h"
#include "store/stored_replica.h"

namespace cleat {

// Y8. The log of a clone begins at a positive multiple of this.
inline constexpr Seq kCloneSeqAlignment = Seq{1} << 32;

struct StoreOptions {
  uint32_t shard_index = 0;  // Above 0 only in a directory whose logs are not merged yet.
  uint64_t log_bytes = 1 * kGiB;
  uint64_t cache_bytes = 128 * kMiB;  // Payloads kept in memory until they are checkpointed.
  size_t max_open_image_count = kMaxOpenImageFiles;  // Beyond those that are in use.
  // See DiskScheduler::LimitOperationBytes. IoOptions::bulk_write_latency needs it off.
  bool splits_transfers = true;
  bool upgrades_images = true;      // Those of earlier releases, in the background.
  bool merges_layers = true;        // Those of deleted snapshots, in the background.
  bool rebuilds_summaries = false;  // Damaged ones of layers, for an export. See Image.
};

struct StoreStats {
  // Rises with every durable change that a caller requested, and only then. A restart never finds
  // it lower than it was reported, unless the disk was rolled back (M3).
  uint64_t position = 0;
  uint64_t log_used_bytes = 0;
  uint64_t queued_bytes = 0;  // Appended and not yet durable.
  // Typical over the last second or so, or the age of the oldest write in progress if that is more.
  Duration log_write_latency{};
  // That latency, plus the wait of a batch of backlog records for its turn on the disk.
  Duration backlog_write_latency{};
  // As `log_write_latency`, for the last write alone. Zero if the log is idle.
  Duration current_write_latency{};
  Duration log_queue_delay{};   // Estimated wait of a new append, before its write begins.
  Duration background_stall{};  // See DiskScheduler::GetStall.
  uint64_t log_bytes_written = 0;
  uint64_t image_bytes_written = 0;
  uint64_t cached_table_bytes = 0;
  uint64_t max_payload_bytes = 0;  // The constant limit for one record.
  // The controller must assign no more. It falls as the state entries of the replicas grow.
  uint64_t max_replica_count = 0;
  // The state entries have nearly used up the log, so no snapshot may be added.
  bool is_state_at_limit = false;
  bool is_state_blocking_writes = false;  // They leave no room for the largest record.
  uint64_t low_space_bytes = 0;           // The threshold of Store::IsLowOnSpace.
};

// Who may use the last part of the log's space for records, which is half of the largest one.
enum class LogPriority : uint8_t {
  kBacklog,     // Only while its volume has less than an equal share of the log.
  kForeground,  // Always, unless its volume has more, and the former kind has just lacked space.
  kRequired,    // Always.
};

// The replicas of one shard, and the log that they share. Not thread-safe. Destroying it is
// equivalent to a process crash.
class Store {
 public:
  // Writes an empty store, replacing any partial one.
  static Task<Status> Format(Disk& disk, StoreOptions options);
  // Recovers, and makes all that it found durable before it returns (M4). Fails with kCorruptData
  // if durable state is damaged or missing, and with kUnsupportedVersion. A replica that lacks its
  // image or a record has `is_damaged` set, and is kept until it is deleted or created again.
  static Task<Result<std::unique_ptr<Store>>> Open(Runtime& runtime, Disk& disk,
                                                   StoreOptions options);
  virtual ~Store() = default;

  // In order.
  virtual std::vector<ChunkId> ListReplicas() const = 0;
  // Returns null if there is none.
  virtual std::shared_ptr<StoredReplica> FindReplica(ChunkId chunk) = 0;

  // Y8. Creates a replica of `chunk` that has the contents of a snapshot of `source`, and shares
  // its files. It has started kCloneEpoch. Completes when it is durable, and continues if the Task
  // is dropped. Fails with kAlreadyExists if `chunk` has a replica, and otherwise as
  // SnapshotReader.
  virtual Task<Status> CloneReplica(ChunkId source, SnapshotId id, ChunkId chunk,
                                    ReplicaId replica_id) = 0;

  // The next three take effect in the order of the calls, and complete when durable. Thousands may
  // be in progress, and they share disk writes. An empty replica needs no file and no descriptor.

  // Creates an empty replica, and deletes any of the chunk that is damaged or has another ID (M2).
  // If the replica exists, only raises its `sealed_epoch`.
  virtual Task<Status> CreateReplica(ChunkId chunk, ReplicaId replica_id, Epoch sealed_epoch,
                                     WriterEpoch writer_epoch) = 0;
  // Frees the replica's space. FindReplica returns null from the call on.
  virtual Task<Status> DeleteReplica(ChunkId chunk) = 0;
  virtual Task<Status> SetAssignmentVersion(uint64_t version) = 0;
  virtual uint64_t GetAssignmentVersion() const = 0;
  // The version through which the replica of `chunk` has been created, if it was assigned. It is
  // lower than the above only between a merge of logs and the next SetAssignmentVersion.
  virtual uint64_t GetCreationVersion(ChunkId chunk) const = 0;

  // Whether a new record should be accepted now. Fails with kTooLarge if it can never fit, with
  // kNoSpace if the log is full because the disk is, and with kUnavailable if the log or the queue
  // is full for the moment. Space is reserved for the appends that skip this check, such as
  // recovery's. A record that does not extend its replica's prefix is refused earlier than one that
  // does, so that records which cannot be checkpointed never fill the log.
  virtual Status CheckCapacity(uint64_t payload_bytes, bool extends_prefix) const = 0;
  // As CheckCapacity, for a caller that has such a record and repeats the call until it succeeds.
  // A refusal starts checkpoints, and soon keeps later records from taking the space.
  virtual Status RequestCapacity(ChunkId chunk, uint64_t payload_bytes, bool extends_prefix,
                                 LogPriority priority) = 0;
  // Whether that reserve can take a record even if no checkpoint ever frees space. Otherwise its
  // append may wait for good, and every later Seal with it.
  virtual bool HasReserveFor(uint64_t payload_bytes) const = 0;
  // The disk's free space, at most kSpaceSampleLifetime ago. Cheap.
  virtual uint64_t GetAvailableBytes() const = 0;
  // Whether the disk has too little free space to checkpoint a full log. Cheap.
  virtual bool IsLowOnSpace() const = 0;
  // Whether a checkpoint has lacked space there too. Another payload could then stay in the log for
  // good.
  virtual bool IsOutOfSpace() const = 0;
  virtual SpaceShortage GetSpaceShortage() const = 0;
  virtual StoreStats GetStats() const = 0;
  // See DiskScheduler::RecordSchedulingDelay.
  virtual void RecordSchedulingDelay(Duration delay) = 0;
  // Empty unless the log is merged. StoreStats::position plus an offset, modulo 2^64, continues the
  // position of one former shard's log. Constant.
  virtual std::vector<uint64_t> GetPositionOffsets() const = 0;

  // Looks for damage that no read or write reveals, in the log file and in a tenth of the images;
  // successive calls rotate through them. An image that is truncated or cannot be opened sets its
  // replica's `is_damaged`. Fails with kCorruptData if the log was resized: the store would not
  // open again. Drop the Task before the store is destroyed. On a disk that is low on space, it
  // also starts the checkpoints that would free some.
  virtual Task<Status> CheckFiles() = 0;
  // Verifies what only a start reads, and rewrites what is damaged: the log, with at most
  // `max_unused_bytes` of its free space, the summaries of layers, and the files of request tables.
  // Fails if damage remains. One call at a time. It continues if the Task is dropped.
  virtual Task<Status> Scrub(uint64_t max_unused_bytes) = 0;

  // `handler` runs once, when a write or a sync has failed. The store is then out of service.
  virtual void SetFailureHandler(Callback<void(const Status&)> handler) = 0;
};

}  // namespace cleat
