#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "chunkserver/peer_messages.h"
#include "replication/log_runs.h"
#include "simulation/checks/history_checker.h"
#include "simulation/checks/verdict.h"
#include "support/simulated_network.h"

namespace cleat {

// Checks the messages that primaries and clients send, whether or not they arrive:
//
// - An epoch has one primary process and one merge, and a record identity has one content.
// - While clocks are within the drift margin, no primary admits a write after its successor began.
// - A request gets no second record in one epoch, nor one after it was acknowledged.
// - Every later merge keeps each record that was acknowledged or declared stable, up to the next
//   forced recovery. If a rollback has removed one of its two copies, that holds once the writer
//   has received the acknowledgment (M5).
class ProtocolMonitor {
 public:
  explicit ProtocolMonitor(Verdict& verdict) : verdict_(verdict) {}

  void ObserveMessage(const NetworkPort& sender, const Message& message);
  void ObserveForcedRecovery(ChunkId chunk, Epoch epoch) { forced_epochs_[chunk].insert(epoch); }
  void ObserveRollback() { has_rollback_ = true; }
  // From now on leases may overlap (L5).
  void AllowLeaseOverlap() { lease_overlap_allowed_ = true; }

  // Returns the machine that most recently acted as the chunk's primary, or an empty string.
  std::string FindPrimaryMachine(ChunkId chunk) const;

 private:
  struct MergeResult {
    Seq checkpoint_seq = 0;
    Seq last_seq = 0;
    LogRuns records;

    bool operator==(const MergeResult&) const = default;
  };

  struct EpochHistory {
    const NetworkPort* primary = nullptr;
    std::optional<MergeResult> merge;
    Seq stable_seq = 0;
    absl::btree_map<Seq, RecordHeader> records;
    absl::btree_map<WriteKey, Seq> seqs_by_request;
    std::vector<Seq> acknowledged_seqs;
    // Set if the writer was the witness of a later merge, after a rollback.
    std::optional<LogRuns> received_acknowledgments;

    bool MustKeepRecords(Seq first_seq, Seq last_seq) const {
      return !received_acknowledgments ||
             !ClipRuns(*received_acknowledgments, first_seq, last_seq).empty();
    }
  };

  struct ChunkHistory {
    std::map<Epoch, EpochHistory> epochs;
    absl::btree_map<WriteKey, Epoch> acknowledgment_epochs;
  };

  struct WriteCall {
    ChunkId chunk;
    WriteKey key;
    bool allows_relay = false;
  };

  EpochHistory& RecordPrimary(const NetworkPort& sender, const ReplicaAddress& address);
  void ObserveAppend(const NetworkPort& sender, const AppendMessage& append);
  void ObserveStart(const NetworkPort& sender, const Packet<StartMessage>& start);
  void ObserveStableSeq(const ReplicaAddress& address, Seq stable_seq);
  void ObserveAcknowledgment(const NetworkPort& sender, const WriteCall& call);
  void ObserveWitnessReports(const Message& message);
  bool MustKeepRequest(ChunkId chunk, Epoch epoch, WriteKey key);
  void CheckStableRecordsKept(ChunkId chunk, Epoch epoch);
  void CheckRecordsKept(ChunkId chunk, Epoch epoch, const LogRuns& records,
                        std::string_view description);

  Verdict& verdict_;
  bool has_rollback_ = false;
  bool lease_overlap_allowed_ = false;
  std::map<ChunkId, ChunkHistory> chunks_;
  std::map<ChunkId, std::set<Epoch>> forced_epochs_;
  absl::flat_hash_map<uint64_t, WriteCall> write_calls_;
  std::set<std::tuple<const NetworkPort*, ChunkId, WriteKey>> relayed_writes_;  // By the relay.
};

}  // namespace cleat
