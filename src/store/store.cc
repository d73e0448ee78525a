#include "store/store.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <utility>

#include "base/blocks.h"
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "base/tuning.h"
#include "store/image/image_id.h"
#include "store/layers/shared_layer_reclaimer.h"
#include "store/log/log_scrubber.h"
#include "store/replica/admission_control.h"
#include "store/replica/local_replica.h"
#include "store/store_files.h"

namespace cleat {
namespace {

// A clone's log continues above every seq in its layers. The replicas of a chunk may know slightly
// different bounds for one cut, and rounding gives them the same checkpoint.
// Shared layers are not merged, and each is listed in the metadata entries.
constexpr size_t kMaxCloneLayers = 1024;
constexpr uint64_t kMinReplicaStateBytes = 256;

std::string GetFilePrefix(uint64_t shard_index) {
  return fmt::format("{}{}-", kStoreFilePrefix, shard_index);
}

// What the log's entries say, once superseded ones are dropped.
struct RecoveredState {
  struct Replica {
    ReplicaMetadata metadata;
    std::shared_ptr<LogEntry> entry;
  };

  absl::btree_map<uint64_t, Replica> replicas;  // By image ID.
  std::vector<std::pair<RecordDescriptor, std::shared_ptr<LogEntry>>> records;
  std::shared_ptr<LogEntry> position_offsets_entry;
};

class LocalStore final : public Store {
 public:
  LocalStore(Runtime& runtime, Disk& disk, StoreOptions options, LogFile file,
             std::vector<RecoveredBatch> batches, std::vector<std::shared_ptr<LogEntry>>& entries)
      : runtime_(runtime),
        options_(options),
        disk_scheduler_(runtime_, options.splits_transfers),
        log_(runtime_, disk_scheduler_, std::move(file), options.cache_bytes, std::move(batches),
             entries, [this] { HandleFailure(); }),
        images_(runtime_, disk, disk_scheduler_, options.cache_bytes, options.max_open_image_count),
        scheduler_(runtime.clock, disk_scheduler_, log_, options.cache_bytes,
                   options.max_open_image_count),
        context_{log_,
                 images_,
                 scheduler_,
                 tasks_,
                 GetFilePrefix(options.shard_index),
                 options.merges_layers,
                 options.rebuilds_summaries},
        last_image_id_(log_.GetGeneration() << 32),
        failure_timer_(runtime.clock) {}

  Task<Status> Recover(std::vector<std::shared_ptr<LogEntry>> entries,
                       absl::btree_set<std::string> files);

  std::vector<ChunkId> ListReplicas() const override;
  std::shared_ptr<StoredReplica> FindReplica(ChunkId chunk) override;
  Task<Status> CreateReplica(ChunkId chunk, ReplicaId replica_id, Epoch sealed_epoch,
                             WriterEpoch writer_epoch) override;
  Task<Status> CloneReplica(ChunkId source, SnapshotId id, ChunkId chunk,
                            ReplicaId replica_id) override;
  Task<Status> DeleteReplica(ChunkId chunk) override;
  Task<Status> SetAssignmentVersion(uint64_t version) override;
  uint64_t GetAssignmentVersion() const override { return assignment_version_; }
  uint64_t GetCreationVersion(ChunkId chunk) const override;
  Status CheckCapacity(uint64_t payload_bytes, bool extends_prefix) const override {
    return admission_.CheckCapacity(payload_bytes, extends_prefix);
  }
  Status RequestCapacity(ChunkId chunk, uint64_t payload_bytes, bool extends_prefix,
                         LogPriority priority) override {
    return admission_.RequestCapacity(chunk, payload_bytes, extends_prefix, priority);
  }
  bool HasReserveFor(uint64_t payload_bytes) const override {
    return admission_.HasReserveFor(payload_bytes);
  }
  uint64_t GetAvailableBytes() const override { return admission_.GetAvailableBytes(); }
  bool IsLowOnSpace() const override { return admission_.IsLowOnSpace(); }
  bool IsOutOfSpace() const override { return admission_.IsOutOfSpace(); }
  SpaceShortage GetSpaceShortage() const override { return admission_.GetSpaceShortage(); }
  StoreStats GetStats() const override;
  void RecordSchedulingDelay(Duration delay) override {
    disk_scheduler_.RecordSchedulingDelay(delay);
  }
  std::vector<uint64_t> GetPositionOffsets() const override { return position_offsets_; }
  Task<Status> CheckFiles() override;
  Task<Status> Scrub(uint64_t max_unused_bytes) override;
  void SetFailureHandler(Callback<void(const Status&)> handler) override;

 private:
  bool IsOwnFile(std::string_view name, std::string_view suffix) const {
    return name.starts_with(log_.IsMerged() ? kStoreFilePrefix : context_.file_prefix) &&
           name.ends_with(suffix);
  }
  std::shared_ptr<LocalReplica> MakeReplica(ReplicaMetadata metadata,
                                            std::shared_ptr<LogEntry> entry);
  // Assigns `metadata.image_id`. The caller makes the replica durable.
  Result<std::shared_ptr<LocalReplica>> AddReplica(ReplicaMetadata metadata, ReplicaId replica_id);
  Task<Status> AddClone(std::shared_ptr<LocalReplica> source, SnapshotId id, ChunkId chunk,
                        ReplicaId replica_id);
  void RecoverSharedFiles();
  void RecoverFreedBytes();
  Status ReplayEntry(std::shared_ptr<LogEntry> entry, RecoveredState& state);
  Status RebuildReplicas(std::vector<std::shared_ptr<LogEntry>> entries);
  Task<Status> RecoverOverflowFile(std::string name);
  Task<> RemoveUnusableFiles();
  Task<> RemoveUnneededFile(std::string name);
  Task<> RunScrub(uint64_t max_unused_bytes, Promise<Status> result);
  void HandleFailure();

  Runtime runtime_;
  const StoreOptions options_;
  DiskScheduler disk_scheduler_;
  Log log_;
  ImageContext images_;
  CheckpointScheduler scheduler_;
  ReplicaContext context_;
  AdmissionControl admission_{context_};
  absl::btree_map<ChunkId, std::shared_ptr<LocalReplica>> replicas_;
  SharedLayerReclaimer shared_layers_{context_, replicas_};
  std::vector<std::string> unusable_files_;  // Overflow files that recovery found no entries in.
  uint64_t last_image_id_;
  ChunkId last_checked_chunk_;
  uint64_t assignment_version_ = 0;
  uint64_t next_assignment_version_ = 0;        // Possibly not durable yet.
  std::shared_ptr<LogEntry> assignment_entry_;  // The last one appended.
  std::vector<uint64_t> shard_versions_;        // See AssignmentDescriptor.
  std::vector<uint64_t> position_offsets_;
  Callback<void(const Status&)> failure_handler_;
  Timer failure_timer_;
  TaskGroup tasks_;
};

std::shared_ptr<LocalReplica> LocalStore::MakeReplica(ReplicaMetadata metadata,
                                                      std::shared_ptr<LogEntry> entry) {
  const uint64_t shard_index =
      log_.IsMerged() ? GetImageShardIndex(metadata.image_id) : options_.shard_index;
  std::string file_stem = fmt::format("{}chunk-{}-{:x}", GetFilePrefix(shard_index), metadata.chunk,
                                      GetImageFileId(metadata.image_id));
  return std::make_shared<LocalReplica>(context_, std::move(metadata), std::move(entry),
                                        std::move(file_stem));
}

Status LocalStore::ReplayEntry(std::shared_ptr<LogEntry> entry, RecoveredState& state) {
  CLEAT_ASSIGN_OR_RETURN(Descriptor descriptor,
                         DecodeLogEntry(entry->GetDescriptor(), entry->GetPayloadBytes()));
  std::shared_ptr<LogEntry> superseded;
  if (const auto* record = std::get_if<RecordDescriptor>(&descriptor)) {
    state.records.emplace_back(*record, std::move(entry));
  } else if (auto* metadata = std::get_if<ReplicaMetadata>(&descriptor)) {
    RecoveredState::Replica& replica = state.replicas[metadata->image_id];
    replica.metadata = std::move(*metadata);
    superseded = std::exchange(replica.entry, std::move(entry));
  } else if (const auto* deletion = std::get_if<DeletionDescriptor>(&descriptor)) {
    if (auto node = state.replicas.extract(deletion->image_id)) superseded = node.mapped().entry;
    log_.Release(*entry);
  } else if (auto* positions = std::get_if<PositionOffsetsDescriptor>(&descriptor)) {
    // Copy-forward may have left an earlier copy.
    superseded = std::exchange(state.position_offsets_entry, std::move(entry));
    position_offsets_ = std::move(positions->offsets);
  } else {
    auto& assignment = std::get<AssignmentDescriptor>(descriptor);
    assignment_version_ = next_assignment_version_ = assignment.version;
    shard_versions_ = std::move(assignment.shard_versions);
    superseded = std::exchange(assignment_entry_, std::move(entry));
  }
  if (superseded) log_.Release(*superseded);
  return {};
}

Status LocalStore::RebuildReplicas(std::vector<std::shared_ptr<LogEntry>> entries) {
  RecoveredState state;
  for (std::shared_ptr<LogEntry>& entry : entries) {
    CLEAT_RETURN_IF_ERROR(ReplayEntry(std::move(entry), state));
  }
  absl::flat_hash_map<uint64_t, std::shared_ptr<LocalReplica>> by_image_id;
  for (auto& [image_id, recovered] : state.replicas) {
    const ChunkId chunk = recovered.metadata.chunk;
    by_image_id[image_id] = MakeReplica(std::move(recovered.metadata), std::move(recovered.entry));
    if (!replicas_.emplace(chunk, by_image_id[image_id]).second) {
      return {StatusCode::kCorruptData, "the log holds two replicas of chunk {}", chunk};
    }
  }
  for (auto& [record, entry] : state.records) {
    if (const auto found = by_image_id.find(record.image_id); found != by_image_id.end()) {
      found->second->RecoverRecord({record.header, std::move(entry), /*is_durable=*/true});
    } else {
      log_.Release(*entry);
    }
  }
  return {};
}

void LocalStore::RecoverSharedFiles() {
  const auto is_clone = [](const auto& entry) { return entry.second->HasLayerOrigins(); };
  if (std::ranges::none_of(replicas_, is_clone)) return;
  absl::flat_hash_map<std::string_view, Image*> images_by_name;
  for (const auto& [chunk, replica] : replicas_) {
    for (const std::shared_ptr<Image>& image : replica->GetImageStack().GetImages()) {
      const auto [first, is_new] = images_by_name.try_emplace(image->GetFileName(), image.get());
      if (!is_new) image->ShareFile(*first->second);
    }
  }
}

// Y8. No summary records what the SharedLayerReclaimer has freed. Its next pass corrects this
// bound.
void LocalStore::RecoverFreedBytes() {
  absl::flat_hash_set<std::string_view> names;
  for (const auto& [chunk, replica] : replicas_) {
    for (const std::shared_ptr<Image>& image : replica->GetImageStack().GetImages()) {
      if (!image->IsShared() || !names.insert(image->GetFileName()).second) continue;
      const Result<FileAttributes> file = images_.disk.GetAttributes(image->GetFileName());
      const uint64_t summary_bytes = image->GetSummary().allocated_bytes;
      if (file.ok() && file->allocated_bytes < summary_bytes)
        image->RaiseFreedBytes(summary_bytes - file->allocated_bytes);
    }
  }
}

Task<Status> LocalStore::RecoverOverflowFile(std::string name) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await OverflowFile::Open(images_.disk, name));
  if (file->GetEntries().empty()) unusable_files_.push_back(std::move(name));
  for (LoggedRecord& record : ListOverflowRecords(file)) {
    if (const auto found = replicas_.find(record.header.chunk); found != replicas_.end()) {
      co_await found->second->RecoverOverflowRecord(std::move(record));
    } else {
      record.Release(log_);
    }
  }
  co_return Status();
}

// No later file gets its name, so a failure costs only its space. The next recovery tries again.
Task<> LocalStore::RemoveUnneededFile(std::string name) {
  const Status status = co_await images_.disk.Remove(std::move(name));
  if (!status.ok()) spdlog::warn("a file that no replica needs stays on the disk: {}", status);
}

// Such a file may be unreadable rather than torn, and hold what a damaged replica lacks.
Task<> LocalStore::RemoveUnusableFiles() {
  const auto is_damaged = [](const auto& entry) { return entry.second->GetState().is_damaged; };
  if (unusable_files_.empty() || std::ranges::any_of(replicas_, is_damaged)) co_return;
  for (const std::string& name : std::exchange(unusable_files_, {})) {
    co_await RemoveUnneededFile(name);
  }
}

Task<Status> LocalStore::Recover(std::vector<std::shared_ptr<LogEntry>> entries,
                                 absl::btree_set<std::string> files) {
  CLEAT_CO_RETURN_IF_ERROR(RebuildReplicas(std::move(entries)));
  RecoverSharedFiles();
  TaskWindow version_checks;
  for (const auto& [chunk, replica] : replicas_) {
    version_checks.Add(replica->RecoverImages());
    co_await version_checks.WaitUntilBelow(kUrgentDepth);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await version_checks.Drain());
  RecoverFreedBytes();
  TaskWindow overflow_reads;
  for (const std::string& name : files) {
    if (!IsOwnFile(name, kOverflowFileSuffix)) continue;
    overflow_reads.Add(RecoverOverflowFile(name));
    co_await overflow_reads.WaitUntilBelow(kRecoveryWindowBytes / kUrgentBatchBytes);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await overflow_reads.Drain());
  for (const auto& [chunk, replica] : replicas_) {
    replica->FinishRecovery(files);
  }
  co_await RemoveUnusableFiles();
  // A crash came between the deletion of a replica or a layer and the removal of its file.
  for (const std::string& name : files) {
    if (IsOwnFile(name, kImageSuffix)) co_await RemoveUnneededFile(name);
  }
  std::deque<std::shared_ptr<ImageUpgrader>> outdated;
  for (const auto& [chunk, replica] : replicas_) {
    ImageUpgrader& upgrader = replica->GetUpgrader();
    if (options_.upgrades_images && upgrader.IsUpgradeNeeded()) {
      outdated.emplace_back(replica, &upgrader);
    }
  }
  if (!outdated.empty()) tasks_.Add(UpgradeImages(context_, std::move(outdated)));
  co_return log_.GetFailure();
}

std::vector<ChunkId> LocalStore::ListReplicas() const {
  std::vector<ChunkId> chunks;
  for (const auto& [chunk, replica] : replicas_) {
    if (replica->IsCreated()) chunks.push_back(chunk);
  }
  return chunks;
}

std::shared_ptr<StoredReplica> LocalStore::FindReplica(ChunkId chunk) {
  const auto found = replicas_.find(chunk);
  return found != replicas_.end() && found->second->IsCreated() ? found->second : nullptr;
}

Task<Status> LocalStore::CreateReplica(ChunkId chunk, ReplicaId replica_id, Epoch sealed_epoch,
                                       WriterEpoch writer_epoch) {
  if (const auto existing = FindReplica(chunk)) {
    const ReplicaState& state = existing->GetState();
    // A forced recovery may have given the seq values of another replica to other records.
    const bool is_other_replica =
        state.replica_id != replica_id && !CLEAT_MUTATION("reuse_files_of_other_replica");
    if (is_other_replica || state.is_damaged) std::ignore = DeleteReplica(chunk);
  }
  if (replicas_.contains(chunk) && replicas_[chunk]->IsBeingCloned()) {
    std::ignore = DeleteReplica(chunk);
  }
  if (!replicas_.contains(chunk)) {
    const auto added =
        AddReplica({.chunk = chunk, .checkpoint = {0, RequestTable(writer_epoch)}}, replica_id);
    if (!added.ok()) return MakeCompletedTask(Status(added.status()));
  }
  return replicas_[chunk]->SetIdentity(replica_id, sealed_epoch);
}

Result<std::shared_ptr<LocalReplica>> LocalStore::AddReplica(ReplicaMetadata metadata,
                                                             ReplicaId replica_id) {
  // Metadata entries live in the log, and must leave room for records. The slack is for replicas
  // that are unassigned and not deleted yet.
  const LogLimits& limits = log_.GetLimits();
  const uint64_t max_replica_count = 2 * limits.GetMaxReplicaCount();
  if (replicas_.size() >= max_replica_count) {
    return Status(StatusCode::kNoSpace, "a log of {} bytes holds at most {} replicas",
                  limits.capacity_bytes + kSuperblockBytes, max_replica_count);
  }
  // Generations repeat after a wipe and on other disks, and replica IDs do not.
  if (static_cast<uint32_t>(last_image_id_) == 0)
    last_image_id_ += ComputeCrc32c(ViewBytes(replica_id)) / 2;
  metadata.image_id = ++last_image_id_;
  const ChunkId chunk = metadata.chunk;
  return replicas_[chunk] = MakeReplica(std::move(metadata), nullptr);
}

Task<Status> LocalStore::CloneReplica(ChunkId source, SnapshotId id, ChunkId chunk,
                                      ReplicaId replica_id) {
  if (!FindReplica(source)) {
    return MakeCompletedTask(Status(StatusCode::kNotFound, "chunk {} has no replica", source));
  }
  const std::shared_ptr<LocalReplica> replica = replicas_[source];
  return replica->Detach(AddClone(replica, id, chunk, replica_id));
}

Task<Status> LocalStore::AddClone(std::shared_ptr<LocalReplica> source, SnapshotId id,
                                  ChunkId chunk, ReplicaId replica_id) {
  CLEAT_CO_ASSIGN_OR_RETURN(const CloneBase base, co_await source->LockCloneBase(id));
  if (replicas_.contains(chunk)) {
    co_return Status(StatusCode::kAlreadyExists, "chunk {} has a replica", chunk);
  }
  if (base.layers.frozen.size() > kMaxCloneLayers) {
    co_return Status(StatusCode::kTooLarge,
                     "the snapshot has {} layers, and the limit is {}; delete earlier clones",
                     base.layers.frozen.size(), kMaxCloneLayers);
  }
  const Seq seq = AlignUp(base.cut_seq + 1, kCloneSeqAlignment);
  ReplicaMetadata metadata{.chunk = chunk,
                           .started_epoch = kCloneEpoch,
                           .started_last_seq = seq,
                           .checkpoint = {seq, RequestTable()},
                           .stable_epoch = kCloneEpoch,
                           .layers = base.layers};
  const ReplicaHints& hints = source->GetHints();
  metadata.hints.AddOrigins(hints.GetOrigins({0, kChunkBytes}), hints.scrub_offset);
  const LogLimits& limits = log_.GetLimits();
  if (context_.metadata_charge + limits.GetCharge(EncodeDescriptor(metadata).size()) >
      limits.GetMaxMetadataCharge()) {
    co_return Status(
        StatusCode::kNoSpace,
        "a log of {} bytes has no room for the state of a clone with {} layers; delete "
        "snapshots or clones, or use a larger log_size",
        limits.capacity_bytes + kSuperblockBytes, base.layers.frozen.size());
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto clone, AddReplica(metadata, replica_id));
  for (const Layer& layer : base.layers.frozen) {
    clone->GetImageStack()
        .GetImage(layer.number)
        .ShareFile(source->GetImageStack().GetImage(layer.number));
  }
  CLEAT_COVER("store_cloned_replica");
  context_.has_layer_changes = true;  // It may have interrupted the SharedLayerReclaimer.
  co_return co_await clone->SetIdentity(replica_id, kCloneEpoch);
}

Task<Status> LocalStore::DeleteReplica(ChunkId chunk) {
  const auto node = replicas_.extract(chunk);
  // Repeating the version waits for an earlier deletion of the chunk.
  return node ? node.mapped()->Delete() : SetAssignmentVersion(next_assignment_version_);
}

Task<Status> LocalStore::SetAssignmentVersion(uint64_t version) {
  if (!log_.GetFailure().ok()) return MakeCompletedTask(log_.GetFailure());
  next_assignment_version_ = version;
  auto entry =
      std::make_shared<LogEntry>(EncodeDescriptor(AssignmentDescriptor{version}), Buffer());
  const Promise<Status> promise;
  log_.AppendMetadata({.entry = entry,
                       .predecessor = std::exchange(assignment_entry_, entry),
                       .on_completion = [this, version, promise](const Status& status) {
                         if (status.ok()) {
                           assignment_version_ = version;
                           shard_versions_.clear();
                         }
                         promise.Set(status);
                       }});
  return promise.GetTask();
}

uint64_t LocalStore::GetCreationVersion(ChunkId chunk) const {
  if (shard_versions_.empty()) return assignment_version_;
  return shard_versions_[GetShardIndex(chunk, static_cast<uint32_t>(shard_versions_.size()))];
}

StoreStats LocalStore::GetStats() const {
  const Duration write_latency = log_.GetWriteLatency();
  const LogLimits& limits = log_.GetLimits();
  const uint64_t max_charge = limits.GetMaxMetadataCharge();
  const uint64_t free_charge = max_charge - std::min(max_charge, context_.metadata_charge);
  return {.position = log_.GetRequestedPosition(),
          .log_used_bytes = log_.GetLiveBytes(),
          .queued_bytes = log_.GetQueuedBytes(),
          .log_write_latency = write_latency,
          .backlog_write_latency = write_latency + log_.GetBacklogTurnDelay(),
          .current_write_latency = log_.GetCurrentWriteLatency(),
          .log_queue_delay = log_.GetQueueDelay(),
          .background_stall = disk_scheduler_.GetStall(),
          .log_bytes_written = log_.GetWrittenBytes(),
          .image_bytes_written = images_.written_bytes,
          .cached_table_bytes = images_.pages.GetEntryCount() * kBlockBytes,
          .max_payload_bytes = limits.max_payload_bytes,
          .max_replica_count =
              std::min(limits.GetMaxReplicaCount(),
                       replicas_.size() + free_charge / limits.GetCharge(kMinReplicaStateBytes)),
          .is_state_at_limit =
              context_.metadata_charge > max_charge + limits.GetMaxMetadataExcess() / 2,
          .is_state_blocking_writes =
              context_.metadata_charge > max_charge + limits.GetMaxMetadataExcess(),
          .low_space_bytes = admission_.GetLowSpaceBytes()};
}

Task<Status> LocalStore::CheckFiles() {
  if (IsLowOnSpace() || scheduler_.IsStalled()) scheduler_.FreeDiskSpace();
  // A record that extends its prefix is admitted beyond this limit, and may then lose its quorum.
  if (context_.totals.unstable_bytes > log_.GetLimits().gap_admission_limit_bytes) {
    for (const auto& [chunk, replica] : replicas_) replica->SpillIfStalled();
  }
  images_.files.ShrinkTo(options_.max_open_image_count);
  shared_layers_.ScheduleFreeing();
  if (const Status status = co_await log_.CheckFileSize();
      status.code() == StatusCode::kCorruptData) {
    CLEAT_COVER("store_found_truncated_log");
    co_return status.WithContext(GetLogFileName(options_.shard_index));
  }
  co_await RemoveUnusableFiles();
  const size_t max_count = CountFilesPerCheck(replicas_.size(), kStateRefreshInterval);
  for (size_t count = 0; count < std::min(max_count, replicas_.size()); ++count) {
    const auto next = replicas_.upper_bound(last_checked_chunk_);
    const auto [chunk, replica] = next == replicas_.end() ? *replicas_.begin() : *next;
    last_checked_chunk_ = chunk;
    co_await replica->CheckImageFile(std::max<size_t>(kFileCheckPeriod / kStateRefreshInterval *
                                                          std::min(max_count, replicas_.size()) /
                                                          replicas_.size(),
                                                      1));
  }
  co_return Status();
}

Task<Status> LocalStore::Scrub(uint64_t max_unused_bytes) {
  const Promise<Status> result;
  tasks_.Add(RunScrub(max_unused_bytes, result));
  return result.GetTask();
}

Task<> LocalStore::RunScrub(uint64_t max_unused_bytes, Promise<Status> result) {
  Status failure;
  for (const ChunkId chunk : ListReplicas()) {
    co_await disk_scheduler_.WaitForSlice(WorkClass::kRepair);
    if (!FindReplica(chunk)) continue;
    const Status status = co_await replicas_[chunk]->ScrubFiles();
    if (failure.ok()) failure = status;
  }
  LogScrubber scrubber(runtime_.clock, disk_scheduler_, log_);
  const Status log_status = co_await scrubber.ScrubLog(max_unused_bytes);
  result.Set(log_status.ok() ? failure : log_status);
}

void LocalStore::SetFailureHandler(Callback<void(const Status&)> handler) {
  failure_handler_ = std::move(handler);
  if (!log_.GetFailure().ok()) HandleFailure();
}

void LocalStore::HandleFailure() {
  for (const auto& [chunk, replica] : replicas_) replica->WakeWaiters();
  // From a timer, because the handler may destroy the store.
  failure_timer_.Start(0s, [this] {
    const Status failure = log_.GetFailure();
    if (auto handler = std::exchange(failure_handler_, nullptr)) handler(failure);
  });
}

Task<Result<std::unique_ptr<Store>>> RecoverStore(Runtime& runtime, Disk& disk,
                                                  StoreOptions options) {
  CLEAT_CO_ASSIGN_OR_RETURN(LogFile file, co_await LogFile::Open(disk, options.shard_index));
  if (file.GetSuperblock().log_bytes != AlignDown(options.log_bytes, kBlockBytes)) {
    spdlog::warn("the log keeps its formatted size of {} bytes, not the configured {}",
                 file.GetSuperblock().log_bytes, options.log_bytes);
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await disk.SyncDirectory());
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> files, co_await disk.ListFiles());
  CLEAT_CO_ASSIGN_OR_RETURN(std::vector<RecoveredBatch> batches, co_await RecoverLog(file));
  std::vector<std::shared_ptr<LogEntry>> entries;
  auto store = std::make_unique<LocalStore>(runtime, disk, options, std::move(file),
                                            std::move(batches), entries);
  CLEAT_CO_RETURN_IF_ERROR(
      co_await store->Recover(std::move(entries), {files.begin(), files.end()}));
  co_return std::unique_ptr<Store>(std::move(store));
}

}  // namespace

Task<Status> Store::Format(Disk& disk, StoreOptions options) {
  const std::string name = GetLogFileName(options.shard_index);
  const auto file = co_await LogFile::Create(disk, name, options.shard_index, options.log_bytes);
  co_return file.status().WithContext(name);
}

Task<Result<std::unique_ptr<Store>>> Store::Open(Runtime& runtime, Disk& disk,
                                                 StoreOptions options) {
  Result<std::unique_ptr<Store>> store = co_await RecoverStore(runtime, disk, options);
  if (!store.ok()) co_return store.status().WithContext(GetLogFileName(options.shard_index));
  co_return store;
}

}  // namespace cleat
