#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/task_group.h"
#include "store/checkpoint/checkpoint_scheduler.h"
#include "store/image/image_update.h"
#include "store/read_error_streak.h"
#include "store/replica/chunk_view.h"
#include "store/replica/descriptors.h"
#include "store/replica/record_index.h"
#include "store/transfer/block_encoding.h"

namespace cleat {

// What the replicas of one store share.
struct ReplicaContext {
  Log& log;
  ImageContext& images;
  CheckpointScheduler& scheduler;
  TaskGroup& tasks;  // Destroyed before the rest.
  std::string file_prefix;
  RecordTotals totals;
  uint64_t overflow_file_count = 0;  // Created by this process.
  uint64_t metadata_charge = 0;      // Of the last metadata entry of each replica.
  uint64_t copy_growth_bytes = 0;    // The disk space that the copies in progress still need.
  Semaphore spill_files{kMaxConcurrentSpillFiles};
};

// StoredReplica on the shard's log and an image. It may outlive its store, but then only GetState
// may be called.
class LocalReplica final : public StoredReplica,
                           public CheckpointSource,
                           public std::enable_shared_from_this<LocalReplica> {
 public:
  // `metadata_entry` is null for a new replica, which SetIdentity then makes durable.
  LocalReplica(ReplicaContext& context, ReplicaMetadata metadata,
               std::shared_ptr<LogEntry> metadata_entry, std::string file_name);

  // ---- For the store

  // Takes a recovered record, or releases it if it is not needed. Those of the log come first.
  void RecoverRecord(LoggedRecord record);
  // As RecoverRecord. The record may also hold a request table.
  Task<> RecoverOverflowRecord(LoggedRecord record);
  // Call after the last RecoverRecord. Retires the replica if a needed record or file is missing.
  void FinishRecovery(bool has_image_file);
  // Fails with kUnsupportedVersion. Retires the replica if its image was rolled back.
  Task<Status> CheckImageVersion();
  // Whether its creation is durable.
  bool IsCreated() const { return is_created_; }
  const std::string& GetFileName() const { return image_.GetFileName(); }
  Task<Status> SetIdentity(ReplicaId replica_id, Epoch sealed_epoch);
  Task<Status> Delete();
  // Sets ReplicaState::is_damaged if Image::CheckFile fails.
  Task<> CheckImageFile();
  // Moves records that are not stable to overflow files, if none became stable since the last call.
  void SpillIfStalled();
  bool NeedsImageUpgrade() const {
    return next_.image.has_version1_pages && !state_.is_damaged && CheckUsable().ok();
  }
  // See ImageUpdate::UpgradeNextPages.
  Task<Status> UpgradeNextPages();
  void WakeWaiters() { changed_.NotifyAll(); }

  // ---- StoredReplica

  const ReplicaState& GetState() const override { return state_; }
  Task<> WaitForDamageChange() override { return damage_changed_.Wait(); }
  Task<Status> Append(Record record) override;
  Task<Status> StageOutsideLog(std::vector<Record> records) override;
  bool CanAppendOutsideLog(const Record& record) const override;
  bool ShouldBypassLog(uint64_t payload_bytes) const override;
  Task<Status> AppendOutsideLog(std::vector<Record> records) override;
  Task<Status> ReplaceDamagedRecord(Record record) override;
  Task<Status> Seal(Epoch epoch) override;
  Task<Status> Start(Epoch epoch, LogRuns runs, Seq last_seq) override;
  Task<Status> RaiseFloor(Floor floor) override;
  RecordPresence FindRecord(Epoch epoch, Seq seq) const override;
  std::optional<RecordHeader> FindHeader(Epoch epoch, Seq seq) const override;
  LogRuns ListRecords() const override;
  LogRuns ListDamagedRecords() const override;
  uint64_t GetBytesPastPrefix() const override { return records_.GetBytesPastPrefix(); }
  Task<Result<Record>> ReadRecord(Epoch epoch, Seq seq) override;
  RequestTable BuildRequestTable() const override;
  const ReplicaHints& GetHints() const override { return next_.hints; }
  void SetHints(const ReplicaHints& hints) override;
  void SetStableSeq(Seq seq) override;
  Seq GetStableSeq() const override { return records_.GetStableSeq(); }
  void SetRetainedSeq(Seq seq) override;
  Task<Result<Checkpoint>> CheckpointThrough(Seq last_seq) override;
  Seq GetLastDiscardSeq() const override { return records_.GetLastDiscardSeq(); }
  void Publish(Seq seq) override;
  void PublishAll() override;
  Task<Result<Buffer>> Read(ByteRange range, WorkClass work_class) override;
  Result<LeadingRun> FindLeadingRun(ByteRange range) const override;
  Task<Result<RangeDigest>> ComputeDigest(ByteRange range, Seq seq,
                                          uint64_t max_read_bytes) override;
  Task<Result<ImageBlocks>> ReadImage(ByteRange range, std::optional<Seq> changed_after,
                                      uint64_t max_read_bytes, DamagePolicy policy,
                                      Seq min_seq) override;
  Task<Status> BeginCopy(Checkpoint target) override;
  void SetCopySourceBytes(uint64_t allocated_bytes) override;
  Task<Status> WriteImageBatch(std::vector<ImageBlocks> batch) override;
  Task<Status> WriteIntactBlocks(std::vector<ImageBlocks> batch) override;
  Task<Status> WriteHoles(ImageBlocks blocks) override;
  Task<Status> FinishCopy() override;
  Task<Status> AbortCopy() override;

  // ---- CheckpointSource

  uint64_t GetImageId() const override { return durable_.image_id; }
  Need GetCheckpointNeed() const override;
  uint64_t GetLogCharge() const override { return records_.GetCharge(); }
  void OverrideRetention() override;
  void RequireDiscards() override;
  Task<Status> RunCheckpoint(uint64_t max_charge, bool is_retry) override;

 private:
  using ImageLock = std::shared_ptr<void>;
  enum class ImportFilter : uint8_t { kAll, kIntact, kHoles };

  // Hands `task` to the store, so that it continues if the caller drops the returned Task and ends
  // with the store.
  template <typename T>
  Task<T> Detach(Task<T> task) {
    if (task.IsDone()) return task;
    const Promise<T> promise;
    context_.tasks.Add(Forward(std::move(task), promise));
    return promise.GetTask();
  }
  template <typename T>
  Task<> Forward(Task<T> task, Promise<T> promise) {
    // Locals, unlike parameters, are destroyed as soon as the coroutine finishes.
    const std::shared_ptr<LocalReplica> self = shared_from_this();
    const Task<T> owned_task = std::move(task);
    const Promise<T> owned_promise = std::move(promise);
    owned_promise.Set(co_await owned_task);
  }

  // In local_replica.cc: the log.
  static bool IsRetryable(const Status& status) {
    return status.code() == StatusCode::kNoSpace || status.code() == StatusCode::kUnavailable;
  }
  Status CheckUsable() const;
  Status CheckRecoveredParts(bool has_image_file) const;
  void RefreshState();
  // Updates its parts of the context's `metadata_charge` and `copy_growth_bytes`.
  void UpdateContextTotals();
  // Logs `next_`, which becomes `durable_` on completion.
  Task<Status> SaveMetadata(bool is_requested);
  void InstallMetadata(ReplicaMetadata metadata);
  Task<Status> SaveFloor(Floor floor);
  Task<Status> WaitForEarlierWrites();
  Task<Result<Record>> LoadRecord(std::shared_ptr<LoggedRecord> record);
  Task<Status> LogDeletion();

  // In local_replica_damage.cc.
  // Of the `examined` ranges, only the `damaged` ones stay in ReplicaState::damage.
  void ReplaceDamage(std::span<const ByteRange> examined, std::span<const ByteRange> damaged);
  void AddDamage(std::span<const ByteRange> damaged);
  Task<Status> SaveDamage();
  Task<Status> LogReplacement(Record record);
  // Gives a damaged run its data if the image or the log has the contents that the source expects.
  // Fails with kAlreadyExists if another one would replace a block outside `scope`. Without a
  // `scope`, the other ones are removed, unless they extend the local fragments.
  Task<Status> RestoreDamagedRuns(std::vector<ImportedRun>& runs, std::optional<DamageScope> scope);
  // A partial replica needs no checksum for a block that its records through `valid_at` cover (V4).
  Task<> RestoreLoggedBlocks(std::vector<ImportedRun>& runs, Seq valid_at);
  Task<Status> RestoreDamagedRun(ImportedRun& run, const ExtentMap& records);
  // Completes `run.fragments` if the local block is their base, by its seq or its checksum (V5).
  Task<Status> CompleteFragments(ImportedRun& run);
  // Whether `run.fragments` has every byte that is intact here, and more.
  Task<bool> ExtendsFragments(const ImportedRun& run, const ExtentMap& records);
  // Fails with kAlreadyExists unless each byte that `imported` lacks is damaged here too, or in a
  // hole within `scope`.
  Task<Status> CheckHasNoIntactData(const ImportedRun& imported, const ExtentMap& records,
                                    DamageScope scope);
  // Sets ReplicaState::is_damaged. The files and records stay as they are until the deletion.
  void Retire(const Status& cause);

  // In local_replica_overflow.cc.
  Task<Result<std::shared_ptr<OverflowFile>>> CreateOverflowFile(std::vector<Record> records);
  // Returns null if the table stays in the metadata: the log has room for it, or the disk has none.
  Task<std::shared_ptr<OverflowFile>> StoreRequestTable(const Checkpoint& checkpoint);
  Task<Status> StageInOverflowFile(std::vector<Record> records);
  bool CanExtendLog() const;
  Task<Status> AppendToOverflowFile(std::vector<Record> records);
  void AddOverflowRecords(const std::shared_ptr<OverflowFile>& file);
  Seq GetSpillLimit() const;
  bool ShouldSpill() const;
  void ScheduleSpill();
  Task<Status> RunSpills();
  Task<Status> SpillUnstableRecords();
  // Moves some of the gap-free records after `last_seq`, through `limit_seq` at most. Returns the
  // seq that it has reached.
  Task<Result<Seq>> SpillRecords(Seq last_seq, Seq limit_seq);
  Task<Result<std::shared_ptr<OverflowFile>>> CopyToOverflowFile(
      std::vector<RecordIndex::RecordPointer> logged_records);

  // In local_replica_reads.cc.
  // The image, overlaid with `applying_`, reflects every record through this seq.
  Seq GetImageSeq() const { return std::max(durable_.checkpoint.seq, next_.applying_seq); }
  const ExtentMap* FindApplyingExtents() const { return applying_ ? &applying_->extents : nullptr; }
  ChunkView MakeView(const ExtentMap& overlay, DiskFlow flow);
  Task<Result<Buffer>> ReadPublished(ByteRange range, WorkClass work_class);
  // Adds the records through `seq` that overlap `range`. The caller holds a token of `reads_`.
  Task<Status> CollectOverlay(ByteRange range, Seq seq, CheckpointOverlay& overlay);
  Task<Result<RangeDigest>> DigestAt(ByteRange range, Seq seq, uint64_t max_read_bytes);
  Task<Result<ImageBlocks>> ExportImage(ByteRange range, std::optional<Seq> changed_after,
                                        uint64_t max_read_bytes, DamagePolicy policy, Seq min_seq);

  // In local_replica_updates.cc: checkpoints and copies, which exclude each other.
  Task<ImageLock> LockImage();
  Seq GetCheckpointLimit() const;
  bool ShouldMergeGenerations() const;
  Task<Result<Checkpoint>> WaitForCheckpoint(Seq last_seq);
  Task<Checkpoint> CollectRecords(uint64_t max_charge, Seq min_seq, CheckpointOverlay& overlay,
                                  ImageUpdate& update);
  Task<Status> BeginUpdate(ImageUpdate& update, bool is_requested);
  Status FinishUpdate(ImageUpdate& update, const Status& status,
                      std::span<const ByteRange> written);
  // `table_file` is the result of StoreRequestTable.
  Task<Status> InstallCheckpoint(Checkpoint checkpoint, std::shared_ptr<OverflowFile> table_file,
                                 bool is_requested);
  // Frees the space of ReplicaMetadata::unfreed, in steps between which checkpoints run.
  void ScheduleFreeing();
  Task<Status> RunFreeing();
  Task<Status> FreeNextBlocks();
  Task<Status> SetCopyTarget(std::optional<Checkpoint> target);
  Task<Status> ImportImage(std::vector<ImageBlocks> batch, ImportFilter filter);
  Task<Status> WriteRuns(const std::vector<ImportedRun>& runs, bool omits_data, UpdateMode mode);
  Task<Status> InstallCopyTarget();

  ReplicaContext& context_;
  ReplicaMetadata durable_;
  ReplicaMetadata next_;                      // With the changes that are not durable yet.
  std::shared_ptr<LogEntry> metadata_entry_;  // The last one appended.
  ReplicaState state_;
  RecordIndex records_;
  Image image_;
  // The records above the checkpoint through `next_.applying_seq`. Every read overlays them.
  std::shared_ptr<const CheckpointOverlay> applying_;
  Epoch stable_epoch_ = 0;  // The sealed epoch at the last SetStableSeq.
  Seq retained_seq_ = UINT64_MAX;
  Seq required_seq_ = 0;  // Checkpoint through it without delay.
  Seq spilled_seq_ = 0;   // No record above the floor and through this seq takes log space.
  std::optional<Seq> polled_stable_seq_;  // At the last SpillIfStalled.
  uint64_t bytes_since_metadata_ = 0;     // Of appended payloads.
  // Parts of ReplicaMetadata::unfreed: the rest of this pass, and what was deferred since it began.
  ByteRange freeing_range_;
  ByteRange next_freeing_range_;
  std::shared_ptr<OverflowFile> request_table_file_;  // That of `next_`, if any.
  uint64_t metadata_charge_ = 0;
  uint64_t copy_source_bytes_ = 0;
  uint64_t copy_growth_bytes_ = 0;
  uint64_t failed_checkpoint_count_ = 0;
  ReadErrorStreak update_errors_;
  ReadErrorStreak scan_errors_;  // Of digests and exports.
  // Until `damage` is empty. A copy may take longer than a pause of `scan_errors_` to reach the
  // next.
  bool has_bad_sector_ = false;
  bool is_spilling_ = false;
  bool is_freeing_ = false;
  bool has_extended_log_ = false;  // `overflow_seq` was raised without a floor.
  bool is_saving_damage_ = false;
  bool is_retired_ = false;
  bool has_refused_damage_ = false;
  bool is_created_;
  bool is_deleted_ = false;
  bool is_image_locked_ = false;
  OperationBarrier log_writes_;
  OperationBarrier reads_;
  Condition changed_;
  Condition damage_changed_;
};

}  // namespace cleat
