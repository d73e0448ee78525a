#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/task_group.h"
#include "unit/store/test_store.h"

namespace cleat {

// Uses one chunk of `store` at random, as the protocol allows, and checks every result against a
// reference model: a plain list of records. `source` never fails, and stands for a peer.
class ReplicaDriver {
 public:
  ReplicaDriver(Simulation& simulation, TestStore& store, TestStore& source, ChunkId chunk);

  void StartRandomOperation();
  // Call before the store crashes.
  void CancelOperations();
  // Call after the store has recovered.
  void CheckRecovery();
  // Completes the log, and lets all of it be checkpointed.
  Task<> FinishLog();
  // Call when the store is idle after FinishLog.
  void CheckFinalState();

 private:
  using Log = std::vector<Record>;  // By seq, from 1.

  // Returns whether `status` is success. An error must be due to an injected fault.
  bool CheckStatus(const Status& status) const;
  const ReplicaState& GetState() const { return replica_->GetState(); }
  // The contents after the records through `prefix_seq` and those in `later_seqs`.
  std::string GetContents(ByteRange range, Seq prefix_seq,
                          const std::set<Seq>& later_seqs = {}) const;
  RequestTable GetRequestTable(Seq prefix_seq) const;
  ByteRange DrawRange(uint64_t max_length);
  Record DrawRecord(Seq seq, Epoch epoch);
  Seq DrawUncheckpointedSeq();

  void AddRecord();
  void Publish(Seq seq);
  void RaiseStableSeq(Seq seq);
  Task<> Append(Seq seq);
  Task<bool> AppendAll(Log log);
  Task<> Read(ByteRange range);
  Task<> ReadRecord(Seq seq);
  Task<> RunCheckpoint();
  void CheckRecords() const;

  // At most one of these runs at a time.
  Task<> StartExclusiveOperation();
  Task<> ChangeEpoch();
  Task<> Recreate();
  Task<> UpdateSource();
  Task<> CompareDigests(ByteRange range);
  Task<bool> CopyRange(ByteRange& rest, std::optional<Seq> changed_after);
  Task<> CopyImage();
  Task<> RepairRange();

  Simulation& simulation_;
  Random& random_;
  TestStore& store_;
  const ChunkId chunk_;
  const uint64_t window_bytes_;
  std::shared_ptr<StoredReplica> replica_;
  std::shared_ptr<StoredReplica> source_replica_;

  Log log_;
  std::optional<Log> starting_log_;  // Set by a Start that may or may not be durable.
  Epoch started_epoch_ = 1;
  Epoch sealed_epoch_ = 1;
  Seq stable_seq_ = 0;
  Seq checkpoint_seq_ = 0;  // The highest that was reported.
  std::set<Seq> durable_seqs_;
  std::set<Seq> published_seqs_;
  bool is_log_frozen_ = false;
  bool is_recreating_ = false;

  TaskGroup tasks_;
  Task<> exclusive_task_;
};

}  // namespace cleat
