#include "controller/restore/backup_service.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/metadata/cluster_history.h"
#include "controller/metadata/metadata_keys.h"
#include "controller/metadata/metadata_loader.h"
#include "controller/restore/restored_nodes.h"
#include "controller/restore/restored_replicas.h"
#include "controller/revocation_service.h"
#include "controller/volumes/writer_epochs.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {
namespace {

constexpr size_t kPageEntryCount = 4096;
constexpr uint64_t kMaxBackupBytes = kGiB;
constexpr size_t kMaxWaitingWrites = 4096;
constexpr size_t kSummaryPartBytes = 64 * kKiB;
// A refused chunkserver that still runs, or is restarted, is refused again within this time.
constexpr Duration kForeignNodeLifetime = 30s;

// No epoch, ID or version rises faster than once a transaction, and etcd commits far fewer than
// this many a second. So the time multiplied by it is above all of them, and below 2^53 for JSON.
constexpr uint64_t kVersionsPerSecond = uint64_t{1} << 20;
constexpr uint64_t kMaxUnixTimeSeconds = uint64_t{1} << 33;
constexpr Duration kMaxRestoreClockSkew = 10min;

// Returns the later of the command's time and the controller's. Fails if they are far apart.
Result<uint64_t> GetRestoreTime(const ControllerOptions& options, uint64_t command_seconds) {
  if (options.get_wall_time == nullptr) return command_seconds;
  const uint64_t own_seconds = options.get_wall_time().time_since_epoch() / 1s;
  const auto [earlier, later] = std::minmax(own_seconds, command_seconds);
  if (std::cmp_less_equal(later - earlier, kMaxRestoreClockSkew / 1s)) return later;
  return Status(StatusCode::kInvalidArgument,
                "the clock of this machine is {} s {} that of controller {}; new epochs are "
                "derived from the time, so correct the wrong clock first",
                later - earlier, command_seconds < own_seconds ? "behind" : "ahead of",
                options.name);
}

// Tells apart the restore versions of a rehearsal and a real restore within one second.
uint64_t CountVersionsInCurrentSecond(const ControllerOptions& options) {
  if (options.get_wall_time == nullptr) return 0;
  const Duration fraction = options.get_wall_time().time_since_epoch() % 1s;
  return fraction * kVersionsPerSecond / 1s;
}

// How far the previous restore, if any, had come when a backup was taken.
enum class RestorePhase : uint8_t { kVerifying, kMerging, kComplete };

RestorePhase GetRestorePhase(const ClusterState& backup) {
  bool is_complete = std::ranges::all_of(backup.GetNodes(), [&](const NodeState* node) {
    return node->IsRemoved() || backup.IsReconciled(*node);
  });
  for (const auto& [name, volume] : backup.GetVolumesByName()) {
    for (const ChunkState& chunk : volume->chunks) {
      if (chunk.record.is_unverified) return RestorePhase::kVerifying;
      is_complete &= chunk.record.required_member_mask == 0;
    }
  }
  return is_complete ? RestorePhase::kComplete : RestorePhase::kMerging;
}

// Returns a value as it is restored. It has been validated.
std::string ConvertValue(std::string_view key, std::string value, uint64_t restore_version,
                         RestorePhase phase) {
  if (key.starts_with(kChunkKeyPrefix)) {
    // It keeps its version, which is compared with those of the nodes' records.
    ChunkRecord record = DecodeChunkRecords(value)->front();
    record.RemoveLearner();
    record.primary_index = record.successor_index = kNoIndex;
    record.is_unverified = 1;
    return std::string(ViewBytes(record));
  }
  if (key.starts_with(kNodeKeyPrefix)) {
    proto::NodeRecord node;
    CLEAT_CHECK(node.ParseFromString(value));
    node.clear_allows_disk_replacement();  // It may have been used since.
    node.clear_superseded_replica_ids();   // One that was still a member may have served since.
    if (phase != RestorePhase::kVerifying) node.set_backup_disk_id(node.disk_id());
    if (phase == RestorePhase::kComplete) node.set_backup_process_token(node.process_token());
    return node.SerializeAsString();
  }
  if (!key.starts_with(kVolumeKeyPrefix)) return value;
  proto::VolumeRecord volume;
  CLEAT_CHECK(volume.ParseFromString(value));
  if (!volume.has_backup_writer_epoch()) volume.set_backup_writer_epoch(volume.writer_epoch());
  AddCheckedWriterEpochs(volume, restore_version);
  volume.mutable_checked_epochs()->clear_size_bytes();
  SetRecoveredChunkCount(volume, GetChunkCount(volume.size_bytes()));
  // X9. An import may have finished since.
  if (volume.snapshot_id() != 0 || volume.is_import_target()) {
    volume.set_needs_snapshot_markers(true);
  }
  // Their opens may have completed since.
  for (proto::OpenWriter& writer : *volume.mutable_open_writers()) writer.clear_is_opening();
  volume.clear_clone_source();  // It may have been completed since. No chunk is created empty.
  return volume.SerializeAsString();
}

proto::ClusterRecord ConvertCluster(proto::ClusterRecord cluster, uint64_t restore_version,
                                    uint64_t token) {
  proto::IdRange& unknown = *cluster.add_unknown_volume_ids();
  unknown.set_begin(cluster.next_volume_id());
  unknown.set_end(restore_version);
  cluster.set_version(restore_version);
  cluster.set_format_version(kMetadataFormatVersion);
  cluster.set_next_volume_id(restore_version);
  cluster.set_restore_version(restore_version);
  cluster.set_restore_token(token);
  cluster.set_needs_restore(false);
  cluster.clear_last_announcement_id();  // The backup may lack the result of that recovery.
  return cluster;
}

// Replaces the summaries in `entries` with those that may have a forced recovery or a deletion that
// the backup lacks.
void AdoptRecoverySummaries(const proto::RestoreRequest& request, const ClusterState& backup,
                            uint64_t backup_version, RestorePhase phase,
                            MetadataSnapshot& entries) {
  proto::SummaryList adopted;
  if (phase != RestorePhase::kComplete)
    std::ignore = adopted.ParseFromString(backup.recovery_summaries);
  for (const std::string& bytes : request.recovery_summaries()) {
    proto::ClusterSummary summary;
    if (summary.ParseFromString(bytes) &&
        summary.cluster_id() == backup.cluster.record.cluster_id() &&
        std::max(summary.version(), summary.forced_recovery_version()) > backup_version &&
        std::ranges::count(adopted.summaries(), bytes) == 0) {
      adopted.add_summaries(bytes);
    }
  }
  erase_if(entries, [](const auto& entry) { return entry.first.starts_with(kSummaryKeyPrefix); });
  const std::string contents = adopted.SerializeAsString();
  for (size_t index = 0; index * kSummaryPartBytes < contents.size(); ++index) {
    proto::SummaryPart part;
    part.set_contents(contents.substr(index * kSummaryPartBytes, kSummaryPartBytes));
    entries[MakeSummaryKey(index)].value = part.SerializeAsString();
  }
}

// Returns BackupPage::deficiency.
std::string DescribeDeficiency(const LeaderContext& context) {
  ClusterState& state = context.state;
  if (context.is_frozen) return "the metadata is older than what the chunkservers have seen";
  if (const NodeState* node = FindUnreportedNode(state)) {
    return fmt::format(
        "node {} has not reported since the restore; start it, or remove it if it is lost",
        node->record.name());
  }
  const auto holds_unverified_replicas = [&](const NodeState* node) {
    return node->HasRunningShards() && MayHoldUnverifiedReplicas(state, *node);
  };
  if (state.HasUnverifiedChunks() ||
      std::ranges::any_of(state.GetNodes(), holds_unverified_replicas)) {
    return "restored chunks are not verified yet; see `cleat status`";
  }
  return {};
}

size_t CountRunningRacks(const ClusterState& state) {
  absl::btree_set<std::string_view> racks;
  for (const NodeState* node : state.GetNodes()) {
    if (node->is_up) racks.insert(node->record.rack());
  }
  return racks.size();
}

// Another cluster's backup replaces only metadata that describes no known data, such as that of an
// empty etcd or of a restore of the wrong file.
Status CheckClusterId(const LeaderContext& context, const ReportedHistory& history,
                      uint64_t backup_cluster_id) {
  const ClusterState& state = context.state;
  if (backup_cluster_id == state.cluster.record.cluster_id()) return {};
  const auto has_verified_chunk = [](const auto& entry) {
    return entry.second->HasVerifiedChunk();
  };
  if (std::ranges::any_of(state.GetVolumesByName(), has_verified_chunk) ||
      (!state.GetVolumesByName().empty() &&
       std::ranges::any_of(state.GetNodes(), &NodeState::is_up))) {
    return {
        StatusCode::kInvalidArgument,
        "it is of cluster {:016x}, but the controllers serve cluster {:016x}, which has volumes; "
        "nothing was changed",
        backup_cluster_id, state.cluster.record.cluster_id()};
  }
  const std::vector<uint64_t> ids =
      history.ListForeignClusterIds(context.Now() - kForeignNodeLifetime);
  const bool has_nodes_of_backup = std::ranges::count(ids, backup_cluster_id) > 0;
  // New disks can join an empty etcd. On three racks, they may be a new installation instead.
  const size_t rack_count = CountRunningRacks(state);
  if (HasNeverHadVolumes(state.cluster.record) ? rack_count >= kReplicaCount && !has_nodes_of_backup
                                               : rack_count > 0) {
    return {StatusCode::kInvalidArgument,
            "it is of cluster {:016x}, but the controllers serve cluster {:016x}, whose "
            "chunkservers are running; nothing was changed; check the controllers' addresses, or "
            "stop those chunkservers to replace that cluster",
            backup_cluster_id, state.cluster.record.cluster_id()};
  }
  if (ids.empty() || has_nodes_of_backup) return {};
  return {StatusCode::kInvalidArgument,
          "it is of cluster {:016x}, but the chunkservers that connect belong to cluster {:016x}; "
          "nothing was changed",
          backup_cluster_id, ids.front()};
}

}  // namespace

Task<Result<proto::BackupPage>> BackupService::BackUp(proto::BackupRequest request) {
  if (is_restoring_ || context_.state.cluster.record.is_partly_restored()) {
    co_return Status(StatusCode::kConflict, "a restore has not finished");
  }
  if (context_.state.GetNodes().empty() ||
      (context_.state.GetVolumesByName().empty() &&
       !history_.ListForeignClusterIds(context_.Now() - kForeignNodeLifetime).empty())) {
    co_return Status(StatusCode::kConflict,
                     "etcd has no volumes, and no chunkservers or those of another cluster; if its "
                     "data was lost, run `cleat metadata restore` with the last backup");
  }
  if (request.revision() < 0 || request.start_key() >= kEndKey) {
    co_return Status(StatusCode::kInvalidArgument, "invalid backup revision or start key");
  }
  proto::BackupPage page;
  if (request.revision() == 0) page.set_deficiency(DescribeDeficiency(context_));
  CLEAT_CO_ASSIGN_OR_RETURN(RangePage range,
                            co_await context_.store.ReadRange(
                                {std::max(request.start_key(), std::string(kFirstKey)),
                                 std::string(kEndKey), kPageEntryCount, request.revision()}));
  if (range.has_more) {
    page.mutable_next()->set_revision(request.revision() != 0 ? request.revision()
                                                              : range.revision);
    page.mutable_next()->set_start_key(range.entries.back().key + '\0');
  }
  for (KeyValue& stored : range.entries) {
    if (stored.key == kLeaderKey) continue;
    proto::MetadataEntry& entry = *page.add_entries();
    entry.set_key(std::move(stored.key));
    entry.set_value(std::move(stored.value));
  }
  co_return page;
}

Task<Result<Empty>> BackupService::Restore(proto::RestoreRequest request) {
  const uint64_t token = request.request_token();
  if (token == 0 || request.unix_time_seconds() >= kMaxUnixTimeSeconds) {
    co_return Status(StatusCode::kInvalidArgument, "invalid request_token or unix_time_seconds");
  }
  if (token == context_.state.cluster.record.restore_token()) co_return Empty{};
  if (is_restoring_) co_return Status(StatusCode::kUnavailable, "a restore is in progress");
  if (const size_t count = context_.state.GetVolumesByName().size();
      count > 0 && !request.overwrite()) {
    co_return Status(StatusCode::kAlreadyExists,
                     "the cluster has {} volumes; pass --overwrite to replace its metadata", count);
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t unix_time_seconds,
                            GetRestoreTime(context_.options, request.unix_time_seconds()));
  CLEAT_CO_RETURN_IF_ERROR(AddPage(request));
  if (!request.is_last_page()) co_return Empty{};

  is_restoring_ = true;
  const Status status =
      co_await ReplaceMetadata(std::exchange(upload_, {}).entries, request, unix_time_seconds);
  is_restoring_ = status.ok();
  CLEAT_CO_RETURN_IF_ERROR(status);
  ending_ = EndLeadership();
  co_return Empty{};
}

Status BackupService::AddPage(proto::RestoreRequest& request) {
  if (request.page_index() == 0 && upload_.token != request.request_token()) {
    upload_ = {.token = request.request_token()};
  }
  if (upload_.token != request.request_token() || request.page_index() > upload_.page_count) {
    return {StatusCode::kConflict, "page {} of the backup arrived without the earlier ones",
            request.page_index()};
  }
  if (request.page_index() < upload_.page_count) return {};
  ++upload_.page_count;
  for (proto::MetadataEntry& entry : *request.mutable_entries()) {
    upload_.byte_count += entry.key().size() + entry.value().size() + sizeof(KeyValue);
    if (upload_.byte_count > kMaxBackupBytes || entry.value().size() > kMaxTransactionBytes / 2) {
      upload_ = {};
      return {StatusCode::kTooLarge, "the backup, or one of its values, is too large"};
    }
    upload_.entries[entry.key()] = {std::move(*entry.mutable_value()), 1};
  }
  return {};
}

Task<Result<uint64_t>> BackupService::LoadBackup(const MetadataSnapshot& entries,
                                                 ClusterState& backup) {
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t version,
                            co_await LoadMetadata(context_.runtime.clock, entries, backup));
  if (backup.cluster.revision == 0 || backup.cluster.record.is_partly_restored()) {
    co_return Status(StatusCode::kCorruptData, "it has no complete cluster record");
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckClusterId(context_, history_, backup.cluster.record.cluster_id()));
  co_return version;
}

Task<Status> BackupService::ReplaceMetadata(MetadataSnapshot entries,
                                            const proto::RestoreRequest& request,
                                            uint64_t unix_time_seconds) {
  const NodeNames& node_names = request.node_names();
  ClusterState backup;
  entries.erase(std::string(kLeaderKey));
  const Result<uint64_t> loaded_version = co_await LoadBackup(entries, backup);
  CLEAT_CO_RETURN_IF_ERROR(loaded_version.status().WithContext("invalid backup"));
  const uint64_t backup_version = *loaded_version;
  CLEAT_CO_RETURN_IF_ERROR(ValidateNodeList(node_names, backup));
  AddListedNodes(node_names, backup, entries);
  ClusterState& state = context_.state;
  TransactionQueue& transactions = context_.transactions;
  context_.is_frozen = true;
  const Semaphore::Permit lock = co_await state.cluster.write_lock.Acquire();
  while (!transactions.IsIdle()) co_await transactions.WaitForCommit();
  const uint64_t restore_version =
      kVersionsPerSecond + CountVersionsInCurrentSecond(context_.options) +
      std::max({unix_time_seconds * kVersionsPerSecond, backup_version, transactions.GetVersion(),
                history_.GetHighestVersion(), backup.cluster.record.next_volume_id()});
  spdlog::warn("restoring {} metadata keys; epochs continue from {}", entries.size(),
               restore_version);

  // A leader that finds this marker serves nothing but another restore.
  proto::ClusterRecord marker = state.cluster.record;
  marker.set_version(restore_version - 1);
  marker.set_needs_restore(true);
  marker.set_is_partly_restored(true);
  marker.set_forced_recovery_version(state.forced_recovery_version);
  std::vector<DeleteRange> deletions = {{std::string(kNodeKeyPrefix), std::string(kEndKey)}};
  co_await WriteEntry(std::string(kClusterKey), state.cluster.revision, marker.SerializeAsString(),
                      std::move(deletions));
  const Revision marker_revision = transactions.GetRevision();

  entries.erase(std::string(kClusterKey));
  // The metadata that is replaced may know of later nodes and forced recoveries.
  if (backup.cluster.record.cluster_id() == marker.cluster_id()) {
    for (const NodeState* node : state.GetNodes()) {
      if (node->IsRemoved() || backup.FindNode(node->id) != nullptr) continue;
      proto::NodeRecord record = MakeAwaitedNode(backup, node->id, node->record.name());
      // A disk that has missed the response to its first registration cannot show its admission.
      record.set_disk_id(node->record.disk_id());
      entries[MakeNodeKey(node->id)].value = record.SerializeAsString();
    }
    backup.cluster.record.set_forced_recovery_version(std::max(
        backup.cluster.record.forced_recovery_version(), marker.forced_recovery_version()));
  }
  proto::RevocationRecord& revocations = backup.revocations.record;
  MergeRevocations(context_.rpc.GetRevocations(), revocations);
  revocations.set_version(restore_version);
  entries[std::string(kRevocationKey)].value = revocations.SerializeAsString();
  const RestorePhase phase = GetRestorePhase(backup);
  AdoptRecoverySummaries(request, backup, backup_version, phase, entries);
  for (auto& [key, stored] : entries) {
    std::ignore =
        WriteEntry(key, 0, ConvertValue(key, std::move(stored.value), restore_version, phase));
    if (transactions.GetWaitingCount() >= kMaxWaitingWrites) co_await transactions.WaitForCommit();
  }
  while (!transactions.IsIdle()) co_await transactions.WaitForCommit();
  proto::ClusterRecord cluster =
      ConvertCluster(backup.cluster.record, restore_version, request.request_token());
  // A backup from during a verification knows no more of the disks than the one before it.
  if (phase != RestorePhase::kVerifying) cluster.set_backup_version(backup_version);
  if (marker.cluster_id() == cluster.cluster_id()) {
    *cluster.mutable_replaced_cluster_ids() = marker.replaced_cluster_ids();
  } else if (HasNeverHadVolumes(marker)) {
    cluster.add_replaced_cluster_ids(marker.cluster_id());
  }
  cluster.set_lease_duration_ns(std::max(cluster.lease_duration_ns(), marker.lease_duration_ns()));
  co_await WriteEntry(std::string(kClusterKey), marker_revision, cluster.SerializeAsString());
  co_return Status();
}

Task<> BackupService::WriteEntry(std::string key, Revision expected_revision, std::string value,
                                 std::vector<DeleteRange> deletions) {
  const Promise<> committed;
  MetadataChange change{.deletions = std::move(deletions),
                        .on_committed = [committed](uint64_t, Revision) { committed.Set(); }};
  const size_t value_bytes = value.size();
  change.writes.push_back({std::move(key), expected_revision, value_bytes,
                           [value = std::move(value)](uint64_t) { return value; }});
  context_.transactions.Submit(std::move(change));
  return committed.GetTask();
}

Task<> BackupService::EndLeadership() {
  co_await Sleep(context_.runtime.clock, 1ms);  // The response is sent first.
  context_.leadership.End({StatusCode::kNotLeader, "the restored metadata must be loaded"});
}

}  // namespace cleat
