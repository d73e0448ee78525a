// Forced recovery from a survivor that lags (F1 to F4). The checks accept the loss of exactly the
// writes that the survivor lacks.

#include "chunkserver/node/record_archive.h"
#include "chunkserver/peer_messages.h"
#include "simulation/checks/drive_audit.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class LaggingSurvivorTest : public ScenarioTest {
 protected:
  static constexpr size_t kCellCount = 16;

  void SetUp() override {
    ClusterOptions options;
    options.store.log_bytes = 2 * kMiB;
    StartCluster(options, kCellCount, /*cell_bytes=*/64 * kKiB);
    volume->may_lose_writes = true;
    AuditForcedRecoveries(*cluster, *volume);
    lost_nodes_ = {&FindPrimary(), FindBackups()[0]};
    survivor_ = FindBackups()[1];
    writer_ = &OpenClient(AccessMode::kWriter);
  }

  Status WriteCell(size_t cell, Duration timeout = 30s) {
    return cluster->RunTask(writer_->Write({cell, cell + 1}, timeout));
  }

  // Several times the size of the log, so that the members checkpoint despite an absent one.
  void WritePastRetention() {
    for (size_t count = 0; count < 100; ++count) ASSERT_TRUE(IsOk(WriteCell(count % kCellCount)));
    simulation.RunFor(1s);
  }

  // `predicate` has the signature bool(const Message&, bool is_to_survivor).
  template <typename Predicate>
  void DropMessages(Predicate predicate) {
    cluster->SetMessageFilter(
        [this, predicate](const NetworkPort&, const NetworkPort& to, const Message& message) {
          return predicate(message, to.machine == survivor_->GetName()) ? FilterAction::kDrop
                                                                        : FilterAction::kDeliver;
        });
  }

  static void WipeNode(Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
  }

  void StartChunkservers() {
    for (Node* node : cluster->ListNodes(NodeKind::kChunkserver)) cluster->StartNode(*node);
    simulation.RunFor(12s);
  }

  void LoseTwoNodes() {
    for (Node* node : lost_nodes_) WipeNode(*node);
    cluster->SetMessageFilter(nullptr);
    StartChunkservers();
  }

  proto::ForcedRecoveryPlan::Chunk ForceRecovery() {
    proto::ForceRecoveryRequest request;
    request.set_name(volume->name);
    request.set_volume_id(volume->id.value);
    request.add_chunk_indexes(0);
    const auto plan = cluster->RunTask(GetAdministrator().Call(kForceRecovery, request));
    EXPECT_TRUE(IsOk(plan.status()));
    CLEAT_CHECK(plan->chunks_size() == 1);
    return plan->chunks(0);
  }

  bool IsServing() {
    return cluster->RunTask(OpenClient(AccessMode::kReader).Read({0, 1}, 20s)).ok();
  }

  static void HoldRecordSaves(Node& node) {
    node.machine.GetDrive().SetFilter([](const DiskOperation& operation) {
      return operation.file_name.starts_with(kRecordArchiveFileName);
    });
  }

  static void ReleaseRecordSaves(Node& node) {
    node.machine.GetDrive().SetFilter(nullptr);
    node.machine.GetDrive().ReleaseHeldOperations();
  }

  std::vector<Node*> lost_nodes_;
  Node* survivor_ = nullptr;
  RecordedClient* writer_ = nullptr;
};

TEST_F(LaggingSurvivorTest, RolledBackNodeLogsTheWritesAfterTheRecovery) {
  ASSERT_TRUE(IsOk(WriteCell(0)));
  survivor_->machine.CrashProcesses();
  WritePastRetention();
  Node& rolled_back = *lost_nodes_[0];
  const DriveSnapshot snapshot = rolled_back.machine.GetDrive().TakeDurableSnapshot();
  rolled_back.machine.CrashProcesses();
  cluster->StartNode(rolled_back);  // Raises its boot count above that of the snapshot.
  simulation.RunFor(3s);
  rolled_back.machine.LosePower();
  rolled_back.ReplaceDisk(snapshot);
  WipeNode(*lost_nodes_[1]);
  StartChunkservers();
  ForceRecovery();
  WaitUntilHealthy();

  writer_ = &OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(WriteCell(0)));
  FindPrimary().machine.CrashProcesses();
  EXPECT_TRUE(IsServing());
  StartChunkservers();
  CheckContents();
}

TEST_F(LaggingSurvivorTest, StableSeqOfTheOldHistoryCheckpointsNoUncommittedRecord) {
  // Probes raise the survivor's stable seq above its last record.
  DropMessages([](const Message& message, bool is_to_survivor) {
    return (is_to_survivor && MatchMessage(message, kAppend)) || MatchMessage(message, kFetch);
  });
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(IsOk(WriteCell(0)));
  simulation.RunFor(1s);
  LoseTwoNodes();
  ForceRecovery();
  writer_ = &OpenClient(AccessMode::kWriter);
  ASSERT_EQ(&FindPrimary(), survivor_);

  DropMessages([](const Message& message, bool) {
    return MatchMessage(message, kAppend) || MatchMessage(message, kFetch);
  });
  // Large enough for the store to override its retention for the followers.
  EXPECT_EQ(cluster->RunTask(writer_->Write({0, kCellCount / 2}, 200ms)).code(),
            StatusCode::kTimeout);
  EXPECT_TRUE(IsServing());
  cluster->ListNodes(NodeKind::kClient).at(1)->machine.CrashProcesses();  // Ends the retries.
  survivor_->machine.CrashProcesses();
  cluster->SetMessageFilter(nullptr);
  EXPECT_TRUE(IsServing());
  StartChunkservers();
  CheckContents();
}

TEST_F(LaggingSurvivorTest, WritersFromBeforeTheRecoveryAreFenced) {
  RecordedClient* first_writer = writer_;
  simulation.RunFor(1s);
  survivor_->machine.CrashProcesses();
  RecordedClient* second_writer =
      &OpenClient(AccessMode::kWriter);  // The survivor lacks its fence.
  LoseTwoNodes();
  ForceRecovery();

  for (RecordedClient* writer : {first_writer, second_writer}) {
    EXPECT_EQ(cluster->RunTask(writer->Write({0, 1})).code(), StatusCode::kFenced);
  }
  writer_ = &OpenClient(AccessMode::kWriter);
  EXPECT_TRUE(IsOk(WriteCell(0)));
  CheckContents();
}

TEST_F(LaggingSurvivorTest, SurvivorOfAnInterruptedCopyBecomesTheContents) {
  ASSERT_TRUE(IsOk(WriteCell(kCellCount - 1)));
  simulation.RunFor(1s);
  survivor_->machine.CrashProcesses();
  WritePastRetention();
  DropMessages([](const Message& message, bool) {
    const auto request = MatchMessage(message, kReadImage);
    return request && request->body.range.offset > 0;
  });
  StartChunkservers();
  LoseTwoNodes();
  // The first epochs fail, and a new member would then be the preferred primary.
  DropMessages([](const Message& message, bool) { return MatchMessage(message, kSeal); });
  ForceRecovery();
  simulation.RunFor(1500ms);
  EXPECT_EQ(&FindPrimary(), survivor_);
  cluster->SetMessageFilter(nullptr);

  CheckContents();
  writer_ = &OpenClient(AccessMode::kWriter);
  WritePastRetention();
  CheckContents();
}

TEST_F(LaggingSurvivorTest, SurvivorSealsNoMemberUntilItHasSavedTheMembership) {
  LoseTwoNodes();
  HoldRecordSaves(*survivor_);
  size_t seal_count = 0;
  DropMessages([&](const Message& message, bool) {
    seal_count += MatchMessage(message, kSeal) ? 1 : 0;
    return false;
  });
  ForceRecovery();
  EXPECT_FALSE(IsServing());
  EXPECT_EQ(seal_count, 0);
  cluster->SetMessageFilter(nullptr);
  ReleaseRecordSaves(*survivor_);
  CheckContents();
}

TEST_F(LaggingSurvivorTest, ChunkServesOnlyAfterANewMemberHasSavedTheMembership) {
  LoseTwoNodes();
  for (Node* node : lost_nodes_) HoldRecordSaves(*node);
  ForceRecovery();
  EXPECT_FALSE(IsServing());
  ReleaseRecordSaves(*lost_nodes_[0]);
  EXPECT_TRUE(IsServing());
}

class ForcedRecoveryRestoreTest : public LaggingSurvivorTest {
 protected:
  void SetUp() override {
    LaggingSurvivorTest::SetUp();
    ASSERT_TRUE(IsOk(WriteCell(0)));
    simulation.RunFor(1s);
    backup_ = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
    LoseTwoNodes();
  }

  void WipeSurvivorAndRestore() {
    WipeNode(*survivor_);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup_, 1))));
    cluster->SetMessageFilter(nullptr);
    StartChunkservers();
  }

  proto::BackupPage backup_;
};

TEST_F(ForcedRecoveryRestoreTest, EmptyMembersOfAnUnfinishedRecoveryDoNotServe) {
  DropMessages([](const Message& message, bool) { return MatchMessage(message, kStart); });
  ForceRecovery();
  simulation.RunFor(3s);
  WipeSurvivorAndRestore();
  EXPECT_FALSE(IsServing());
}

TEST_F(ForcedRecoveryRestoreTest, FinishedRecoveryNoLongerNeedsItsSurvivor) {
  ForceRecovery();
  simulation.RunFor(3s);
  for (Node* node : lost_nodes_) node->machine.LosePower();  // Only saved records remain.
  WipeSurvivorAndRestore();
  EXPECT_FALSE(IsServing());
  EXPECT_NE(ForceRecovery().second_source(), "");  // As after the loss of any other member.
  CheckContents();
}

}  // namespace
}  // namespace cleat
