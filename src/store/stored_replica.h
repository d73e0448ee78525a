#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/range_set.h"
#include "base/task.h"
#include "replication/floor.h"
#include "replication/log_runs.h"
#include "replication/record.h"
#include "replication/request_table.h"

namespace cleat {

// A block copy in progress (C3).
struct CopyProgress {
  Seq target_seq = 0;        // The source's checkpoint when the copy began.
  uint64_t next_offset = 0;  // After a crash it may be lower than before.
};

// Every field but those about damage reports durable state only.
struct ReplicaState {
  ReplicaId replica_id;
  Epoch sealed_epoch = 0;
  Epoch started_epoch = 0;
  Seq checkpoint_seq = 0;  // The image and its request table cover all records through this seq.
  Epoch stable_epoch = 0;  // `checkpoint_seq` became stable in this epoch or an earlier one.
  Seq image_valid_at = 0;  // The image may hold bytes of records through this seq (C4).
  Floor floor;             // Zero, or above `checkpoint_seq`.
  // Every seq through this one is checkpointed, at or below the floor, or live and durable.
  Seq contiguous_seq = 0;
  std::optional<CopyProgress> copy;
  uint64_t allocated_bytes = 0;
  bool is_damaged = false;  // Beyond what WriteImage can repair. Not durable.
  // Covers the blocks that were found damaged or unreadable, in the image or in a record, and have
  // not been overwritten or digested intact since. It becomes durable in the background.
  RangeSet damage;
  uint64_t damage_discovery_count = 0;  // Rises whenever `damage` gains a block.

  bool IsPartial() const { return floor.seq != 0; }
};

enum class RecordPresence : uint8_t { kAbsent, kPending, kDurable };

struct Checkpoint {
  Seq seq = 0;
  RequestTable request_table;
};

// Which of the receiver's blocks a damaged block of the source may replace, beside damaged ones
// (V3).
enum class DamageScope : uint8_t {
  kOutdatedOrHole,
  kOutdated,  // Those that differ from a verified checksum.
  kNone,
};

// Image blocks, with their checksums and last-modified seq values.
struct ImageBlocks {
  ByteRange range;         // The part of the chunk that was examined.
  Seq checkpoint_seq = 0;  // The blocks reflect every record through this seq,
  Seq valid_at = 0;        // and none after this one.
  Buffer encoded;          // Opaque outside the store. Validated when it is written.
  DamageScope damage_scope = DamageScope::kOutdatedOrHole;
};

struct RangeDigest {
  ByteRange range;                        // The part of the chunk that was examined.
  uint64_t digest = 0;                    // It covers contents and offsets, so zeros equal holes.
  std::vector<ByteRange> corrupt_ranges;  // If there is any, `digest` has no meaning.
  // Some of `corrupt_ranges` could not be read. The second means that they may yet be: such errors
  // have not lasted for kReadErrorTimeout.
  bool has_read_error = false;
  bool has_recent_read_error = false;
  uint64_t crc_digest = 0;  // The weaker digest that earlier releases compute.
};

// What a copy does at a damaged block.
enum class DamagePolicy : uint8_t {
  kFail,
  kMark,      // The block becomes damaged at the receiver too.
  kOmitData,  // It reads no block, damaged or not. The result is only for WriteHoles.
};

// What the store keeps for a replica's roles. A restart may return an earlier value.
struct ReplicaHints {
  Floor complete_prefix;  // P1
  // When the last scrub ended, or else when the replica was first used, in Unix nanoseconds.
  int64_t scrub_time = 0;
  uint64_t scrub_offset = 0;  // Everything below it has been digested since then.
};

// The durable state of one replica: an image at a checkpoint, and a log above it that may have
// gaps.
//
// A logged record is *live* if it is above the checkpoint and belongs to the log of the started
// epoch: within the seq range given to Start its identity is in that list, and above that range its
// epoch is `started_epoch`. Liveness depends on identity alone, never on position in the log. Other
// logged records are *staged*: they wait for a Start, which voids those it does not list. A later
// Seal or a restart may drop them.
//
// The store checks no protocol rule, other than by CLEAT_CHECK. Operations continue when their Task
// is dropped. After the replica is deleted they fail with kNotFound, and after a disk failure with
// kIoError. Not thread-safe.
class StoredReplica {
 public:
  virtual ~StoredReplica() = default;

  virtual const ReplicaState& GetState() const = 0;
  // Completes at some time after each change of `damage`, and may complete without one.
  virtual Task<> WaitForDamageChange() = 0;

  // ---- Log

  // Logs `record`, which the caller has validated, and completes once it is durable. Never refuses
  // for lack of log space (it waits), so callers that can refuse ask Store::CheckCapacity first.
  // Repeating an identity joins the first append. A seq at or below the checkpoint succeeds at
  // once. Appends complete in any order, and a small record never waits for the I/O of a bulk
  // record.
  virtual Task<Status> Append(Record record) = 0;
  // As Append, for records that wait for a Start, and without using log space. They stay staged
  // until that Start, whatever their epoch. No payload is lost. Fails with kNoSpace if the disk is
  // full.
  virtual Task<Status> StageOutsideLog(std::vector<Record> records) = 0;
  // Whether overflow files may extend the log, which is small, by the record after the prefix.
  virtual bool CanAppendOutsideLog(const Record& record) const = 0;
  // Whether that is faster for a payload than the log, which a slow disk must reclaim first.
  virtual bool ShouldBypassLog(uint64_t payload_bytes) const = 0;
  // As Append, for those of `records` that extend the gap-free prefix, and without using log space.
  // They ascend, and belong to the started epoch. The first satisfies CanAppendOutsideLog.
  virtual Task<Status> AppendOutsideLog(std::vector<Record> records) = 0;
  // Logs `record` in place of the durable record in the log that has its header. Fails
  // with kConflict if there is none. Waits for log space as Append does.
  virtual Task<Status> ReplaceDamagedRecord(Record record) = 0;
  // Raises `sealed_epoch`. Completes when it and every earlier Append and Start are durable.
  virtual Task<Status> Seal(Epoch epoch) = 0;
  // Atomically sets `started_epoch` and makes `runs` the log through `last_seq`, voiding every
  // other record (R3). `runs` has no gap above the checkpoint, and its records are durable:
  // fails with kConflict otherwise.
  virtual Task<Status> Start(Epoch epoch, LogRuns runs, Seq last_seq) = 0;
  // Gives up the records through `floor.seq`, without waiting for a checkpoint or a copy (P2). The
  // log then continues from there as from a checkpoint, but no later record is checkpointed until a
  // copy has reached the floor and so cleared it. Stable records move to overflow files when the
  // log runs short (P6). Does nothing if the checkpoint or the floor is already that high.
  virtual Task<Status> RaiseFloor(Floor floor) = 0;

  // Live or staged.
  virtual RecordPresence FindRecord(Epoch epoch, Seq seq) const = 0;
  // Returns the header of a live record, durable or pending.
  virtual std::optional<RecordHeader> FindHeader(Epoch epoch, Seq seq) const = 0;
  // The live, durable records.
  virtual LogRuns ListRecords() const = 0;
  // Those of them whose payload is known to be lost, or failed its last ReadRecord.
  virtual LogRuns ListDamagedRecords() const = 0;
  // Payload bytes of live records above `contiguous_seq`, pending ones included.
  virtual uint64_t GetBytesPastPrefix() const = 0;
  // Returns a live record, durable or pending. Fails with kNotFound or kCorruptData.
  virtual Task<Result<Record>> ReadRecord(Epoch epoch, Seq seq) = 0;
  // The checkpoint's request table with every live, durable record applied.
  virtual RequestTable BuildRequestTable() const = 0;

  virtual const ReplicaHints& GetHints() const = 0;
  // They are durable once a later Start is, and otherwise in the background: after a change of
  // `scrub_time`, a `complete_prefix` that follows none, or some megabytes of records.
  virtual void SetHints(const ReplicaHints& hints) = 0;

  // ---- Checkpoints. They run in the background, and cover at most min(stable, contiguous) seq.

  // Records through `seq` are final (C1). It never lowers the value, which is not durable. Start
  // lowers it to the gap-free prefix: the new log may give the seq values above to other records.
  virtual void SetStableSeq(Seq seq) = 0;
  virtual Seq GetStableSeq() const = 0;
  // A peer still needs the records after `seq`: checkpoint them only when log space or memory runs
  // short, or on CheckpointNow. UINT64_MAX, the initial value, retains nothing.
  virtual void SetRetainedSeq(Seq seq) = 0;
  // Checkpoints all that may be checkpointed at the time of the call, and returns the checkpoint.
  // During a copy, or when the disk is full, it returns the present one.
  Task<Result<Checkpoint>> CheckpointNow() { return CheckpointThrough(UINT64_MAX); }
  // As CheckpointNow, but the records after `last_seq` stay retained.
  virtual Task<Result<Checkpoint>> CheckpointThrough(Seq last_seq) = 0;
  // No later discard may be checkpointed yet.
  virtual Seq GetLastDiscardSeq() const = 0;

  // ---- Reads. Read first waits for a checkpoint through `image_valid_at`. That one ignores
  // retention, but like any other it needs SetStableSeq.

  // Makes one live record, durable or pending, visible to Read (W4). Records that overlap are
  // published in order of seq.
  virtual void Publish(Seq seq) = 0;
  // Makes exactly the live records visible. For a primary that begins to serve.
  virtual void PublishAll() = 0;
  // Returns the image overlaid with the published records, as of one instant between the call and
  // its completion (D1). Fails with kCorruptData rather than return a byte that fails its checksum.
  virtual Task<Result<Buffer>> Read(ByteRange range, WorkClass work_class) = 0;
  Task<Result<Buffer>> Read(ByteRange range) { return Read(range, WorkClass::kForeground); }
  // Describes what Read would return now, for a `range` that is not empty. It needs no I/O, so
  // holes are whole table pages: 2 MiB that no write has touched.
  virtual Result<LeadingRun> FindLeadingRun(ByteRange range) const = 0;
  // Reads from disk and digests the contents as of `seq`, published or not. Stops at a block
  // boundary after about `max_read_bytes`; holes cost nothing. `range` is block-aligned. Fails with
  // kConflict unless the image is at or below `seq` and `contiguous_seq` is at or above it.
  virtual Task<Result<RangeDigest>> ComputeDigest(ByteRange range, Seq seq,
                                                  uint64_t max_read_bytes) = 0;

  // ---- Block copy (C3, C4)

  // Returns the blocks of `range` that changed after `changed_after`, discarded ones included, or
  // every block if it is absent. Stops after about `max_read_bytes`. May widen `range` to the
  // store's own granularity. An image that is not whole is served too, with a higher `valid_at`.
  // Unless `policy` marks a damaged block, it fails with kCorruptData, with that block's offset in
  // the message. An unreadable block is marked only after kReadErrorTimeout of such attempts.
  // The records through `min_seq` count as checkpointed: fails with kConflict unless they may be.
  virtual Task<Result<ImageBlocks>> ReadImage(ByteRange range, std::optional<Seq> changed_after,
                                              uint64_t max_read_bytes, DamagePolicy policy,
                                              Seq min_seq) = 0;
  Task<Result<ImageBlocks>> ReadImage(ByteRange range, std::optional<Seq> changed_after,
                                      uint64_t max_read_bytes,
                                      DamagePolicy policy = DamagePolicy::kFail) {
    return ReadImage(range, changed_after, max_read_bytes, policy, /*min_seq=*/0);
  }
  // Durably begins a copy towards `target`, replacing any other. Own checkpoints are suspended
  // until it ends. Fails with kConflict if the checkpoint has reached `target.seq`.
  virtual Task<Status> BeginCopy(Checkpoint target) = 0;
  // Until the copy ends, overflow files leave room for the image to grow to the size of its source.
  virtual void SetCopySourceBytes(uint64_t allocated_bytes) = 0;
  // Durably raises `image_valid_at` to `blocks.valid_at`, and then overwrites the image.
  // During a copy, `blocks.checkpoint_seq` must be at least its target, and `next_offset` advances
  // over `blocks.range` if that reaches back to it. Otherwise this is a repair, and
  // `blocks.checkpoint_seq` must be at least every own checkpoint, finished or in progress.
  // Fails with kConflict if it is not, and with kUnavailable if it covers only a part of the span
  // of an unreadable table page. Fails with kAlreadyExists, and writes nothing, if a damaged block
  // would replace one outside `blocks.damage_scope`.
  Task<Status> WriteImage(ImageBlocks blocks) { return WriteImageBatch({std::move(blocks)}); }
  // As WriteImage for each element, with the disk round trips of one. The ranges ascend and do not
  // overlap.
  virtual Task<Status> WriteImageBatch(std::vector<ImageBlocks> batch) = 0;
  // As WriteImageBatch, without the damaged blocks that have no good local copy. It advances no
  // copy.
  virtual Task<Status> WriteIntactBlocks(std::vector<ImageBlocks> batch) = 0;
  // As WriteImage for the holes of `blocks` alone. It needs no disk space, and advances no copy.
  virtual Task<Status> WriteHoles(ImageBlocks blocks) = 0;
  // Makes the copied blocks durable, and then installs the target as the checkpoint.
  virtual Task<Status> FinishCopy() = 0;
  // Ends the copy, if any, without installing its target. `image_valid_at` stays.
  virtual Task<Status> AbortCopy() = 0;
};

}  // namespace cleat
