#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string_view>

#include "replication/log_runs.h"
#include "rpc/client_messages.h"
#include "simulation/scenarios/scripted_peer.h"

namespace cleat {

// One production shard, with a replica of one chunk. The test plays its controller, its peers and
// its client, so it can send a message that no second guard of the sender would let through.
// Each method that sends or assigns also runs the simulation until the shard has reacted.
class ScriptedShardTest : public testing::Test {
 protected:
  static constexpr ChunkId kChunkId{{1}, 0};
  static constexpr ReplicaId kShardReplicaId{1};

  explicit ScriptedShardTest(uint64_t log_bytes = 2 * kMiB);

  // Far longer than any exchange of messages, and shorter than the shard's timeouts.
  void RunUntilQuiet() { simulation.RunFor(100ms); }
  // Runs until quiet. Returns the task's status code, or kTimeout if it has no result yet.
  template <typename T>
  StatusCode PollCode(Task<Result<T>>& task) {
    RunUntilQuiet();
    return task.IsDone() ? task.TakeResult().status().code() : StatusCode::kTimeout;
  }
  template <typename T>
  StatusCode PollCode(Task<Result<T>>&& task) {
    return PollCode(task);
  }

  // The new process has no assignment.
  void RestartAfterPowerLoss();
  void HoldDiskOperations();
  void ReleaseDiskOperations();
  // Corrupts `bytes` in each block that holds them, in the files whose names have `name_part`.
  void CorruptStoredBytes(std::string_view name_part, std::string_view bytes);

  // ---- As the controller

  static ChunkAssignment MakeAssignment(Epoch epoch);
  // Its members are the shard, `first_peer` and `second_peer`.
  Grant MakeGrant() const;
  // Has the next version, and a lease that never expires.
  AssignmentUpdate MakeUpdate(std::vector<ChunkAssignment> assigned);
  void Apply(AssignmentUpdate update);
  void AssignBackup(Epoch epoch);
  void AssignPrimary(Epoch epoch, Grant grant);
  PrimaryPhase GetPhase();

  // ---- As the shard's primary, which is `first_peer`

  static ReplicaAddress MakeAddress(Epoch epoch) { return {kChunkId, kShardReplicaId, epoch}; }
  // A write of `bytes` at the start of block `seq`.
  static Packet<AppendMessage> MakeAppend(Epoch epoch, Seq seq, std::string_view bytes = "data");
  static Buffer EncodeRuns(const LogRuns& runs);
  // Sends a merged log of `records`, without a checkpoint.
  void SendStart(Epoch epoch, const LogRuns& records = {});
  void SendProbe(Epoch epoch, CheckpointLimits limits, Seq expected_seq = 0);
  // The shard becomes a backup that has started epoch 1, with the records through `last_seq`.
  void StartBackup(Seq last_seq = 0);
  // These return whether the shard answers so.
  bool IsAcknowledged(Packet<AppendMessage> append);
  bool IsConfirmed(ReplicaAddress address);
  bool HasStarted(Epoch epoch) const;
  StatusCode Seal(Epoch epoch) { return PollCode(first_peer.Call(kSeal, {MakeAddress(epoch)})); }
  StatusCode Fetch(Epoch sealed_epoch, LogRun records);
  // Has the shard checkpoint all that it may, and returns the checkpoint's seq.
  Seq ForceCheckpoint(Epoch epoch);

  // ---- As the shard's followers and client

  static Packet<SealResponse> MakeSealResponse(Epoch started_epoch, const LogRuns& records = {});
  // That of a voter which has started `epoch` with an empty log.
  static StatusMessage MakeStatus(const ScriptedPeer& peer, Epoch epoch);
  // `peer` answers as a follower with an empty log, and acknowledges no record.
  static void Follow(ScriptedPeer& peer, Epoch epoch);
  // The shard serves `epoch`, with `first_peer` and `second_peer` as voters and with `learner`.
  void StartPrimary(Epoch epoch = 1);
  // A write of `bytes` at the start of block `request_id`.
  static Packet<WriteRequest> MakeWriteRequest(RequestId request_id,
                                               std::string_view bytes = "data");
  // Returns once the shard has had time to send and log the record.
  Task<Result<Packet<WriteResponse>>> StartWrite(RequestId request_id);
  // `peer` reports the records through `seq` as durable.
  static void Acknowledge(ScriptedPeer& peer, Seq seq);

  Simulation simulation;
  SimulatedMachine& machine = simulation.AddMachine("shard");
  const Endpoint shard_endpoint{"shard:7000"};
  ScriptedPeer first_peer{simulation, {2}, shard_endpoint};
  ScriptedPeer second_peer{simulation, {3}, shard_endpoint};
  ScriptedPeer learner{simulation, {4}, shard_endpoint};
  ScriptedPeer client{simulation, {5}, shard_endpoint};
  ShardControl* shard = nullptr;

 private:
  StoreOptions store_options_;
  uint64_t assignment_version_ = 0;
};

}  // namespace cleat
