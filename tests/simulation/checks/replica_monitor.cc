#include "simulation/checks/replica_monitor.h"

#include <algorithm>
#include <span>

#include "simulation/harness/message_decoding.h"

namespace cleat {

void ReplicaMonitor::ObserveMessage(const Message& message) {
  if (const auto status = MatchMessage(message, kStatus)) {
    ObserveStatus(status->body);
  } else if (const auto confirmed = MatchMessage(message, kConfirmed)) {
    CheckNotSealedLater(confirmed->body.address, "confirmed a read");
  } else if (const auto start = MatchMessage(message, kStart)) {
    CheckStableSeq(start->body.address.chunk, start->body.address.epoch,
                   start->body.checkpoint_seq);
  } else if (const auto seal = MatchMessage(message, kSeal)) {
    seal_calls_[GetEnvelope(message).call_id] = seal->body;
  } else if (const auto sealed = MatchResponse(message, kSeal)) {
    const ReplicaAddress& address = seal_calls_.at(GetEnvelope(message).call_id);
    CheckNotSealedLater(address, "answered a seal");
    replicas_[address.replica_id].sealed_epoch = address.epoch;
    CheckStableSeq(address.chunk, sealed->body.started_epoch, sealed->body.checkpoint_seq);
  }
}

void ReplicaMonitor::ObserveStatus(const StatusMessage& status) {
  const ReplicaAddress& address = status.address;
  ReplicaHistory& replica = replicas_[address.replica_id];
  if (status.sealed_epoch < replica.sealed_epoch ||
      std::pair(status.started_epoch, status.contiguous_seq) <
          std::pair(replica.started_epoch, replica.contiguous_seq)) {
    verdict_.ReportViolation(
        "replica {} of chunk {} reports sealed epoch {}, started epoch {} and seq {}, after it had "
        "reported {}, {} and {}",
        address.replica_id, address.chunk, status.sealed_epoch, status.started_epoch,
        status.contiguous_seq, replica.sealed_epoch, replica.started_epoch, replica.contiguous_seq);
  }
  // The status may name a seal that is not durable yet.
  replica = {std::max(replica.sealed_epoch, status.started_epoch), status.started_epoch,
             status.contiguous_seq};
  if (status.durable_seq != 0) CheckNotSealedLater(address, "acknowledged a record");
  CheckStableSeq(address.chunk, status.started_epoch, status.stable_seq);
  ChunkHistory& chunk = chunks_[address.chunk];
  if (status.started_epoch != address.epoch || address.epoch < chunk.forced_epoch) return;

  if (const auto entry = chunk.promotions.find(address.epoch); entry != chunk.promotions.end()) {
    entry->second.replicated_seq = std::max(entry->second.replicated_seq, status.contiguous_seq);
    entry->second.started_followers.insert(address.replica_id);
    if (address.replica_id == entry->second.learner_id) return;
  }
  chunk.replicated_seq = std::max(chunk.replicated_seq, status.contiguous_seq);
}

void ReplicaMonitor::ObserveRecord(const ChunkRecord& record) {
  ChunkHistory& chunk = chunks_[record.chunk];
  const std::optional<ChunkRecord> previous = std::exchange(chunk.record, record);
  for (const ReplicaRecord& replica : record.replicas) replica_nodes_[replica.id] = replica.node;
  if (record.learner_phase == LearnerPhase::kPromoting) {
    chunk.promotions[record.epoch].learner_id = record.replicas[kLearnerIndex].id;
  }
  // A chunk that the backup lacked is verified without being stored first. Its epoch then jumps,
  // and it has no primary.
  if (previous && record.is_unverified == 0 &&
      (previous->is_unverified != 0 ||
       (record.epoch > previous->epoch + 1 && record.primary_index == kNoIndex))) {
    for (const ReplicaRecord& member : record.replicas) {
      if (replicas_[member.id].is_rolled_back) replicas_.erase(member.id);
    }
  }
  // A restore replaces the members by those of the backup, and then corrects them.
  if (!previous || previous->is_unverified != 0 || record.is_unverified != 0) return;
  const auto members = std::span(record.replicas).first(kReplicaCount);
  if (std::ranges::equal(members, std::span(previous->replicas).first(kReplicaCount), {},
                         &ReplicaRecord::id, &ReplicaRecord::id)) {
    return;
  }
  if (record.IsForcedRecovery()) return;  // It replaces two members at once.
  // After a restore, a chunk that the backup lacked may get new members for those that had no data.
  // It must keep a member if two of them have held a record.
  const auto old_members = std::span(previous->replicas).first(kReplicaCount);
  const auto is_kept = [&](const ReplicaRecord& old_member) {
    return std::ranges::count(members, old_member.id, &ReplicaRecord::id) > 0;
  };
  const auto is_kept_or_empty = [&](const ReplicaRecord& old_member) {
    const ReplicaHistory& replica = replicas_[old_member.id];
    return is_kept(old_member) || replica.contiguous_seq == 0 || replica.is_rolled_back;
  };
  if (record.epoch > previous->epoch + 1 && std::ranges::all_of(old_members, is_kept_or_empty) &&
      (chunk.replicated_seq == 0 || std::ranges::any_of(old_members, is_kept))) {
    return;
  }
  const auto promotion = chunk.promotions.extract(previous->epoch);
  if (!promotion || std::ranges::none_of(members, [&](const ReplicaRecord& member) {
        return promotion.mapped().started_followers.contains(member.id);
      })) {
    verdict_.ReportViolation("the members of chunk {} changed before two of them started epoch {}",
                             record.chunk, previous->epoch);
    return;
  }
  chunk.replicated_seq = std::max(chunk.replicated_seq, promotion.mapped().replicated_seq);
}

void ReplicaMonitor::ObserveRollback(NodeId node) {
  for (const auto& [id, replica_node] : replica_nodes_) {
    if (replica_node == node) replicas_[id].is_rolled_back = true;
  }
}

void ReplicaMonitor::ForgetReplicas(NodeId node) {
  for (const auto& [id, replica_node] : replica_nodes_) {
    if (replica_node == node) replicas_[id] = {.is_rolled_back = true};
  }
}

void ReplicaMonitor::ObserveForcedRecovery(ChunkId chunk, Epoch epoch, Seq final_seq) {
  chunks_[chunk].forced_epoch = epoch;
  chunks_[chunk].replicated_seq = final_seq;
}

void ReplicaMonitor::CheckNotSealedLater(const ReplicaAddress& address, std::string_view action) {
  const Epoch sealed_epoch = replicas_[address.replica_id].sealed_epoch;
  if (address.epoch >= sealed_epoch) return;
  verdict_.ReportViolation("replica {} of chunk {} {} in epoch {} after it had sealed epoch {}",
                           address.replica_id, address.chunk, action, address.epoch, sealed_epoch);
}

void ReplicaMonitor::CheckStableSeq(ChunkId chunk, Epoch started_epoch, Seq seq) {
  // X13. A clone's first members begin at a checkpoint.
  if (ChunkHistory& history = chunks_[chunk];
      history.replicated_seq == 0 && started_epoch >= kCloneEpoch && history.record &&
      std::ranges::any_of(history.record->replicas, &ReplicaRecord::IsCloned)) {
    history.replicated_seq = seq;
  }
  const Seq replicated_seq = chunks_[chunk].replicated_seq;
  if (seq <= replicated_seq || started_epoch < chunks_[chunk].forced_epoch) return;
  verdict_.ReportViolation(
      "a replica of chunk {} treats seq {} as stable, but two members have held only seq {}", chunk,
      seq, replicated_seq);
}

}  // namespace cleat
