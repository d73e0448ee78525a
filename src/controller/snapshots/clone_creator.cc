#include "controller/snapshots/clone_creator.h"

#include "base/tuning.h"
#include "controller/nodes/node_discovery.h"
#include "controller/placement/chunk_rules.h"
#include "controller/placement/chunk_transitions.h"
#include "controller/restore/restored_replicas.h"
#include "controller/snapshots/snapshot_records.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

constexpr Duration kMinClonePollInterval = 2ms;
constexpr Duration kMaxClonePollInterval = 200ms;
// A third member that runs gets this long, because it would otherwise copy all blocks.
constexpr Duration kThirdCloneTimeout = 5s;
constexpr int kMaxClonesPerCall = 256;
// A takeover must not wait long behind them.
constexpr size_t kMaxWaitingClonedChunks = 1024;

bool HasKnownMembers(const ChunkState& chunk) {
  return chunk.IsStored() && !chunk.record.is_unverified;
}

}  // namespace

CloneCreator::CloneCreator(LeaderContext& context, VolumeState& volume)
    : context_(context),
      volume_(volume),
      source_(volume.record.clone_source()),
      progress_time_(context.Now()) {}

Task<Status> CloneCreator::CreateChunks() {
  // A leader that continues the clone would give an empty replica to each unreported member.
  co_await WaitForNodeDiscovery(context_);
  progress_time_ = context_.Now();
  // No chunk is stored before all have replicas, so a metadata restore takes none for unwritten.
  CLEAT_CO_ASSIGN_OR_RETURN(const auto members_by_index, co_await CloneAllReplicas());
  for (const auto& [index, members] : members_by_index) {
    while (!context_.CanChangeMetadata() ||
           context_.transactions.GetWaitingCount() >= kMaxWaitingClonedChunks) {
      co_await Sleep(context_.runtime.clock, kMinClonePollInterval);
    }
    // The next clone may need the size before this one's primary has reported it.
    if (const VolumeState* source = context_.state.FindVolume({source_.volume_id()})) {
      context_.state.SetAllocatedBytes(volume_.chunks[index],
                                       source->chunks.at(index).allocated_bytes);
    }
    CreateClonedChunk(context_, volume_.chunks[index], members);
  }
  while (volume_.stored_chunk_count < volume_.chunks.size() || volume_.has_pending_write ||
         !context_.CanChangeMetadata()) {
    co_await Sleep(context_.runtime.clock, kMinClonePollInterval);
  }
  proto::VolumeRecord record = volume_.record;
  record.clear_clone_source();
  co_await context_.writer.WriteVolume(std::move(record));
  co_return Status();
}

auto CloneCreator::CloneAllReplicas() -> Task<Result<std::map<uint64_t, Members>>> {
  const uint64_t missing_count = volume_.chunks.size() - volume_.stored_chunk_count;
  std::map<uint64_t, Members> members_by_index;
  while (members_by_index.size() < missing_count) {
    co_await Sleep(context_.runtime.clock,
                   std::clamp<Duration>((context_.Now() - progress_time_) / 4,
                                        kMinClonePollInterval, kMaxClonePollInterval));
    // Also after the last response: a forced recovery deletes the snapshots that it changes (X9).
    const VolumeState* source = context_.state.FindVolume({source_.volume_id()});
    if (source == nullptr || IsSnapshotDeleted(source->record, source_.snapshot_id())) {
      co_return Status(StatusCode::kCancelled, "its snapshot was deleted");
    }
    members_by_index.clear();
    std::optional<uint64_t> awaited_index;
    for (uint64_t index = 0; index < volume_.chunks.size(); ++index) {
      if (volume_.chunks[index].IsStored()) continue;
      if (const std::optional<Members> members = SelectMembers(source->chunks.at(index))) {
        members_by_index.emplace(index, *members);
      } else if (!awaited_index) {
        awaited_index = index;
      }
    }
    if (!awaited_index) break;
    if (context_.Now() >= progress_time_ + kSnapshotTimeout) {
      co_return Status(StatusCode::kCancelled,
                       "two replicas of chunk {} of volume {} must have the snapshot, and have not "
                       "confirmed it; {}",
                       *awaited_index, source->record.name(),
                       last_failure_.empty() ? "see `cleat status`" : last_failure_);
    }
    SendRequests(*source);
  }
  calls_.clear();
  co_return members_by_index;
}

auto CloneCreator::FindClonedReplica(const ChunkState& source, uint8_t index) const
    -> const ClonedReplica* {
  const NodeState& node = *source.nodes[index];
  const auto found = replicas_.find({source.record.chunk.index, node.id});
  return found != replicas_.end() && found->second.disk == node.GetDisk() ? &found->second
                                                                          : nullptr;
}

auto CloneCreator::SelectMembers(const ChunkState& source) -> std::optional<Members> {
  if (!HasKnownMembers(source)) return std::nullopt;
  std::array<Seq, kReplicaCount> seqs{};
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (const ClonedReplica* replica = FindClonedReplica(source, index)) {
      seqs[index] = replica->checkpoint_seq;
    } else if (IsReplicaOnline(source, index) &&
               context_.Now() < progress_time_ + kThirdCloneTimeout) {
      return std::nullopt;
    }
  }
  Members members;
  size_t running_count = 0;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeState& node = *source.nodes[index];
    if (seqs[index] != 0 && std::ranges::count(seqs, seqs[index]) > 1) {
      members[index] = {FindClonedReplica(source, index)->id, node.id, node.GetDisk(),
                        ReplicaRecord::kClonedVersion};
      running_count += node.HasRunningShards() ? 1 : 0;
    } else {
      // An empty member, which has missed kCloneEpoch. Without a disk, it counts as lost, and
      // is rebuilt only where it fits.
      const bool is_usable = IsFirstReportStored(context_.state, node) && HasSpaceForCopies(node);
      members[index] = {{context_.GenerateId()}, node.id, is_usable ? node.GetDisk() : DiskId()};
    }
  }
  return running_count >= kQuorumSize ? std::optional(members) : std::nullopt;
}

bool CloneCreator::HasSpaceForCopies(const NodeState& node) {
  const proto::NodeStats& stats = node.session.stats;
  const auto [entry, is_new] = has_space_for_copies_.try_emplace(node.id, true);
  // A node that is full already has nothing to lose, and may soon have space.
  if (!is_new || stats.total_bytes() == 0 || node.IsFull()) return entry->second;
  uint64_t needed_bytes = stats.low_space_bytes();
  uint64_t awaited_bytes = 0;
  for (const auto& [id, chunk] : node.chunks) {
    const auto members = std::span(chunk->record.replicas).first(kReplicaCount);
    const auto own = std::ranges::find(members, node.id, &ReplicaRecord::node);
    if (own == members.end()) continue;
    const bool awaits_copy = !own->IsCloned() && own->disk == node.GetDisk() &&
                             std::ranges::any_of(members, &ReplicaRecord::IsCloned) &&
                             !IsReplicaInSync(*chunk, static_cast<uint8_t>(own - members.begin()));
    if (awaits_copy) awaited_bytes += chunk->allocated_bytes;
    if (id.volume.value == source_.volume_id()) needed_bytes += chunk->allocated_bytes;
  }
  // Its free space does not reflect what its chunks have gained since it was reported.
  const int64_t growth_bytes = node.usage.allocated_bytes - node.session.allocated_bytes_at_stats;
  needed_bytes +=
      std::max(awaited_bytes, static_cast<uint64_t>(std::max<int64_t>(growth_bytes, 0)));
  return entry->second = stats.available_bytes() >= needed_bytes;
}

void CloneCreator::SendRequests(const VolumeState& source) {
  std::map<NodeId, proto::CloneReplicasRequest> requests;
  for (const ChunkState& clone : volume_.chunks) {
    const ChunkState& chunk = source.chunks.at(clone.record.chunk.index);
    if (clone.IsStored() || !HasKnownMembers(chunk)) continue;
    for (uint8_t index = 0; index < kReplicaCount; ++index) {
      const NodeState& node = *chunk.nodes[index];
      if (!IsReplicaOnline(chunk, index) || !node.session.channel || calls_[node.id].IsRunning() ||
          FindClonedReplica(chunk, index) != nullptr) {
        continue;
      }
      proto::CloneReplicasRequest::Source& entry = *requests[node.id].add_sources();
      entry.set_chunk_index(chunk.record.chunk.index);
      entry.set_replica_id(chunk.record.replicas[index].id.value);
      if (std::cmp_less(entry.chunk_index(), source.record.marker_epochs_size())) {
        entry.set_min_started_epoch(
            source.record.marker_epochs(static_cast<int>(entry.chunk_index())));
      }
    }
  }
  for (auto& [node, request] : requests) {
    // A random part, so that replicas which keep failing hold up no others.
    auto& sources = *request.mutable_sources();
    if (const int excess_count = sources.size() - kMaxClonesPerCall; excess_count > 0) {
      const auto first_index = static_cast<int>(context_.runtime.random() % sources.size());
      std::rotate(sources.pointer_begin(), sources.pointer_begin() + first_index,
                  sources.pointer_end());
      sources.DeleteSubrange(kMaxClonesPerCall, excess_count);
    }
    *request.mutable_snapshot() = source_;
    request.set_clone_volume_id(volume_.GetId().value);
    calls_[node] = CallNode(*context_.state.FindNode(node), std::move(request));
  }
}

Task<> CloneCreator::CallNode(const NodeState& node, proto::CloneReplicasRequest request) {
  const DiskId disk = node.GetDisk();
  const auto response =
      co_await context_.rpc.Call(node.session.channel, kCloneReplicas, {std::move(request)},
                                 kCloneReplicasWait + kUnusableServerTimeout);
  if (!response.ok()) co_return;
  if (!response->body.failure().empty()) {
    last_failure_ = fmt::format("node {}: {}", node.record.name(), response->body.failure());
  }
  VolumeState* const source = context_.state.FindVolume({source_.volume_id()});
  for (const auto& replica : response->body.replicas()) {
    // The primary may not have reported the last writes yet.
    if (source != nullptr && replica.chunk_index() < source->chunks.size()) {
      ChunkState& chunk = source->chunks[replica.chunk_index()];
      const uint64_t clone_bytes = std::min(replica.allocated_bytes(), 2 * kChunkBytes);
      context_.state.SetAllocatedBytes(chunk, std::max(chunk.allocated_bytes, clone_bytes));
    }
    replicas_[{replica.chunk_index(), node.id}] = {
        {replica.replica_id()}, disk, replica.checkpoint_seq()};
    progress_time_ = context_.Now();
  }
}

}  // namespace cleat
