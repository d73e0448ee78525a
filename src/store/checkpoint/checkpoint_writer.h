#pragma once

#include <memory>

#include "store/checkpoint/slot_reclaimer.h"
#include "store/image/image_update.h"
#include "store/layers/layer_writer.h"
#include "store/replica/chunk_view.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Writes one replica's final records into its image, and makes the resulting checkpoint durable.
class CheckpointWriter {
 public:
  CheckpointWriter(const ReplicaParts& parts, SlotReclaimer& reclaimer, LayerWriter& layers);
  CheckpointWriter(const CheckpointWriter&) = delete;

  // The stable seq was last set in this epoch.
  void SetStableEpoch(Epoch epoch) { stable_epoch_ = epoch; }
  Epoch GetStableEpoch() const { return stable_epoch_; }
  // Returns the checkpoint's table, with the deletions among the final records.
  SnapshotTable BuildSnapshotTable() const;
  // Applies those deletions ahead of their checkpoint, which may wait for an absent member, or need
  // the space that they free.
  void ApplyDeletions();
  // Returns the cut between the checkpoint and the next record, which is final.
  SnapshotCut FindNextCut() const;

  // The next three require the image's lock, and their Tasks must be awaited.

  // See CheckpointSource::RunCheckpoint. It covers no record after `limit_seq`, and stops at the
  // cut of a live snapshot.
  Task<Status> WriteCheckpoint(Seq limit_seq, uint64_t max_charge, bool is_retry);
  // Returns null if the table stays in the metadata: the log has room for it, or the disk has none.
  Task<std::shared_ptr<OverflowFile>> StoreRequestTable(const Checkpoint& checkpoint);
  // The image covers `checkpoint`. `table_file` is the result of StoreRequestTable.
  Task<Status> InstallCheckpoint(Checkpoint checkpoint, std::shared_ptr<OverflowFile> table_file,
                                 bool is_requested);

  // Takes a record of epoch zero from an overflow file, or releases it if it is not needed.
  Task<> RecoverRequestTable(LoggedRecord record);
  // Stores the request table again if its file is damaged. The Task must be awaited.
  Task<Status> ScrubRequestTable();
  bool HasRequestTableFile() const { return request_table_file_ != nullptr; }
  void ReleaseRequestTableFile();

 private:
  bool ShouldMergeGenerations() const;
  // Saves the next metadata, whose request table is in `table_file` unless that is null.
  Task<Status> SaveWithRequestTable(std::shared_ptr<OverflowFile> table_file, bool is_requested);
  // Raises `frozen_id` to just below the next live snapshot, so that no checkpoint stops earlier.
  void SkipDeletedCuts();
  Task<Status> UpdateImage(const ExtentMap& overlay, ImageUpdate& update, bool is_retry);
  Task<Checkpoint> CollectRecords(uint64_t max_charge, Seq min_seq, Seq limit_seq,
                                  CheckpointOverlay& overlay, ImageUpdate& update);

  ReplicaContext& context_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  SlotReclaimer& reclaimer_;
  LayerWriter& layers_;
  Epoch stable_epoch_ = 0;
  std::shared_ptr<OverflowFile> request_table_file_;  // That of the next metadata, if any.
};

}  // namespace cleat
