#pragma once

#include <map>
#include <set>

#include "chunkserver/peer_messages.h"
#include "rpc/chunk_record.h"
#include "simulation/checks/verdict.h"

namespace cleat {

// Checks the floors that primaries offer:
//
// - Two members have held the log through the floor, and neither had a floor itself (P1).
// - No controller runs a release without floors, and no member if the recipient is one.
class FloorMonitor {
 public:
  explicit FloorMonitor(Verdict& verdict) : verdict_(verdict) {}

  void ObserveMessage(const Message& message);
  // `record` has been written to etcd.
  void ObserveRecord(const ChunkRecord& record) { chunks_[record.chunk].record = record; }
  // A process has started on `node`.
  void ObserveRelease(NodeId node, bool is_controller, bool supports_floors);

 private:
  struct ChunkHistory {
    ChunkRecord record;
    Seq complete_seq = 0;  // The longest prefix that a follower without a floor has reported.
  };

  void CheckOffer(const ReplicaAddress& address, const Buffer& terms);

  Verdict& verdict_;
  std::map<ChunkId, ChunkHistory> chunks_;
  std::map<ReplicaId, Seq> contiguous_seqs_;
  std::set<NodeId> outdated_nodes_;
  std::set<NodeId> outdated_controllers_;
};

}  // namespace cleat
