// The causes to which a primary attributes the time of a write.

#include "simulation/scenarios/scripted_shard_test.h"

namespace cleat {
namespace {

class WaitTimesTest : public ScriptedShardTest {
 protected:
  Duration GetWait(PrimaryWait cause) {
    RunUntilQuiet();
    const VolumeMetrics volume = shard->CollectMetrics().volumes.at(0);
    return std::chrono::microseconds(volume.waits.primary.total_us[static_cast<size_t>(cause)]);
  }
};

TEST_F(WaitTimesTest, LateAcknowledgmentIsReplication) {
  StartPrimary();
  const auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  EXPECT_GT(GetWait(PrimaryWait::kReplication), 90ms);
  EXPECT_LT(GetWait(PrimaryWait::kDisk), 10ms);
}

TEST_F(WaitTimesTest, LateLocalWriteInTheQuorumIsDisk) {
  StartPrimary();
  HoldDiskOperations();
  const auto write = StartWrite(1);
  Acknowledge(first_peer, 1);
  RunUntilQuiet();
  ReleaseDiskOperations();
  EXPECT_GT(GetWait(PrimaryWait::kDisk), 190ms);
  EXPECT_LT(GetWait(PrimaryWait::kReplication), 10ms);
}

TEST_F(WaitTimesTest, WriteBehindAnUncommittedOneIsOverlap) {
  StartPrimary();
  const auto first_write = StartWrite(1);
  Packet<WriteRequest> request = MakeWriteRequest(1);
  request.body.request_id = 2;
  const auto second_write = client.Call(kWrite, std::move(request));
  RunUntilQuiet();
  Acknowledge(first_peer, 1);
  EXPECT_GT(GetWait(PrimaryWait::kOverlap), 90ms);
  EXPECT_EQ(GetWait(PrimaryWait::kLogSpace) + GetWait(PrimaryWait::kFailover), 0ms);
}

TEST_F(WaitTimesTest, WriteThatArrivesDuringRecoveryIsFailover) {
  first_peer.seal_response = MakeSealResponse(0);
  AssignPrimary(1, MakeGrant());
  const auto write = StartWrite(1);
  Follow(first_peer, 1);
  simulation.RunFor(300ms);
  Acknowledge(first_peer, 1);
  EXPECT_GT(GetWait(PrimaryWait::kFailover), 90ms);
}

TEST_F(WaitTimesTest, WriteThatWaitsForACheckpointIsLogSpace) {
  StartPrimary();
  const std::string bytes(256 * kKiB, 'x');
  std::vector<Task<Result<Packet<WriteResponse>>>> writes;
  for (RequestId id = 1; id <= 8; ++id) {
    Packet<WriteRequest> request = MakeWriteRequest(id, bytes);
    request.body.range.offset = id * kMiB;
    writes.push_back(client.Call(kWrite, std::move(request)));
  }
  RunUntilQuiet();
  ASSERT_LT(first_peer.appends.size(), writes.size());
  for (ScriptedPeer* peer : {&first_peer, &second_peer, &learner}) {
    Acknowledge(*peer, first_peer.appends.size());
  }
  simulation.RunFor(300ms);
  EXPECT_GT(GetWait(PrimaryWait::kLogSpace), 90ms);
  EXPECT_EQ(GetWait(PrimaryWait::kOverlap), 0ms);
}

}  // namespace
}  // namespace cleat
