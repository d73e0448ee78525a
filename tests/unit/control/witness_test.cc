// Rollbacks of the last moment, which no log position reveals (M5).

#include <gmock/gmock.h>

#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using testing::HasSubstr;

class WitnessTest : public ClusterTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    primary_ = &GetPrimary();
    backup_ = &GetBackup(0);
    lagging_ = &GetBackup(1);
    volume_.reset();
    StartWriter();
  }

  // The writer has a machine of its own, so that it can end without a close.
  void StartWriter() {
    writer_machine_ = &simulation_.AddMachine(fmt::format("writer{}", ++writer_count_));
    SimulatedProcess& process = writer_machine_->StartProcess();
    auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
    writer_ = &process.Emplace<std::unique_ptr<Volume>>(
        *simulation_.RunUntilDone(client.OpenVolume("v", AccessMode::kWriter)));
  }

  Status WriteText(std::string_view text, Duration timeout = 30s) {
    return simulation_.RunUntilDone((*writer_)->Write(0, Buffer::CopyFrom(text), timeout));
  }

  // Returns nothing if the chunk is unavailable.
  std::optional<std::string> ReadText(Duration timeout = 15s) {
    volume_ = *simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
    const Result<Buffer> data = simulation_.RunUntilDone(volume_->Read({0, 3}, timeout));
    if (!data.ok()) return std::nullopt;
    return std::string(data->view());
  }

  // Leaves "new" on the primary and the backup only. Returns the backup's disk from before that.
  DriveSnapshot WriteWithoutLaggingNode() {
    lagging_->machine->LosePower();
    simulation_.RunFor(2s);
    DriveSnapshot snapshot = backup_->machine->GetDrive().TakeSnapshot();
    EXPECT_TRUE(WriteText("new").ok());
    return snapshot;
  }

  void RestartWithoutPrimary(const std::optional<DriveSnapshot>& backup_disk = std::nullopt) {
    for (TestNode* node : {primary_, backup_, lagging_}) node->machine->LosePower();
    if (backup_disk) backup_->machine->GetDrive().RestoreSnapshot(*backup_disk);
    StartNode(*backup_);
    StartNode(*lagging_);
  }

  void StopGracefully(TestNode& node) {
    simulation_.RunUntilDone(node.server->Stop(1s));
    node.machine->LosePower();
  }

  void RestartControllers() {
    for (size_t index = 0; index < controllers_.size(); ++index) {
      controllers_[index].machine->LosePower();
      StartController(index);
    }
  }

  void RemovePrimary() {
    proto::RemoveNodeRequest request;
    request.set_name(primary_->name);
    ASSERT_TRUE(Call(kRemoveNode, request).ok());
  }

  // It permits a removal, and is down before the first copy.
  void AddUnusableSpareNode() {
    TestNode& spare = AddNode("spare", "spare");
    StartNode(spare);
    ASSERT_TRUE(WaitUntil([&] { return GetClusterStatus().live_node_count() == 4; }));
    spare.machine->LosePower();
    simulation_.RunFor(5s);
  }

  void StartPlannedRemoval() {
    AddUnusableSpareNode();
    RemovePrimary();
    simulation_.RunFor(2s);
  }

  void ExpectWaitForPrimary() {
    EXPECT_EQ(ReadText(60s), std::nullopt);
    EXPECT_THAT(GetStatusText(), HasSubstr("`cleat node remove " + primary_->name + " --no-wait`"));
    StartNode(*primary_);
    EXPECT_EQ(ReadText(), "new");
  }

  TestNode* primary_ = nullptr;
  TestNode* backup_ = nullptr;
  TestNode* lagging_ = nullptr;
  int writer_count_ = 0;
  SimulatedMachine* writer_machine_ = nullptr;
  std::unique_ptr<Volume>* writer_ = nullptr;
};

TEST_F(WitnessTest, IdleWriterRevealsRollback) {
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, ClosedWriterRevealsRollbackToALaterLeader) {
  const DriveSnapshot rolled_back = WriteWithoutLaggingNode();
  for (TestNode& node : nodes_) node.machine->LosePower();
  writer_->reset();
  simulation_.RunFor(1s);
  RestartControllers();
  RestartWithoutPrimary(rolled_back);
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, NewWriterIsNoWitnessForItsDeadPredecessor) {
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  writer_machine_->LosePower();
  EXPECT_FALSE(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kWriter, 30s)).ok());
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, FencedWriterIsNoWitnessForItsDeadSuccessor) {
  StartWriter();
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  writer_machine_->LosePower();
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, GracefulStopDoesNotConfirmAReplica) {
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  writer_machine_->LosePower();
  simulation_.RunFor(5s);
  StopGracefully(*backup_);
  StopGracefully(*lagging_);
  RestartWithoutPrimary();
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, LogFromBeforeCleanStopNeedsWitness) {
  StopGracefully(*lagging_);
  for (TestController& controller : controllers_) controller.machine->LosePower();
  DriveSnapshot disk = WriteWithoutLaggingNode();
  primary_->machine->LosePower();
  StopGracefully(*backup_);
  disk.at("identity") = backup_->machine->GetDrive().TakeSnapshot().at("identity");
  RestartControllers();
  RestartWithoutPrimary(disk);
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, LiveWriterFailsOverWithinTheBoundAfterADeadPredecessor) {
  writer_machine_->LosePower();
  StartWriter();
  WriteWithoutLaggingNode();
  RestartWithoutPrimary();
  EXPECT_TRUE(WriteText("end", 5s).ok());
}

TEST_F(WitnessTest, UnansweredOpenDoesNotBlockTheLiveWriter) {
  EXPECT_FALSE(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kWriter, 300us)).ok());
  WriteWithoutLaggingNode();
  ASSERT_GT(DescribeVolume().volume().writer_epoch(), (*writer_)->GetWriterEpoch());
  RestartWithoutPrimary();
  EXPECT_TRUE(WriteText("end", 5s).ok());
}

TEST_F(WitnessTest, CloseDuringAControllerOutageIsRepeated) {
  WriteWithoutLaggingNode();
  for (TestController& controller : controllers_) controller.machine->LosePower();
  writer_->reset();
  simulation_.RunFor(30s);
  RestartControllers();
  simulation_.RunFor(15s);
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

TEST_F(WitnessTest, IdleWriterLetsReadersContinue) {
  WriteWithoutLaggingNode();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
}

TEST_F(WitnessTest, VolumeWithoutWriterNeedsNoThirdMember) {
  WriteWithoutLaggingNode();
  writer_->reset();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

TEST_F(WitnessTest, CleanStopsNeedNoWitnessEvenWithoutControllersAndAfterAMove) {
  StopGracefully(*lagging_);
  for (TestController& controller : controllers_) controller.machine->LosePower();
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  primary_->machine->LosePower();
  StopGracefully(*backup_);
  backup_->machine->GetDrive().RestoreCopy(backup_->machine->GetDrive().TakeSnapshot());
  RestartControllers();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
}

TEST_F(WitnessTest, MemberThatHasCaughtUpNeedsNoWitness) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  StartNode(*lagging_);
  simulation_.RunFor(3s);
  primary_->machine->LosePower();
  EXPECT_EQ(ReadText(5s), "new");
}

TEST_F(WitnessTest, SurvivingPrimaryNeedsNoWitness) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  backup_->machine->LosePower();
  const std::vector<uint64_t> epochs = ListEpochs();
  EXPECT_EQ(ReadText(5s), std::nullopt);
  StartNode(*backup_);
  EXPECT_EQ(ReadText(5s), "new");
  EXPECT_NE(ListEpochs(), epochs);
}

TEST_F(WitnessTest, RemovalEndsTheWaitForADeadWriter) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), std::nullopt);
  RemovePrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

// K640
TEST_F(WitnessTest, PlannedRemovalDoesNotEndTheWait) {
  StartPlannedRemoval();
  const DriveSnapshot rolled_back = WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary(rolled_back);
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, RepeatedRemovalOfAStoppedNodeEndsTheWait) {
  StartPlannedRemoval();
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), std::nullopt);
  RemovePrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

TEST_F(WitnessTest, NodeThatReturnsAfterItsRemovalIsNoLongerLost) {
  AddUnusableSpareNode();
  primary_->process->Pause();
  simulation_.RunFor(5s);
  RemovePrimary();
  primary_->process->Resume();
  simulation_.RunFor(5s);
  const DriveSnapshot rolled_back = WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary(rolled_back);
  ExpectWaitForPrimary();
}

TEST_F(WitnessTest, ProvenLossNeedsAForcedRecovery) {
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  simulation_.RunFor(5s);
  RemovePrimary();
  EXPECT_EQ(ReadText(60s), std::nullopt);
  EXPECT_THAT(GetStatusText(), HasSubstr("`cleat volume force-recover v --accept-data-loss`"));
  proto::ForceRecoveryRequest request;
  request.set_name("v");
  request.set_volume_id(Call(kForceRecovery, request)->volume_id());
  request.add_chunk_indexes(0);
  ASSERT_TRUE(Call(kForceRecovery, request).ok());
  EXPECT_EQ(ReadText(), "old");
  EXPECT_EQ(WriteText("end").code(), StatusCode::kFenced);
}

}  // namespace
}  // namespace cleat
