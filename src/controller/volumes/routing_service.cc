#include "controller/volumes/routing_service.h"

#include <algorithm>

#include "controller/placement/chunk_rules.h"
#include "controller/placement/unusable_primaries.h"
#include "controller/snapshots/import_guard.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/open_writers.h"
#include "controller/volumes/volume_service.h"
#include "controller/volumes/witness_service.h"
#include "controller/volumes/writer_epochs.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/volume_limits.h"

namespace cleat {
namespace {

// Covers all nodes, because a chunk can move to any. Returns zero if none has reported its limit.
uint64_t FindMaxWriteBytes(const ClusterState& state) {
  uint64_t limit_bytes = UINT64_MAX;
  for (const NodeState* node : state.GetNodes()) {
    const uint64_t node_bytes = node->session.stats.max_write_bytes();
    if (node_bytes != 0 && !node->IsRemoved()) limit_bytes = std::min(limit_bytes, node_bytes);
  }
  return limit_bytes == UINT64_MAX ? 0 : limit_bytes;
}

// The routes of `relayed_indexes` also list the backups.
proto::VolumeRoutes BuildRoutes(const VolumeState& volume, std::span<const uint64_t> indexes,
                                const absl::btree_set<uint64_t>& relayed_indexes = {}) {
  proto::VolumeRoutes routes;
  routes.set_volume_id(volume.record.volume_id());
  routes.set_size_bytes(volume.record.size_bytes());
  routes.set_writer_epoch(volume.record.writer_epoch());
  const ChunkState& first_chunk = volume.chunks.front();
  routes.set_recovery_writer_epoch(first_chunk.record.initial_writer_epoch);
  routes.set_is_recovery_epoch_unknown(first_chunk.has_pending_write ||
                                       first_chunk.record.is_unverified);
  EncodeLimits(DecodeLimits(volume.record), routes);
  absl::flat_hash_map<NodeId, int> server_indexes;
  const auto add_server = [&](const NodeState& node) {
    const auto [entry, is_new] = server_indexes.try_emplace(node.id, routes.servers_size());
    if (is_new) {
      proto::ServerRoute& server = *routes.add_servers();
      server.set_address(node.record.address());
      server.set_shard_count(node.record.shard_count());
    }
    return entry->second;
  };
  const auto add_route = [&](const ChunkState& chunk) {
    proto::ChunkRoute& route = *routes.add_chunks();
    route.set_index(chunk.record.chunk.index);
    const bool uses_predecessor = GetPredecessorStatus(chunk) == GrantStatus::kHeld;  // L7
    route.set_epoch(chunk.record.epoch - (uses_predecessor ? 1 : 0));
    const NodeState* primary =
        uses_predecessor ? chunk.GetPredecessor() : GetRoutablePrimary(chunk);
    route.set_is_unavailable(primary == nullptr || !IsServing(chunk));
    route.set_needs_witness(chunk.witness_wait != nullptr);
    if (primary == nullptr) return;
    route.set_server_index(add_server(*primary));
    if (!relayed_indexes.contains(route.index())) return;
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      if (CanRelayRequests(chunk, index)) route.add_relay_indexes(add_server(*chunk.nodes[index]));
    }
  };
  if (indexes.empty()) std::ranges::for_each(volume.chunks, add_route);
  for (const uint64_t index : indexes) {
    if (index < volume.chunks.size()) add_route(volume.chunks[index]);
  }
  return routes;
}

// Returns the indexes of the chunks for which the client should use a relay.
absl::btree_set<uint64_t> HandleUnansweredChunks(LeaderContext& context, VolumeState& volume,
                                                 const proto::GetRoutesRequest& request,
                                                 const PeerIdentity& peer) {
  for (const uint64_t index : request.stalled_chunk_indexes()) {
    if (index >= volume.chunks.size()) continue;
    for (NodeState* node : volume.chunks[index].nodes) {
      if (node != nullptr) node->session.has_stalled_chunk = true;
    }
  }
  const absl::btree_set<uint64_t> congested_indexes(request.congested_chunk_indexes().begin(),
                                                    request.congested_chunk_indexes().end());
  absl::btree_set<uint64_t> relayed_indexes;
  for (const proto::ChunkEpoch& report : request.unanswered_chunks()) {
    if (report.index() >= volume.chunks.size()) continue;
    ChunkState& chunk = volume.chunks[report.index()];
    if (!chunk.IsStored() || chunk.record.epoch != report.epoch() || !IsServing(chunk)) continue;
    const bool is_conclusive = request.is_writer() && kWriters.Contains(peer.role) &&
                               !congested_indexes.contains(report.index());
    if (is_conclusive || ConfirmPrimaryFault(chunk)) MarkPrimaryUnusable(context, chunk);
    if (IsPrimaryStaying(chunk) || IsHandoverOverdue(chunk, context.Now()))
      relayed_indexes.insert(report.index());
  }
  return relayed_indexes;
}

Task<Status> StoreCompletedOpen(LeaderContext& context, proto::VolumeRecord record,
                                const proto::OpenVolumeRequest& request) {
  CLEAT_CO_ASSIGN_OR_RETURN(const bool has_changed, CompleteOpen(record, request.user().handle_id(),
                                                                 request.checked_writer_epoch()));
  if (!has_changed) co_return Status();
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* volume, FindWritableVolume(context, request.name()));
  const WriterEpoch recovery_epoch = volume->chunks.front().record.initial_writer_epoch;
  if (recovery_epoch < FindOpenWriter(record, request.user().handle_id())->writer_epoch()) {
    record.set_reported_recovery_writer_epoch(
        std::max(record.reported_recovery_writer_epoch(), recovery_epoch));
  }
  co_await context.writer.WriteVolume(std::move(record));
  co_return Status();
}

proto::VolumeRoutes BuildWriterRoutes(const ClusterState& state, const VolumeState& volume,
                                      const proto::OpenVolumeRequest& request,
                                      WriterEpoch writer_epoch) {
  proto::VolumeRoutes routes = BuildRoutes(volume, {});
  routes.set_writer_epoch(writer_epoch);
  routes.set_snapshot_id(volume.record.snapshot_id());
  routes.set_needs_size_check(request.obeys_size_check());
  routes.set_max_write_bytes(FindMaxWriteBytes(state));
  return routes;
}

// A repetition of an open that has taken the latest epoch also passes.
Status CheckOpenCondition(const proto::VolumeRecord& volume,
                          const proto::OpenVolumeRequest& request) {
  CLEAT_RETURN_IF_ERROR(CheckVolumeId(volume, request.volume_id()));
  if (!request.as_writer() || !request.has_expected_writer_epoch() ||
      request.expected_writer_epoch() == volume.writer_epoch() ||
      std::ranges::any_of(volume.open_writers(), [&](const proto::OpenWriter& writer) {
        return writer.handle_id() == request.user().handle_id() &&
               writer.writer_epoch() == volume.writer_epoch();
      })) {
    return {};
  }
  return {StatusCode::kFenced, "another writer has opened volume {} meanwhile", volume.name()};
}

// A writer may be the only witness of a forced recovery that a restored backup lacks.
bool AddReportedRecovery(const ClusterState& state, const VolumeState& volume,
                         const proto::ReportUseRequest& request, proto::VolumeRecord& record) {
  const WriterEpoch epoch = request.recovery_writer_epoch();
  if (!request.has_fenced() || epoch <= record.reported_recovery_writer_epoch() ||
      epoch >= state.cluster.record.restore_version() || volume.HasVerifiedChunk()) {
    return false;
  }
  record.set_reported_recovery_writer_epoch(epoch);
  return true;
}

}  // namespace

const NodeState* GetRoutablePrimary(const ChunkState& chunk) {
  return GetGrantStatus(chunk) == GrantStatus::kEnded ? nullptr : chunk.GetPrimary();
}

Task<Result<proto::VolumeRoutes>> OpenVolume(LeaderContext& context, RestoreVerifier& verifier,
                                             proto::OpenVolumeRequest request, PeerIdentity peer) {
  if (request.has_user() && !request.user().supports_snapshots()) {
    co_return Status(
        StatusCode::kUnsupportedVersion,
        "the controllers refuse a client of release 0.2.0; upgrade it to 0.3.0 or later");
  }
  std::optional<std::string> snapshot_name;
  if (const size_t separator = request.name().find('@'); separator != std::string::npos) {
    if (request.as_writer()) {
      co_return Status(StatusCode::kReadOnly, "a snapshot can only be opened read-only");
    }
    snapshot_name = request.name().substr(separator + 1);
    request.mutable_name()->resize(separator);
  }
  if (request.as_writer()) {
    if (!kWriters.Contains(peer.role)) {
      co_return Status(StatusCode::kPermissionDenied,
                       "a reader's credential cannot open a volume for writing");
    }
    co_await WaitUntilWritable(context, request.name());
  }
  if (request.is_size_check()) {
    // Another leader may have resized the volume.
    CLEAT_CO_RETURN_IF_ERROR(co_await context.leadership.CheckIsLatest());
    co_await WaitUntilWritable(context, request.name());
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* volume,
                            FindPermittedVolume(context.state, request.name(), peer));
  CLEAT_CO_RETURN_IF_ERROR(CheckOpenCondition(volume->record, request));
  if (volume->is_being_deleted) {
    co_return Status(StatusCode::kUnavailable, "volume {} is being deleted", request.name());
  }
  if (request.is_size_check() && volume->pending_resize_count > 0) {
    co_return Status(StatusCode::kUnavailable, "volume {} is being resized", request.name());
  }
  CLEAT_CO_RETURN_IF_ERROR(verifier.CheckSizeIsKnown(*volume));
  if (volume->GetId().value < context.state.cluster.record.restore_version()) {
    context.state.snapshot_changes.insert(volume->GetId());  // X12. An import may be unknown.
  }
  proto::Snapshot snapshot;
  if (snapshot_name) {
    CLEAT_CO_ASSIGN_OR_RETURN(snapshot, FindCompleteSnapshot(volume->record, *snapshot_name));
  } else {
    CLEAT_CO_RETURN_IF_ERROR(CheckImportAllowsOpen(volume->record, request));
  }
  if (request.has_user()) {
    context.volume_users.Record(volume->GetId(), request.user(), peer, context.Now());
  }
  if (!request.as_writer()) {
    proto::VolumeRoutes routes = BuildRoutes(*volume, {});
    if (snapshot_name) *routes.mutable_snapshot() = std::move(snapshot);
    if (request.is_size_check() && request.has_user() && kWriters.Contains(peer.role)) {
      CLEAT_CO_RETURN_IF_ERROR(co_await StoreCompletedOpen(context, volume->record, request));
    }
    co_return routes;
  }
  CLEAT_CO_RETURN_IF_ERROR(FindWritableVolume(context, request.name()));
  // The client may use the answer to any copy of its request.
  if (const auto* writer = FindOpenWriter(volume->record, request.user().handle_id())) {
    co_return BuildWriterRoutes(context.state, *volume, request, writer->writer_epoch());
  }
  const VolumeId id = volume->GetId();
  const WriterEpoch writer_epoch = volume->record.writer_epoch() + 1;
  proto::VolumeRecord record = volume->record;
  if (request.obeys_size_check()) AddCheckedWriterEpochs(record, writer_epoch);
  record.set_writer_epoch(writer_epoch);
  if (request.has_user()) {
    AddOpenWriter(record, request.user(), writer_epoch, peer, request.obeys_size_check());
  }
  co_await context.writer.WriteVolume(std::move(record));
  volume = context.state.FindVolume(id);
  if (volume == nullptr) co_return Status(StatusCode::kNotFound, "the volume was deleted");
  co_return BuildWriterRoutes(context.state, *volume, request, writer_epoch);
}

Status ReportUse(LeaderContext& context, proto::ReportUseRequest& request,
                 const PeerIdentity& peer) {
  if (const VolumeState* volume = context.state.FindVolumeByName(request.volume_name())) {
    request.set_volume_id(volume->GetId().value);
  }
  const VolumeId id{request.volume_id()};
  CLEAT_RETURN_IF_ERROR(CheckVolumeAccess(peer, id));
  CLEAT_RETURN_IF_ERROR(ValidateWitnessReports(request));
  if (request.writer_epoch() == 0)
    context.state.AddReportedRecoveryEpoch(id, request.recovery_writer_epoch());
  if (request.is_closed()) {
    context.volume_users.Remove(id, request.user().handle_id());
  } else {
    context.volume_users.Record(id, request.user(), peer, context.Now());
  }
  return {};
}

Task<Result<proto::ReportUseResponse>> StoreUse(LeaderContext& context,
                                                proto::ReportUseRequest request,
                                                PeerIdentity peer) {
  VolumeState* volume = nullptr;
  while ((volume = context.state.FindVolume({request.volume_id()})) != nullptr &&
         (volume->has_pending_write || volume->is_being_deleted)) {
    co_await context.transactions.WaitForCommit();
  }
  if (volume == nullptr) co_return proto::ReportUseResponse();
  if (request.writer_epoch() > volume->record.writer_epoch()) {
    co_return Status(StatusCode::kUnavailable,
                     "writer epoch {} is newer than the controller's metadata",
                     request.writer_epoch());
  }
  proto::VolumeRecord record = volume->record;
  const bool has_new_acknowledgments = AddFinalAcknowledgments(record, request);
  const bool has_new_recovery = AddReportedRecovery(context.state, *volume, request, record);
  if (!UpdateOpenWriters(record, request, peer) && !has_new_acknowledgments && !has_new_recovery) {
    co_return ExchangeWitnessReports(context.state, *volume, request);
  }
  CLEAT_CO_RETURN_IF_ERROR(context.CheckCanChangeMetadata());
  co_await context.writer.WriteVolume(std::move(record));
  co_return proto::ReportUseResponse();
}

Result<proto::VolumeRoutes> GetRoutes(LeaderContext& context, RestoreVerifier& verifier,
                                      const proto::GetRoutesRequest& request,
                                      const PeerIdentity& peer) {
  ClusterState& state = context.state;
  const VolumeId id{request.volume_id()};
  CLEAT_RETURN_IF_ERROR(CheckVolumeAccess(peer, id));
  const auto& revoked = state.revocations.record.credential_ids();
  if (request.has_client_credential_id() &&
      std::ranges::find(revoked, request.client_credential_id()) != revoked.end()) {
    return Status(StatusCode::kPermissionDenied, "credential {:016x} is revoked",
                  request.client_credential_id());
  }
  const auto& indexes = request.chunk_indexes();
  const uint64_t listed_count = std::max(indexes.size(), request.unanswered_chunks_size());
  if (listed_count > GetChunkCount(kMaxVolumeBytes)) {
    return Status(StatusCode::kTooLarge, "the request lists {} chunks", listed_count);
  }
  if (VolumeState* volume = state.FindVolume(id)) {
    if (request.snapshot_id() != 0 && IsSnapshotDeleted(volume->record, request.snapshot_id())) {
      return Status(StatusCode::kNotFound, "snapshot {} was deleted", request.snapshot_id());
    }
    // X12. The reader must not learn of added chunks before they have the guard.
    if (!request.is_writer() && request.snapshot_id() == 0 &&
        volume->record.needs_snapshot_markers() && FindImportGuard(volume->record.snapshots())) {
      return MakeUnfinishedImportError();
    }
    if (request.required_size_bytes() > volume->record.size_bytes()) {
      CLEAT_RETURN_IF_ERROR(verifier.CheckSizeIsKnown(*volume));
    }
    proto::VolumeRoutes routes =
        BuildRoutes(*volume, {indexes.data(), static_cast<size_t>(indexes.size())},
                    HandleUnansweredChunks(context, *volume, request, peer));
    if (request.needs_max_write_bytes()) routes.set_max_write_bytes(FindMaxWriteBytes(state));
    return routes;
  }
  // kNotFound ends the client's handle for good. An ID that this metadata never allocated was not
  // deleted: etcd has lost data, and a restore may follow.
  if (state.IsVolumeUnknown(id) || id.value >= state.cluster.record.next_volume_id()) {
    return Status(StatusCode::kUnavailable,
                  "the volume with ID {} is newer than the controller's metadata", id);
  }
  return Status(StatusCode::kNotFound, "the volume with ID {} does not exist", id);
}

}  // namespace cleat
