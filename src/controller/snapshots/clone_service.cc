#include "controller/snapshots/clone_service.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/placement/placement.h"
#include "controller/snapshots/clone_creator.h"
#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/volume_service.h"
#include "rpc/snapshot_methods.h"
#include "rpc/volume_limits.h"

namespace cleat {
namespace {

constexpr size_t kMaxCloneFailures = 1024;
constexpr Duration kCloneDeletionPollInterval = 10ms;

Status CheckCloneCapacity(const VolumeState& source, uint64_t chunk_count) {
  std::map<NodeId, int64_t> added_counts;
  for (uint64_t index = 0; index < chunk_count; ++index) {
    for (const NodeState* node : source.chunks.at(index).plan.members) {
      if (node == nullptr || !node->is_up) continue;
      if (node->IsFull()) {
        return {StatusCode::kNoSpace, "node {}, which holds chunk {}, is low on space",
                node->record.name(), index};
      }
      if (node->usage.replica_count + ++added_counts[node->id] > GetMaxReplicaCount(*node)) {
        return {StatusCode::kNoSpace, "the clone would exceed the limit of {} replicas on node {}",
                GetMaxReplicaCount(*node), node->record.name()};
      }
    }
  }
  return {};
}

}  // namespace

void CloneService::ResumeCreations() {
  for (const VolumeId id : std::exchange(context_.state.unfinished_clones, {})) {
    creations_.Add(RunCreation(*context_.state.FindVolume(id)));
  }
}

Task<Result<proto::VolumeSummary>> CloneService::CloneVolume(proto::CloneVolumeRequest request,
                                                             PeerIdentity peer) {
  CLEAT_CO_RETURN_IF_ERROR(ValidateName("volume", request.clone_name()));
  CLEAT_CO_RETURN_IF_ERROR(DecodeLimits(request).Validate());
  if (request.request_token() == 0) {
    co_return Status(StatusCode::kInvalidArgument, "request_token is zero");
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeId id, co_await StoreClone(request, peer));
  ResumeCreations();
  const VolumeState* clone = nullptr;
  while ((clone = context_.state.FindVolume(id)) != nullptr && clone->record.has_clone_source()) {
    co_await context_.transactions.WaitForCommit();
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckNoFailure(request.request_token()));
  if (clone == nullptr) co_return Status(StatusCode::kNotFound, "the volume was deleted");
  if (id.value < context_.state.cluster.record.restore_version()) {
    co_return Status(StatusCode::kConflict,
                     "the metadata was restored while volume {} was cloned; see `cleat status`",
                     request.clone_name());
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::VolumeInfo info,
                            DescribeVolume(context_.state, request.clone_name(), peer));
  co_return info.volume();
}

Task<Result<VolumeId>> CloneService::StoreClone(const proto::CloneVolumeRequest& request,
                                                const PeerIdentity& peer) {
  ClusterState& state = context_.state;
  const Semaphore::Permit lock = co_await state.cluster.write_lock.Acquire();
  CLEAT_CO_RETURN_IF_ERROR(context_.CheckCanChangeMetadata());
  if (auto earlier = FindEarlierCreation(state, request.clone_name(), request.request_token())) {
    co_return *std::move(earlier);
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckNoFailure(request.request_token()));
  CLEAT_CO_ASSIGN_OR_RETURN(const VolumeState* source,
                            FindPermittedVolume(state, request.volume_name(), peer));
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeId(source->record, request.volume_id()));
  CLEAT_CO_ASSIGN_OR_RETURN(const proto::Snapshot snapshot,
                            FindCompleteSnapshot(source->record, request.snapshot_name()));
  // X12. A forced recovery keeps a guard, even if it has lost writes.
  if (IsImportSnapshotName(snapshot.name())) {
    co_return Status(StatusCode::kInvalidArgument,
                     "snapshot {}@{} belongs to an import, and cannot be cloned",
                     request.volume_name(), snapshot.name());
  }
  const uint64_t chunk_count = GetChunkCount(snapshot.size_bytes());
  if (chunk_count > source->chunks.size()) {
    co_return Status(StatusCode::kUnavailable, "restored volume {} lacks chunks of its snapshot",
                     request.volume_name());
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckCloneCapacity(*source, chunk_count));

  proto::ClusterRecord cluster = state.cluster.record;
  const VolumeId id{cluster.next_volume_id()};
  cluster.set_next_volume_id(id.value + 1);
  proto::CreateVolumeRequest creation;
  creation.set_name(request.clone_name());
  creation.set_size_bytes(snapshot.size_bytes());
  creation.set_request_token(request.request_token());
  EncodeLimits(DecodeLimits(request), creation);
  std::vector<proto::VolumeRecord> clones(1, MakeVolumeRecord(id, creation));
  clones.front().mutable_clone_source()->set_volume_id(source->GetId().value);
  clones.front().mutable_clone_source()->set_snapshot_id(snapshot.snapshot_id());
  const uint64_t root_id = source->record.clone_root_id();
  clones.front().set_clone_root_id(root_id != 0 ? root_id : source->GetId().value);
  spdlog::info("cloning {}@{} as volume {} with ID {}", request.volume_name(),
               request.snapshot_name(), request.clone_name(), id);
  co_await context_.writer.CreateVolumes(std::move(cluster), clones);
  state.FindVolume(id)->is_created_in_term = true;
  co_return id;
}

Task<> CloneService::RunCreation(VolumeState& volume) {
  CloneCreator creator(context_, volume);
  const Status status = co_await creator.CreateChunks();
  if (status.ok()) co_return;
  CLEAT_COVER("clone_cancelled");
  failures_.push_back(
      {volume.record.creation_token(),
       status.WithContext(fmt::format("volume {} was not created", volume.record.name()))});
  spdlog::warn("{}", failures_.back().status);
  if (failures_.size() > kMaxCloneFailures) failures_.pop_front();
  volume.is_being_deleted = true;
  for (;; co_await Sleep(context_.runtime.clock, kCloneDeletionPollInterval)) {
    const Semaphore::Permit lock = co_await context_.state.cluster.write_lock.Acquire();
    if (context_.CanChangeMetadata() && !volume.has_pending_write &&
        volume.pending_chunk_write_count == 0) {
      co_return co_await context_.writer.DeleteVolume(context_.state.cluster.record,
                                                      volume.GetId());
    }
  }
}

Status CloneService::CheckNoFailure(uint64_t request_token) const {
  const auto failure = std::ranges::find(failures_, request_token, &Failure::request_token);
  return failure == failures_.end() ? Status() : failure->status;
}

}  // namespace cleat
