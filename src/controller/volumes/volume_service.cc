#include "controller/volumes/volume_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/parse.h"
#include "controller/metadata/cluster_history.h"
#include "controller/nodes/node_discovery.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/placement.h"
#include "controller/snapshots/import_guard.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/open_writers.h"
#include "controller/volumes/routing_service.h"
#include "controller/volumes/writer_epochs.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/volume_limits.h"

namespace cleat {

struct VolumeCreation {
  proto::CreateVolumeRequest request;
  std::optional<Result<VolumeId>> result;
};

namespace {

constexpr size_t kMaxCreationsPerTransaction = 64;
constexpr int kMaxDeletionTokens = 256;
constexpr int kMaxLimitTokens = 8;
constexpr size_t kMaxListedUsers = 8;
constexpr Duration kFirstProbeTimeout = 3s;  // See PeerProber.
constexpr Duration kChunkCreationTimeout = 30s;
constexpr Duration kSizeSaveTimeout = 5s;
constexpr Duration kPollInterval = 20ms;

Result<VolumeState*> FindVolume(ClusterState& state, std::string_view name) {
  CLEAT_RETURN_IF_ERROR(ValidateName("volume", name));
  if (state.cluster.record.is_partly_restored()) {
    return Status(StatusCode::kUnavailable, "a restore of the metadata has not finished");
  }
  // The client tries the other controllers: this one may be on the wrong etcd, or an emptied one.
  if (state.GetNodes().empty() && HasNeverHadVolumes(state.cluster.record)) {
    return Status(StatusCode::kUnavailable, "its metadata is empty: no chunkserver has joined it");
  }
  if (state.has_refused_foreign_node && HasNeverHadVolumes(state.cluster.record)) {
    return Status(StatusCode::kUnavailable,
                  "its metadata has no volumes, and chunkservers belong to another cluster");
  }
  VolumeState* volume = state.FindVolumeByName(name);
  if (volume == nullptr) return Status(StatusCode::kNotFound, "volume {} does not exist", name);
  if (volume->record.has_clone_source()) {
    return Status(StatusCode::kUnavailable, "volume {} is being cloned", name);
  }
  return volume;
}

Status ValidateSize(uint64_t size_bytes) {
  if (size_bytes >= kMinVolumeBytes && size_bytes <= kMaxVolumeBytes) return {};
  return {StatusCode::kInvalidArgument, "the size must be from {} to {}, not {}",
          FormatSize(kMinVolumeBytes), FormatSize(kMaxVolumeBytes), FormatSize(size_bytes)};
}

bool MayBeRestarting(const NodeState& node, Instant now) {
  constexpr Duration kRestartTimeout = 3s;
  return node.IsActive() && !node.is_up && now < node.liveness_changed_at + kRestartTimeout;
}

Status CheckCapacity(const LeaderContext& context, uint64_t chunk_count) {
  const ClusterState& state = context.state;
  absl::btree_map<uint32_t, uint64_t> free_slots_by_rack;
  bool has_full_node = false;
  int64_t max_count = 0;
  // Those of earlier requests that have no nodes yet.
  int64_t unplaced_count = 0;
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (volume->stored_chunk_count == volume->chunks.size()) continue;
    unplaced_count += std::ranges::count_if(volume->chunks, [](const ChunkState& chunk) {
      return chunk.plan.members[0] == nullptr && !chunk.record.is_unverified;
    });
  }
  for (const NodeState* node : state.GetNodes()) {
    const int64_t free_count = GetMaxReplicaCount(*node) - node->usage.replica_count;
    has_full_node |= node->is_up && (node->IsFull() || free_count <= 0);
    if (!AcceptsReplicas(*node)) continue;
    free_slots_by_rack[node->rack_index] += free_count;
    max_count = std::max(max_count, GetMaxReplicaCount(*node));
  }
  if (free_slots_by_rack.size() < kReplicaCount) {
    const bool should_retry = std::ranges::any_of(state.GetNodes(), [&](const NodeState* node) {
      return MayBeRestarting(*node, context.Now());
    });
    const StatusCode code = should_retry ? StatusCode::kUnavailable : StatusCode::kConflict;
    return {has_full_node ? StatusCode::kNoSpace : code,
            "a chunk needs chunkservers on {} racks, but only {} racks have one that is up, is not "
            "draining and has space",
            kReplicaCount, free_slots_by_rack.size()};
  }
  const uint64_t total_count = chunk_count + unplaced_count;
  uint64_t usable_slots = 0;
  for (const auto& [rack, slots] : free_slots_by_rack) usable_slots += std::min(slots, total_count);
  if (usable_slots >= kReplicaCount * total_count) return {};
  return {StatusCode::kNoSpace, "{} more chunks would exceed the limit of {} replicas per node{}",
          chunk_count, max_count,
          std::cmp_less(max_count, kMaxReplicasPerNode) ? ", which follows from log_size" : ""};
}

// Otherwise the first nodes to reach a new leader would get every chunk.
Task<> WaitForNodes(LeaderContext& context) {
  co_await WaitForNodeDiscovery(context);
  const auto is_unprobed = [](const NodeState* node) {
    return AcceptsReplicas(*node) && !node->session.is_reachable.has_value();
  };
  const Instant deadline = context.Now() + kFirstProbeTimeout;
  while (context.Now() < deadline && std::ranges::any_of(context.state.GetNodes(), is_unprobed)) {
    co_await Sleep(context.runtime.clock, kPollInterval);
  }
}

// No writer can open a volume while one of its chunks lacks a quorum.
Status CheckReachableRacks(const ClusterState& state) {
  absl::btree_set<uint32_t> racks;
  for (const NodeState* node : state.GetNodes()) {
    if (AcceptsReplicas(*node) && !node->IsUnreachable()) racks.insert(node->rack_index);
  }
  if (racks.size() >= kQuorumSize) return {};
  return {StatusCode::kConflict,
          "a new chunk needs reachable nodes with free space on {} racks, and there are {}; see "
          "`cleat status`",
          kQuorumSize, racks.size()};
}

proto::VolumeSummary Summarize(const VolumeState& volume) {
  proto::VolumeSummary summary;
  summary.set_volume_id(volume.record.volume_id());
  summary.set_name(volume.record.name());
  summary.set_size_bytes(volume.record.size_bytes());
  summary.set_writer_epoch(volume.record.writer_epoch());
  summary.set_chunk_count(volume.chunks.size());
  EncodeLimits(DecodeLimits(volume.record), summary);
  return summary;
}

Task<Result<proto::VolumeSummary>> WaitForChunks(LeaderContext& context, VolumeId id) {
  const Instant deadline = context.Now() + kChunkCreationTimeout;
  for (;;) {
    const VolumeState* volume = context.state.FindVolume(id);
    if (volume == nullptr) co_return Status(StatusCode::kNotFound, "the volume was deleted");
    if (volume->stored_chunk_count == volume->chunks.size()) co_return Summarize(*volume);
    if (context.Now() >= deadline) {
      co_return Status(StatusCode::kTimeout, "{} of {} chunks are placed; the others will follow",
                       volume->stored_chunk_count, volume->chunks.size());
    }
    co_await Sleep(context.runtime.clock, context.state.HasCreations() ? kPollInterval : 2ms);
  }
}

Status CheckCanResize(LeaderContext& context, RestoreVerifier& verifier, const VolumeState& volume,
                      uint64_t size_bytes) {
  if (size_bytes < volume.record.size_bytes()) {
    return {StatusCode::kInvalidArgument, "volume {} has {} and can only grow, not shrink to {}",
            volume.record.name(), FormatSize(volume.record.size_bytes()), FormatSize(size_bytes)};
  }
  if (const uint64_t count = GetChunkCount(size_bytes) - volume.chunks.size()) {
    CLEAT_RETURN_IF_ERROR(verifier.CheckCanAddChunks(volume));
    CLEAT_RETURN_IF_ERROR(CheckCapacity(context, count));
    CLEAT_RETURN_IF_ERROR(CheckReachableRacks(context.state));
  }
  return verifier.CheckSizeIsKnown(volume);
}

// Nothing shows whether the open of an earlier release's client has failed or is still fencing.
Status CheckWriterSurvives(const LeaderContext& context, const VolumeState& volume,
                           const proto::VolumeRecord& resized,
                           std::optional<WriterEpoch> fenced_epoch) {
  if (!fenced_epoch || *fenced_epoch == 0 || *fenced_epoch >= GetWriterEpochOfNewChunks(resized) ||
      GetChunkCount(resized.size_bytes()) == volume.chunks.size() ||
      resized.open_writers().empty() ||
      (context.volume_users.CountUsers(volume.GetId(), context.Now()) == 0 &&
       context.Now() >= context.elected_at + VolumeUsers::kDiscoveryDelay)) {
    return {};
  }
  return {StatusCode::kConflict,
          "new chunks would fence the writer of volume {}, because a later open through an earlier "
          "release has not finished; reopen the writer, and repeat the resize",
          resized.name()};
}

// No client may use a new size that a restore could undo. A restored volume is opened only after
// two members of its last chunk have reported, so two of them must have saved the size.
Task<Status> SaveSizeOnNodes(LeaderContext& context, SummaryPublisher& summaries,
                             VolumeState& announced_volume, uint64_t size_bytes) {
  const VolumeId id = announced_volume.GetId();
  announced_volume.announced_size_bytes =
      std::max(announced_volume.announced_size_bytes, size_bytes);
  context.state.NoteSummaryChange(SummaryChange::kUrgent);
  const uint64_t sequence = summaries.Publish(context.Now());
  for (NodeState* node : announced_volume.chunks.back().nodes) {
    if (node != nullptr && node->is_up) context.state.RequestHeartbeat(*node);
  }
  const auto has_saved = [&](const NodeState* node) {
    return node != nullptr && summaries.HasSaved(*node, sequence);
  };
  for (const Instant deadline = context.Now() + kSizeSaveTimeout;;) {
    VolumeState* volume = context.state.FindVolume(id);
    if (volume == nullptr) co_return Status(StatusCode::kNotFound, "the volume was deleted");
    const ChunkState& chunk = volume->chunks.back();
    if (!chunk.record.is_unverified &&
        std::ranges::count_if(std::span(chunk.nodes).first(kReplicaCount), has_saved) >=
            static_cast<ptrdiff_t>(kQuorumSize)) {
      co_return Status();
    }
    if (context.Now() >= deadline) {
      co_return Status(StatusCode::kTimeout,
                       "two nodes of chunk {} of volume {} must save the new size, and have not; "
                       "see `cleat status`",
                       chunk.record.chunk.index, volume->record.name());
    }
    co_await Sleep(context.runtime.clock, 2ms);
  }
}

// Sets the results of the first waiting creations. They share a transaction, since each changes the
// cluster's record. The caller holds its `write_lock`.
Task<> StoreWaitingVolumes(LeaderContext& context) {
  proto::ClusterRecord cluster = context.state.cluster.record;
  std::vector<proto::VolumeRecord> volumes;
  uint64_t chunk_count = 0;
  for (auto& queue = context.waiting_creations;
       !queue.empty() && volumes.size() < kMaxCreationsPerTransaction; queue.pop_front()) {
    auto& [request, result] = *queue.front();
    if (std::ranges::count(volumes, request.name(), &proto::VolumeRecord::name) > 0) break;
    const uint64_t new_chunk_count = chunk_count + GetChunkCount(request.size_bytes());
    if (const Status status = context.CheckCanChangeMetadata(); !status.ok()) {
      result = status;
    } else if (auto earlier =
                   FindEarlierCreation(context.state, request.name(), request.request_token())) {
      result = std::move(earlier);
    } else if (const Status capacity = CheckCapacity(context, new_chunk_count); !capacity.ok()) {
      if (!volumes.empty()) break;  // The error would count their chunks too.
      result = capacity;
    } else {
      const VolumeId id{cluster.next_volume_id()};
      cluster.set_next_volume_id(id.value + 1);
      volumes.push_back(MakeVolumeRecord(id, request));
      chunk_count = new_chunk_count;
      result = id;
    }
  }
  if (volumes.empty()) co_return;
  co_await context.writer.CreateVolumes(std::move(cluster), volumes);
  for (const proto::VolumeRecord& volume : volumes) {
    context.state.FindVolume({volume.volume_id()})->is_created_in_term = true;
    spdlog::info("created volume {} with ID {}", volume.name(), volume.volume_id());
  }
}

Task<Result<VolumeId>> StoreNewVolume(LeaderContext& context, proto::CreateVolumeRequest request) {
  const auto creation = std::make_shared<VolumeCreation>(std::move(request));
  context.waiting_creations.push_back(creation);
  // An earlier holder may have set the result, and releases the lock only after its commit.
  const Semaphore::Permit lock = co_await context.state.cluster.write_lock.Acquire();
  while (!creation->result) co_await StoreWaitingVolumes(context);
  co_return *creation->result;
}

Status CheckLatestWriter(const VolumeState& volume, WriterEpoch writer_epoch) {
  const std::string& name = volume.record.name();
  if (volume.record.writer_epoch() != writer_epoch) {
    return {StatusCode::kFenced, "another writer has opened volume {}", name};
  }
  if (volume.has_pending_write) return {StatusCode::kUnavailable, "volume {} is changing", name};
  return {};
}

Status CheckNotInUse(const LeaderContext& context, const VolumeState& volume) {
  if (!volume.record.snapshots().empty()) {
    return {StatusCode::kConflict, "volume {} has {} snapshots; delete them, or pass --force",
            volume.record.name(), volume.record.snapshots_size()};
  }
  if (const size_t user_count = context.volume_users.CountUsers(volume.GetId(), context.Now());
      user_count > 0) {
    const auto users = context.volume_users.List(volume.GetId(), context.Now(), kMaxListedUsers);
    return {StatusCode::kConflict,
            "volume {} is in use by {} open handles: {}. Close them, wait up to {} s for a reader "
            "that has died, or pass --force",
            volume.record.name(),
            user_count,
            absl::StrJoin(users, "; "),
            VolumeUsers::kExpiry / 1s};
  }
  if (!context.KnowsAllUsers(volume)) {
    return {StatusCode::kUnavailable,
            "the new leader does not yet know whether volume {} is in use", volume.record.name()};
  }
  if (const proto::OpenWriter* writer = FindLastWriter(volume.record)) {
    return {StatusCode::kConflict,
            "volume {} may be in use by {}, which has not closed it. It may be paused or cut off; "
            "if it has ended, pass --force",
            volume.record.name(), writer->description()};
  }
  return {};
}

void DescribeChunk(const ChunkState& chunk, proto::ChunkInfo& info) {
  info.set_index(chunk.record.chunk.index);
  info.set_epoch(chunk.record.epoch);
  info.set_healthy(ComputeHealth(chunk) == ChunkHealth::kHealthy);
  info.set_allocated_bytes(chunk.allocated_bytes);
  if (const NodeState* primary = GetRoutablePrimary(chunk))
    info.set_primary(primary->record.name());
  for (uint8_t index = 0; index < kReplicaSlotCount; ++index) {
    if (chunk.nodes[index] == nullptr) continue;
    const std::string& name = chunk.nodes[index]->record.name();
    *(index == kLearnerIndex ? info.add_learners() : info.add_replicas()) = name;
    if (IsReplicaInSync(chunk, index)) info.add_in_sync(name);
  }
}

}  // namespace

proto::VolumeRecord MakeVolumeRecord(VolumeId id, const proto::CreateVolumeRequest& request) {
  proto::VolumeRecord volume;
  volume.set_volume_id(id.value);
  volume.set_name(request.name());
  volume.set_size_bytes(request.size_bytes());
  volume.set_creation_token(request.request_token());
  volume.set_is_import_target(request.is_import_target());
  volume.set_has_all_acknowledgments(true);
  EncodeLimits(DecodeLimits(request), volume);
  return volume;
}

std::optional<Result<VolumeId>> FindEarlierCreation(ClusterState& state, std::string_view name,
                                                    uint64_t token) {
  const auto& deleted_tokens = state.cluster.record.deleted_creation_tokens();
  if (token != 0 && std::ranges::find(deleted_tokens, token) != deleted_tokens.end()) {
    return Status(StatusCode::kNotFound, "volume {} was created, and has since been deleted", name);
  }
  const VolumeState* existing = state.FindVolumeByName(name);
  if (existing == nullptr) return std::nullopt;
  if (token != 0 && existing->record.creation_token() == token) return existing->GetId();
  if (existing->record.has_clone_source()) {
    return Status(StatusCode::kUnavailable, "volume {} is being cloned", name);
  }
  return Status(StatusCode::kAlreadyExists, "volume {} already exists", name);
}

void AddRecentToken(google::protobuf::RepeatedField<uint64_t>& tokens, uint64_t token,
                    int max_count) {
  if (token != 0) tokens.Add(token);
  if (tokens.size() > max_count) tokens.erase(tokens.begin());
}

Status CheckVolumeId(const proto::VolumeRecord& volume, uint64_t expected_id) {
  if (expected_id == 0 || expected_id == volume.volume_id()) return {};
  return {StatusCode::kNotFound, "volume {} with ID {} was deleted, and its name has been reused",
          volume.name(), expected_id};
}

Result<VolumeState*> FindPermittedVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer) {
  CLEAT_ASSIGN_OR_RETURN(VolumeState* const volume, FindVolume(state, name));
  CLEAT_RETURN_IF_ERROR(CheckVolumeAccess(peer, volume->GetId()));
  return volume;
}

Result<VolumeState*> FindWritableVolume(LeaderContext& context, std::string_view name) {
  CLEAT_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  CLEAT_ASSIGN_OR_RETURN(VolumeState* const volume, FindVolume(context.state, name));
  if (volume->has_pending_write || volume->is_being_deleted) {
    return Status(StatusCode::kUnavailable, "another request is changing volume {}", name);
  }
  return volume;
}

Task<> WaitUntilWritable(LeaderContext& context, std::string name) {
  for (;;) {
    const VolumeState* volume = context.state.FindVolumeByName(name);
    if (volume == nullptr || !(volume->has_pending_write || volume->is_being_deleted)) co_return;
    co_await context.transactions.WaitForCommit();
  }
}

Task<Result<proto::VolumeSummary>> CreateVolume(LeaderContext& context,
                                                proto::CreateVolumeRequest request) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", request.name()));
  CLEAT_CO_RETURN_IF_ERROR(ValidateSize(request.size_bytes()));
  CLEAT_CO_RETURN_IF_ERROR(DecodeLimits(request).Validate());
  co_await WaitForNodes(context);
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeId id, co_await StoreNewVolume(context, request));
  co_return co_await WaitForChunks(context, id);
}

Task<Result<proto::VolumeSummary>> ResizeVolume(LeaderContext& context, RestoreVerifier& verifier,
                                                SummaryPublisher& summaries,
                                                proto::ResizeVolumeRequest request) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateSize(request.size_bytes()));
  co_await WaitForNodes(context);
  std::vector<VolumeId> counted_volumes;
  absl::Cleanup end_resize = [&] {
    for (const VolumeId id : counted_volumes) {
      VolumeState* volume = context.state.FindVolume(id);
      if (volume == nullptr || --volume->pending_resize_count > 0) continue;
      if (std::exchange(volume->announced_size_bytes, 0) > volume->record.size_bytes()) {
        context.state.NoteSummaryChange(SummaryChange::kUrgent);
      }
    }
  };
  std::optional<WriterEpoch> fenced_epoch;
  // The last chunk whose members have saved the size. The volume may change meanwhile.
  for (ChunkId saved_chunk;;) {
    co_await WaitUntilWritable(context, request.name());
    CLEAT_CO_ASSIGN_OR_RETURN(VolumeState* const volume,
                              FindWritableVolume(context, request.name()));
    CLEAT_CO_RETURN_IF_ERROR(CheckVolumeId(volume->record, request.volume_id()));
    CLEAT_CO_RETURN_IF_ERROR(CheckImportClaim(volume->record, request.import_claim()));
    CLEAT_CO_RETURN_IF_ERROR(CheckCanResize(context, verifier, *volume, request.size_bytes()));
    const ChunkId last_chunk = volume->chunks.back().record.chunk;
    if (request.size_bytes() > volume->record.size_bytes()) {
      if (std::exchange(saved_chunk, last_chunk) != last_chunk) {
        ++volume->pending_resize_count;
        counted_volumes.push_back(last_chunk.volume);
        CLEAT_CO_RETURN_IF_ERROR(
            co_await SaveSizeOnNodes(context, summaries, *volume, request.size_bytes()));
        CLEAT_CO_ASSIGN_OR_RETURN(fenced_epoch, co_await QueryWriterEpoch(context, last_chunk));
        continue;
      }
      proto::VolumeRecord record = volume->record;
      SetVolumeSize(record, request.size_bytes(), fenced_epoch);
      CLEAT_CO_RETURN_IF_ERROR(CheckWriterSurvives(context, *volume, record, fenced_epoch));
      co_await context.writer.WriteVolume(std::move(record));
    }
    std::move(end_resize).Invoke();
    co_return co_await WaitForChunks(context, last_chunk.volume);
  }
}

Task<Result<proto::VolumeSummary>> LimitVolume(LeaderContext& context,
                                               proto::LimitVolumeRequest request) {
  CLEAT_CO_RETURN_IF_ERROR(DecodeLimits(request).Validate());
  co_await WaitUntilWritable(context, request.name());
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* volume, FindWritableVolume(context, request.name()));
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeId(volume->record, request.volume_id()));
  const uint64_t token = request.ticket().command_token();
  if (std::ranges::count(volume->record.limit_tokens(), token) > 0) co_return Summarize(*volume);
  proto::VolumeRecord record = volume->record;
  AddRecentToken(*record.mutable_limit_tokens(), token, kMaxLimitTokens);
  if (request.has_iops_limit()) record.set_iops_limit(request.iops_limit());
  if (request.has_bandwidth_limit()) record.set_bandwidth_limit(request.bandwidth_limit());
  record.set_has_changed_limits(true);
  proto::VolumeSummary summary = Summarize(*volume);
  EncodeLimits(DecodeLimits(record), summary);
  co_await context.writer.WriteVolume(std::move(record));
  co_return summary;
}

Task<Status> CheckNoUnlistedWriter(LeaderContext& context, std::string name, std::string remedy) {
  const VolumeState* volume = context.state.FindVolumeByName(name);
  const uint64_t restore_version = context.state.cluster.record.restore_version();
  if (volume == nullptr || !volume->record.has_backup_writer_epoch() ||
      volume->record.closed_writer_epoch() > restore_version) {
    co_return Status();
  }
  // Release 0.3.0 has stored no closed_writer_epoch.
  const WriterEpoch known_epoch =
      std::max(volume->record.closed_writer_epoch(), volume->record.backup_writer_epoch());
  const Result<WriterEpoch> fenced_epoch = co_await QueryWriterEpoch(context, {volume->GetId(), 0});
  if (fenced_epoch.ok() && *fenced_epoch <= known_epoch) co_return Status();
  co_return Status(StatusCode::kConflict,
                   "volume {} may be in use by a writer that the restored metadata lacks. It may "
                   "be paused or cut off; if it has ended, {}",
                   name, remedy);
}

Task<Result<Empty>> DeleteVolume(LeaderContext& context, proto::DeleteVolumeRequest request) {
  ClusterState& state = context.state;
  Status unlisted_writer_status;
  if (!request.force()) {
    unlisted_writer_status =
        co_await CheckNoUnlistedWriter(context, request.name(), "pass --force");
  }
  const Semaphore::Permit lock = co_await state.cluster.write_lock.Acquire();
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  proto::ClusterRecord cluster = state.cluster.record;
  auto& tokens = *cluster.mutable_deletion_tokens();
  if (std::ranges::find(tokens, request.request_token()) != tokens.end()) co_return Empty{};
  CLEAT_CO_ASSIGN_OR_RETURN(VolumeState* const volume, FindVolume(state, request.name()));
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeId(volume->record, request.volume_id()));
  if (request.has_writer_epoch()) {
    CLEAT_CO_RETURN_IF_ERROR(CheckLatestWriter(*volume, request.writer_epoch()));
  }
  if (!request.force()) CLEAT_CO_RETURN_IF_ERROR(CheckNotInUse(context, *volume));
  CLEAT_CO_RETURN_IF_ERROR(unlisted_writer_status);
  volume->is_being_deleted = true;
  while (volume->has_pending_write || volume->pending_chunk_write_count > 0) {
    co_await context.transactions.WaitForCommit();
  }
  AddRecentToken(tokens, request.request_token(), kMaxDeletionTokens);
  AddRecentToken(*cluster.mutable_deleted_creation_tokens(), volume->record.creation_token(),
                 kMaxDeletionTokens);
  co_await context.writer.DeleteVolume(std::move(cluster), volume->GetId());
  spdlog::info("deleted volume {}", request.name());
  co_return Empty{};
}

proto::VolumeList ListVolumes(const ClusterState& state) {
  proto::VolumeList list;
  for (const auto& [name, volume] : state.GetVolumesByName()) {
    if (volume->record.has_clone_source()) {
      list.add_pending_names(volume->record.name());
    } else {
      *list.add_volumes() = Summarize(*volume);
    }
  }
  return list;
}

Result<proto::VolumeInfo> DescribeVolume(ClusterState& state, std::string_view name,
                                         const PeerIdentity& peer) {
  CLEAT_ASSIGN_OR_RETURN(const VolumeState* volume, FindPermittedVolume(state, name, peer));
  proto::VolumeInfo info;
  *info.mutable_volume() = Summarize(*volume);
  for (const ChunkState& chunk : volume->chunks) {
    DescribeChunk(chunk, *info.add_chunks());
    if (chunk.allocated_bytes == 0 && chunk.phase != proto::PrimaryReport::SERVING) {
      info.set_may_lack_allocated_bytes(true);
    }
  }
  return info;
}

}  // namespace cleat
