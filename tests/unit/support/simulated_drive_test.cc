#include <gtest/gtest.h>

#include <set>

#include "support/simulation.h"

namespace cleat {
namespace {

Buffer MakeBlock(char value) {
  Buffer block = Buffer::AllocateAligned(kBlockBytes);
  std::memset(block.data(), value, kBlockBytes);
  return block;
}

struct DriveFixture {
  explicit DriveFixture(uint64_t seed = 1) : simulation(seed) { Restart(); }

  void Restart() {
    process = &machine.StartProcess();
    file = *simulation.RunUntilDone(process->GetDisk().Open("file", OpenMode::kCreate));
    EXPECT_TRUE(simulation.RunUntilDone(process->GetDisk().SyncDirectory()).ok());
  }
  Status WriteBlock(char value, Durability durability, uint64_t offset = 0) {
    return simulation.RunUntilDone(file->Write(offset, {MakeBlock(value)}, durability));
  }
  std::set<char> ReadDistinctBytes() {
    const Buffer block = *simulation.RunUntilDone(file->Read({0, kBlockBytes}));
    return {block.view().begin(), block.view().end()};
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.AddMachine("machine");
  SimulatedProcess* process = nullptr;
  std::shared_ptr<File> file;
};

TEST(SimulatedDriveTest, UnsyncedWriteSurvivesCrashAndIsDroppedOrTornByPowerLoss) {
  std::set<std::set<char>> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    DriveFixture fixture(seed);
    ASSERT_TRUE(fixture.WriteBlock('0', Durability::kUnsynced).ok());
    ASSERT_TRUE(fixture.simulation.RunUntilDone(fixture.file->Sync()).ok());
    ASSERT_TRUE(fixture.WriteBlock('a', Durability::kDurable).ok());
    ASSERT_TRUE(fixture.WriteBlock('b', Durability::kUnsynced).ok());
    fixture.process->Crash();
    fixture.Restart();
    EXPECT_EQ(fixture.ReadDistinctBytes(), std::set{'b'});
    fixture.machine.LosePower();
    fixture.Restart();
    outcomes.insert(fixture.ReadDistinctBytes());
  }
  EXPECT_EQ(outcomes, (std::set<std::set<char>>{{'a'}, {'b'}, {'a', 'b'}}));
}

TEST(SimulatedDriveTest, DurableWriteThatExtendsOrAllocatesNeedsSync) {
  DriveFixture fixture;
  const auto get_durable_file = [&] {
    return fixture.machine.GetDrive().TakeDurableSnapshot().at("file");
  };
  ASSERT_TRUE(fixture.WriteBlock('a', Durability::kDurable, kBlockBytes).ok());
  EXPECT_EQ(get_durable_file().GetSize(), 0);
  ASSERT_TRUE(fixture.simulation.RunUntilDone(fixture.file->Sync()).ok());
  ASSERT_TRUE(fixture.WriteBlock('b', Durability::kDurable).ok());
  EXPECT_EQ(get_durable_file().ListNonzeroBlocks(), std::vector<uint64_t>{1});
}

TEST(SimulatedDriveTest, SyncCoversOnlyWritesThatCompletedBeforeIt) {
  std::set<char> observed;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    DriveFixture fixture(seed);
    ASSERT_TRUE(fixture.WriteBlock('a', Durability::kUnsynced).ok());
    Task<Status> sync = fixture.file->Sync();
    ASSERT_TRUE(fixture.WriteBlock('b', Durability::kUnsynced).ok());
    ASSERT_TRUE(fixture.simulation.RunUntilDone(sync).ok());
    fixture.machine.LosePower();
    fixture.Restart();
    observed.merge(fixture.ReadDistinctBytes());
  }
  EXPECT_EQ(observed, (std::set{'a', 'b'}));
}

TEST(SimulatedDriveTest, UnsyncedRemovalMayBeLost) {
  std::set<std::vector<std::string>> outcomes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    DriveFixture fixture(seed);
    ASSERT_TRUE(fixture.simulation.RunUntilDone(fixture.process->GetDisk().Remove("file")).ok());
    fixture.machine.LosePower();
    outcomes.insert(fixture.machine.GetDrive().ListFileNames());
  }
  EXPECT_EQ(outcomes, (std::set<std::vector<std::string>>{{"file"}, {}}));
}

TEST(SimulatedDriveTest, ReadSeesSectorsOfHeldWrite) {
  DriveFixture fixture;
  ASSERT_TRUE(fixture.WriteBlock('a', Durability::kDurable).ok());
  fixture.machine.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kWrite; });
  Task<Status> write = fixture.file->Write(0, {MakeBlock('b')}, Durability::kDurable);
  std::set<std::set<char>> outcomes;
  for (int count = 0; count < 50; ++count) outcomes.insert(fixture.ReadDistinctBytes());
  EXPECT_EQ(outcomes.size(), 3);
  EXPECT_FALSE(write.IsDone());
  fixture.machine.GetDrive().ReleaseHeldOperations();
  EXPECT_TRUE(fixture.simulation.RunUntilDone(write).ok());
}

TEST(SimulatedDriveTest, FullDriveAcceptsOnlyAllocatedBlocks) {
  DriveFixture fixture;
  fixture.machine.GetDrive().GetOptions().capacity_bytes = kBlockBytes;
  ASSERT_TRUE(fixture.simulation.RunUntilDone(fixture.file->Allocate({0, kBlockBytes})).ok());
  EXPECT_TRUE(fixture.WriteBlock('a', Durability::kDurable).ok());
  EXPECT_EQ(fixture.WriteBlock('a', Durability::kDurable, kGiB).code(), StatusCode::kNoSpace);
  ASSERT_TRUE(fixture.simulation.RunUntilDone(fixture.file->PunchHole({0, kBlockBytes})).ok());
  EXPECT_TRUE(fixture.WriteBlock('a', Durability::kDurable, kGiB).ok());
}

TEST(SimulatedDriveTest, SnapshotUndoesLaterWritesAndCorruption) {
  DriveFixture fixture;
  ASSERT_TRUE(fixture.WriteBlock('a', Durability::kDurable).ok());
  const DriveSnapshot snapshot = fixture.machine.GetDrive().TakeSnapshot();
  fixture.machine.GetDrive().CorruptByte("file", 7);
  EXPECT_EQ(fixture.ReadDistinctBytes().size(), 2);
  fixture.process->Crash();
  fixture.machine.GetDrive().RestoreSnapshot(snapshot);
  fixture.Restart();
  EXPECT_EQ(fixture.ReadDistinctBytes(), std::set{'a'});
}

}  // namespace
}  // namespace cleat
