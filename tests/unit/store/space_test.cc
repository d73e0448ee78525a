// A store that lacks log space or disk space.

#include "store/replica/descriptors.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class SpaceTest : public StoreFixture {
 protected:
  bool RequestCapacity(uint64_t payload_bytes, LogPriority priority = LogPriority::kForeground) {
    return store_->RequestCapacity(kChunk, payload_bytes, /*extends_prefix=*/true, priority).ok();
  }
};

TEST_F(SpaceTest, DiscardFreesLowDiskWhileLogIsNeverIdle) {
  Write(0, MakeBytes(1, kMiB));
  RunCheckpoint();
  SimulatedDrive& drive = store_.GetDrive();
  const uint64_t used_bytes = drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  for (int count = 0; count < 20; ++count) {
    Discard({0, kMiB});
    simulation_.RunFor(50ms);
    EXPECT_OK(Await(store_->CheckFiles()));
  }
  EXPECT_EQ(drive.GetUsedBytes(), used_bytes - kMiB);
}

TEST_F(SpaceTest, RefusedRecordStartsCheckpointWhileLogIsNeverIdle) {
  Write(0, MakeBytes(1, kMiB));
  for (int count = 0; !RequestCapacity(kMiB); ++count) {
    ASSERT_LT(count, 20);
    Write(0, "small");
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, BacklogWithoutHeadroomStartsCheckpointWhileLogIsNeverIdle) {
  // The records become stable together, so that their checkpoint is not yet due.
  while (RequestCapacity(16 * kKiB, LogPriority::kBacklog)) {
    EXPECT_OK(
        Await(replica_->GetRecordLog().Append(MakeWrite(++last_seq_, 0, MakeBytes(1, 16 * kKiB)))));
  }
  replica_->GetCheckpointer().SetStableSeq(last_seq_);
  for (int count = 0; !RequestCapacity(16 * kKiB, LogPriority::kBacklog); ++count) {
    ASSERT_LT(count, 20);
    Write(0, "small");
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, SmallRecordsDoNotStarveLargeOneOnSlowDisk) {
  store_.GetDrive().GetOptions().latency.usual = {100ms, 100ms};
  const std::string bytes = MakeBytes(1, 16 * kKiB);
  const Duration start_time = simulation_.GetTime() + 2s;
  while (simulation_.GetTime() < start_time || !RequestCapacity(kMiB)) {
    ASSERT_LT(simulation_.GetTime(), start_time + 10s);
    while (RequestCapacity(bytes.size())) {
      std::ignore = replica_->GetRecordLog().Append(MakeWrite(++last_seq_, 0, bytes));
    }
    replica_->GetCheckpointer().SetStableSeq(last_seq_);
    simulation_.RunFor(10ms);
  }
}

TEST_F(SpaceTest, RecordsOutsideLogSurviveRestartUntilStartVoidsThem) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(2, 1, "b"))));
  std::vector records = {MakeWrite(1, 0, "a"), MakeWrite(3, 2, "c"), MakeWrite(5, 4, "e")};
  for (Record& record : records) record.header.chunk = kChunk;
  EXPECT_FALSE(replica_->GetOverflowLog().CanAppendOutsideLog(records[1]));
  ASSERT_TRUE(replica_->GetOverflowLog().CanAppendOutsideLog(records[0]));
  EXPECT_OK(Await(replica_->GetOverflowLog().AppendOutsideLog(records)));
  EXPECT_EQ(replica_->GetState().contiguous_seq, 3);
  Restart();
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{1, 3, 1}}));
  EXPECT_EQ(Read({0, 3}), "abc");

  EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
  EXPECT_OK(Await(replica_->GetRecordLog().Start(2, {{1, 2, 1}}, 2)));
  Restart();
  EXPECT_FALSE(replica_->GetState().is_damaged);
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{1, 2, 1}}));
}

TEST(DescriptorLimitTest, CheckpointsHoldAtMostTwiceTheCachedImages) {
  Simulation simulation;
  TestStore store(simulation, {.log_bytes = 4 * kMiB, .max_open_image_count = 4});
  store.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kSync; });
  for (uint64_t index = 0; index < 20; ++index) {
    const std::shared_ptr<StoredReplica> replica = store.StartReplica({kChunk.volume, index});
    replica->GetCheckpointer().SetStableSeq(1);
    EXPECT_OK(simulation.RunUntilDone(replica->GetRecordLog().Append(MakeWrite(1, 0, "x"))));
  }
  simulation.RunFor(1s);
  const auto is_image = [](const std::string& name) { return name.ends_with(".image"); };
  EXPECT_EQ(std::ranges::count_if(store.GetDrive().ListFileNames(), is_image), 8);
}

TEST(StalledReplicaTest, RecordsLeaveTheLogAndCanStillBeVoided) {
  Simulation simulation;
  TestStore store(simulation, {.log_bytes = kMiB});
  std::shared_ptr<StoredReplica> replica = store.StartReplica(kChunk);
  const std::string bytes = MakeBytes(1, 128 * kKiB);
  for (Seq seq = 1; seq <= 3; ++seq) {
    Record record = MakeWrite(seq, 0, bytes);
    record.header.chunk = kChunk;
    EXPECT_OK(simulation.RunUntilDone(replica->GetRecordLog().Append(record)));
  }
  ASSERT_FALSE(store->CheckCapacity(kMiB / 4, /*extends_prefix=*/true).ok());
  for (int check_count = 0; check_count < 2; ++check_count) {
    EXPECT_OK(simulation.RunUntilDone(store->CheckFiles()));
    simulation.RunFor(1s);
  }
  EXPECT_OK(store->CheckCapacity(kMiB / 4, /*extends_prefix=*/true));
  EXPECT_TRUE(simulation.RunUntilDone(replica->GetRecordLog().ReadRecord(1, 3))->payload.view() ==
              bytes);
  EXPECT_OK(simulation.RunUntilDone(replica->GetRecordLog().Seal(2)));
  EXPECT_OK(simulation.RunUntilDone(replica->GetRecordLog().Start(2, {{1, 2, 1}}, 2)));
  ASSERT_TRUE(store.Restart().ok());
  replica = store->FindReplica(kChunk);
  EXPECT_FALSE(replica->GetState().is_damaged);
  EXPECT_EQ(replica->GetRecordLog().ListRecords(), (LogRuns{{1, 2, 1}}));
}

TEST_F(SpaceTest, StalledRecordsLeaveTheLogOfADiskThatIsAlmostLow) {
  SimulatedDrive& drive = store_.GetDrive();
  drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + 6 * kMiB;
  for (Seq seq = 1; seq <= 3; ++seq) {
    EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(seq, 0, MakeBytes(1, kMiB / 2)))));
  }
  for (int check_count = 0; check_count < 2; ++check_count) {
    EXPECT_OK(Await(store_->CheckFiles()));
    simulation_.RunFor(1s);
  }
  ASSERT_FALSE(store_->IsLowOnSpace());
  EXPECT_TRUE(RequestCapacity(kMiB));
}

class RequestTableFileTest : public StoreFixture {
 protected:
  RequestTableFileTest() : StoreFixture({.log_bytes = kMiB}) {
    RecordHeader header{.type = RecordType::kWrite};
    for (int count = 0; count < 4000; ++count) {
      header.request_id += 1 + count % 2;
      table_.Apply(header);
    }
    for (uint64_t index = 1; index <= kLastChunk.index; ++index) {
      const std::shared_ptr<StoredReplica> replica = store_.StartReplica({kChunk.volume, index});
      EXPECT_OK(Await(replica->GetBlockTransfer().BeginCopy({1, table_})));
      EXPECT_OK(Await(replica->GetBlockTransfer().FinishCopy()));
    }
  }

  RequestTable CheckpointLastChunk() {
    return Await(store_->FindReplica(kLastChunk)->GetCheckpointer().CheckpointNow())->request_table;
  }

  static constexpr ChunkId kLastChunk{kChunk.volume, 60};
  RequestTable table_;
};

TEST_F(RequestTableFileTest, IdleChunksLeaveRoomForTheLargestRecord) {
  Restart();
  EXPECT_OK(store_->CheckCapacity(kMiB / 4, /*extends_prefix=*/true));
  EXPECT_EQ(CheckpointLastChunk(), table_);
}

TEST_F(RequestTableFileTest, CheckpointReplacesTheFileAndDeletionRemovesIt) {
  const size_t file_count = store_.GetDrive().ListFileNames().size();
  EXPECT_OK(
      Await(store_->FindReplica(kLastChunk)->GetRecordLog().Append({{.epoch = 1, .seq = 2}})));
  store_->FindReplica(kLastChunk)->GetCheckpointer().SetStableSeq(2);
  RunUntilIdle();
  EXPECT_EQ(store_.GetDrive().ListFileNames().size(), file_count);
  Restart();
  EXPECT_EQ(store_->FindReplica(kLastChunk)->GetState().checkpoint_seq, 2);
  EXPECT_EQ(CheckpointLastChunk(), table_);
  EXPECT_OK(Await(store_->DeleteReplica(kLastChunk)));
  RunUntilIdle();
  EXPECT_EQ(store_.GetDrive().ListFileNames().size(), file_count - 1);
}

TEST_F(RequestTableFileTest, MissingFileRetiresItsReplica) {
  store_.Crash(/*loses_power=*/true);
  DriveSnapshot files = store_.GetDrive().TakeSnapshot();
  std::erase_if(files, [](const auto& file) { return file.first.ends_with(".overflow"); });
  store_.GetDrive().RestoreSnapshot(files);
  Restart();
  EXPECT_TRUE(store_->FindReplica(kLastChunk)->GetState().is_damaged);
  EXPECT_FALSE(replica_->GetState().is_damaged);
}

TEST_F(RequestTableFileTest, ScrubReplacesDamagedFile) {
  SimulatedDrive& drive = store_.GetDrive();
  const size_t file_count = drive.ListFileNames().size();
  for (const std::string& name : drive.ListFileNames()) {
    if (name.ends_with(".overflow")) drive.CorruptByte(name, 100);
  }
  EXPECT_OK(Await(store_->Scrub(0)));
  Restart();
  EXPECT_FALSE(store_->FindReplica(kLastChunk)->GetState().is_damaged);
  EXPECT_EQ(CheckpointLastChunk(), table_);
  EXPECT_EQ(drive.ListFileNames().size(), file_count);
}

// K708. Each replica has a block in each 128 MiB, so its state entry holds a whole bitmap.
class GrownStateTest : public StoreFixture {
 protected:
  GrownStateTest() : StoreFixture({.log_bytes = kMiB}) {}

  void AddGrownReplica() {
    const auto replica = store_.StartReplica({kChunk.volume, ++replica_count_});
    std::vector<Task<Status>> appends;
    for (uint64_t offset = 0; offset < kChunkBytes; offset += 128 * kMiB) {
      appends.push_back(replica->GetRecordLog().Append(MakeWrite(appends.size() + 1, offset, "x")));
    }
    replica->GetCheckpointer().SetStableSeq(appends.size());
    for (Task<Status>& append : appends) EXPECT_OK(Await(std::move(append)));
    RunUntilIdle();
  }

  uint32_t replica_count_ = 0;
};

TEST_F(GrownStateTest, LimitRefusesReplicasBeforeItRefusesRecords) {
  while (!store_->GetStats().is_state_blocking_writes) {
    ASSERT_EQ(store_->CheckCapacity(kMiB / 4, /*extends_prefix=*/true).message(), "ok");
    AddGrownReplica();
  }
  EXPECT_TRUE(store_->GetStats().is_state_at_limit);
  EXPECT_EQ(store_->GetStats().max_replica_count, store_->ListReplicas().size());
}

TEST_F(GrownStateTest, DISABLED_LargestRecordFitsBesideAllGrownReplicas) {
  while (replica_count_ < 300) AddGrownReplica();
  EXPECT_TRUE(store_->CheckCapacity(kMiB / 4, /*extends_prefix=*/true).ok())
      << "the largest record does not fit";
}

TEST(MetadataSizeTest, ScatteredWritesDoNotGrowMetadataThatIsShortOfSpace) {
  constexpr uint64_t kPageCount = 1000;
  Simulation simulation;
  TestStore store(simulation, {.log_bytes = kMiB});
  std::shared_ptr<StoredReplica> replica;
  for (uint32_t index = 0; store->GetStats().log_used_bytes < kMiB / 8; ++index) {
    replica = store.StartReplica({kChunk.volume, index});
  }
  const uint64_t used_bytes = store->GetStats().log_used_bytes;
  const std::string block(kBlockBytes, '\0');
  replica->GetCheckpointer().SetStableSeq(kPageCount);
  for (Seq seq = 1; seq <= kPageCount; ++seq) {
    // Neighboring pages are in different checkpoints.
    const uint64_t offset = seq * 101 % kPageCount * kTablePageSpanBytes;
    EXPECT_OK(
        simulation.RunUntilDone(replica->GetRecordLog().Append(MakeWrite(seq, offset, block))));
  }
  simulation.RunFor(10s);
  EXPECT_LT(store->GetStats().log_used_bytes, used_bytes + kPageCount / 2);
}

TEST(MetadataSizeTest, RequestTableKeepsEveryId) {
  ReplicaMetadata metadata;
  for (const RequestId id :
       std::vector<RequestId>{7, 8, 9, 10, 12, 14, 500, kTiB, 2 * kTiB, 3 * kTiB, UINT64_MAX}) {
    RecordHeader header = MakeWrite(1, 0, "x").header;
    header.writer_epoch = 9;
    header.request_id = id;
    header.completed_below = 5;
    metadata.checkpoint.request_table.Apply(header);
  }
  const Result<Descriptor> decoded = DecodeLogEntry(EncodeDescriptor(metadata), 0);
  ASSERT_TRUE(decoded.ok());
  EXPECT_EQ(std::get<ReplicaMetadata>(*decoded).checkpoint.request_table,
            metadata.checkpoint.request_table);
}

class FullLogTest : public SpaceTest {
 protected:
  // Returns the refusal of a record, after the checkpoint has been retried.
  StatusCode FillLog() {
    const std::string bytes = MakeBytes(1, 64 * kKiB);
    while (RequestCapacity(bytes.size())) Write(last_seq_ * bytes.size(), bytes);
    simulation_.RunFor(2s);
    return store_->CheckCapacity(bytes.size(), /*extends_prefix=*/true).code();
  }

  void TearDown() override {
    options_ = {};
    RunUntilIdle();
    EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
  }

  DriveOptions& options_ = store_.GetDrive().GetOptions();
};

TEST_F(FullLogTest, FullDiskIsReported) {
  options_.capacity_bytes = store_.GetDrive().GetUsedBytes();
  EXPECT_EQ(FillLog(), StatusCode::kNoSpace);
}

TEST_F(FullLogTest, FailedOpenIsNotAFullDisk) {
  options_.open_error_probability = 1;
  EXPECT_EQ(FillLog(), StatusCode::kUnavailable);
}

TEST_F(FullLogTest, LackOfInodesIsNotAFullDisk) {
  options_.max_file_count = 0;
  EXPECT_EQ(FillLog(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace cleat
