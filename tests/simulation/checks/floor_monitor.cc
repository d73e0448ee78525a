#include "simulation/checks/floor_monitor.h"

#include <algorithm>
#include <span>

#include "simulation/harness/message_decoding.h"

namespace cleat {

void FloorMonitor::ObserveMessage(const Message& message) {
  if (const auto packet = MatchMessage(message, kStatus)) {
    const StatusMessage& status = packet->body;
    Seq& contiguous_seq = contiguous_seqs_[status.address.replica_id];
    contiguous_seq = std::max(contiguous_seq, status.contiguous_seq);
    if (status.started_epoch != status.address.epoch || status.is_partial != 0) {
      return;
    }
    Seq& complete_seq = chunks_[status.address.chunk].complete_seq;
    complete_seq = std::max(complete_seq, status.contiguous_seq);
  } else if (const auto start = MatchMessage(message, kStart)) {
    CheckOffer(start->body.address, start->payload);
  } else if (const auto probe = MatchMessage(message, kProbe)) {
    CheckOffer(probe->body.address, probe->payload);
  }
}

void FloorMonitor::ObserveRelease(NodeId node, bool is_controller, bool supports_floors) {
  std::set<NodeId>& outdated = is_controller ? outdated_controllers_ : outdated_nodes_;
  if (supports_floors) {
    outdated.erase(node);
  } else {
    outdated.insert(node);
  }
}

void FloorMonitor::CheckOffer(const ReplicaAddress& address, const Buffer& terms) {
  const FloorTerms decoded = DecodeFloorTerms(terms);
  const Seq floor_seq = std::max(decoded.offer.seq, decoded.offer_beside_damage.seq);
  const ChunkHistory& chunk = chunks_[address.chunk];
  if (floor_seq > chunk.complete_seq) {
    verdict_.ReportViolation(
        "chunk {} has an offer of floor {}, but two complete members have held only seq {}",
        address.chunk, floor_seq, chunk.complete_seq);
  }
  if (floor_seq != 0 && !outdated_controllers_.empty()) {
    verdict_.ReportViolation(
        "chunk {} has an offer of floor {} before all controllers are upgraded", address.chunk,
        floor_seq);
  }
  // A replica ignores an offer that it has reached.
  if (floor_seq <= contiguous_seqs_[address.replica_id] || chunk.record.epoch != address.epoch)
    return;
  const auto members = std::span(chunk.record.replicas).first(kReplicaCount);
  // A learner takes part in no merge.
  if (std::ranges::count(members, address.replica_id, &ReplicaRecord::id) == 0) return;
  if (std::ranges::any_of(members, [&](const ReplicaRecord& member) {
        return outdated_nodes_.contains(member.node);
      })) {
    verdict_.ReportViolation("chunk {} has an offer of floor {} before all members are upgraded",
                             address.chunk, floor_seq);
  }
}

}  // namespace cleat
