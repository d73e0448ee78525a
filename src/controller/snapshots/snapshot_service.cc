#include "controller/snapshots/snapshot_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "controller/nodes/node_discovery.h"
#include "controller/snapshots/import_guard.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/open_writers.h"
#include "controller/volumes/volume_service.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

// Shorter than a client's attempt, so that no snapshot begins after its requester has given up.
constexpr Duration kSnapshotStartTimeout = 1500ms;
constexpr Duration kSnapshotPollInterval = 2ms;
constexpr int kMaxDeletedIdentities = 32;

Status MakeVolumeDeletedError() { return {StatusCode::kNotFound, "the volume was deleted"}; }

Status MakeNotCreatedError(const proto::CreateSnapshotRequest& request,
                           const SnapshotMarker& marker) {
  return {StatusCode::kCancelled, "snapshot {}@{} was not created: {}", request.volume_name(),
          request.name(), marker.DescribeDelay()};
}

uint64_t FindMinReserveBytes(const VolumeState& volume) {
  uint64_t min_bytes = UINT64_MAX;
  for (const ChunkState& chunk : volume.chunks) {
    for (const NodeState* node : std::span(chunk.nodes).first(kReplicaCount)) {
      if (node == nullptr || !node->is_up) continue;
      min_bytes = std::min(min_bytes, node->session.stats.low_space_bytes());
    }
  }
  return min_bytes == UINT64_MAX ? 0 : min_bytes;
}

// Returns the ID that an earlier attempt has stored, or zero if the request may add its snapshot
// once none is pending. Checks the claim first: two imports of one stream share its identity.
Result<SnapshotId> FindEarlierAttempt(const VolumeState& volume,
                                      const proto::CreateSnapshotRequest& request) {
  const proto::Snapshot* existing = FindSnapshot(volume.record, request.name());
  const bool is_own = existing != nullptr && existing->identity() == request.identity();
  if (!is_own || request.has_import_claim()) {
    CLEAT_RETURN_IF_ERROR(CheckImportAllowsSnapshot(volume.record, request));
  }
  if (is_own) return existing->snapshot_id();
  if (existing != nullptr && !IsPending(*existing)) {
    return Status(StatusCode::kAlreadyExists, "snapshot {}@{} already exists",
                  request.volume_name(), request.name());
  }
  // An import may add a deleted snapshot again, with the same contents.
  if (request.imported_size_bytes() == 0 &&
      std::ranges::count(volume.record.deleted_snapshot_identities(), request.identity()) > 0) {
    return Status(StatusCode::kNotFound, "snapshot {}@{} was created, and has since been deleted",
                  request.volume_name(), request.name());
  }
  return 0;
}

Status CheckCanAddSnapshot(const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  if (record.snapshots_size() >= kMaxSnapshotsPerVolume) {
    return {StatusCode::kTooLarge,
            "volume {} has {} snapshots, which is the limit; delete one first", record.name(),
            record.snapshots_size()};
  }
  if (record.snapshot_id() >= kMaxSnapshotId) {
    return {StatusCode::kTooLarge, "volume {} has used all snapshot IDs", record.name()};
  }
  for (const ChunkState& chunk : volume.chunks) {
    for (const NodeState* node : std::span(chunk.nodes).first(kReplicaCount)) {
      if (node == nullptr) continue;
      if (node->session.stats.is_state_at_limit()) {
        return {StatusCode::kNoSpace,
                "the log of node {}, which holds chunk {}, has no room for the state of more "
                "snapshots; delete snapshots or clones, or use a larger log_size",
                node->record.name(), chunk.record.chunk.index};
      }
      if (!node->is_up || !node->IsFull()) continue;
      return {StatusCode::kNoSpace, "node {}, which holds chunk {}, is low on space",
              node->record.name(), chunk.record.chunk.index};
    }
  }
  return {};
}

}  // namespace

void SnapshotService::ResumeMarkers() {
  for (const VolumeId id : std::exchange(context_.state.snapshot_changes, {})) {
    GetMarker(id).HandleRecordChange();
  }
}

Task<Result<proto::Snapshot>> SnapshotService::CreateSnapshot(proto::CreateSnapshotRequest request,
                                                              PeerIdentity peer) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("snapshot", request.name()));
  if (request.identity() == 0) co_return Status(StatusCode::kInvalidArgument, "identity is zero");
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* volume,
                            FindPermittedVolume(context_.state, request.volume_name(), peer));
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeId(volume->record, request.volume_id()));
  const VolumeId volume_id = volume->GetId();
  if (request.name() == kImportSnapshotName && request.has_import_claim() &&
      FindImportGuard(volume->record.snapshots()) == nullptr &&
      FindLastWriter(volume->record) == nullptr) {
    CLEAT_CO_RETURN_IF_ERROR(co_await CheckNoUnlistedWriter(
        context_, request.volume_name(), "open and close the volume as a writer"));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const SnapshotId id, co_await StoreSnapshot(volume_id, request));
  const Instant deadline = context_.Now() + kSnapshotTimeout;
  while ((volume = context_.state.FindVolume(volume_id)) != nullptr) {
    const proto::Snapshot* snapshot = FindSnapshot(volume->record, request.name());
    if (snapshot == nullptr || snapshot->snapshot_id() != id) {
      co_return MakeNotCreatedError(request, GetMarker(volume_id));
    }
    if (IsPending(*snapshot)) {
      co_await context_.transactions.WaitForCommit();
      continue;
    }
    const SnapshotMarker& marker = GetMarker(volume_id);
    if (marker.IsDescribed(id)) co_return *snapshot;
    if (context_.Now() >= deadline) {
      co_return Status(StatusCode::kUnavailable, "{}", marker.DescribeDelay());
    }
    co_await Sleep(context_.runtime.clock, kSnapshotPollInterval);
  }
  co_return MakeVolumeDeletedError();
}

Task<Result<proto::SnapshotList>> SnapshotService::ListSnapshots(
    proto::ListSnapshotsRequest request, PeerIdentity peer) {
  CLEAT_CO_RETURN_IF_ERROR(FindPermittedVolume(context_.state, request.volume_name(), peer));
  const Status survey = co_await WaitForRestoredSnapshots(request.volume_name());
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* volume,
                            FindPermittedVolume(context_.state, request.volume_name(), peer));
  // An import that reverts its writes needs `reserve_bytes`.
  if (FindImportGuard(volume->record.snapshots()) != nullptr)
    CLEAT_CO_RETURN_IF_ERROR(CheckNodesAreDiscovered(context_));
  proto::SnapshotList list;
  list.set_volume_id(volume->GetId().value);
  list.set_is_incomplete(!survey.ok());
  list.set_writer_epoch(volume->record.writer_epoch());
  list.set_reserve_bytes(FindMinReserveBytes(*volume));
  list.set_is_awaiting_import(IsAwaitingImport(volume->record));
  for (const proto::Snapshot& snapshot : volume->record.snapshots()) {
    *(IsPending(snapshot) ? list.add_pending_snapshots() : list.add_snapshots()) = snapshot;
  }
  for (auto [entry, end] = starting_snapshots_.equal_range(volume->GetId()); entry != end;
       ++entry) {
    *list.add_pending_snapshots() = entry->second;
  }
  co_return list;
}

Task<Result<Empty>> SnapshotService::DeleteVolume(proto::DeleteVolumeRequest request) {
  const VolumeState* volume = context_.state.FindVolumeByName(request.name());
  if (!request.force() && !context_.is_frozen && volume != nullptr &&
      !context_.state.IsRevived(*volume)) {
    CLEAT_CO_RETURN_IF_ERROR(co_await WaitForRestoredSnapshots(request.name()));
  }
  co_return co_await cleat::DeleteVolume(context_, std::move(request));
}

Task<Status> SnapshotService::WaitForRestoredSnapshots(std::string volume_name) {
  for (const Instant deadline = context_.Now() + kSnapshotStartTimeout;
       context_.Now() < deadline;) {
    const VolumeState* volume = context_.state.FindVolumeByName(volume_name);
    if (volume == nullptr ||
        volume->GetId().value >= context_.state.cluster.record.restore_version() ||
        GetMarker(volume->GetId()).HasSurveyedChunks()) {
      co_return Status();
    }
    co_await Sleep(context_.runtime.clock, kSnapshotPollInterval);
  }
  co_return Status(StatusCode::kUnavailable,
                   "restored volume {} may have snapshots, and not all its chunks have answered; "
                   "see `cleat status`, or pass --force",
                   volume_name);
}

Task<Result<Empty>> SnapshotService::DeleteSnapshot(proto::DeleteSnapshotRequest request,
                                                    PeerIdentity peer) {
  const VolumeId id{request.volume_id()};
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeAccess(peer, id));
  const VolumeState* volume = nullptr;
  while ((volume = context_.state.FindVolume(id)) != nullptr &&
         (volume->has_pending_write || volume->is_being_deleted)) {
    co_await context_.transactions.WaitForCommit();
  }
  CLEAT_CO_RETURN_IF_ERROR(context_.CheckCanChangeMetadata());
  if (volume == nullptr) co_return MakeVolumeDeletedError();
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<SnapshotId> ids,
                            SelectDeletedSnapshots(volume->record, request));
  if (ids.empty()) co_return Empty{};
  proto::VolumeRecord record = volume->record;
  for (const proto::Snapshot& snapshot : volume->record.snapshots()) {
    if (std::ranges::count(ids, snapshot.snapshot_id()) == 0) continue;
    spdlog::info("deleting snapshot {} of volume {}", snapshot.snapshot_id(), record.name());
    RemoveSnapshots(record, {snapshot.snapshot_id(), snapshot.snapshot_id()});
    AddRecentToken(*record.mutable_deleted_snapshot_identities(), snapshot.identity(),
                   kMaxDeletedIdentities);
  }
  co_await context_.writer.WriteVolume(std::move(record));
  ResumeMarkers();
  co_return Empty{};
}

bool SnapshotService::HasCreationTimedOut(const VolumeState& volume, uint64_t identity) {
  const SnapshotMarker& marker = GetMarker(volume.GetId());
  Waiters& waiters = waiters_[volume.GetId()];
  const auto waiter = waiters.start_times.find(identity);
  const bool is_late = waiter != waiters.start_times.end() &&
                       context_.Now() >= waiter->second + kSnapshotTimeout / 4;
  if (marker.HasTimedOut(identity) || (is_late && marker.HasTimedOut(waiters.pending_identity))) {
    return true;
  }
  if (GetPendingSnapshotId(volume.record) != 0) {
    const uint64_t pending_identity = volume.record.snapshots().rbegin()->identity();
    if (waiters.pending_identity != pending_identity) waiters = {pending_identity};
    waiters.start_times.try_emplace(identity, context_.Now());
  }
  return false;
}

SnapshotMarker& SnapshotService::GetMarker(VolumeId id) {
  if (!markers_.contains(id)) {
    const auto is_deleted = [this](const auto& entry) {
      return context_.state.FindVolume(entry.first) == nullptr;
    };
    std::erase_if(markers_, is_deleted);
    std::erase_if(waiters_, is_deleted);
  }
  return markers_.try_emplace(id, context_, verifier_, id).first->second;
}

Task<Result<SnapshotId>> SnapshotService::StoreSnapshot(
    VolumeId volume_id, const proto::CreateSnapshotRequest& request) {
  const auto entry = starting_snapshots_.emplace(volume_id, proto::Snapshot());
  entry->second.set_name(request.name());
  entry->second.set_identity(request.identity());
  const absl::Cleanup remove_entry = [&] { starting_snapshots_.erase(entry); };
  const VolumeState* volume = nullptr;
  for (const Instant deadline = context_.Now() + kSnapshotStartTimeout;;) {
    CLEAT_CO_RETURN_IF_ERROR(context_.CheckCanChangeMetadata());
    volume = context_.state.FindVolume(volume_id);
    if (volume == nullptr || volume->is_being_deleted) co_return MakeVolumeDeletedError();
    const SnapshotMarker& marker = GetMarker(volume_id);
    CLEAT_CO_ASSIGN_OR_RETURN(const SnapshotId earlier_id, FindEarlierAttempt(*volume, request));
    if (earlier_id != 0) co_return earlier_id;
    if (HasCreationTimedOut(*volume, request.identity())) {
      co_return MakeNotCreatedError(request, marker);
    }
    if (marker.HasSurveyedChunks() && !volume->has_pending_write &&
        GetPendingSnapshotId(volume->record) == 0)
      break;
    if (context_.Now() >= deadline) {
      CLEAT_CO_RETURN_IF_ERROR(verifier_.CheckSizeIsKnown(*volume));
      co_return Status(StatusCode::kUnavailable, "{}", marker.DescribeDelay());
    }
    co_await Sleep(context_.runtime.clock, kSnapshotPollInterval);
  }
  // An import that has filled a disk needs its temporary snapshot to free that space.
  if (const Status status = CheckCanAddSnapshot(*volume);
      status.code() != StatusCode::kNoSpace || !request.name().starts_with(kRevertedSnapshotName)) {
    CLEAT_CO_RETURN_IF_ERROR(status);
  }
  proto::VolumeRecord record = volume->record;
  // Each ID takes a transaction, so the term also exceeds the IDs that restored metadata lacks.
  const SnapshotId id = SelectSnapshotId(
      record, context_.term,
      /*is_initial_guard=*/IsAwaitingImport(record) && request.name() == kImportSnapshotName);
  record.set_snapshot_id(id);
  record.set_needs_snapshot_markers(true);
  proto::Snapshot& snapshot = *record.add_snapshots();
  snapshot.set_snapshot_id(id);
  snapshot.set_name(request.name());
  snapshot.set_identity(request.identity());
  snapshot.set_creation_time_seconds(request.creation_time_seconds());
  snapshot.set_imported_size_bytes(request.imported_size_bytes());
  spdlog::info("creating snapshot {}@{} with ID {}", record.name(), request.name(), id);
  co_await context_.writer.WriteVolume(std::move(record));
  ResumeMarkers();
  co_return id;
}

}  // namespace cleat
