#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>

#include "chunkserver/peer_messages.h"
#include "rpc/chunk_record.h"
#include "simulation/checks/verdict.h"

namespace cleat {

// Checks what replicas say about their state, and the controller's transactions:
//
// - A replica never loses an epoch or a record that it has reported as durable (R1, M3, M4).
// - It acknowledges no record, and confirms no read, below an epoch that it has sealed (W3, D2).
// - No checkpoint passes what two members of a stored membership have held (C1).
// - The members change only after two of the new ones have started the epoch (M1).
class ReplicaMonitor {
 public:
  explicit ReplicaMonitor(Verdict& verdict) : verdict_(verdict) {}

  void ObserveMessage(const Message& message);
  // `record` has been written to etcd.
  void ObserveRecord(const ChunkRecord& record);
  // If a restore hides this rollback, the node's replicas keep their IDs. What each has reported so
  // far then ceases to bind it when its chunk is verified, and not before.
  void ObserveRollback(NodeId node);
  // The node starts on a copy, and its replicas may then report less than before (M5).
  void ForgetReplicas(NodeId node);
  // From `epoch` on, only the survivor's log through `final_seq` is known to be stable.
  void ObserveForcedRecovery(ChunkId chunk, Epoch epoch, Seq final_seq);

  // Those that have ever existed.
  std::set<ChunkId> ListChunks() const {
    std::set<ChunkId> ids;
    for (const auto& [id, history] : chunks_) ids.insert(id);
    return ids;
  }

 private:
  struct ReplicaHistory {
    Epoch sealed_epoch = 0;
    Epoch started_epoch = 0;
    Seq contiguous_seq = 0;
    bool is_rolled_back = false;  // Since its last status.
  };

  // An epoch that changes the members, until they are stored.
  struct Promotion {
    ReplicaId learner_id;  // Its log does not count yet.
    Seq replicated_seq = 0;
    std::set<ReplicaId> started_followers;
  };

  struct ChunkHistory {
    std::optional<ChunkRecord> record;
    Seq replicated_seq = 0;  // The longest prefix that a primary and a follower have held.
    Epoch forced_epoch = 0;  // The logs of lower epochs are of another history.
    std::map<Epoch, Promotion> promotions;
  };

  void ObserveStatus(const StatusMessage& status);
  void CheckNotSealedLater(const ReplicaAddress& address, std::string_view action);
  void CheckStableSeq(ChunkId chunk, Epoch started_epoch, Seq seq);

  Verdict& verdict_;
  absl::flat_hash_map<ReplicaId, ReplicaHistory> replicas_;
  absl::flat_hash_map<ReplicaId, NodeId> replica_nodes_;
  absl::flat_hash_map<uint64_t, ReplicaAddress> seal_calls_;
  std::map<ChunkId, ChunkHistory> chunks_;
};

}  // namespace cleat
