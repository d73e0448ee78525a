// Rollbacks of the last moment, which no log position reveals (M5).

#include <gmock/gmock.h>

#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/message_decoding.h"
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

  // Starts another writer's open, and gives it time for its fence.
  SimulatedProcess& StartOpen(const std::string& machine_name) {
    SimulatedProcess& process = simulation_.AddMachine(machine_name).StartProcess();
    auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
    process.Emplace<Task<Result<std::unique_ptr<Volume>>>>(
        client.OpenVolume("v", AccessMode::kWriter, 60s));
    simulation_.RunFor(100ms);
    return process;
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

  void ForceRecovery() {
    proto::ForceRecoveryRequest request;
    request.set_name("v");
    request.set_volume_id(Call(kForceRecovery, request)->volume_id());
    request.add_chunk_indexes(0);
    ASSERT_TRUE(Call(kForceRecovery, request).ok());
  }

  // Returns the new writer's request for its writer epoch.
  proto::OpenVolumeRequest StartWriterAndCaptureOpen() {
    proto::OpenVolumeRequest request;
    simulation_.GetNetwork().SetFilter([&](const auto&, const auto&, const Message& message) {
      const auto open = MatchMessage(message, kOpenVolume);
      if (open && open->body.as_writer()) request = open->body;
      return FilterAction::kDeliver;
    });
    StartWriter();
    simulation_.GetNetwork().SetFilter(nullptr);
    return request;
  }

  // Leaves the cut on the primary and the backup only. Returns the backup's disk from before that.
  DriveSnapshot CreateSnapshotWithoutLaggingNode() {
    WriteWithoutLaggingNode();
    simulation_.RunFor(2s);
    DriveSnapshot disk = backup_->machine->GetDrive().TakeSnapshot();
    proto::CreateSnapshotRequest request;
    request.set_volume_name("v");
    request.set_volume_id((*writer_)->GetId().value);
    request.set_name("s");
    request.set_identity(1);
    EXPECT_TRUE(Call(kCreateSnapshot, request).ok());
    return disk;
  }

  void ExpectSnapshotWithoutLaterWrite() {
    ExpectWaitForPrimary();
    ASSERT_TRUE(WriteText("end").ok());
    volume_ = *simulation_.RunUntilDone(client_->OpenVolume("v@s", AccessMode::kReader));
    const Result<Buffer> data = simulation_.RunUntilDone(volume_->Read({0, 3}, 15s));
    EXPECT_TRUE(data.ok() && data->view() == "new");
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
  ForceRecovery();
  EXPECT_EQ(ReadText(), "old");
  EXPECT_EQ(WriteText("end").code(), StatusCode::kFenced);
}

// K641
TEST_F(WitnessTest, DamagedHolderNeedsAForcedRecovery) {
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  writer_machine_->LosePower();
  primary_->machine->GetDrive().CorruptByte("identity", 20);
  StartNode(*primary_);
  EXPECT_EQ(ReadText(60s), std::nullopt);
  EXPECT_THAT(GetStatusText(), HasSubstr("`cleat volume force-recover v"));
  ForceRecovery();
  EXPECT_EQ(ReadText(), "old");
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(WitnessTest, DamagedHolderNeedsNoCommandBesideAWitness) {
  WriteWithoutLaggingNode();
  RestartWithoutPrimary();
  primary_->machine->GetDrive().CorruptByte("identity", 20);
  StartNode(*primary_);
  EXPECT_EQ(ReadText(), "new");
  EXPECT_TRUE(WaitUntilHealthy());
}

// K642
TEST_F(WitnessTest, LateOpenOfAFencedWriterDoesNotHideItsSuccessor) {
  const proto::OpenVolumeRequest request = StartWriterAndCaptureOpen();
  const WriterEpoch writer_epoch = (*writer_)->GetWriterEpoch();
  StartWriter();
  EXPECT_EQ(Call(kOpenVolume, request)->writer_epoch(), writer_epoch);
  RestartWithoutPrimary(WriteWithoutLaggingNode());
  ExpectWaitForPrimary();
}

// K643
TEST_F(WitnessTest, LeaderRevealsRollbackOfASnapshot) {
  RestartWithoutPrimary(CreateSnapshotWithoutLaggingNode());
  ExpectSnapshotWithoutLaterWrite();
}

TEST_F(WitnessTest, LaterLeaderRevealsRollbackOfASnapshot) {
  const DriveSnapshot rolled_back = CreateSnapshotWithoutLaggingNode();
  for (TestNode& node : nodes_) node.machine->LosePower();
  simulation_.RunFor(1s);
  RestartControllers();
  RestartWithoutPrimary(rolled_back);
  ExpectSnapshotWithoutLaterWrite();
}

TEST_F(WitnessTest, SnapshotNeedsNoThirdMember) {
  CreateSnapshotWithoutLaggingNode();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
}

// K870
TEST_F(WitnessTest, SnapshotOfAnOldPrimaryNeedsNoThirdMember) {
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    if (auto response = MatchResponse(message, kMarkSnapshots)) {
      response->body.clear_stable_seqs();  // As in release 0.3.0.
      const_cast<Message&>(message).header = EncodeHeader(GetEnvelope(message), response->body);
    }
    return FilterAction::kDeliver;
  });
  const Epoch old_epoch = DescribeFirstChunk().epoch();
  CreateSnapshotWithoutLaggingNode();
  simulation_.RunFor(1s);
  const Epoch new_epoch = DescribeFirstChunk().epoch();
  EXPECT_GT(new_epoch, old_epoch);
  simulation_.RunFor(5s);
  EXPECT_EQ(DescribeFirstChunk().epoch(), new_epoch);
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
}

// K1003, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(WitnessTest, DISABLED_OldPrimaryThatCrashesAfterItsMarkerDelaysNoFailover) {
  WriteWithoutLaggingNode();
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    if (auto response = MatchResponse(message, kMarkSnapshots)) {
      response->body.clear_stable_seqs();  // As in release 0.3.0.
      const_cast<Message&>(message).header = EncodeHeader(GetEnvelope(message), response->body);
    }
    return MatchMessage(message, kSeal) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  proto::CreateSnapshotRequest request;
  request.set_volume_name("v");
  request.set_name("s");
  request.set_identity(1);
  const auto creation = administrator_->controllers.Call(kCreateSnapshot, request, 60s, 10s);
  simulation_.RunFor(100ms);
  simulation_.GetNetwork().SetFilter(nullptr);
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new") << "the merge waited for the third member";
}

// K647
TEST_F(WitnessTest, LateOpenOfAClosedWriterIsNotAwaited) {
  const proto::OpenVolumeRequest request = StartWriterAndCaptureOpen();
  WriteWithoutLaggingNode();
  writer_->reset();
  simulation_.RunFor(1s);
  ASSERT_TRUE(Call(kOpenVolume, request).ok());
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(7s), "new");
}

TEST_F(WitnessTest, InterruptedOpenIsNotAwaitedAndStartsAgain) {
  WriteWithoutLaggingNode();
  writer_->reset();
  for (TestNode& node : nodes_) node.machine->LosePower();
  SimulatedProcess& process = simulation_.AddMachine("opener").StartProcess();
  auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
  auto open = client.OpenVolume("v", AccessMode::kWriter, 60s);
  simulation_.RunFor(1s);
  process.Pause();
  const WriterEpoch aborted_epoch = DescribeVolume().volume().writer_epoch();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(7s), "new");
  process.Resume();
  EXPECT_GT((*simulation_.RunUntilDone(std::move(open)))->GetWriterEpoch(), aborted_epoch);
}

// K875. The successor's open waits for the merge, which waits for the fenced writer.
TEST_F(WitnessTest, FencedWriterRepeatsTheWriteThatARollbackHasRemoved) {
  WriteWithoutLaggingNode();
  const DriveSnapshot rolled_back = backup_->machine->GetDrive().TakeSnapshot();
  bool drops_acknowledgments = true;
  simulation_.GetNetwork().SetFilter([&](const auto&, const auto&, const Message& message) {
    const bool is_dropped = MatchResponse(message, kWrite) || MatchResponse(message, kFence);
    return drops_acknowledgments && is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  ASSERT_EQ(WriteText("end", 5ms).code(), StatusCode::kTimeout);
  ASSERT_EQ(ReadText(), "end");
  SimulatedProcess& process = simulation_.AddMachine("successor").StartProcess();
  auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
  auto open = client.OpenVolume("v", AccessMode::kWriter, 15s);
  simulation_.RunFor(5ms);
  ASSERT_EQ(simulation_.RunUntilDone((*writer_)->Read({0, 3})).status().code(),
            StatusCode::kFenced);
  RestartWithoutPrimary(rolled_back);
  drops_acknowledgments = false;
  EXPECT_TRUE(simulation_.RunUntilDone(std::move(open)).ok());
  EXPECT_EQ(ReadText(), "end");
  simulation_.GetNetwork().SetFilter(nullptr);
}

// K1002. The first opener has fenced the chunk, and the second one is silent.
TEST_F(WitnessTest, AbortOfAnOpenKeepsTheWitnessOfADeadWriter) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  simulation_.GetNetwork().SetFilter([](const auto& from, const auto&, const Message& message) {
    const auto open = MatchMessage(message, kOpenVolume);
    const bool is_dropped = (open && open->body.is_size_check()) ||
                            (from.machine == "silent" && MatchMessage(message, kFence));
    return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  StartOpen("opener");
  StartOpen("silent").Pause();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
}

// K320
TEST_F(WitnessTest, CloseWithAnUnansweredWriteDelaysOnlyItsChunk) {
  proto::ResizeVolumeRequest resize;
  resize.set_name("v");
  resize.set_size_bytes(2 * kChunkBytes);
  ASSERT_TRUE(Call(kResizeVolume, resize).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  StartWriter();
  WriteWithoutLaggingNode();
  for (TestNode& node : nodes_) node.machine->LosePower();
  EXPECT_FALSE(
      simulation_.RunUntilDone((*writer_)->Write(kChunkBytes, Buffer::CopyFrom("end"), 1s)).ok());
  writer_->reset();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new");
  EXPECT_FALSE(simulation_.RunUntilDone(volume_->Read({kChunkBytes, 3}, 15s)).ok());
}

TEST_F(WitnessTest, FencedWriterIsNotListedAgain) {
  SimulatedMachine& fenced_machine = *writer_machine_;
  StartWriter();
  WriteWithoutLaggingNode();
  writer_->reset();
  simulation_.RunFor(kUseReportInterval + 2s);
  fenced_machine.LosePower();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

// K648
TEST_F(WitnessTest, ChunkIsNotHealthyBeforeAMemberIsConfirmed) {
  backup_->machine->LosePower();
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    if (MatchMessage(message, kProbe)) {
      std::string header(message.header.view());
      std::fill(header.end() - sizeof(RejoinTarget), header.end(), '\0');
      const_cast<Message&>(message).header = Buffer::CopyFrom(header);
    }
    return FilterAction::kDeliver;
  });
  StartNode(*backup_);
  simulation_.RunFor(10s);
  EXPECT_FALSE(GetClusterStatus().healthy());
  simulation_.GetNetwork().SetFilter(nullptr);
  EXPECT_TRUE(WaitUntilHealthy(5s));
}

TEST_F(WitnessTest, HealthyCopyIsNoCopyAfterACrash) {
  SimulatedDrive& drive = backup_->machine->GetDrive();
  backup_->machine->LosePower();
  drive.RestoreCopy(drive.TakeSnapshot());
  simulation_.RunFor(5s);
  StartNode(*backup_);
  while (!GetClusterStatus().healthy()) simulation_.RunFor(1ms);
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "old");
}

// K649
TEST_F(WitnessTest, WaitingMergeKeepsItsEpochAndSendsNoSeals) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary();
  simulation_.RunFor(10s);
  const std::vector<uint64_t> epochs = ListEpochs();
  int seal_count = 0;
  simulation_.GetNetwork().SetFilter([&](const auto&, const auto&, const Message& message) {
    if (MatchMessage(message, kSeal)) ++seal_count;
    return FilterAction::kDeliver;
  });
  simulation_.RunFor(60s);
  simulation_.GetNetwork().SetFilter(nullptr);
  EXPECT_EQ(seal_count, 0);
  EXPECT_EQ(ListEpochs(), epochs);
  StartNode(*primary_);
  EXPECT_EQ(ReadText(3s), "new");
}

TEST_F(WitnessTest, MemberThatReachesTheThirdOneTakesTheMerge) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary();
  simulation_.RunFor(10s);
  CutLink(GetPrimary().name, primary_->name);
  StartNode(*primary_);
  EXPECT_EQ(ReadText(7s), "new");
}

// K650
TEST_F(WitnessTest, IdleWriterAnswersWithinTheBoundOfAnyLease) {
  WriteWithoutLaggingNode();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(5s), "new");
}

// K651, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(WitnessTest, DISABLED_DeadWriterDelaysNoFailover) {
  WriteWithoutLaggingNode();
  writer_machine_->LosePower();
  RestartWithoutPrimary();
  EXPECT_EQ(ReadText(), "new") << "the merge waited for the third member";
}

// K652
TEST_F(WitnessTest, EarlierCopyWithADamagedIdentityIsRefused) {
  SimulatedDrive& drive = backup_->machine->GetDrive();
  const DriveSnapshot earlier_copy = drive.TakeSnapshot();
  ASSERT_TRUE(WriteText("new").ok());
  simulation_.RunFor(5s);
  backup_->machine->LosePower();
  const DriveSnapshot disk = drive.TakeSnapshot();
  drive.RestoreCopy(earlier_copy);
  drive.CorruptByte("identity", 20);
  StartNode(*backup_);
  simulation_.RunFor(20s);
  EXPECT_THAT(GetStatusText(), HasSubstr("cleat node replace-disk " + backup_->name));
  backup_->machine->LosePower();
  drive.RestoreSnapshot(disk);
  StartNode(*backup_);
  EXPECT_TRUE(WaitUntilHealthy());
}

// K874
TEST_F(WitnessTest, DamagedDirectoryThatNamesNoDiskIsRefused) {
  backup_->machine->LosePower();
  ASSERT_TRUE(WriteText("new").ok());
  simulation_.RunFor(5s);
  DriveSnapshot other_disk = primary_->machine->GetDrive().TakeSnapshot();
  std::erase_if(other_disk,
                [](const auto& file) { return file.first.starts_with("chunk-records"); });
  SimulatedDrive& drive = backup_->machine->GetDrive();
  const DriveSnapshot disk = drive.TakeSnapshot();
  drive.RestoreCopy(other_disk);
  drive.CorruptByte("identity", 20);
  StartNode(*backup_);
  simulation_.RunFor(20s);
  ASSERT_THAT(GetStatusText(), HasSubstr("cleat node replace-disk " + backup_->name))
      << "another disk was admitted";
  backup_->machine->LosePower();
  drive.RestoreSnapshot(disk);
  StartNode(*backup_);
  EXPECT_TRUE(WaitUntilHealthy());
}

// K874
TEST_F(WitnessTest, DirectoryOfAnotherNodeWithADamagedIdentityIsRefused) {
  backup_->machine->LosePower();
  ASSERT_TRUE(WriteText("new").ok());
  simulation_.RunFor(5s);
  SimulatedDrive& drive = backup_->machine->GetDrive();
  const DriveSnapshot disk = drive.TakeSnapshot();
  drive.RestoreCopy(primary_->machine->GetDrive().TakeSnapshot());
  drive.CorruptByte("identity", 20);
  StartNode(*backup_);
  simulation_.RunFor(20s);
  EXPECT_THAT(backup_->fatal_error.message(), HasSubstr("belongs to the node with ID"));
  backup_->machine->LosePower();
  drive.RestoreSnapshot(disk);
  StartNode(*backup_);
  EXPECT_TRUE(WaitUntilHealthy());
}

}  // namespace
}  // namespace cleat
