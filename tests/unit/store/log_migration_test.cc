#include "store/migration/log_migration.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/crc32c.h"
#include "store/log/log_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// A directory of three shards, whose image IDs and overflow file numbers are the same.
class LogMigrationTest : public testing::Test {
 protected:
  // All that a chunkserver learns from its stores.
  struct Contents {
    std::map<ChunkId, std::string> replicas;
    std::vector<uint64_t> positions;
    uint64_t assignment_version = 0;
  };

  static constexpr uint32_t kShardCount = 3;
  static constexpr uint64_t kLogBytes = kMiB;
  static constexpr uint64_t kRecordBytes = 20'001;
  static constexpr ByteRange kUsedRange = {0, 64 * kRecordBytes};

  LogMigrationTest() {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < kShardCount; ++index) {
      EXPECT_OK(Await(Store::Format(process_->GetDisk(), GetOptions(index))));
    }
    OpenOldStores();
  }

  template <typename T>
  T Await(Task<T> task) {
    return simulation_.RunUntilDone(task);
  }
  static StoreOptions GetOptions(uint32_t shard_index) { return {shard_index, kLogBytes, 0}; }

  void Crash(bool loses_power = true) {
    stores_.clear();
    loses_power ? machine_.LosePower() : machine_.CrashProcesses();
    process_ = &machine_.StartProcess();
  }

  Task<Status> OpenStore(uint32_t index) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        auto store,
        co_await Store::Open(process_->GetRuntime(), process_->GetDisk(), GetOptions(index)));
    stores_.push_back(std::move(store));
    co_return Status();
  }

  void OpenOldStores() {
    for (uint32_t index = 0; index < kShardCount; ++index) EXPECT_OK(Await(OpenStore(index)));
  }

  Task<Status> MergeAndOpen() {
    CLEAT_CO_RETURN_IF_ERROR(co_await MergeShardLogs(process_->GetDisk(), kShardCount, kLogBytes));
    co_return co_await OpenStore(0);
  }

  std::shared_ptr<StoredReplica> StartReplica(Store& store, ChunkId chunk) {
    EXPECT_OK(Await(store.CreateReplica(chunk, ReplicaId{chunk.index + 1}, 1, 1)));
    std::shared_ptr<StoredReplica> replica = store.FindReplica(chunk);
    EXPECT_OK(Await(replica->GetRecordLog().Start(1, {}, 0)));
    return replica;
  }

  static Record MakeRecord(ChunkId chunk, Seq seq) {
    Record record = MakeWrite(seq, seq % 64 * kRecordBytes,
                              MakeBytes(chunk.index * 10'000 + seq, kRecordBytes));
    record.header.chunk = chunk;
    return record;
  }

  void AppendRecords(StoredReplica& replica, ChunkId chunk, Seq first_seq, Seq last_seq) {
    for (Seq seq = first_seq; seq <= last_seq; ++seq) {
      EXPECT_OK(Await(replica.GetRecordLog().Append(MakeRecord(chunk, seq))));
    }
  }

  void FillStore(uint32_t shard_index) {
    Store& store = *stores_[shard_index];
    const auto get_chunk = [&](uint64_t number) {
      return ChunkId{VolumeId{3}, number * kShardCount + shard_index};
    };
    // An image, and unstable records with a gap.
    auto replica = StartReplica(store, get_chunk(0));
    AppendRecords(*replica, get_chunk(0), 1, 3);
    replica->GetCheckpointer().SetStableSeq(3);
    EXPECT_OK(Await(replica->GetCheckpointer().CheckpointNow()));
    AppendRecords(*replica, get_chunk(0), 4, 10);
    AppendRecords(*replica, get_chunk(0), 12, 19);
    EXPECT_OK(Await(replica->GetRecordLog().Seal(5 + shard_index)));
    // A started epoch whose records are in an overflow file.
    replica = StartReplica(store, get_chunk(1));
    EXPECT_OK(Await(replica->GetRecordLog().Seal(2)));
    EXPECT_OK(Await(replica->GetOverflowLog().StageOutsideLog(
        {MakeRecord(get_chunk(1), 1), MakeRecord(get_chunk(1), 2)})));
    EXPECT_OK(Await(replica->GetRecordLog().Start(2, {{1, 2, 1}}, 2)));
    // A floor.
    replica = StartReplica(store, get_chunk(2));
    EXPECT_OK(Await(replica->GetRecordLog().RaiseFloor({.seq = 1000, .epoch = 1})));
    AppendRecords(*replica, get_chunk(2), 1001, 1001 + shard_index);
    // A deleted replica.
    AppendRecords(*StartReplica(store, get_chunk(3)), get_chunk(3), 1, 1);
    EXPECT_OK(Await(store.DeleteReplica(get_chunk(3))));
    EXPECT_OK(Await(store.SetAssignmentVersion(shard_index == 1 ? 90 : 40)));
  }

  // Leaves the drive as `unmerged_`, with no store open.
  void FillStores() {
    for (uint32_t index = 0; index < kShardCount; ++index) FillStore(index);
    SaveUnmergedDrive();
  }

  void SaveUnmergedDrive() {
    Crash();
    unmerged_ = drive_.TakeSnapshot();
    OpenOldStores();
    expected_ = ReadContents();
    RestoreUnmergedDrive();
  }

  void RestoreUnmergedDrive() {
    Crash();
    drive_.RestoreSnapshot(unmerged_);
  }

  std::string DescribeReplica(StoredReplica& replica) {
    const ReplicaState& state = replica.GetState();
    replica.GetReader().PublishAll();
    const Result<Buffer> bytes = Await(replica.GetReader().Read(kUsedRange));
    EXPECT_OK(bytes);
    std::string text = fmt::format(
        "id {} sealed {} started {} checkpoint {} stable {} floor {}:{} prefix {} size {} crc "
        "{}:{}",
        state.replica_id, state.sealed_epoch, state.started_epoch, state.checkpoint_seq,
        state.stable_epoch, state.floor.epoch, state.floor.seq, state.contiguous_seq,
        state.allocated_bytes, bytes.ok() ? ComputeCrc32c(bytes->view()) : 0,
        ComputeCrc32c(replica.GetRecordLog().BuildRequestTable().Encode()));
    for (const LogRun& run : replica.GetRecordLog().ListRecords()) {
      text += fmt::format(" {}:{}-{}", run.epoch, run.first_seq, run.last_seq);
    }
    return text;
  }

  Contents ReadContents() {
    Contents contents;
    for (const std::unique_ptr<Store>& store : stores_) {
      std::vector<uint64_t> offsets = store->GetPositionOffsets();
      if (offsets.empty()) offsets.push_back(0);
      for (const uint64_t offset : offsets) {
        contents.positions.push_back(store->GetStats().position + offset);
      }
      contents.assignment_version =
          std::max(contents.assignment_version, store->GetAssignmentVersion());
      for (const ChunkId chunk : store->ListReplicas()) {
        contents.replicas[chunk] = DescribeReplica(*store->FindReplica(chunk));
      }
    }
    return contents;
  }

  void ExpectContents() {
    const Contents contents = ReadContents();
    EXPECT_EQ(contents.replicas, expected_.replicas);
    EXPECT_EQ(contents.positions, expected_.positions);
    EXPECT_EQ(contents.assignment_version, expected_.assignment_version);
  }

  size_t CountFiles(std::string_view part) {
    return std::ranges::count_if(drive_.ListFileNames(), [&](const std::string& name) {
      return name.find(part) != std::string::npos;
    });
  }

  bool IsLogMerged() {
    const std::string block(drive_.FindFile(GetLogFileName(0))->GetBlock(0).data.view());
    return DecodeSuperblock(block + block)->merged_log_count != 0;
  }

  // Returns false if the merge and the open need fewer than `operation_count` disk operations.
  bool CrashAtOperation(size_t operation_count, bool loses_power) {
    size_t started_count = 0;
    drive_.SetFilter([&](const DiskOperation&) {
      ++started_count;
      return false;
    });
    Task<Status> task = MergeAndOpen();
    EXPECT_TRUE(simulation_.RunUntil(
        [&] { return started_count >= operation_count || task.IsDone(); }, 60s));
    const bool is_interrupted = !task.IsDone();
    drive_.SetFilter(nullptr);
    task = {};
    Crash(loses_power);
    return is_interrupted;
  }

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.AddMachine("node");
  SimulatedDrive& drive_ = machine_.GetDrive();
  SimulatedProcess* process_ = &machine_.StartProcess();
  std::vector<std::unique_ptr<Store>> stores_;
  DriveSnapshot unmerged_;
  Contents expected_;
};

TEST_F(LogMigrationTest, KeepsEverythingAndWritesNoImage) {
  FillStores();
  ASSERT_EQ(expected_.replicas.size(), 3 * kShardCount);
  ASSERT_EQ(CountFiles(".image"), kShardCount);
  ASSERT_EQ(CountFiles(".overflow"), kShardCount);
  drive_.SetFilter([](const DiskOperation& operation) {
    EXPECT_FALSE(operation.type == DiskOperationType::kWrite &&
                 operation.file_name.ends_with(".image"));
    return false;
  });
  for (int start_count = 0; start_count < 2; ++start_count, Crash()) {
    EXPECT_OK(Await(MergeAndOpen()));
    ExpectContents();
    EXPECT_EQ(CountFiles(".log"), 1);
    EXPECT_TRUE(IsLogMerged());
  }
}

TEST_F(LogMigrationTest, SurvivesCrashAtEveryDiskOperation) {
  FillStores();
  size_t unmerged_count = 0;
  size_t merged_count = 0;
  for (size_t operation_count = 1; !HasFailure(); ++operation_count) {
    SCOPED_TRACE(operation_count);
    bool is_interrupted = false;
    for (const bool loses_power : {true, false}) {
      RestoreUnmergedDrive();
      is_interrupted |= CrashAtOperation(operation_count, loses_power);
      // What the killed process did not sync is lost during the next attempt.
      if (!loses_power) CrashAtOperation(simulation_.GetRandom().DrawInteger(1, 12), true);
      if (IsLogMerged()) {
        ++merged_count;
      } else {
        ++unmerged_count;
        OpenOldStores();
        ExpectContents();
        Crash();
      }
      EXPECT_OK(Await(MergeAndOpen()));
      ExpectContents();
      EXPECT_EQ(CountFiles(".log"), 1);
    }
    if (!is_interrupted) break;
  }
  EXPECT_GT(unmerged_count, 100);
  EXPECT_GT(merged_count, 20);
}

TEST_F(LogMigrationTest, OldLogsAreRemovedOnlyAfterTheRenameIsDurable) {
  FillStores();
  drive_.SetFilter([&](const DiskOperation& operation) {
    const bool is_removal =
        operation.type == DiskOperationType::kDirectory && operation.file_name == GetLogFileName(1);
    if (is_removal) {
      EXPECT_GT(drive_.TakeDurableSnapshot().at(GetLogFileName(0)).GetSize(), 2 * kLogBytes);
    }
    return false;
  });
  EXPECT_OK(Await(MergeAndOpen()));
}

TEST_F(LogMigrationTest, SurvivesDiskErrors) {
  FillStores();
  const DriveOptions healthy = drive_.GetOptions();
  size_t failure_count = 0;
  for (int attempt = 0; attempt < 40 && !HasFailure(); ++attempt) {
    RestoreUnmergedDrive();
    DriveOptions& faults = drive_.GetOptions();
    faults.write_error_probability = faults.sync_error_probability = 0.03;
    faults.open_error_probability = 0.03;
    if (!Await(MergeAndOpen()).ok()) ++failure_count;
    faults = healthy;
    Crash();
    EXPECT_OK(Await(MergeAndOpen()));
    ExpectContents();
  }
  EXPECT_GT(failure_count, 10);
}

TEST_F(LogMigrationTest, FullDiskKeepsTheOldLogsAndNamesTheSize) {
  FillStores();
  const std::vector<std::string> names = drive_.ListFileNames();
  drive_.GetOptions().capacity_bytes = drive_.GetUsedBytes() + kLogBytes;
  const Status status = Await(MergeAndOpen());
  EXPECT_EQ(status.code(), StatusCode::kNoSpace);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("needs a new file of 5."));
  EXPECT_EQ(drive_.ListFileNames(), names);
  OpenOldStores();
  ExpectContents();
  Crash();
  drive_.GetOptions().capacity_bytes += 5 * kLogBytes;
  EXPECT_OK(Await(MergeAndOpen()));
  ExpectContents();
}

TEST_F(LogMigrationTest, LogGrowsToAdmitTheUnstableRecordsOfAllShards) {
  for (uint32_t index = 0; index < kShardCount; ++index) {
    const ChunkId chunk{VolumeId{3}, index};
    const auto replica = StartReplica(*stores_[index], chunk);
    for (Seq seq = 1; stores_[index]->CheckCapacity(kRecordBytes, true).ok(); ++seq) {
      AppendRecords(*replica, chunk, seq, seq);
    }
  }
  SaveUnmergedDrive();
  EXPECT_OK(Await(MergeAndOpen()));
  ExpectContents();
  EXPECT_GT(stores_[0]->GetStats().log_used_bytes, kLogBytes);
  EXPECT_OK(stores_[0]->CheckCapacity(kRecordBytes, /*extends_prefix=*/true));
}

TEST_F(LogMigrationTest, MergedStoreCheckpointsWrapsAndDeletes) {
  FillStores();
  EXPECT_OK(Await(MergeAndOpen()));
  const std::vector<uint64_t> offsets = stores_[0]->GetPositionOffsets();
  for (uint64_t index = 0; index < 2 * kShardCount; ++index) {
    const auto replica = stores_[0]->FindReplica({VolumeId{3}, index});
    replica->GetCheckpointer().SetStableSeq(replica->GetState().contiguous_seq);
    EXPECT_OK(Await(replica->GetCheckpointer().CheckpointNow()));
  }
  const auto created = StartReplica(*stores_[0], kChunk);
  for (Seq seq = 1; seq <= 500; ++seq) {
    AppendRecords(*created, kChunk, seq, seq);
    created->GetCheckpointer().SetStableSeq(seq);
  }
  EXPECT_OK(Await(created->GetCheckpointer().CheckpointNow()));
  EXPECT_OK(Await(stores_[0]->DeleteReplica({VolumeId{3}, 1})));
  EXPECT_EQ(CountFiles(".overflow"), 0);
  EXPECT_EQ(CountFiles("chunk-3.1-"), 0);
  const Contents before = ReadContents();
  Crash();
  EXPECT_OK(Await(MergeAndOpen()));
  EXPECT_EQ(ReadContents().replicas, before.replicas);
  EXPECT_EQ(stores_[0]->GetPositionOffsets(), offsets);
}

TEST_F(LogMigrationTest, DamagedPayloadCostsOnlyItsRecord) {
  FillStores();
  const std::string name = GetLogFileName(2);
  const std::string needle(MakeRecord({VolumeId{3}, 2}, 15).payload.view().substr(10'000, 16));
  for (const uint64_t index : drive_.FindFile(name)->ListNonzeroBlocks()) {
    const size_t offset = drive_.FindFile(name)->GetBlock(index).data.view().find(needle);
    if (offset != std::string::npos) drive_.CorruptByte(name, index * kBlockBytes + offset);
  }
  EXPECT_OK(Await(MergeAndOpen()));
  const ChunkId chunk{VolumeId{3}, 2};
  const std::shared_ptr<StoredReplica> replica = stores_[0]->FindReplica(chunk);
  EXPECT_EQ(Await(replica->GetRecordLog().ReadRecord(1, 15)).status().code(),
            StatusCode::kCorruptData);
  EXPECT_OK(Await(replica->GetRecordLog().ReadRecord(1, 16)));
  EXPECT_EQ(replica->GetRecordLog().ListRecords(), (LogRuns{{4, 10, 1}, {12, 19, 1}}));
  EXPECT_OK(Await(stores_[0]->DeleteReplica(chunk)));
  expected_.replicas.erase(chunk);
  EXPECT_EQ(ReadContents().replicas, expected_.replicas);
}

TEST_F(LogMigrationTest, EachShardKeepsItsVersionUntilTheNextIsStored) {
  FillStores();
  const auto list_versions = [this] {
    std::vector<uint64_t> versions;
    versions.reserve(kShardCount);
    for (uint64_t index = 0; index < kShardCount; ++index) {
      versions.push_back(stores_[0]->GetCreationVersion({VolumeId{kShardCount}, index}));
    }
    return versions;
  };
  for (int start_count = 0; start_count < 2; ++start_count) {
    Crash();
    EXPECT_OK(Await(MergeAndOpen()));
    EXPECT_EQ(list_versions(), (std::vector<uint64_t>{40, 90, 40}));
  }
  EXPECT_OK(Await(stores_[0]->SetAssignmentVersion(90)));
  EXPECT_EQ(list_versions(), std::vector<uint64_t>(kShardCount, 90));
  Crash();
  EXPECT_OK(Await(MergeAndOpen()));
  EXPECT_EQ(list_versions(), std::vector<uint64_t>(kShardCount, 90));
}

TEST_F(LogMigrationTest, MissingLogIsDamageAndChangesNoFile) {
  FillStores();
  drive_.DeleteFiles(GetLogFileName(2));
  const std::vector<std::string> names = drive_.ListFileNames();
  const Status status = Await(MergeAndOpen());
  EXPECT_EQ(status.code(), StatusCode::kCorruptData);
  EXPECT_EQ(status.message(), "shard-2.log: the log file is missing");
  EXPECT_EQ(drive_.ListFileNames(), names);
}

}  // namespace
}  // namespace cleat
