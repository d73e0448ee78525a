#pragma once

#include <memory>
#include <span>
#include <string>

#include "store/image/image_update.h"
#include "store/replica/chunk_view.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Orders the reads and the updates of one replica's image.
//
// Updates exclude each other. Each is bracketed by two metadata entries: the first announces it, so
// that recovery knows what may be torn, and the second records the result. An update waits for the
// earlier reads before it overwrites blocks, and a checkpoint again before it drops records.
class ReplicaImage {
 public:
  using Lock = std::shared_ptr<void>;

  ReplicaImage(const ReplicaParts& parts, std::string file_stem);
  ReplicaImage(const ReplicaImage&) = delete;

  // Returns the head.
  Image& GetBlocks() const { return stack_.GetHead(); }
  ImageStack& GetStack() { return stack_; }
  const std::string& GetFileStem() const { return file_stem_; }
  void PushImage(LayerNumber number, ImageSummary summary, bool was_interrupted);
  // `layer` is in the next metadata.
  void SetLayerCut(Layer& layer, SnapshotCut cut);
  // The blocks, overlaid with GetApplying, reflect every record through this seq.
  Seq GetSeq() const;
  // V6. Starts or ends the BlockChangeTracker, which runs while the blocks have origins. A copy
  // would otherwise replace the receiver's intact block with an outdated one whose neighbor
  // changed.
  void UpdateChangeTracking();

  // The records above the checkpoint through ReplicaMetadata::applying_seq, or null. Every read
  // overlays them.
  const std::shared_ptr<const CheckpointOverlay>& GetApplying() const { return applying_; }
  const ExtentMap* FindApplyingExtents() const { return applying_ ? &applying_->extents : nullptr; }
  // A checkpoint through `seq` is about to write `overlay`.
  void SetApplying(std::shared_ptr<const CheckpointOverlay> overlay, Seq seq);
  // Call after recovery, when a new checkpoint is durable, and when the records were dropped.
  void RebuildApplying();

  // A read holds the token while it uses a view or an overlay.
  OperationBarrier::Token BeginRead() { return stack_.GetReaders().BeginOperation(); }
  Task<> WaitForEarlierReads() { return stack_.GetReaders().WaitForEarlierOperations(); }
  ChunkView MakeView(const ExtentMap& overlay, DiskFlow flow);
  ChunkView MakeLayerView(const Layer& layer, DiskFlow flow);
  // Adds the records through `seq` that overlap `range`.
  Task<Status> CollectOverlay(ByteRange range, Seq seq, CheckpointOverlay& overlay);

  // An update holds it until its result is saved.
  Task<Lock> AcquireLock();
  bool IsLocked() const { return is_locked_; }
  ImageUpdate MakeUpdate(WorkClass work_class) {
    return {GetBlocks(), stack_.GetReaders(), work_class};
  }
  Task<Status> BeginUpdate(ImageUpdate& update, bool is_requested);
  // `status` is the result of the changes and of their Commit. The caller saves the metadata.
  Status FinishUpdate(ImageUpdate& update, const Status& status,
                      std::span<const ByteRange> written);
  // Whether read errors have failed the last updates that the log waits for.
  bool HasUpdateErrors() const { return !update_errors_.IsEmpty(); }

 private:
  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  RecordIndex& records_;
  DamageTracker& damage_;
  const std::string file_stem_;
  ImageStack stack_;
  std::shared_ptr<const CheckpointOverlay> applying_;
  ReadErrorStreak update_errors_;
  bool is_locked_ = false;
};

}  // namespace cleat
