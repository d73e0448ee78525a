// Damaged and unreadable blocks and records (V1 to V3): no fault costs a write that some replica
// still holds, and a block with no good copy affects nothing else.

#include <random>

#include "chunkserver/peer_messages.h"
#include "simulation/checks/drive_audit.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/image/block_table.h"
#include "store/store_files.h"

namespace cleat {
namespace {

class DamageTest : public ScenarioTest {
 protected:
  static constexpr size_t kCellCount = 8;
  static constexpr uint64_t kCellBytes = 16 * kKiB;
  static constexpr size_t kDamagedCell = 3;
  static constexpr size_t kGenerationOffset = 24;  // In a table sector.
  static constexpr size_t kStatesOffset = 64;

  void StartWithWriter(ClusterOptions options = {}, size_t cell_count = kCellCount,
                       uint64_t cell_bytes = kCellBytes) {
    StartCluster(std::move(options), cell_count, cell_bytes);
    writer_ = &OpenClient(AccessMode::kWriter);
    primary_ = &FindPrimary();
    first_backup_ = FindBackups()[0];
    second_backup_ = FindBackups()[1];
  }

  Status WriteCell(size_t cell) { return cluster->RunTask(writer_->Write({cell, cell + 1})); }
  Status ReadCell(size_t cell, Duration timeout = 30s) {
    return cluster->RunTask(writer_->Read({cell, cell + 1}, timeout));
  }

  // Each cell is a record. They are checkpointed unless a member is absent.
  void WriteCells() {
    for (size_t cell = 0; cell < kCellCount; ++cell) ASSERT_TRUE(IsOk(WriteCell(cell)));
    contents_ = cluster->RunTask(writer_->ReadAll())->front();
    simulation.RunFor(1s);
  }

  // Several times the size of the log, so that the members checkpoint despite an absent one.
  void FillLogs(size_t cell = 0) {
    for (int count = 0; count < 200; ++count) ASSERT_TRUE(IsOk(WriteCell(cell)));
    simulation.RunFor(1s);
  }

  static std::string FindImageName(Node& node) {
    std::vector<std::string> names = node.machine.GetDrive().ListFileNames();
    return *std::ranges::find_if(names, [](const auto& name) { return name.ends_with(".image"); });
  }

  static std::string ReadTablePage(Node& node) {
    return std::string(
        node.machine.GetDrive().FindFile(FindImageName(node))->GetBlock(0).data.view());
  }

  void CorruptBlock(Node& node, size_t cell = kDamagedCell) {
    const std::string block = contents_.substr(cell * kCellBytes, kBlockBytes);
    ASSERT_EQ(CorruptImageBlocks(node.machine.GetDrive(), block), 1);
  }

  void CorruptRecord(Node& node, size_t cell) { CorruptRecordAt(node, cell * kCellBytes + 10'000); }

  // `chunk_offset` is in the record's range.
  void CorruptRecordAt(Node& node, uint64_t chunk_offset) {
    SimulatedDrive& drive = node.machine.GetDrive();
    const FileContents& file = *drive.FindFile(GetLogFileName(0));
    const std::string needle = contents_.substr(chunk_offset, 32);
    for (const uint64_t index : file.ListNonzeroBlocks()) {
      const size_t offset = file.GetBlock(index).data.view().find(needle);
      if (offset == std::string_view::npos) continue;
      return drive.CorruptByte(GetLogFileName(0), index * kBlockBytes + offset);
    }
    FAIL() << "the log does not hold offset " << chunk_offset;
  }

  void StartNodes(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) cluster->StartNode(*node);
    for (Node* node : nodes) ASSERT_TRUE(cluster->RunUntil([&] { return node->is_ready; }, 60s));
  }

  // Empties the caches.
  void RestartNodes(const std::vector<Node*>& nodes) {
    for (Node* node : nodes) node->machine.LosePower();
    StartNodes(nodes);
    simulation.RunFor(2s);
  }

  void WipeNode(Node& node) {
    node.machine.LosePower();
    node.ReplaceDisk();
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().ReplaceDisk(node.GetName())).status()));
  }

  static void FailReads(Node& node, bool fails_reads) {
    node.machine.GetDrive().GetOptions().read_error_probability = fails_reads ? 1 : 0;
  }

  uint64_t GetDamagedChunkCount() {
    return cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}))->damaged_chunk_count();
  }

  void ForceRecovery() {
    AuditForcedRecoveries(*cluster, *volume);
    simulation.RunFor(12s);
    proto::ForceRecoveryRequest request;
    request.set_name(volume->name);
    request.set_volume_id(volume->id.value);
    request.add_chunk_indexes(0);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().Call(kForceRecovery, request)).status()));
    writer_ = &OpenClient(AccessMode::kWriter);
    ASSERT_NE(writer_->GetWriterEpoch(), 0);
  }

  // Leaves all three nodes stopped.
  // Stores the offset of a byte of its payload in the primary's log in `payload_offset`.
  Task<Status> StartWriteThatOnlyThePrimaryLogs(uint64_t& payload_offset) {
    for (Node* node : {first_backup_, second_backup_}) node->machine.LosePower();
    SimulatedDrive& drive = primary_->machine.GetDrive();
    drive.SetFilter([&payload_offset](const DiskOperation& operation) {
      if (operation.type == DiskOperationType::kWrite && operation.range.length > kCellBytes) {
        payload_offset = operation.range.offset + kCellBytes / 2 + 100;
      }
      return false;
    });
    Task<Status> write = writer_->Write({0, 1}, 60s);
    simulation.RunFor(100ms);
    drive.SetFilter(nullptr);
    primary_->machine.LosePower();
    EXPECT_NE(payload_offset, 0);
    return write;
  }

  // Merges with the first backup and the writer as the witness. Leaves both members stopped.
  void StartEpochOnlyOnThePrimary() {
    bool has_started = false;
    cluster->SetMessageFilter(
        [&](const NetworkPort& from, const NetworkPort&, const Message& sent) {
          const bool is_from_primary = from.machine == primary_->GetName();
          has_started |= is_from_primary && MatchMessage(sent, kStart);
          const bool is_dropped =
              MatchMessage(sent, kStart) || (!is_from_primary && MatchMessage(sent, kSeal));
          return is_dropped ? FilterAction::kDrop : FilterAction::kDeliver;
        });
    StartNodes({primary_, first_backup_});
    EXPECT_TRUE(cluster->RunUntil([&] { return has_started; }, 30s));
    for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
    cluster->SetMessageFilter(nullptr);
  }

  Task<Status> StartWriteAndDamageItsOnlyRecord() {
    uint64_t payload_offset = 0;
    Task<Status> write = StartWriteThatOnlyThePrimaryLogs(payload_offset);
    primary_->machine.GetDrive().CorruptByte(GetLogFileName(0), payload_offset);
    return write;
  }

  // The first backup has the only good copy, and runs on an empty directory for a minute.
  void CheckRepairAfterLateMount() {
    first_backup_->machine.LosePower();
    const DriveSnapshot disk = first_backup_->machine.GetDrive().TakeSnapshot();
    WipeNode(*first_backup_);
    StartNodes({primary_, first_backup_, second_backup_});
    simulation.RunFor(60s);
    first_backup_->machine.LosePower();
    first_backup_->ReplaceDisk(disk);
    StartNodes({first_backup_});
    simulation.RunFor(15s);
    CheckContents();
  }

  // Only kDamagedCell fails to read, and status reports that until it is overwritten.
  void CheckOnlyOneCellIsLost() {
    volume->may_have_bit_rot = true;
    for (size_t cell = 0; cell < kCellCount; ++cell) {
      if (cell != kDamagedCell) ASSERT_TRUE(IsOk(ReadCell(cell)));
    }
    simulation.RunFor(30s);
    EXPECT_EQ(ReadCell(kDamagedCell).code(), StatusCode::kCorruptData);
    EXPECT_EQ(GetDamagedChunkCount(), 1);
    ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
    simulation.RunFor(1s);
    CheckContents();
  }

  static ClusterOptions MakeSmallLogOptions() {
    ClusterOptions options;
    options.store.log_bytes = 2 * kMiB;
    return options;
  }

  RecordedClient* writer_ = nullptr;
  Node* primary_ = nullptr;
  Node* first_backup_ = nullptr;
  Node* second_backup_ = nullptr;
  std::string contents_;
};

TEST_F(DamageTest, ReadErrorsDuringCheckpointsOfAllReplicasLoseNothing) {
  StartWithWriter();
  WriteCells();
  const std::vector<Node*> members = FindMembers();
  RestartNodes(members);
  WaitUntilHealthy();
  for (Node* node : members) FailReads(*node, true);
  ASSERT_TRUE(IsOk(WriteCell(0)));
  simulation.RunFor(1s);
  for (Node* node : members) FailReads(*node, false);
  simulation.RunFor(2s);
  CheckContents();
}

TEST_F(DamageTest, ReadWaitsWhileAllReplicasFailTheirReads) {
  StartWithWriter();
  WriteCells();
  const std::vector<Node*> members = FindMembers();
  for (Node* node : members) FailReads(*node, true);
  Task<Status> read = writer_->Read({0, 1}, 30s);
  simulation.RunFor(1s);
  for (Node* node : members) FailReads(*node, false);
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(read))));
  CheckContents();
}

TEST_F(DamageTest, ReadErrorsWhileAllNodesOpenTheirLogsLoseNothing) {
  StartWithWriter();
  WriteCells();
  const std::vector<Node*> members = FindMembers();
  for (Node* node : members) {
    node->machine.LosePower();
    SimulatedDrive& drive = node->machine.GetDrive();
    drive.SetFilter([&drive](const DiskOperation& operation) {
      if (operation.file_name == GetLogFileName(0)) drive.GetOptions().read_error_probability = 1;
      return false;
    });
    cluster->StartNode(*node);
  }
  simulation.RunFor(1s);
  for (Node* node : members) {
    node->machine.GetDrive().SetFilter(nullptr);
    FailReads(*node, false);
  }
  StartNodes(members);
  CheckContents();
}

TEST_F(DamageTest, UnreadableTablePagesOfTwoReplicasAreReplacedFromTheThird) {
  StartWithWriter();
  WriteCells();
  RestartNodes(FindMembers());
  WaitUntilHealthy();
  const std::vector<Node*> backups = FindBackups();
  const std::string image_name = FindImageName(*backups[0]);
  for (Node* node : backups) node->machine.GetDrive().MakeBlockUnreadable(FindImageName(*node), 0);
  ASSERT_TRUE(IsOk(WriteCell(0)));
  simulation.RunFor(15s);
  CheckContents();
  EXPECT_EQ(FindImageName(*backups[0]), image_name) << "the replica was rebuilt";
}

TEST_F(DamageTest, ReplicasWhoseCheckpointsFailAtDifferentBlocksRepairEachOther) {
  constexpr size_t kSectorCount = kBlockBytes / kSectorBytes;
  StartWithWriter({}, kReplicaCount * kSectorCount, kSectorBytes);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, kReplicaCount * kSectorCount}))));
  simulation.RunFor(1s);
  const std::vector<Node*> members = FindMembers();
  for (size_t index = 0; index < kReplicaCount; ++index) {
    members[index]->machine.GetDrive().MakeBlockUnreadable(
        FindImageName(*members[index]),
        GetFileOffset(index * kBlockBytes, BlockState::kPrimarySlot));
  }
  for (size_t count = 0; count < 100; ++count) {
    ASSERT_TRUE(IsOk(WriteCell(count % kReplicaCount * kSectorCount + count % 2)));
    if (count >= kReplicaCount) simulation.RunFor(250ms);
  }
  CheckContents();
}

TEST_F(DamageTest, CopyReplacesUnreadableTablePageOfTheOnlyBackup) {
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  second_backup_->machine.LosePower();
  FillLogs();
  second_backup_->machine.GetDrive().MakeBlockUnreadable(FindImageName(*second_backup_), 0);
  primary_->machine.LosePower();
  StartNodes({second_backup_});
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(IsOk(WriteCell(1)));
    simulation.RunFor(1s);
  }
  StartNodes({primary_});
  CheckContents();
}

TEST_F(DamageTest, DifferentDamagedRecordsOfTwoReplicasAreRepairedFromEachOther) {
  StartWithWriter();
  second_backup_->machine.LosePower();
  WriteCells();
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptRecord(*primary_, 2);
  CorruptRecord(*first_backup_, 5);
  StartNodes({primary_, first_backup_, second_backup_});
  simulation.RunFor(15s);
  CheckContents();
}

TEST_F(DamageTest, DamagedRecordWaitsForTheAbsentMemberThatHoldsIt) {
  StartWithWriter();
  second_backup_->machine.LosePower();
  WriteCells();
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptRecord(*primary_, kDamagedCell);
  StartNodes({primary_, second_backup_});
  simulation.RunFor(60s);
  StartNodes({first_backup_});
  simulation.RunFor(15s);
  CheckContents();
}

TEST_F(DamageTest, OtherBlocksServeWhileOnlyAnAbsentMemberHasAStableRecord) {
  StartWithWriter({.store = {.log_bytes = 128 * kMiB}});
  second_backup_->machine.LosePower();
  WriteCells();
  for (int count = 0; count < 3; ++count) FillLogs();  // Enough to store `complete_seq`.
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptRecord(*primary_, kDamagedCell);
  StartNodes({primary_, second_backup_});
  ASSERT_TRUE(IsOk(ReadCell(0, 15s)));
  ASSERT_TRUE(IsOk(WriteCell(0)));
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_F(DamageTest, RecordsThatShareADamagedBlockStayLoggedWhileAMemberIsAbsent) {
  StartWithWriter({}, kCellCount, kCellBytes + kSectorBytes);
  second_backup_->machine.LosePower();
  WriteCells();
  // Starting an epoch stores `complete_seq`.
  RestartNodes({primary_});
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptRecord(*first_backup_, kDamagedCell);
  CorruptRecord(*primary_, kDamagedCell - 1);
  StartNodes({first_backup_, second_backup_});
  simulation.RunFor(8s);
  StartNodes({primary_});
  simulation.RunFor(30s);
  CheckContents();
}

// The records of cells 0 and 1 share a block. Each is damaged on one of the two members that have
// it. The parameters are the size of a cell, the primary's damaged cell, and whether the logs fill.
class SharedBlockTest : public DamageTest,
                        public testing::WithParamInterface<std::tuple<uint64_t, size_t, bool>> {
 protected:
  void SetUp() override {
    StartWithWriter({.store = {.log_bytes = kMiB, .cache_bytes = 0}}, kCellCount, cell_bytes_);
    second_backup_->machine.LosePower();
    WriteCells();
  }

  void CorruptRecords() {
    const size_t cell = std::get<1>(GetParam());
    const std::array offsets = {cell_bytes_ - 64, cell_bytes_ + 64};
    CorruptRecordAt(*primary_, offsets[cell]);
    CorruptRecordAt(*first_backup_, offsets[1 - cell]);
  }

  void WriteOtherCells() {
    for (uint64_t count = std::get<2>(GetParam()) ? kMiB / cell_bytes_ : 1; count > 0; --count) {
      ASSERT_TRUE(IsOk(WriteCell(kCellCount - 1)));
    }
    simulation.RunFor(5s);
  }

  const uint64_t cell_bytes_ = std::get<0>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(, SharedBlockTest,
                         testing::Combine(testing::Values(kKiB, 16 * kKiB + kSectorBytes),
                                          testing::Values(0, 1), testing::Bool()));

TEST_P(SharedBlockTest, ServingPrimaryLosesNothingWhileTheOtherHolderIsAbsent) {
  first_backup_->machine.LosePower();
  CorruptRecords();
  StartNodes({second_backup_});
  ASSERT_NO_FATAL_FAILURE(WriteOtherCells());
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_P(SharedBlockTest, RecoveringPrimaryLosesNothingWhileTheOtherHolderIsAbsent) {
  RestartNodes({first_backup_, primary_});  // Starting an epoch stores `complete_seq`.
  RestartNodes({&FindPrimary()});
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptRecords();
  StartNodes({primary_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(WriteOtherCells());
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_P(SharedBlockTest, HolderThatReturnsWhileThePartialReplicaIsAbsentLosesNothing) {
  first_backup_->machine.LosePower();
  CorruptRecords();
  StartNodes({second_backup_});
  ASSERT_NO_FATAL_FAILURE(WriteOtherCells());
  second_backup_->machine.LosePower();
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  StartNodes({second_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_P(SharedBlockTest, HoldersThatAreInSyncRepairEachOther) {
  CorruptRecords();
  ASSERT_NO_FATAL_FAILURE(WriteOtherCells());
  EXPECT_TRUE(IsOk(cluster->RunTask(writer_->ReadAll()).status()));
  StartNodes({second_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_F(DamageTest, DiskThatIsMountedLateRepairsDamagedRecord) {
  StartWithWriter();
  second_backup_->machine.LosePower();
  WriteCells();
  primary_->machine.LosePower();
  CorruptRecord(*primary_, kDamagedCell);
  CheckRepairAfterLateMount();
}

TEST_F(DamageTest, WriteWhoseOnlyRecordIsDamagedIsNotAcknowledged) {
  StartWithWriter();
  WriteCells();
  Task<Status> write = StartWriteAndDamageItsOnlyRecord();
  WipeNode(*first_backup_);
  StartNodes({primary_, first_backup_, second_backup_});
  EXPECT_EQ(cluster->RunTask(std::move(write)).code(), StatusCode::kTimeout);
}

// K921
TEST_F(DamageTest, ThirdMemberEndsTheWaitForAnUnansweredDamagedRecord) {
  StartWithWriter();
  WriteCells();
  Task<Status> write = StartWriteAndDamageItsOnlyRecord();
  StartNodes({primary_, first_backup_});
  simulation.RunFor(20s);
  StartNodes({second_backup_});
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  CheckContents();
}

// K922. The primary's log ends with the no-op of its witnessed start.
TEST_F(DamageTest, RecordThatIsDamagedAfterAWitnessedStartIsDropped) {
  StartWithWriter();
  WriteCells();
  uint64_t payload_offset = 0;
  Task<Status> write = StartWriteThatOnlyThePrimaryLogs(payload_offset);
  ASSERT_NO_FATAL_FAILURE(StartEpochOnlyOnThePrimary());
  primary_->machine.GetDrive().CorruptByte(GetLogFileName(0), payload_offset);
  StartNodes({primary_, first_backup_, second_backup_});
  const Duration start_time = simulation.GetTime();
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  EXPECT_LT(simulation.GetTime() - start_time, 15s);
  CheckContents();
}

// K922, which tests/simulation/open_bugs.txt runs as an expected failure.
TEST_F(DamageTest, DISABLED_RecordThatIsDamagedAfterAWitnessedStartStopsNoRestoredChunk) {
  StartWithWriter();
  WriteCells();
  uint64_t payload_offset = 0;
  const Task<Status> write = StartWriteThatOnlyThePrimaryLogs(payload_offset);
  ASSERT_NO_FATAL_FAILURE(StartEpochOnlyOnThePrimary());
  primary_->machine.GetDrive().CorruptByte(GetLogFileName(0), payload_offset);
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  ASSERT_TRUE(IsOk(backup.status()));
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  StartNodes({primary_, first_backup_, second_backup_});
  EXPECT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kReader).Read({1, 2}, 60s))))
      << "the restored chunk waited for an operator";
}

TEST_F(DamageTest, DamagedRecordStopsNoForcedRecovery) {
  StartWithWriter();
  second_backup_->machine.LosePower();
  WriteCells();
  primary_->machine.LosePower();
  for (Node* node : {first_backup_, second_backup_}) WipeNode(*node);
  CorruptRecord(*primary_, kDamagedCell);
  StartNodes({primary_, first_backup_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(ForceRecovery());
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, LostTableWriteIsNotReadAsZeros) {
  StartWithWriter();
  ASSERT_TRUE(IsOk(WriteCell(0)));
  simulation.RunFor(1s);
  const std::string image_name = FindImageName(*primary_);
  FileContents& image = *primary_->machine.GetDrive().FindFile(image_name);
  const FileBlock old_page = image.GetBlock(0);
  WriteCells();
  image.SetBlock(0, old_page, /*durable=*/true);
  // The copy of a new member, like a verification, reads the table from the disk.
  WipeNode(*second_backup_);
  StartNodes({second_backup_});
  simulation.RunFor(15s);
  CheckContents();
}

// An earlier release may have left such replicas: its table pages had no generation.
TEST_F(DamageTest, TwoReplicasThatLackAWriteDoNotOverwriteTheThird) {
  StartWithWriter();
  ASSERT_TRUE(IsOk(WriteCell(0)));
  simulation.RunFor(1s);
  std::map<Node*, std::string> old_pages;
  for (Node* node : {primary_, first_backup_}) old_pages[node] = ReadTablePage(*node);
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
  simulation.RunFor(1s);
  for (auto& [node, page] : old_pages) {
    const std::string new_page = ReadTablePage(*node);
    page.replace(kGenerationOffset, 1, new_page, kGenerationOffset, 1);
    page.replace(kSectorBytes, std::string::npos, new_page, kSectorBytes);
    page.replace(0, 4, ViewBytes(ComputeCrc32c(page.substr(4, kSectorBytes - 4))));
    node->machine.GetDrive()
        .FindFile(FindImageName(*node))
        ->SetBlock(0, FileBlock::CopyFrom(page.data()), /*durable=*/true);
  }
  ASSERT_EQ(cluster->RunTask(GetAdministrator().VerifyChunk({volume->id, 0})).code(),
            StatusCode::kCorruptData);
  CheckContents();
}

TEST_F(DamageTest, BlockWithNoGoodCopyStopsNoRebuild) {
  StartWithWriter({.chunkserver_count = 4, .rack_count = 4});
  WriteCells();
  for (Node* node : {primary_, first_backup_}) CorruptBlock(*node);
  second_backup_->machine.LosePower();
  ASSERT_TRUE(
      IsOk(cluster->RunTask(GetAdministrator().RemoveNode(second_backup_->GetName())).status()));
  simulation.RunFor(30s);
  ASSERT_EQ(std::ranges::count(FindMembers(), second_backup_), 0);
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, BlockWithNoGoodCopyStopsNoDrain) {
  StartWithWriter({.chunkserver_count = 4, .rack_count = 4});
  WriteCells();
  for (Node* node : FindMembers()) CorruptBlock(*node);
  ASSERT_TRUE(
      IsOk(cluster->RunTask(GetAdministrator().SetDraining(primary_->GetName(), true)).status()));
  simulation.RunFor(30s);
  ASSERT_EQ(std::ranges::count(FindMembers(), primary_), 0);
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, BlockWithNoGoodCopyStopsNoForcedRecovery) {
  StartWithWriter();
  WriteCells();
  for (Node* node : {first_backup_, second_backup_}) WipeNode(*node);
  CorruptBlock(*primary_);
  StartNodes({first_backup_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(ForceRecovery());
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, UnreadableBlockWithNoOtherCopyStopsNoForcedRecovery) {
  StartWithWriter();
  WriteCells();
  for (Node* node : {first_backup_, second_backup_}) WipeNode(*node);
  primary_->machine.GetDrive().MakeBlockUnreadable(
      FindImageName(*primary_), GetFileOffset(kDamagedCell * kCellBytes, BlockState::kPrimarySlot));
  StartNodes({first_backup_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(ForceRecovery());
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, BlockWithNoGoodCopyStopsNoLaggingMember) {
  StartWithWriter(MakeSmallLogOptions());
  second_backup_->machine.LosePower();
  WriteCells();
  FillLogs();
  primary_->machine.LosePower();
  WipeNode(*first_backup_);
  CorruptBlock(*primary_);
  StartNodes({primary_, first_backup_, second_backup_});
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, LaggingMemberKeepsBlocksWhoseTableSectorIsDamagedAtTheSource) {
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  second_backup_->machine.LosePower();
  ASSERT_TRUE(IsOk(WriteCell(1)));
  FillLogs();
  primary_->machine.LosePower();
  WipeNode(*first_backup_);
  primary_->machine.GetDrive().CorruptByte(FindImageName(*primary_), 300);
  StartNodes({primary_, first_backup_, second_backup_});
  for (size_t cell = 2; cell < kCellCount; ++cell) ASSERT_TRUE(IsOk(ReadCell(cell)));
  // Its own copy of this one is outdated.
  volume->may_have_bit_rot = true;
  EXPECT_EQ(ReadCell(1).code(), StatusCode::kCorruptData);
}

class GarbledSectorTest : public DamageTest {
 protected:
  // The second backup lags, the first loses its disk, and the primary's table sector is garbled.
  void PrepareMembers() {
    second_backup_->machine.LosePower();
    FillLogs();
    primary_->machine.LosePower();
    WipeNode(*first_backup_);
    primary_->machine.GetDrive().CorruptByte(FindImageName(*primary_), 300);
  }
};

TEST_F(GarbledSectorTest, LaggingMemberKeepsBlockThatIsDamagedWithItsSector) {
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  PrepareMembers();
  CorruptBlock(*primary_);
  StartNodes({primary_, first_backup_, second_backup_});
  EXPECT_TRUE(IsOk(ReadCell(kDamagedCell)));
}

TEST_F(DamageTest, SlotThatMissedAWriteDoesNotConfirmAnOutdatedCopy) {
  const uint64_t index =
      GetFileOffset(kDamagedCell * kCellBytes, BlockState::kPrimarySlot) / kBlockBytes;
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  second_backup_->machine.LosePower();
  SimulatedDrive& drive = primary_->machine.GetDrive();
  const FileBlock old_block = drive.FindFile(FindImageName(*primary_))->GetBlock(index);
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
  FillLogs();
  primary_->machine.LosePower();
  WipeNode(*first_backup_);
  drive.FindFile(FindImageName(*primary_))->SetBlock(index, old_block, /*durable=*/true);
  drive.CorruptByte(FindImageName(*primary_), 300);
  StartNodes({primary_, first_backup_, second_backup_});
  volume->may_have_bit_rot = true;
  EXPECT_EQ(ReadCell(kDamagedCell).code(), StatusCode::kCorruptData);
}

TEST_F(GarbledSectorTest, LaggingMemberKeepsHoles) {
  StartWithWriter(MakeSmallLogOptions());
  ASSERT_TRUE(IsOk(WriteCell(1)));
  PrepareMembers();
  StartNodes({primary_, first_backup_, second_backup_});
  for (size_t cell = 2; cell < kCellCount; ++cell) ASSERT_TRUE(IsOk(ReadCell(cell)));
}

TEST_F(DamageTest, ZeroedEntryAndSlotAreNotTakenForAHole) {
  StartWithWriter(MakeSmallLogOptions(), kBlocksPerTableSector + 1, kBlockBytes);
  second_backup_->machine.LosePower();
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
  FillLogs(kBlocksPerTableSector);
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  FileContents& image = *primary_->machine.GetDrive().FindFile(FindImageName(*primary_));
  std::string page = ReadTablePage(*primary_);
  std::fill(&page[kGenerationOffset + sizeof(uint64_t)], &page[kSectorBytes], '\0');
  image.SetBlock(0, FileBlock::CopyFrom(page.data()), /*durable=*/true);
  image.SetBlock(GetFileOffset(kDamagedCell * kBlockBytes, BlockState::kPrimarySlot) / kBlockBytes,
                 {}, /*durable=*/true);
  StartNodes({primary_, second_backup_});
  EXPECT_EQ(ReadCell(kDamagedCell).code(), StatusCode::kTimeout);
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

TEST_F(GarbledSectorTest, LaggingMemberRefusesDamageWhoseEntryAndSlotAreBothWrong) {
  constexpr size_t kBlockIndex = kDamagedCell * kCellBytes / kBlockBytes;
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  PrepareMembers();
  CorruptBlock(*primary_);
  primary_->machine.GetDrive().CorruptByte(FindImageName(*primary_), 256 + 4 * kBlockIndex);
  StartNodes({primary_, first_backup_, second_backup_});
  simulation.RunFor(30s);
  EXPECT_NE(ReadTablePage(*second_backup_)[kStatesOffset + kBlockIndex],
            static_cast<char>(BlockState::kDamaged));
}

// The parameter is whether the second backup has missed the whole epoch of the damaged record.
class RestoredDamageTest : public DamageTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, RestoredDamageTest, testing::Bool());

TEST_P(RestoredDamageTest, UnacknowledgedDamagedRecordDoesNotStopRestoredChunk) {
  StartWithWriter();
  WriteCells();
  if (GetParam()) {
    std::swap(primary_, second_backup_);
    second_backup_->machine.LosePower();
    WriteCells();
    if (&FindPrimary() != primary_) std::swap(primary_, first_backup_);
  }
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  ASSERT_TRUE(IsOk(backup.status()));
  const Task<Status> write = StartWriteAndDamageItsOnlyRecord();
  StartNodes({primary_});
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(*backup, 1))));
  StartNodes({first_backup_, second_backup_});
  EXPECT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kReader).Read({0, kCellCount}, 30s))));
}

TEST_F(DamageTest, LaggingMemberRefusesDamageThatItCannotCompareWithItsOwnBlocks) {
  StartWithWriter(MakeSmallLogOptions());
  WriteCells();
  second_backup_->machine.LosePower();
  const std::string old_page = ReadTablePage(*primary_);
  FillLogs();
  primary_->machine.LosePower();
  WipeNode(*first_backup_);
  primary_->machine.GetDrive()
      .FindFile(FindImageName(*primary_))
      ->SetBlock(0, FileBlock::CopyFrom(old_page.data()), /*durable=*/true);
  StartNodes({primary_, first_backup_, second_backup_});
  simulation.RunFor(30s);
  const std::string states =
      ReadTablePage(*second_backup_).substr(kStatesOffset, kCellCount * kCellBytes / kBlockBytes);
  EXPECT_EQ(std::ranges::count(states, static_cast<char>(BlockState::kDamaged)), 0);
}

TEST_F(DamageTest, PartialWriteToBlockWithUnknownDamageInDegradedChunkIsKept) {
  constexpr size_t kSectorCount = kBlockBytes / kSectorBytes;
  StartCluster(MakeSmallLogOptions(), 2 * kSectorCount, kSectorBytes);
  writer_ = &OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, kSectorCount}))));
  contents_ = cluster->RunTask(writer_->ReadAll())->front();
  simulation.RunFor(1s);
  Node* const absent = FindBackups()[0];
  absent->machine.LosePower();
  simulation.RunFor(500ms);
  for (Node* node : FindMembers()) {
    if (node != absent) CorruptBlock(*node, 0);
  }
  std::ignore = cluster->RunTask(writer_->Write({1, 2}, 1s));
  for (int count = 0; count < 800; ++count) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({kSectorCount, 2 * kSectorCount}))));
  }
  StartNodes({absent});
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->ResolveWrites(60s))));
  CheckContents();
}

TEST_F(DamageTest, PartialWritesToDamagedBlockOutlastTheLogUntilTheAbsentMemberReturns) {
  constexpr size_t kSectorCount = kBlockBytes / kSectorBytes;
  StartCluster(MakeSmallLogOptions(), 2 * kSectorCount, kSectorBytes);
  writer_ = &OpenClient(AccessMode::kWriter);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, kSectorCount}))));
  contents_ = cluster->RunTask(writer_->ReadAll())->front();
  simulation.RunFor(1s);
  Node* const absent = FindBackups()[0];
  for (Node* node : FindMembers()) {
    if (node != absent) CorruptBlock(*node, 0);
  }
  absent->machine.LosePower();
  for (const size_t cell : {1, 3}) {
    ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({cell, cell + 1}, 1s))));
    for (int count = 0; count < 800; ++count) {
      ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({kSectorCount, 2 * kSectorCount}))));
    }
    EXPECT_TRUE(IsOk(cluster->RunTask(writer_->Read({cell, cell + 1}, 1s))));
  }
  StartNodes({absent});
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Read({0, kSectorCount}, 30s))));
  CheckContents();
}

// The parameter is a seed.
class RandomPartialWriteTest : public DamageTest, public testing::WithParamInterface<int> {};

TEST_P(RandomPartialWriteTest, MemberWithTheOnlyGoodBlocksRepairsTheOthersDespitePowerLosses) {
  constexpr size_t kDamagedCellCount = 64;
  constexpr uint64_t kSmallCellBytes = 384;
  std::mt19937 random(GetParam());
  StartWithWriter(MakeSmallLogOptions(), 2 * kDamagedCellCount, kSmallCellBytes);
  const std::vector<Node*> members = FindMembers();
  Node* const intact = members[random() % kReplicaCount];
  const auto restart_sometimes = [&](uint32_t period, const Node* excluded) {
    for (Node* node : members) {
      if (node == excluded || random() % period != 0) continue;
      node->machine.LosePower();
      StartNodes({node});
    }
  };
  const auto write_cells = [&] {
    const size_t cell = random() % kDamagedCellCount;
    const size_t count = 1 + random() % (random() % 8 == 0 ? 24 : 2);
    EXPECT_TRUE(IsOk(cluster->RunTask(writer_->Write({cell, cell + count}, 60s))));
  };
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 2 * kDamagedCellCount}))));
  simulation.RunFor(1s);
  for (size_t count = random() % 4; count > 0; --count) write_cells();
  intact->machine.LosePower();
  for (Node* node : members) {
    for (uint64_t offset = 0; offset < kDamagedCellCount * kSmallCellBytes; offset += kBlockBytes) {
      if (node == intact) continue;
      node->machine.GetDrive().CorruptByte(FindImageName(*node),
                                           GetFileOffset(offset, BlockState::kPrimarySlot));
    }
  }
  for (int round = 0; round < 5; ++round) {
    for (size_t count = random() % 12; count > 0; --count) write_cells();
    for (size_t count = random() % 30; count > 0; --count) {
      ASSERT_TRUE(
          IsOk(cluster->RunTask(writer_->Write({kDamagedCellCount, 2 * kDamagedCellCount}, 60s))));
      restart_sometimes(30, intact);
    }
  }
  StartNodes({intact});
  for (int step = 0; step < 10; ++step) {
    simulation.RunFor(random() % (1 << random() % 18) * 1us);
    restart_sometimes(6, nullptr);
    if (random() % 2 == 0) write_cells();
  }
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Read({0, kDamagedCellCount}, 60s))));
  WaitUntilHealthy();
  // It finds and repairs the damage that nothing has touched.
  std::ignore = cluster->RunTask(GetAdministrator().VerifyChunk({volume->id, 0}));
  CheckContents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPartialWriteTest, testing::Range(0, 24));

class DamageBesideRollbackTest : public DamageTest {
 protected:
  // Leaves an acknowledged write of kDamagedCell on the primary alone, and stops both backups.
  void WriteAndRollBackBackup() {
    second_backup_->machine.LosePower();
    SimulatedDrive& drive = first_backup_->machine.GetDrive();
    const DriveSnapshot snapshot = drive.TakeSnapshot();
    ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
    contents_ = cluster->RunTask(writer_->ReadAll())->front();
    first_backup_->machine.LosePower();
    drive.RestoreSnapshot(snapshot);
    cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(first_backup_->GetName()));
  }

  Status ReadAfterRestore(const proto::BackupPage& backup) {
    StartNodes({primary_});
    EXPECT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
    StartNodes({first_backup_, second_backup_});
    return cluster->RunTask(OpenClient(AccessMode::kReader).Read({0, kCellCount}, 60s));
  }
};

TEST_F(DamageBesideRollbackTest, RestoreKeepsIntactRecordsOfDamagedMember) {
  StartWithWriter();
  WriteCells();
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  WriteAndRollBackBackup();
  const Task<Status> write = StartWriteAndDamageItsOnlyRecord();
  EXPECT_TRUE(IsOk(ReadAfterRestore(*backup)));
}

TEST_F(DamageBesideRollbackTest, RestoreKeepsDamagedRecordThatALaterOneShowsToBeAcknowledged) {
  StartWithWriter();
  WriteCells();
  const auto backup = cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  WriteAndRollBackBackup();
  const Task<Status> write = writer_->Write({0, 1}, 60s);
  simulation.RunFor(100ms);
  primary_->machine.LosePower();
  CorruptRecord(*primary_, kDamagedCell);
  EXPECT_EQ(ReadAfterRestore(*backup).code(), StatusCode::kTimeout);
}

TEST_F(DamageBesideRollbackTest, MergeKeepsRecordsOfMemberWithDamagedBlock) {
  constexpr size_t kLastCell = kCellCount - 1;
  StartWithWriter();
  WriteCells();
  WriteAndRollBackBackup();
  CorruptBlock(*primary_, kLastCell);
  ASSERT_EQ(ReadCell(kLastCell, 1s).code(), StatusCode::kTimeout);
  RestartNodes({primary_, first_backup_, second_backup_});
  CheckContents();
}

// The primary has no checksums for the cells, and the second backup lags. The parameter is whether
// that one has data there, or holes.
class StaleSectorTest : public DamageTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kIntactCell = kTablePageSpanBytes / kCellBytes;

  void StartBesideLaggingMember() {
    StartWithWriter(MakeSmallLogOptions(), kIntactCell + 1);
    GetParam() ? WriteCells() : FillLogs(kIntactCell);
    second_backup_->machine.LosePower();
    FillLogs();
  }

  // Leaves all three nodes stopped.
  void LoseTableWrite() {
    StartBesideLaggingMember();
    WriteAndRollBackTablePage();
    first_backup_->machine.LosePower();
  }

  // Leaves the primary stopped.
  void WriteAndRollBackTablePage() {
    const std::string old_page = ReadTablePage(*primary_);
    ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
    FillLogs(kIntactCell);
    RollBackTablePage(old_page);
  }

  void RollBackTablePage(const std::string& old_page) {
    primary_->machine.LosePower();
    primary_->machine.GetDrive()
        .FindFile(FindImageName(*primary_))
        ->SetBlock(0, FileBlock::CopyFrom(old_page.data()), /*durable=*/true);
    volume->may_have_bit_rot = true;
  }

  void CheckOtherBlocksServe(StatusCode damaged_read_code) {
    ASSERT_TRUE(IsOk(ReadCell(kIntactCell, 15s)));
    FillLogs(kIntactCell);
    EXPECT_EQ(ReadCell(kDamagedCell, 15s).code(), damaged_read_code);
  }

  // The outdated member returns as the partial one fails. Its copy includes the damage only if
  // `changes_damaged_sector`.
  void CheckWriteAfterExchange(bool wipes_partial_member, bool changes_damaged_sector) {
    LoseTableWrite();
    StartNodes({primary_, second_backup_});
    ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kTimeout));
    if (changes_damaged_sector) {
      WriteAndRollBackTablePage();
      StartNodes({primary_});
      ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kTimeout));
    }
    second_backup_->machine.LosePower();
    if (wipes_partial_member) {
      WipeNode(*second_backup_);
      StartNodes({second_backup_});
    }
    StartNodes({first_backup_});
    EXPECT_TRUE(IsOk(cluster->RunTask(writer_->Write({kIntactCell, kIntactCell + 1}, 20s))))
        << "the write waited for the partial member";
  }

  void CheckRepair() {
    simulation.RunFor(30s);
    volume->may_have_bit_rot = false;
    CheckContents();
  }
};

INSTANTIATE_TEST_SUITE_P(, StaleSectorTest, testing::Bool(),
                         [](const auto& entry) { return entry.param ? "Data" : "Holes"; });

TEST_P(StaleSectorTest, OtherBlocksServeUntilLateMountRepairsAll) {
  LoseTableWrite();
  const DriveSnapshot disk = first_backup_->machine.GetDrive().TakeSnapshot();
  WipeNode(*first_backup_);
  StartNodes({primary_, first_backup_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kCorruptData));
  RestartNodes({primary_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kCorruptData));
  first_backup_->machine.LosePower();
  first_backup_->ReplaceDisk(disk);
  StartNodes({first_backup_});
  CheckRepair();
}

TEST_P(StaleSectorTest, OtherBlocksServeUntilAbsentMemberRepairsAll) {
  LoseTableWrite();
  StartNodes({primary_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kTimeout));
  StartNodes({first_backup_});
  CheckRepair();
}

// K600. The old primary starts its successor's epoch, and exits before a probe of that epoch.
TEST_P(StaleSectorTest, OtherBlocksServeAfterHandoverToTheLostMember) {
  StartBesideLaggingMember();
  const std::string old_page = ReadTablePage(*primary_);
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
  FillLogs(kIntactCell);
  cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
    return MatchMessage(message, kProbe) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  cluster->StopNodeGracefully(*primary_);
  ASSERT_TRUE(cluster->RunUntil([&] { return !primary_->IsRunning(); }, 60s));
  cluster->SetMessageFilter(nullptr);
  RollBackTablePage(old_page);
  WipeNode(*first_backup_);
  StartNodes({primary_, first_backup_, second_backup_});
  CheckOtherBlocksServe(StatusCode::kCorruptData);
}

TEST_P(StaleSectorTest, OverwriteLetsTheLostMemberBeRebuilt) {
  LoseTableWrite();
  WipeNode(*first_backup_);
  StartNodes({primary_, first_backup_, second_backup_});
  ASSERT_NO_FATAL_FAILURE(CheckOtherBlocksServe(StatusCode::kCorruptData));
  for (size_t cell = 0; cell < kIntactCell; ++cell) ASSERT_TRUE(IsOk(WriteCell(cell)));
  CheckRepair();
}

TEST_P(StaleSectorTest, OutdatedMemberRepairsUnchangedSectorBesideStoppedOne) {
  CheckWriteAfterExchange(/*wipes_partial_member=*/false, /*changes_damaged_sector=*/false);
  StartNodes({second_backup_});
  CheckRepair();
}

TEST_P(StaleSectorTest, OutdatedMemberRepairsUnchangedSectorBesideWipedOne) {
  CheckWriteAfterExchange(/*wipes_partial_member=*/true, /*changes_damaged_sector=*/false);
  CheckRepair();
}

// K247.
TEST_P(StaleSectorTest, DISABLED_OutdatedMemberReplacesStoppedOne) {
  CheckWriteAfterExchange(/*wipes_partial_member=*/false, /*changes_damaged_sector=*/true);
}

// K247.
TEST_P(StaleSectorTest, DISABLED_OutdatedMemberReplacesWipedOne) {
  CheckWriteAfterExchange(/*wipes_partial_member=*/true, /*changes_damaged_sector=*/true);
}

// The second backup returns as the first one stops, and its copy never ends.
class DamageBesideLongCopyTest : public DamageTest {
 protected:
  void ExchangeBackups(bool wipes_first_backup = false) {
    FillLogs();
    CorruptBlock(*primary_);
    first_backup_->machine.LosePower();
    ASSERT_EQ(ReadCell(kDamagedCell, 1s).code(), StatusCode::kTimeout);
    cluster->SetMessageFilter([](const NetworkPort&, const NetworkPort&, const Message& message) {
      return MatchMessage(message, kReadImage) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
    if (wipes_first_backup) {
      WipeNode(*first_backup_);
      StartNodes({first_backup_});
    }
    StartNodes({second_backup_});
  }

  void StartCopyWithOverlappingRecord() {
    StartWithWriter(MakeSmallLogOptions());
    ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
    simulation.RunFor(10ms);
    second_backup_->machine.LosePower();
    contents_ = cluster->RunTask(writer_->ReadAll())->front();
    // In a later epoch, so that the lagging member cannot apply its own records.
    RestartNodes({primary_, first_backup_});
    if (&FindPrimary() != primary_) std::swap(primary_, first_backup_);
    ExchangeBackups();
  }
};

TEST_F(DamageBesideLongCopyTest, WriteDoesNotWaitForTheCopy) {
  StartWithWriter(MakeSmallLogOptions());
  second_backup_->machine.LosePower();
  WriteCells();
  ExchangeBackups();
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 1}, 15s))));
  cluster->SetMessageFilter(nullptr);
  StartNodes({first_backup_});
  simulation.RunFor(30s);
  CheckContents();
}

// K267.
TEST_F(DamageBesideLongCopyTest, DISABLED_OverlappingRecordDelaysNoWrite) {
  ASSERT_NO_FATAL_FAILURE(StartCopyWithOverlappingRecord());
  EXPECT_NE(cluster->RunTask(writer_->Write({0, 1}, 15s)).code(), StatusCode::kTimeout)
      << "the write waited for the copy";
}

// K267.
TEST_F(DamageBesideLongCopyTest, DISABLED_LostDiskDelaysNoWrite) {
  StartWithWriter(MakeSmallLogOptions());
  second_backup_->machine.LosePower();
  WriteCells();
  ASSERT_NO_FATAL_FAILURE(ExchangeBackups(/*wipes_first_backup=*/true));
  EXPECT_NE(cluster->RunTask(writer_->Write({0, 1}, 15s)).code(), StatusCode::kTimeout)
      << "the write waited for the copy";
}

TEST_F(DamageBesideLongCopyTest, NoFloorReleasesTheRecordOfTheDamagedBlock) {
  ASSERT_NO_FATAL_FAILURE(StartCopyWithOverlappingRecord());
  simulation.RunFor(15s);
  cluster->SetMessageFilter(nullptr);
  EXPECT_TRUE(IsOk(ReadCell(kDamagedCell, 60s)));
}

// The primary serves beside a partial first backup (V4), and the second backup is stopped.
class DamagedPrimaryTest : public DamageTest {
 protected:
  // The second backup has the only good copy of one block, and the first that of another.
  void PrepareMembers(bool rolls_back_second_backup = false) {
    StartWithWriter(MakeSmallLogOptions());
    first_backup_->machine.LosePower();
    WriteAndCorrupt(kDamagedCell);
    SimulatedDrive& drive = second_backup_->machine.GetDrive();
    const DriveSnapshot snapshot = drive.TakeSnapshot();
    ASSERT_TRUE(IsOk(WriteCell(1)));
    second_backup_->machine.LosePower();
    if (rolls_back_second_backup) {
      drive.RestoreSnapshot(snapshot);
      cluster->GetReplicaMonitor().ForgetReplicas(ComputeNodeId(second_backup_->GetName()));
    }
    StartNodes({first_backup_});
    WriteAndCorrupt(kDamagedCell + 1);
  }

  void WriteAndCorrupt(size_t cell) {
    ASSERT_TRUE(IsOk(WriteCell(cell)));
    FillLogs();
    primary_->machine.GetDrive().CorruptByte(
        FindImageName(*primary_), GetFileOffset(cell * kCellBytes, BlockState::kPrimarySlot));
  }
};

// Only the second backup can recover the chunk. The controller would rather grant it to the others.
TEST_F(DamagedPrimaryTest, OutdatedMemberGetsAGrantAndRepairsAll) {
  PrepareMembers();
  second_backup_->machine.GetDrive().CorruptByte(
      FindImageName(*second_backup_),
      GetFileOffset(kDamagedCell * kCellBytes + kBlockBytes, BlockState::kPrimarySlot));
  RestartNodes({primary_, second_backup_, first_backup_});
  ASSERT_TRUE(IsOk(ReadCell(0, 15s)));
  simulation.RunFor(30s);
  CheckContents();
}

// K1112. The primary's new process does not know that its last epoch has not served.
TEST_F(DamagedPrimaryTest, RestartAfterAWitnessedStartStopsNoMerge) {
  PrepareMembers();
  uint64_t payload_offset = 0;
  Task<Status> write = StartWriteThatOnlyThePrimaryLogs(payload_offset);
  ASSERT_NO_FATAL_FAILURE(StartEpochOnlyOnThePrimary());
  StartNodes({primary_, first_backup_, second_backup_});
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  simulation.RunFor(30s);
  CheckContents();
}

TEST_F(DamagedPrimaryTest, KeepsServingIfTheOutdatedMemberIsRolledBack) {
  PrepareMembers(/*rolls_back_second_backup=*/true);
  StartNodes({second_backup_});
  for (int count = 0; count < 30; ++count) {
    if (count == 10) RestartNodes({primary_});
    if (count == 20) RestartNodes({primary_, first_backup_, second_backup_});
    simulation.RunFor(1s);
    ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, 1}, 15s))));
    ASSERT_TRUE(IsOk(ReadCell(1, 15s)));
  }
}

TEST_F(DamagedPrimaryTest, OverwriteLetsTheRolledBackMemberRepairAll) {
  PrepareMembers(/*rolls_back_second_backup=*/true);
  StartNodes({second_backup_});
  simulation.RunFor(5s);
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell + 1)));
  simulation.RunFor(30s);
  CheckContents();
}

// K279.
TEST_F(DamageTest, FullMemberWithTheLastGoodCopyServesARead) {
  constexpr size_t kLargeCellCount = 512;
  StartWithWriter(MakeSmallLogOptions(), kLargeCellCount);
  WriteCells();
  SimulatedDrive& drive = second_backup_->machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  for (size_t cell = kCellCount; cell < kLargeCellCount; ++cell) ASSERT_TRUE(IsOk(WriteCell(cell)));
  for (Node* node : {primary_, first_backup_}) CorruptBlock(*node);
  const Status status = ReadCell(kDamagedCell, 15s);
  drive.GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
  ASSERT_TRUE(IsOk(ReadCell(kDamagedCell, 60s)));
  EXPECT_TRUE(IsOk(status)) << "the read waited for free space";
}

TEST_F(DamageTest, OutdatedBlockOfFullMemberRepairsNothing) {
  constexpr size_t kLargeCellCount = 512;
  StartWithWriter(MakeSmallLogOptions(), kLargeCellCount);
  WriteCells();
  SimulatedDrive& drive = second_backup_->machine.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  for (size_t cell = kCellCount; cell < kLargeCellCount; ++cell) ASSERT_TRUE(IsOk(WriteCell(cell)));
  WriteCells();
  FillLogs();
  volume->may_have_bit_rot = true;
  for (Node* node : {primary_, first_backup_}) CorruptBlock(*node);
  EXPECT_FALSE(ReadCell(kDamagedCell, 15s).ok());
}

// K251.
TEST_F(DamagedPrimaryTest, RolledBackAndPartialMembersRepairAll) {
  PrepareMembers(/*rolls_back_second_backup=*/true);
  StartNodes({second_backup_});
  EXPECT_TRUE(IsOk(ReadCell(kDamagedCell))) << "the damaged block was not repaired";
}

TEST_F(DamageTest, UnacknowledgedDamagedRecordDoesNotStopChunkThatHasOtherDamage) {
  StartWithWriter();
  WriteCells();
  volume->may_have_bit_rot = true;
  for (Node* node : FindMembers()) CorruptBlock(*node);
  ASSERT_EQ(ReadCell(kDamagedCell).code(), StatusCode::kCorruptData);
  simulation.RunFor(1s);
  Task<Status> write = StartWriteAndDamageItsOnlyRecord();
  for (Node* node : {first_backup_, second_backup_}) {
    node->machine.GetDrive().GetOptions().latency = {.usual = {20ms, 20ms}};
  }
  StartNodes({primary_, first_backup_, second_backup_});
  ASSERT_TRUE(IsOk(cluster->RunTask(std::move(write))));
  EXPECT_TRUE(IsOk(ReadCell(0)));
}

TEST_F(DamageTest, LaggingMemberKeepsLoggedBlockThatIsDamagedAtTheSource) {
  StartWithWriter(MakeSmallLogOptions());
  ASSERT_TRUE(IsOk(WriteCell(kDamagedCell)));
  simulation.RunFor(10ms);
  second_backup_->machine.LosePower();
  contents_ = cluster->RunTask(writer_->ReadAll())->front();
  // In a later epoch, so that the lagging member cannot apply its own records.
  RestartNodes({primary_, first_backup_});
  FillLogs();
  primary_->machine.LosePower();
  WipeNode(*first_backup_);
  CorruptBlock(*primary_);
  StartNodes({primary_, first_backup_, second_backup_});
  simulation.RunFor(15s);
  CheckContents();
}

TEST_F(DamageTest, DiskThatIsMountedLateRepairsBlockThatWasCopiedAsDamaged) {
  StartWithWriter(MakeSmallLogOptions());
  second_backup_->machine.LosePower();
  WriteCells();
  FillLogs();
  primary_->machine.LosePower();
  CorruptBlock(*primary_);
  CheckRepairAfterLateMount();
}

TEST_F(DamageTest, DiskThatIsMountedLateRepairsDamageThatItsReplacementFinds) {
  StartWithWriter();
  WriteCells();
  for (Node* node : {primary_, second_backup_}) CorruptBlock(*node);
  CheckRepairAfterLateMount();
}

TEST_F(DamageTest, DamageIsNotCopiedWhileAnAbsentMemberHasTheBlock) {
  StartWithWriter(MakeSmallLogOptions());
  second_backup_->machine.LosePower();
  WriteCells();
  FillLogs();
  for (Node* node : {primary_, first_backup_}) node->machine.LosePower();
  CorruptBlock(*primary_);
  StartNodes({primary_, second_backup_});
  EXPECT_EQ(ReadCell(kDamagedCell, 60s).code(), StatusCode::kTimeout);
  StartNodes({first_backup_});
  simulation.RunFor(15s);
  CheckContents();
}

TEST_F(DamageTest, ReadOfBlockThatOnlyAnAbsentMemberHasDoesNotKeepEndingEpochs) {
  StartWithWriter();
  WriteCells();
  for (Node* node : {primary_, first_backup_}) CorruptBlock(*node);
  second_backup_->machine.LosePower();
  simulation.RunFor(2s);
  const uint64_t epoch = GetVolumeInfo().chunks(0).epoch();
  Task<Status> read = writer_->Read({kDamagedCell, kDamagedCell + 1}, 60s);
  simulation.RunFor(10s);
  // A writer that gets no answer asks for at most two handovers.
  EXPECT_LE(GetVolumeInfo().chunks(0).epoch(), epoch + 2);
  StartNodes({second_backup_});
  EXPECT_TRUE(IsOk(cluster->RunTask(std::move(read))));
  simulation.RunFor(2s);
  CheckContents();
}

TEST_F(DamageTest, StatusReportsDamageAcrossEpochsAndRestarts) {
  StartWithWriter();
  WriteCells();
  volume->may_have_bit_rot = true;
  for (Node* node : FindMembers()) CorruptBlock(*node);
  ASSERT_EQ(ReadCell(kDamagedCell).code(), StatusCode::kCorruptData);
  simulation.RunFor(1s);
  for (const std::vector<Node*>& nodes : {std::vector{primary_}, FindMembers()}) {
    RestartNodes(nodes);
    simulation.RunFor(15s);
    EXPECT_EQ(GetDamagedChunkCount(), 1);
  }
  CheckOnlyOneCellIsLost();
}

TEST_F(DamageTest, RepairOfScatteredBlocksOnASlowBackupDelaysNoWrite) {
  constexpr size_t kDamagedCellCount = kMiB / kCellBytes;
  StartWithWriter({}, kDamagedCellCount + 1);
  ASSERT_TRUE(IsOk(cluster->RunTask(writer_->Write({0, kDamagedCellCount}))));
  WriteCells();
  first_backup_->machine.GetDrive().GetOptions().latency = {.usual = {60ms, 60ms}};
  for (size_t cell = 0; cell < kDamagedCellCount; ++cell) CorruptBlock(*first_backup_, cell);
  const Task<Status> verification = GetAdministrator().VerifyChunk({volume->id, 0});
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(
        IsOk(cluster->RunTask(writer_->Write({kDamagedCellCount, kDamagedCellCount + 1}, 1s))));
    simulation.RunFor(20ms);
  }
  CheckContents();
}

TEST_F(DamageTest, BlockWithNoGoodCopyStopsNoRepairOfLaterBlocks) {
  StartWithWriter();
  WriteCells();
  volume->may_have_bit_rot = true;
  for (Node* node : FindMembers()) CorruptBlock(*node);
  for (Node* node : {primary_, first_backup_}) CorruptBlock(*node, kDamagedCell + 1);
  ASSERT_EQ(cluster->RunTask(GetAdministrator().VerifyChunk({volume->id, 0})).code(),
            StatusCode::kCorruptData);
  second_backup_->machine.LosePower();
  EXPECT_TRUE(IsOk(ReadCell(kDamagedCell + 1)));
}

}  // namespace
}  // namespace cleat
