#include "controller/placement/chunk_transitions.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/placement/chunk_rules.h"
#include "controller/volumes/writer_epochs.h"

namespace cleat {
namespace {

ReplicaRecord MakeReplica(LeaderContext& context, const NodeState& node) {
  return {.id = {context.GenerateId()}, .node = node.id, .disk = node.GetDisk()};
}

// A restored record may be out of date, so only its chunk's ID is kept.
ChunkRecord GetTrustedRecord(const LeaderContext& context, const ChunkState& chunk) {
  if (!chunk.record.is_unverified) return chunk.record;
  return {.chunk = chunk.record.chunk, .epoch = context.state.cluster.record.restore_version()};
}

// A forced recovery has compared the replicas on the running nodes, and gives up those that differ.
void SupersedeSurveyedReplicas(const ClusterState& state, const ChunkState& chunk) {
  if (!chunk.record.is_unverified) return;
  for (NodeState* node : state.GetNodes()) {
    const auto replica = node->session.unassigned_replicas.find(chunk.record.chunk);
    if (node->HasRunningShards() && replica != node->session.unassigned_replicas.end()) {
      node->superseded_replicas.insert(replica->second);
    }
  }
}

bool IsLostOnCurrentDisk(const ChunkState& chunk, uint8_t index) {
  return chunk.record.replicas[index].disk == chunk.nodes[index]->GetDisk() &&
         !IsReplicaIntact(chunk, index);
}

WriterEpoch GetNextWriterEpoch(const LeaderContext& context, const ChunkState& chunk) {
  return context.state.FindVolume(chunk.record.chunk.volume)->record.writer_epoch() + 1;
}

// The fence takes effect with the next epoch, so the primary is asked to release its grant.
ChunkRecord MakeFencingRecord(const LeaderContext& context, const ChunkState& chunk) {
  ChunkRecord record = chunk.record;
  record.initial_writer_epoch = GetNextWriterEpoch(context, chunk);
  if (record.successor_index == kNoIndex) record.successor_index = record.primary_index;
  return record;
}

void SetGrant(LeaderContext& context, ChunkRecord& record, uint8_t index, const NodeState& node) {
  ++record.epoch;
  record.primary_index = index;
  record.primary_boot_count = node.record.boot_count();
  record.successor_index = kNoIndex;
  record.predecessor_mask = 0;
  ++context.grant_count;
}

// L7. Otherwise the successor's grant follows the release.
bool CanHandOverDirectly(const ChunkState& chunk, uint8_t successor_index) {
  return IsServing(chunk) && chunk.record.required_member_mask == 0 &&
         (successor_index == chunk.record.primary_index ||
          CanSucceedPrimary(chunk, successor_index)) &&
         chunk.GetPrimary()->session.stats.can_hand_over_directly() &&
         chunk.nodes[successor_index]->session.stats.can_hand_over_directly();
}

void StoreHandover(LeaderContext& context, ChunkState& chunk, ChunkRecord record,
                   uint8_t successor_index) {
  if (CanHandOverDirectly(chunk, successor_index)) {
    CLEAT_COVER("direct_handover");
    ++context.handover_count;
    chunk.is_granted_in_advance = true;
    SetGrant(context, record, successor_index, *chunk.nodes[successor_index]);
    context.epoch_log.LogEpoch(chunk, record, context.Now());
    if (successor_index != chunk.record.primary_index) {
      record.predecessor_mask = 1U << chunk.record.primary_index;
    }
    if (record.learner_phase == LearnerPhase::kReady) {
      record.learner_phase = LearnerPhase::kPromoting;
    }
  } else {
    record.successor_index = successor_index;
  }
  context.writer.WriteChunk(chunk, record);
}

}  // namespace

void CreateChunk(LeaderContext& context, ChunkState& chunk, const Copyset& copyset) {
  chunk.marker_position = {};
  SupersedeSurveyedReplicas(context.state, chunk);
  // This forced recovery has no source, so its record does not show it.
  if (chunk.record.is_unverified) {
    context.state.forced_recovery_version = context.transactions.GetVersion() + 1;
    context.state.NoteSummaryChange(SummaryChange::kUrgent);
  }
  // The volume's size was stored first, so a writer that opens later fences this chunk too (W7).
  ChunkRecord record = GetTrustedRecord(context, chunk);
  // A restored volume may have had this chunk after its backup, and an epoch is granted only once.
  const uint64_t restore_version = context.state.cluster.record.restore_version();
  if (record.chunk.volume.value < restore_version) record.epoch = restore_version;
  const proto::VolumeRecord& volume = context.state.FindVolume(record.chunk.volume)->record;
  record.initial_writer_epoch =
      chunk.record.is_unverified ? volume.writer_epoch() : GetWriterEpochOfNewChunks(volume);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    record.replicas[index] = MakeReplica(context, *copyset[index]);
    if (IsDeclaredLost(*copyset[index])) record.replicas[index].disk = {};
  }
  const uint8_t primary_index = SelectFirstPrimary(context.state, chunk, copyset);
  SetGrant(context, record, primary_index, *copyset[primary_index]);
  context.writer.WriteChunk(chunk, record);
}

void CreateClonedChunk(LeaderContext& context, ChunkState& chunk,
                       const std::array<ReplicaRecord, kReplicaCount>& members) {
  ChunkRecord record{.chunk = chunk.record.chunk, .epoch = kCloneEpoch};
  std::ranges::copy(members, record.replicas.begin());
  Copyset candidates;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const ReplicaRecord& member = members[index].IsCloned()
                                      ? members[index]
                                      : *std::ranges::find_if(members, &ReplicaRecord::IsCloned);
    candidates[index] = context.state.FindNode(member.node);
  }
  const NodeState& primary = *candidates[SelectFirstPrimary(context.state, chunk, candidates)];
  const auto primary_index =
      std::ranges::find(members, primary.id, &ReplicaRecord::node) - members.begin();
  SetGrant(context, record, static_cast<uint8_t>(primary_index), primary);
  context.writer.WriteChunk(chunk, record);
}

bool GrantNextEpoch(LeaderContext& context, ChunkState& chunk) {
  if (FindAwaitedMember(chunk) != nullptr) return false;
  ChunkRecord record = chunk.record;
  record.required_member_mask = GetRequiredMemberMask(chunk);
  std::optional<uint8_t> index;
  if (record.learner_phase == LearnerPhase::kReady && IsReplicaOnline(chunk, kLearnerIndex)) {
    index = SelectPrimary(chunk, context.Now(), record.replaced_index);
  }
  if (index) {
    record.learner_phase = LearnerPhase::kPromoting;
  } else {
    if (record.HasLearner()) record.learner_phase = LearnerPhase::kCopying;
    // After two members have released in turn, the third gets the grant.
    index = SelectPrimary(
        chunk, context.Now(),
        record.successor_index == kNoIndex && chunk.phase == proto::PrimaryReport::RELEASED
            ? chunk.failed_primary_index
            : kNoIndex);
    if (!index || index == chunk.record.primary_index) index = SelectPrimary(chunk, context.Now());
    if (!index) return false;
  }
  NodeState* deposed = nullptr;
  if (GetGrantStatus(chunk) == GrantStatus::kRevocable) {
    deposed = chunk.GetPrimary();
    if (deposed->is_lease_expired) CLEAT_COVER("takeover_after_expiry");
    if (!deposed->is_lease_expired) CLEAT_COVER("takeover_after_withdrawal");
  }
  if (record.successor_index == kNoIndex && chunk.phase == proto::PrimaryReport::RELEASED) {
    chunk.stalled_primary_index = record.primary_index;
    chunk.primary_stalled_at = context.Now();
  }
  ++(record.successor_index == kNoIndex ? context.failover_count : context.handover_count);
  SetGrant(context, record, *index, *chunk.nodes[*index]);
  context.epoch_log.LogEpoch(chunk, record, context.Now());
  context.writer.WriteChunk(chunk, record, deposed);
  return true;
}

void ReplaceLostMembers(LeaderContext& context, ChunkState& chunk, ReplicaId source,
                        const Copyset& copyset) {
  chunk.marker_position = {};
  SupersedeSurveyedReplicas(context.state, chunk);
  ChunkRecord record = GetTrustedRecord(context, chunk);
  const auto listed = std::ranges::find(record.replicas, source, &ReplicaRecord::id);
  const auto survivor_index =
      static_cast<uint8_t>((listed - record.replicas.begin()) % kReplicaCount);
  record.replicas[survivor_index] = {.id = source,
                                     .node = copyset[0]->id,
                                     .disk = copyset[0]->GetDisk(),
                                     .added_version = ReplicaRecord::kRecoverySourceVersion};
  record.RemoveLearner();
  for (size_t offset = 1; offset < kReplicaCount; ++offset) {
    record.replicas[(survivor_index + offset) % kReplicaCount] =
        MakeReplica(context, *copyset[offset]);
  }
  record.required_member_mask = ChunkRecord::kForcedRecoveryBit | 1U << survivor_index;
  // F4. The survivor may lack the last fence, and the requests that order the writer's retries.
  record.initial_writer_epoch = GetNextWriterEpoch(context, chunk);
  SetGrant(context, record, survivor_index, *copyset[0]);
  NodeState* deposed = chunk.GetPrimary() == copyset[0] ? nullptr : chunk.GetPrimary();
  context.writer.WriteChunk(chunk, record, deposed);
}

void EndForcedRecovery(LeaderContext& context, ChunkState& chunk) {
  CLEAT_COVER("forced_recovery_ended_without_survivor");
  chunk.marker_position = {};
  ChunkRecord record = chunk.record;
  record.required_member_mask &=
      ~(ChunkRecord::kForcedRecoveryBit | 1U << record.GetSurvivorIndex());
  record.initial_writer_epoch = GetNextWriterEpoch(context, chunk);
  context.writer.WriteChunk(chunk, record);
}

void AbandonMember(LeaderContext& context, ChunkState& chunk, uint8_t index) {
  CLEAT_COVER("forced_recovery_abandoned_member");
  chunk.marker_position = {};
  ChunkRecord record = MakeFencingRecord(context, chunk);
  record.required_member_mask &= ~(1U << index);
  record.replicas[index].disk = {};  // The others may reuse the seq values of its writes.
  context.writer.WriteChunk(chunk, record);
}

void FenceWriters(LeaderContext& context, ChunkState& chunk) {
  context.writer.WriteChunk(chunk, MakeFencingRecord(context, chunk));
}

void ClearRequiredMembers(LeaderContext& context, ChunkState& chunk) {
  ChunkRecord record = chunk.record;
  record.required_member_mask = 0;
  context.writer.WriteChunk(chunk, record);
}

void RequestHandover(LeaderContext& context, ChunkState& chunk, uint8_t successor_index) {
  CLEAT_COVER("planned_handover");
  StoreHandover(context, chunk, chunk.record, successor_index);
}

void ClearPredecessor(LeaderContext& context, ChunkState& chunk) {
  const GrantStatus status = GetPredecessorStatus(chunk);
  if (status == GrantStatus::kHeld) return;
  ChunkRecord record = chunk.record;
  record.predecessor_mask = 0;
  context.writer.WriteChunk(chunk, record,
                            status == GrantStatus::kRevocable ? chunk.GetPredecessor() : nullptr);
}

void AddLearner(LeaderContext& context, ChunkState& chunk, uint8_t replaced_index,
                const NodeState& target, bool is_balancing) {
  CLEAT_COVER("learner_added");
  ChunkRecord record = chunk.record;
  // A replica that its disk has lost stays lost, and that disk can then take the learner. One on a
  // former disk remains a member until the promotion, and counts again if that disk returns.
  if (IsLostOnCurrentDisk(chunk, replaced_index)) record.replicas[replaced_index].disk = {};
  record.replicas[kLearnerIndex] = MakeReplica(context, target);
  record.learner_phase = LearnerPhase::kCopying;
  record.replaced_index = replaced_index;
  record.is_balancing = is_balancing ? 1 : 0;
  context.writer.WriteChunk(chunk, record);
}

void UnassignLostReplica(LeaderContext& context, ChunkState& chunk, uint8_t index) {
  if (!IsLostOnCurrentDisk(chunk, index)) return;
  ChunkRecord record = chunk.record;
  record.replicas[index].disk = {};
  context.writer.WriteChunk(chunk, record);
}

void CancelLearner(LeaderContext& context, ChunkState& chunk) {
  CLEAT_COVER("learner_cancelled");
  ChunkRecord record = chunk.record;
  record.RemoveLearner();
  context.writer.WriteChunk(chunk, record);
}

bool RequestPromotion(LeaderContext& context, ChunkState& chunk) {
  ChunkRecord record = chunk.record;
  const std::optional<uint8_t> successor_index =
      record.primary_index == record.replaced_index ? SelectSuccessor(chunk) : record.primary_index;
  if (!successor_index) return false;
  record.learner_phase = LearnerPhase::kReady;
  StoreHandover(context, chunk, record, *successor_index);
  return true;
}

void StoreNextMembers(LeaderContext& context, ChunkState& chunk) {
  CLEAT_COVER("members_changed");
  ChunkRecord record = chunk.record;
  record.replicas[record.replaced_index] = record.replicas[kLearnerIndex];
  record.RemoveLearner();
  context.writer.WriteChunk(chunk, record);
}

bool IsSettled(const ChunkState& chunk) {
  return !chunk.has_pending_write && !chunk.record.HasLearner() && !chunk.record.HasPredecessor() &&
         chunk.record.successor_index == kNoIndex && IsServing(chunk);
}

}  // namespace cleat
