#include "simulation/checks/floor_monitor.h"

#include <algorithm>

#include "simulation/harness/message_decoding.h"

namespace cleat {

void FloorMonitor::ObserveMessage(const Message& message) {
  if (const auto packet = MatchMessage(message, kStatus)) {
    const StatusMessage& status = packet->body;
    if (status.started_epoch != status.address.epoch || status.is_partial != 0) {
      return;
    }
    Seq& complete_seq = complete_seqs_[status.address.chunk];
    complete_seq = std::max(complete_seq, status.contiguous_seq);
  } else if (const auto start = MatchMessage(message, kStart)) {
    CheckOffer(start->body.address, start->payload);
  } else if (const auto probe = MatchMessage(message, kProbe)) {
    CheckOffer(probe->body.address, probe->payload);
  }
}

void FloorMonitor::CheckOffer(const ReplicaAddress& address, const Buffer& terms) {
  const FloorTerms decoded = DecodeFloorTerms(terms);
  const Seq floor_seq = std::max(decoded.offer.seq, decoded.offer_beside_damage.seq);
  const Seq complete_seq = complete_seqs_[address.chunk];
  if (floor_seq > complete_seq) {
    verdict_.ReportViolation(
        "chunk {} has an offer of floor {}, but two complete members have held only seq {}",
        address.chunk, floor_seq, complete_seq);
  }
}

}  // namespace cleat
