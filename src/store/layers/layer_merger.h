#pragma once

#include <span>

#include "store/layers/hidden_blocks.h"
#include "store/layers/layer_writer.h"

namespace cleat {

// Y6. Frees the space of one replica's deleted snapshots, in the background.
//
// It moves the spans of the next layer down into the deleted one, a few at a time, so it needs
// space for only one step. That layer hides the blocks until a state entry unmaps them, so a crash
// only repeats the step. Checkpoints do not wait for a step.
class LayerMerger {
 public:
  LayerMerger(const ReplicaParts& parts, LayerWriter& writer);
  LayerMerger(const LayerMerger&) = delete;

  // Starts merging, if the durable metadata has a deleted layer above all shared ones (Y8).
  void ScheduleMerge();

 private:
  struct Step {
    ByteRange range;  // Whole spans.
    RangeSet spans;   // Those that the upper layer has.
    std::vector<BlockRun> runs;
    uint64_t data_bytes = 0;
  };

  std::span<const Layer> GetUnsharedLayers() const;
  Task<Status> RunMerges();
  Task<Status> RunNextStep();
  // The only deleted layer is the last. Makes it the head if that is empty, and otherwise freezes
  // the head, to be merged into it.
  Task<Status> MergeHead();
  Task<Result<Step>> PlanStep(Image& upper);
  Task<Status> MoveNextSpans(Image& lower, Image& upper);
  // Frees what the merges of all deleted layers would, without needing space.
  Task<> FreeHiddenBlocks(Semaphore::Permit& lock);
  Task<Status> SaveAndRemoveFile(std::shared_ptr<Image> image);

  ReplicaContext& context_;
  ReplicaOwner& owner_;
  ReplicaMetadataWriter& metadata_;
  DamageTracker& damage_;
  ReplicaImage& image_;
  LayerWriter& writer_;
  LayerList& layers_;  // Of the next metadata.
  HiddenBlockFinder finder_;
  bool includes_head_ = false;  // A step of the present merge has failed. See FindHiddenBlocks.
  std::vector<uint64_t> freed_state_;  // What the last complete FreeHiddenBlocks depended on.
  uint64_t next_offset_ = 0;
  uint64_t max_span_count_ = 1;
  uint64_t failed_span_count_ = 0;  // Since the last successful step.
  // The times that the head was frozen for a merge, since the last pause or the last cut.
  uint32_t head_round_count_ = 0;
  SnapshotId head_round_id_ = 0;
  Instant next_head_round_time_;
  bool is_merging_ = false;
};

}  // namespace cleat
