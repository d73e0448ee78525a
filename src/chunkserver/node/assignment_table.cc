#include "chunkserver/node/assignment_table.h"

#include <algorithm>

namespace cleat {
namespace {

ChunkId GetChunkId(const proto::ReplicaName& name) {
  return {{name.volume_id()}, name.chunk_index()};
}

std::optional<WitnessResponse> DecodeWitnessReport(const proto::WitnessReport& message) {
  std::optional<LogRuns> acknowledged = DecodeRuns(message.acknowledged());
  if (!acknowledged) return std::nullopt;
  WitnessResponse response{.chunk = {{message.volume_id()}, message.chunk_index()},
                           .epoch = message.epoch(),
                           .report = {*std::move(acknowledged), message.writer_epoch()}};
  response.report.sends_unanswered_writes = message.sends_unanswered_writes();
  response.report.unwitnessed_record_count = message.unwitnessed_record_count();
  response.report.snapshot_id = message.snapshot_id();
  std::string_view bytes = message.unanswered_writes();
  for (int index = 0; const auto request = ConsumeStruct<UnansweredRequest>(bytes); ++index) {
    response.report.unanswered_writes.push_back(
        {request->request_id, request->range,
         index < message.issue_snapshot_ids_size() ? message.issue_snapshot_ids(index)
                                                   : kMaxSnapshotId,
         std::cmp_less(index, message.cancelled_write_count())});
  }
  return response;
}

}  // namespace

Result<AssignmentUpdate> AssignmentTable::Apply(const proto::HeartbeatResponse& response) {
  CLEAT_ASSIGN_OR_RETURN(const auto assigned, DecodeChunkRecords(response.assigned()));
  CLEAT_RETURN_IF_ERROR(Validate(response, assigned));

  AssignmentUpdate update{.version = response.assignment_version(),
                          .is_complete = response.is_complete()};
  update.restore_version = response.restore_version();
  for (const uint64_t id : response.lost_replica_ids()) update.lost_replicas.push_back({id});
  for (const uint64_t id : response.detached_replica_ids()) {
    update.detached_replicas.push_back({id});
  }
  for (const proto::WitnessReport& report : response.witness_reports()) {
    if (auto decoded = DecodeWitnessReport(report)) {
      update.witness_responses.push_back(*std::move(decoded));
    }
  }
  update.extra_copy_rate_percent = response.extra_copy_rate_percent();
  context_.rpc.AddRevocations(response.revoked().credential_ids());
  const RevocationList& revocations = context_.rpc.GetRevocations();
  const auto new_ids =
      revocations.GetIdsSince(std::exchange(shard_revocation_digest_, revocations.GetDigest()));
  update.revoked_credentials.assign(new_ids.begin(), new_ids.end());

  absl::btree_set<NodeId> changed_peers;
  for (const proto::PeerInfo& info : response.peers()) {
    if (peers_.Update(info)) changed_peers.insert({info.node_id()});
  }
  while (response.is_complete() && !records_.empty()) Unassign(records_.begin()->first);
  for (const proto::ReplicaName& name : response.unassigned()) {
    Unassign(GetChunkId(name));
    update.unassigned.push_back(GetChunkId(name));
  }
  archive_.Update(response.assignment_version(), assigned);
  absl::btree_set<ChunkId> changed_chunks;
  for (const ChunkRecord& record : assigned) {
    Assign(record);
    UpdateVolume(record.chunk, response);
    changed_chunks.insert(record.chunk);
    if (!CanVote(record)) nonvoting_chunks_.insert(record.chunk);
  }
  absl::erase_if(nonvoting_chunks_, [&](ChunkId chunk) {
    const bool can_vote = CanVote(records_.at(chunk));
    if (can_vote) changed_chunks.insert(chunk);
    return can_vote;
  });
  if (!changed_peers.empty()) {
    const auto has_changed = [&](const auto& replica) {
      return changed_peers.contains(replica.node);
    };
    for (const auto& [chunk, record] : records_) {
      if (HoldsGrant(record) && std::ranges::any_of(record.replicas, has_changed)) {
        changed_chunks.insert(chunk);
      }
    }
  }
  if (std::exchange(tracks_predecessors_, response.tracks_predecessors()) !=
      response.tracks_predecessors()) {
    for (const auto& [chunk, record] : records_) {
      if (record.HasPredecessor()) changed_chunks.insert(chunk);
    }
  }
  peers_.RemoveUnreferenced();

  for (const ChunkId chunk : changed_chunks) {
    update.assigned.push_back(MakeAssignment(records_.at(chunk)));
  }
  for (const proto::ReplicaName& name : response.deletions()) {
    update.deletions.push_back({GetChunkId(name), {name.replica_id()}});
  }
  return update;
}

Status AssignmentTable::Validate(const proto::HeartbeatResponse& response,
                                 const std::vector<ChunkRecord>& assigned) const {
  absl::btree_set<NodeId> listed_peers;
  for (const proto::PeerInfo& info : response.peers()) listed_peers.insert({info.node_id()});
  size_t chunk_count = response.is_complete() ? 0 : records_.size();
  for (const ChunkRecord& record : assigned) {
    const bool has_all_peers = std::ranges::all_of(record.replicas, [&](const auto& replica) {
      return !replica.node || listed_peers.contains(replica.node);
    });
    if (!has_all_peers || !FindOwnIndex(record)) {
      return {StatusCode::kInvalidArgument, "the assignment of chunk {} is inconsistent",
              record.chunk};
    }
    chunk_count += response.is_complete() || !Contains(record.chunk) ? 1 : 0;
  }
  if (response.has_expected_chunk_count() && response.expected_chunk_count() != chunk_count) {
    return {StatusCode::kConflict, "the node has {} chunks, and the controller expects {}",
            chunk_count, response.expected_chunk_count()};
  }
  return {};
}

void AssignmentTable::Assign(const ChunkRecord& record) {
  ChunkRecord& entry = records_[record.chunk];
  AddReferences(entry, -1);
  entry = record;
  AddReferences(entry, 1);
}

void AssignmentTable::UpdateVolume(ChunkId chunk, const proto::HeartbeatResponse& response) {
  if (response.volume_names().contains(chunk.volume.value)) {
    volume_names_[chunk] = response.volume_names().at(chunk.volume.value);
  }
  if (response.volume_limits().contains(chunk.volume.value)) {
    limits_[chunk] = DecodeLimits(response.volume_limits().at(chunk.volume.value));
  } else {
    limits_.erase(chunk);
  }
}

void AssignmentTable::Unassign(ChunkId chunk) {
  volume_names_.erase(chunk);
  limits_.erase(chunk);
  nonvoting_chunks_.erase(chunk);
  const auto entry = records_.find(chunk);
  if (entry == records_.end()) return;
  AddReferences(entry->second, -1);
  records_.erase(entry);
}

void AssignmentTable::AddReferences(const ChunkRecord& record, int count) {
  for (const ReplicaRecord& replica : record.replicas) {
    if (replica.node) peers_.AddReferences(replica.node, count);
  }
}

std::optional<uint8_t> AssignmentTable::FindOwnIndex(const ChunkRecord& record) const {
  return record.FindAssignedIndex(context_.id, {context_.identity.disk_id()});
}

bool AssignmentTable::HoldsGrant(const ChunkRecord& record) const {
  return FindOwnIndex(record) == record.primary_index &&
         record.primary_boot_count == context_.identity.boot_count();
}

bool AssignmentTable::CanVote(const ChunkRecord& record) const {
  if (record.IsForcedRecovery()) return archive_.GetSavedVersion() >= record.GetForcedVersion();
  const uint8_t index = *FindOwnIndex(record);
  // A restore finds the members of a new chunk only in these records.
  const ReplicaRecord& own = record.replicas[index];
  if ((record.version == own.added_version || own.IsCloned()) && archive_.IsUnsaved(record.chunk)) {
    return false;
  }
  return index != kLearnerIndex && !archive_.IsSavedAsLearner(record.replicas[index].id);
}

ChunkAssignment AssignmentTable::MakeAssignment(const ChunkRecord& record) const {
  const uint8_t own_index = *FindOwnIndex(record);
  const ReplicaRecord& own = record.replicas[own_index];
  std::optional<Endpoint> primary_endpoint;
  std::optional<Member> successor;
  if (record.primary_index != kNoIndex && record.primary_index != own_index) {
    const Member primary = peers_.MakeMember(record.chunk, record.replicas[record.primary_index]);
    primary_endpoint = primary.endpoint;
    if (record.GetPredecessorIndex() == own_index) successor = primary;
  }
  return {.chunk = record.chunk,
          .replica_id = own.id,
          .added_version = own.IsCloned() ? 0 : own.added_version,
          .initial_writer_epoch = record.initial_writer_epoch,
          .epoch = record.epoch,
          .can_vote = CanVote(record),
          .grant = HoldsGrant(record) ? std::optional(MakeGrant(record)) : std::nullopt,
          .primary_endpoint = std::move(primary_endpoint),
          .successor = std::move(successor)};
}

Grant AssignmentTable::MakeGrant(const ChunkRecord& record) const {
  Grant grant{.is_forced_recovery =
                  record.IsForcedRecovery() && record.primary_index == record.GetSurvivorIndex(),
              .min_writer_epoch = record.initial_writer_epoch,
              .release_requested = record.successor_index != kNoIndex,
              .has_predecessor = tracks_predecessors_ && record.HasPredecessor()};
  if (limits_.contains(record.chunk)) grant.limits = limits_.at(record.chunk);
  if (volume_names_.contains(record.chunk)) grant.volume_name = volume_names_.at(record.chunk);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    grant.members.push_back(peers_.MakeMember(record.chunk, record.replicas[index]));
    if (record.IsRequiredMember(index)) {
      grant.required_seals.push_back(record.replicas[index].id);
    }
  }
  if (record.HasLearner()) {
    grant.learners.push_back(peers_.MakeMember(record.chunk, record.replicas[kLearnerIndex]));
  }
  if (record.learner_phase == LearnerPhase::kPromoting) {
    grant.next_members = grant.members;
    grant.next_members[record.replaced_index] = grant.learners.front();
  }
  return grant;
}

}  // namespace cleat
