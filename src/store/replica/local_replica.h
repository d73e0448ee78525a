#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <string>

#include "store/checkpoint/checkpoint_writer.h"
#include "store/layers/layer_merger.h"
#include "store/migration/image_upgrader.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/record_spiller.h"
#include "store/replica/replica_image.h"
#include "store/stored_replica.h"
#include "store/transfer/damaged_run_restorer.h"

namespace cleat {

// What a clone takes from a snapshot (Y8).
struct CloneBase {
  Semaphore::Permit lock;  // While it is held, no layer changes and no file is removed.
  LayerList layers;
  Seq cut_seq = 0;
};

// A deleted layer that is shared. Its *viewer* is the next live layer, or else the last frozen one.
struct HiddenLayer {
  Image* image = nullptr;
  Image* viewer = nullptr;
};

// Assembles the components of one replica, and takes them through its recovery and its deletion.
class LocalReplica final : public StoredReplica, public ReplicaOwner {
 public:
  // `metadata_entry` is null for a new replica, which SetIdentity then makes durable.
  LocalReplica(ReplicaContext& context, ReplicaMetadata metadata,
               std::shared_ptr<LogEntry> metadata_entry, std::string file_stem);

  const ReplicaState& GetState() const override { return state_; }
  const ReplicaHints& GetHints() const override { return metadata_.GetNext().hints; }
  void SetHints(const ReplicaHints& hints) override { metadata_.SetHints(hints); }
  RecordLog& GetRecordLog() override { return record_log_; }
  OverflowLog& GetOverflowLog() override { return overflow_log_; }
  ChunkReader& GetReader() override { return reader_; }
  SnapshotReader& GetSnapshotReader() override { return snapshots_; }
  Checkpointer& GetCheckpointer() override { return checkpointer_; }
  BlockTransfer& GetBlockTransfer() override { return transfer_; }
  DamageTracker& GetDamageTracker() override { return damage_; }
  ImageUpgrader& GetUpgrader() { return upgrader_; }

  // Takes a recovered record, or releases it if it is not needed. Those of the log come first.
  void RecoverRecord(LoggedRecord record);
  // As RecoverRecord. The record may also hold a request table.
  Task<> RecoverOverflowRecord(LoggedRecord record);
  // Call after the last RecoverRecord. Retires the replica if a needed record or file is missing.
  // Removes the names of its images from `files`.
  void FinishRecovery(absl::btree_set<std::string>& files);
  // Fails with kUnsupportedVersion. Retires the replica if its image was rolled back, or a layer
  // is lost.
  Task<Status> RecoverImages();

  bool IsCreated() const { return metadata_.IsCreated(); }
  bool IsBeingCloned() const { return !IsCreated() && metadata_.GetNext().checkpoint.seq != 0; }
  bool HasLayerOrigins() const { return !metadata_.GetNext().layers.origins.empty(); }
  ImageStack& GetImageStack() { return image_.GetStack(); }
  // As of the durable metadata. The pointers stay valid while LockLayers is held.
  std::vector<HiddenLayer> ListHiddenLayers();
  Task<Semaphore::Permit> LockLayers() { return layers_.AcquireLock(); }
  // Fails as SnapshotReader does. The Task must be awaited.
  Task<Result<CloneBase>> LockCloneBase(SnapshotId id);
  Task<Status> SetIdentity(ReplicaId replica_id, Epoch sealed_epoch);
  Task<Status> Delete() { return Detach(LogDeletion()); }
  // Sets DamageState::is_damaged if Image::CheckFile fails. `call_count` calls cover all layers.
  Task<> CheckImageFile(size_t call_count);
  Task<Status> ScrubFiles() override { return Detach(RunFileScrub()); }
  void SpillIfStalled() { spiller_.SpillIfStalled(); }
  void RefreshState() override;

 private:
  void RefreshPrefix() override;
  void HandleSavedMetadata(bool has_new_log) override;

  ReplicaParts GetParts() { return {context_, *this, metadata_, records_, damage_, image_}; }
  Status CheckRecoveredParts(bool has_image_file);
  Task<Status> LogDeletion();
  Task<Status> RunFileScrub();

  // Each uses only those above it.
  ReplicaContext& context_;
  ReplicaState state_;
  ReplicaMetadataWriter metadata_;
  RecordIndex records_{context_.log, metadata_.GetDurable(), context_.totals};
  DamageTracker damage_{GetParts(), state_};
  ReplicaImage image_;
  RecordLog record_log_{GetParts()};
  RecordSpiller spiller_{GetParts(), record_log_};
  OverflowLog overflow_log_{GetParts(), record_log_, spiller_};
  ChunkReader reader_{GetParts()};
  SlotReclaimer reclaimer_{GetParts()};
  LayerWriter layers_{GetParts(), reclaimer_};
  LayerMerger merger_{GetParts(), layers_};
  CheckpointWriter checkpoints_{GetParts(), reclaimer_, layers_};
  Checkpointer checkpointer_{GetParts(), checkpoints_, spiller_};
  SnapshotReader snapshots_{GetParts(), checkpointer_};
  DamagedRunRestorer restorer_{GetParts(), state_};
  BlockTransfer transfer_{GetParts(), checkpoints_, layers_, restorer_};
  ImageUpgrader upgrader_{GetParts()};
  size_t file_check_count_ = 0;
  bool is_scrubbing_files_ = false;
};

}  // namespace cleat
