#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/task.h"
#include "store/image_blocks.h"
#include "store/replica/replica_parts.h"
#include "store/replica_state.h"

namespace cleat {

class CheckpointWriter;
class DamagedRunRestorer;
struct ImportedRun;
class LayerWriter;
enum class UpdateMode : uint8_t;

// Returns the range around `offset` that one WriteImage must cover if the table is unreadable
// there.
ByteRange GetTableRepairRange(uint64_t offset);

// Copies blocks out of one replica's image and into it, for catch-up (C3, C4) and repair (V1).
class BlockTransfer {
 public:
  BlockTransfer(const ReplicaParts& parts, CheckpointWriter& checkpoints, LayerWriter& layers,
                DamagedRunRestorer& restorer);
  BlockTransfer(const BlockTransfer&) = delete;

  // Returns the blocks of `range` that changed after `changed_after`, discarded ones included, or
  // every block if it is absent. Stops after about `max_read_bytes`. May widen `range` to the
  // store's own granularity. An image that is not whole is served too, with a higher `valid_at`.
  // Unless `policy` marks a damaged block, it fails with kCorruptData, with that block's offset in
  // the message. An unreadable block is marked only after kReadErrorTimeout of such attempts.
  // The records through `min_seq` count as checkpointed: fails with kConflict unless they may be.
  // If a snapshot after `frozen_id` exists, the blocks are as of the first such one instead (Y3).
  Task<Result<ImageBlocks>> ReadImage(ByteRange range, std::optional<Seq> changed_after,
                                      uint64_t max_read_bytes,
                                      DamagePolicy policy = DamagePolicy::kFail, Seq min_seq = 0,
                                      SnapshotId frozen_id = kMaxSnapshotId);
  // The results of ReadImage that had ImageOrigins, since the store was opened.
  uint64_t CountUnverifiedExports() const { return unverified_export_count_; }
  // Durably begins a copy towards `target`, replacing any other. Own checkpoints are suspended
  // until it ends. Fails with kConflict if the checkpoint has reached `target.seq`.
  // That seq was stable in `stable_epoch`.
  Task<Status> BeginCopy(Checkpoint target, Epoch stable_epoch = kUnknownEpoch);
  // Until the copy ends, overflow files leave room for the image to grow to the size of its source.
  void SetCopySourceBytes(uint64_t allocated_bytes);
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
  Task<Status> WriteImageBatch(std::vector<ImageBlocks> batch);
  // As WriteImageBatch, without the damaged blocks that have no good local copy. It advances no
  // copy.
  Task<Status> WriteIntactBlocks(std::vector<ImageBlocks> batch);
  // V7. Restores each damaged block whose expected checksum one of `blocks` matches, whatever their
  // age: in snapshot `id`, or in the present contents if that is zero.
  Task<Status> WriteMatchingBlocks(ImageBlocks blocks, SnapshotId id = 0);
  // As WriteImage for the holes of `blocks` alone. It needs no disk space, and advances no copy.
  Task<Status> WriteHoles(ImageBlocks blocks);
  // Replaces the damaged or different blocks of snapshot `id`. Fails with kNotFound if the replica
  // or `blocks` lacks that snapshot.
  Task<Status> RepairSnapshot(SnapshotId id, ImageBlocks blocks);
  // Ends a pass over the whole chunk. If its blocks were those of a snapshot before the target, it
  // freezes them, and the copy continues from offset zero (Y3). Otherwise it installs the target as
  // the checkpoint.
  Task<Status> FinishCopy();
  // See CheckpointWriter::BuildSnapshotTable.
  SnapshotTable BuildSnapshotTable() const;
  // Frees the layers of the snapshots that are deleted in `snapshots`, a source's result of that.
  Task<Status> ApplyDeletions(const SnapshotTable& snapshots);
  // Ends the copy, if any, without installing its target. `image_valid_at` stays.
  Task<Status> AbortCopy();
  // Returns what the operations in progress may add to the `last_image_seq` and the `stable_epoch`
  // of the ReplicaState. A seal does not wait for them.
  Floor GetPendingPrefix() const;

  // ---- Only for the store

  // Updates its part of ReplicaContext::copy_growth_bytes.
  void UpdateCopyGrowth();

 private:
  enum class ImportFilter : uint8_t { kAll, kIntact, kHoles };

  Task<Result<ImageBlocks>> ExportImage(ByteRange range, std::optional<Seq> changed_after,
                                        uint64_t max_read_bytes, DamagePolicy policy, Seq min_seq,
                                        SnapshotId frozen_id);
  // Fails with kConflict if `blocks` is too old to be written.
  Status CheckAge(const ImageBlocks& blocks) const;
  Task<Status> SetCopyTarget(std::optional<Checkpoint> target, Epoch stable_epoch);
  Task<Status> ImportImage(std::vector<ImageBlocks> batch, ImportFilter filter, Epoch stable_epoch);
  Task<Status> ImportMatchingBlocks(ImageBlocks blocks);
  Task<Status> WriteRuns(const std::vector<ImportedRun>& runs, bool omits_data, UpdateMode mode);
  Task<Status> InstallCopyTarget();
  // Includes `prefix` in GetPendingPrefix until `operation` has ended.
  Task<Status> TrackPendingPrefix(Floor prefix, Task<Status> operation);
  Task<Status> StartImport(std::vector<ImageBlocks> batch, ImportFilter filter);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  CheckpointWriter& checkpoints_;
  LayerWriter& layers_;
  DamagedRunRestorer& restorer_;
  std::list<Floor> pending_prefixes_;
  uint64_t copy_source_bytes_ = 0;
  uint64_t copy_growth_bytes_ = 0;
  uint64_t unverified_export_count_ = 0;
};

}  // namespace cleat
