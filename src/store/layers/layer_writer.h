#pragma once

#include <absl/functional/function_ref.h>

#include "replication/snapshot_table.h"
#include "store/checkpoint/slot_reclaimer.h"
#include "store/layers/layer_list.h"
#include "store/replica/replica_parts.h"
#include "store/transfer/block_encoding.h"

namespace cleat {

class DamagedRunRestorer;

// Changes the frozen layers of one replica, and keeps its ImageStack and its LayerList in step.
// Every returned Task must be awaited.
class LayerWriter {
 public:
  LayerWriter(const ReplicaParts& parts, SlotReclaimer& reclaimer);
  LayerWriter(const LayerWriter&) = delete;

  // Loads the summaries. Fails with kCorruptData or kIoError if both copies of one are lost.
  Task<Status> RecoverLayers();
  // Verifies both copies of each summary, and rewrites those that are lost. Fails if one remains.
  Task<Status> ScrubSummaries();
  // Marks the layers whose snapshots are all deleted in `snapshots`, which reflects only stable
  // records. Returns whether there was any. The caller saves the metadata.
  bool MarkDeletedLayers(const SnapshotTable& snapshots);
  // Y5. Replaces those blocks of snapshot `id` that are damaged or differ, each in the layer that
  // owns it. With a `matcher`, `blocks` may be of any age, and only its selection is written (V7).
  Task<Status> RepairSnapshot(SnapshotId id, ImageBlocks blocks,
                              DamagedRunRestorer* matcher = nullptr);

  // ---- These require the image's lock, and the caller saves the metadata.

  // Y1, Y4. The head reflects every record through `cut.first_seq`.
  Task<Status> ApplyCut(SnapshotCut cut);
  // Makes the head a layer, and starts an empty one. An empty `cut` makes a deleted layer.
  Task<Status> FreezeHead(SnapshotCut cut);
  // Replaces the empty head with the deleted layer below it. Also requires AcquireLock. Returns
  // the former head, which earlier reads may still use.
  std::shared_ptr<Image> UnfreezeLastLayer();

  // ---- These require AcquireLock, which checkpoints never wait for.

  Task<Semaphore::Permit> AcquireLock() { return lock_.Acquire(); }
  // Makes the changes of `write` to a frozen layer and to its stored summary. They are within
  // `written`, and `write` does not commit. The caller saves the metadata before the next update.
  Task<Status> UpdateLayer(Image& image, const RangeSet& written, bool replaces_blocks,
                           absl::FunctionRef<Task<Status>(ImageUpdate&)> write);
  // Writes the slot that the durable metadata does not name. The caller saves the metadata.
  Task<Status> StoreSummary(Image& image);
  // As ScrubSummaries for one layer. Call when an update is saved and no other follows.
  Task<Status> ScrubSummary(LayerNumber number);
  // The layer has no contents. Earlier reads may still use the result.
  std::shared_ptr<Image> RemoveLayer(LayerNumber number);

 private:
  // Takes the store out of service unless `status` may be retried.
  Status HandleWriteResult(const Status& status);
  Task<Status> RepairLayer(Image& image, const std::vector<ImportedRun>& blocks);

  ReplicaContext& context_;
  ReplicaMetadataWriter& metadata_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  SlotReclaimer& reclaimer_;
  LayerList& layers_;  // Of the next metadata.
  Semaphore lock_{1};
};

}  // namespace cleat
