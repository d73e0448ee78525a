#include <algorithm>

#include "base/crc32c.h"
#include "store/image/block_table.h"
#include "store/log/log_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

constexpr std::string_view kCorrupt = "corrupt data";

class CorruptionTest : public StoreFixture {
 protected:
  explicit CorruptionTest(uint64_t cache_bytes = 0)
      : StoreFixture({.log_bytes = kMiB, .cache_bytes = cache_bytes}) {}

  SimulatedDrive& GetDrive() { return store_.GetDrive(); }
  FileContents& GetLog() { return *GetDrive().FindFile(log_name_); }

  // Returns the offset of the first occurrence of `bytes` in the log file.
  uint64_t FindInLog(std::string_view bytes) {
    for (const uint64_t index : GetLog().ListNonzeroBlocks()) {
      const size_t offset = GetLog().GetBlock(index).data.view().find(bytes);
      if (offset != std::string_view::npos) return index * kBlockBytes + offset;
    }
    ADD_FAILURE() << "the log does not hold the bytes";
    return 0;
  }

  // Logs a record whose last block holds nothing but payload, and returns an offset in that block.
  uint64_t AppendLongRecord() {
    EXPECT_OK(
        Await(replica_->GetRecordLog().Append(MakeWrite(++last_seq_, 0, contents_ + "marker"))));
    return FindInLog("marker");
  }

  void WriteImageContents() {
    Write(0, contents_);
    RunUntilIdle();
  }

  // For the record of AppendLongRecord.
  void ExpectDamagedRecordIsKept() {
    replica_ = store_->FindReplica(kChunk);
    ASSERT_NE(replica_, nullptr);
    EXPECT_FALSE(replica_->GetState().is_damaged);
    EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{1, 1, 1}}));
    EXPECT_EQ(GetKnownDamage(), (std::vector<ByteRange>{{0, contents_.size() + kBlockBytes}}));
    EXPECT_EQ(Await(replica_->GetRecordLog().ReadRecord(1, 1)).status().code(),
              StatusCode::kCorruptData);
  }

  std::vector<ByteRange> GetKnownDamage() const { return replica_->GetState().damage.GetRanges(); }

  // Returns a page that ends with the CRC32C of its other bytes.
  static std::string MakeSelfCheckingPage(uint64_t seed) {
    const std::string body = MakeBytes(seed, kBlockBytes - sizeof(uint32_t));
    return body + std::string(ViewBytes(ComputeCrc32c(body)));
  }

  std::vector<ByteRange> FindCorruptRanges() {
    return Await(replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, kGiB))->corrupt_ranges;
  }

  // Copies `range` from a peer whose chunk starts with `contents`.
  void Repair(ByteRange range, std::string_view contents) { EXPECT_OK(TryRepair(range, contents)); }

  Status TryRepair(ByteRange range, std::string_view contents) {
    TestStore peer(simulation_, store_.GetOptions());
    const std::shared_ptr<StoredReplica> source = peer.StartReplica(kChunk);
    for (Seq seq = 1; seq <= last_seq_; ++seq) {
      EXPECT_OK(Await(source->GetRecordLog().Append(MakeWrite(seq, 0, contents))));
    }
    source->GetCheckpointer().SetStableSeq(last_seq_);
    EXPECT_OK(Await(source->GetCheckpointer().CheckpointNow()));
    return Await(replica_->GetBlockTransfer().WriteImage(
        *Await(source->GetBlockTransfer().ReadImage(range, std::nullopt, kGiB))));
  }

  const std::string log_name_ = GetLogFileName(0);
  const std::string contents_ = MakeBytes(1, 4 * kBlockBytes);
};

TEST_F(CorruptionTest, DamagedBlockIsReportedAndOthersAreServed) {
  WriteImageContents();
  GetDrive().CorruptByte(store_.GetImageFileName(), GetFileOffset(5000, BlockState::kPrimarySlot));
  EXPECT_EQ(Read({4095, 2}), kCorrupt);
  EXPECT_TRUE(Read({0, 4096}) == contents_.substr(0, 4096));
  EXPECT_EQ(FindCorruptRanges(), (std::vector<ByteRange>{{4096, 4096}}));
  EXPECT_EQ(Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, kGiB)).status().message(),
            "the block at offset 4096 is damaged");
  Repair({4096, 4096}, contents_);
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, ReadThatOverlapsDiskFailureReportsTheFailure) {
  WriteImageContents();
  GetDrive().CorruptByte(store_.GetImageFileName(), GetFileOffset(0, BlockState::kPrimarySlot));
  GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kRead; });
  Task<Result<Buffer>> read = replica_->GetReader().Read({0, 1});
  GetDrive().GetOptions().write_error_probability = 1;
  EXPECT_EQ(Await(replica_->GetRecordLog().Seal(2)).code(), StatusCode::kIoError);
  GetDrive().ReleaseHeldOperations();
  EXPECT_EQ(Await(std::move(read)).status().code(), StatusCode::kIoError);
}

TEST_F(CorruptionTest, PartialWriteDoesNotLaunderDamage) {
  WriteImageContents();
  GetDrive().CorruptByte(store_.GetImageFileName(), GetFileOffset(100, BlockState::kPrimarySlot));
  for (int round = 0; round < 2; ++round) {
    Write(2000, "new");
    EXPECT_EQ(Read({2000, 3}), "new");
    RunCheckpoint();
    Restart();
    EXPECT_EQ(Read({100, 1}), kCorrupt);
  }
  Write(0, contents_);
  RunCheckpoint();
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, ZeroedTableIsNotHoleAndCanBeRepaired) {
  WriteImageContents();
  GetDrive().FindFile(store_.GetImageFileName())->SetBlock(0, {}, /*durable=*/true);
  EXPECT_EQ(FindCorruptRanges(), (std::vector<ByteRange>{{0, kTablePageSpanBytes}}));
  Restart();
  EXPECT_EQ(Read({0, 1}), kCorrupt);
  Write(1, contents_.substr(1, 1));
  RunCheckpoint();
  EXPECT_EQ(Read({0, 1}), kCorrupt);
  Repair(kWholeChunk, contents_);
  Restart();
  EXPECT_TRUE(FindCorruptRanges().empty());
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
  EXPECT_EQ(replica_->GetState().allocated_bytes, contents_.size());
}

// K1261. The flipped bit is in the first table sector, which has 60 holes.
TEST_F(CorruptionTest, HolesOfDamagedTableSectorAreCopiedAsHoles) {
  WriteImageContents();
  GetDrive().CorruptByte(store_.GetImageFileName(), 4);
  Restart();
  const ImageBlocks blocks =
      *Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, kGiB, DamagePolicy::kMark));
  TestStore peer(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> copy = peer.StartReplica(kChunk);
  EXPECT_OK(Await(copy->GetBlockTransfer().BeginCopy({last_seq_, RequestTable()})));
  EXPECT_OK(Await(copy->GetBlockTransfer().WriteImage(blocks)));
  EXPECT_OK(Await(copy->GetBlockTransfer().FinishCopy()));
  EXPECT_EQ(copy->GetState().allocated_bytes, contents_.size());
  const Result<Buffer> holes = Await(copy->GetReader().Read({contents_.size(), kMiB}));
  EXPECT_TRUE(holes.ok() && holes->view() == std::string(kMiB, '\0'));
}

TEST_F(CorruptionTest, UnreadableTablePageIsDamageAndCanBeRepaired) {
  WriteImageContents();
  Restart();
  GetDrive().GetOptions().read_error_probability = 1;
  ASSERT_EQ(Read({0, 1}), kCorrupt);
  EXPECT_EQ(FindCorruptRanges(), (std::vector<ByteRange>{{0, kTablePageSpanBytes}}));
  EXPECT_EQ(TryRepair(kWholeChunk, contents_).code(), StatusCode::kUnavailable);
  simulation_.RunFor(3s);
  Repair(kWholeChunk, contents_);
  GetDrive().GetOptions().read_error_probability = 0;
  Restart();
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, CrashInRepairDuringBriefReadErrorsDamagesNothing) {
  WriteImageContents();
  Restart();
  TestStore peer(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> source = peer.StartReplica(kChunk);
  EXPECT_OK(Await(source->GetRecordLog().Append(MakeWrite(1, 0, contents_))));
  EXPECT_OK(Await(source->GetRecordLog().Append(MakeWrite(2, 0, MakeBytes(99, kBlockBytes)))));
  source->GetCheckpointer().SetStableSeq(2);
  EXPECT_OK(Await(source->GetCheckpointer().CheckpointNow()));

  bool has_reached_table = false;
  GetDrive().SetFilter([&](const DiskOperation& operation) {
    has_reached_table |= operation.type == DiskOperationType::kWrite &&
                         operation.file_name != log_name_ && operation.range.offset == 0;
    GetDrive().GetOptions().write_error_probability = has_reached_table ? 1 : 0;
    return false;
  });
  const ImageBlocks blocks =
      *Await(source->GetBlockTransfer().ReadImage(kWholeChunk, std::nullopt, kGiB));
  for (const double read_error_probability : {1, 1, 1, 0}) {
    GetDrive().GetOptions().read_error_probability = read_error_probability;
    EXPECT_FALSE(Await(replica_->GetBlockTransfer().WriteImage(blocks)).ok());
    simulation_.RunFor(1s);
  }
  ASSERT_TRUE(has_reached_table);
  GetDrive().SetFilter(nullptr);
  GetDrive().GetOptions().write_error_probability = 0;
  Restart();
  EXPECT_OK(Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, std::nullopt, kGiB)));
}

TEST_F(CorruptionTest, FailedReadOfTablePageIsNeitherCachedNorStored) {
  WriteImageContents();
  Restart();
  GetDrive().GetOptions().read_error_probability = 1;
  EXPECT_EQ(Read({0, 1}), kCorrupt);
  Write(kMiB, contents_);
  simulation_.RunFor(2s);
  GetDrive().GetOptions().read_error_probability = 0;
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
  Restart();
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, FailedReadOfPartlyWrittenBlockIsNotStored) {
  WriteImageContents();
  GetDrive().GetOptions().read_error_probability = 1;
  Write(1, contents_.substr(1, 1));
  simulation_.RunFor(2s);
  GetDrive().GetOptions().read_error_probability = 0;
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, CopyForwardOutlastsFailedReads) {
  const std::shared_ptr<StoredReplica> other = store_.StartReplica(kOtherChunk);
  AppendLongRecord();
  GetDrive().GetOptions().read_error_probability = 1;
  other->GetCheckpointer().SetStableSeq(200);
  for (Seq seq = 1; seq <= 200; ++seq) {
    // Discards need no read for their checkpoint, and each takes a block of the log.
    std::ignore = other->GetRecordLog().Append(MakeDiscard(seq, {0, kBlockBytes}));
    simulation_.RunFor(10ms);
  }
  GetDrive().GetOptions().read_error_probability = 0;
  RunUntilIdle();
  EXPECT_OK(Await(replica_->GetRecordLog().ReadRecord(1, 1)));
  EXPECT_EQ(other->GetState().checkpoint_seq, 200);
}

TEST_F(CorruptionTest, LastingReadErrorsRetireTheReplicaAndOverwriteNothing) {
  WriteImageContents();
  Restart();
  GetDrive().GetOptions().read_error_probability = 1;
  Write(kMiB, contents_);
  simulation_.RunFor(2 * kReadErrorTimeout);
  EXPECT_TRUE(replica_->GetState().is_damaged);
  GetDrive().GetOptions().read_error_probability = 0;
  Restart();
  EXPECT_FALSE(replica_->GetState().is_damaged);
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
  EXPECT_TRUE(Read({kMiB, contents_.size()}) == contents_);
}

TEST_F(CorruptionTest, UnreadableBlockIsExportedAsDamagedOnlyOnceTheErrorsHaveLasted) {
  WriteImageContents();
  GetDrive().MakeBlockUnreadable(store_.GetImageFileName(),
                                 GetFileOffset(kBlockBytes, BlockState::kPrimarySlot));
  const auto export_blocks = [this] {
    return Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, kGiB, DamagePolicy::kMark));
  };
  for (Duration elapsed{}; elapsed < kReadErrorTimeout; elapsed += 1s) {
    ASSERT_EQ(export_blocks().status().code(), StatusCode::kCorruptData);
    simulation_.RunFor(1s);
  }
  const Result<ImageBlocks> blocks = export_blocks();
  ASSERT_TRUE(blocks.ok());
  TestStore peer(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> copy = peer.StartReplica(kChunk);
  EXPECT_OK(Await(copy->GetBlockTransfer().BeginCopy({last_seq_, RequestTable()})));
  EXPECT_OK(Await(copy->GetBlockTransfer().WriteImage(*blocks)));
  EXPECT_OK(Await(copy->GetBlockTransfer().FinishCopy()));
  EXPECT_EQ(copy->GetState().damage.GetRanges(),
            (std::vector<ByteRange>{{kBlockBytes, kBlockBytes}}));
  EXPECT_EQ(Await(copy->GetReader().Read({kBlockBytes, 1})).status().code(),
            StatusCode::kCorruptData);
  EXPECT_TRUE(Await(copy->GetReader().Read({2 * kBlockBytes, 2 * kBlockBytes}))->view() ==
              contents_.substr(2 * kBlockBytes));
}

TEST_F(CorruptionTest, KnownDamageOutlastsRestartAndEndsWithOverwrite) {
  WriteImageContents();
  GetDrive().CorruptByte(store_.GetImageFileName(), GetFileOffset(0, BlockState::kPrimarySlot));
  EXPECT_EQ(Read({0, 1}), kCorrupt);
  RunUntilIdle();
  Restart();
  Write(1, "part");
  RunCheckpoint();
  EXPECT_EQ(GetKnownDamage(), (std::vector<ByteRange>{{0, kBlockBytes}}));
  WriteImageContents();
  EXPECT_TRUE(GetKnownDamage().empty());
  Restart();
  EXPECT_TRUE(GetKnownDamage().empty());
}

TEST_F(CorruptionTest, TablePageOfEveryEarlierCheckpointIsDamage) {
  WriteImageContents();
  const std::string name = store_.GetImageFileName();
  std::vector<FileBlock> old_pages;
  // The generation wraps around on the way.
  for (uint64_t index = 0; index < 300; ++index) {
    if (index >= 250) old_pages.push_back(GetDrive().FindFile(name)->GetBlock(0));
    Write(contents_.size() + index * kBlockBytes, contents_.substr(0, kBlockBytes));
    RunCheckpoint();
  }
  for (const FileBlock& page : old_pages) {
    GetDrive().FindFile(name)->SetBlock(0, page, /*durable=*/true);
    Restart();
    ASSERT_EQ(Read({contents_.size() + 299 * kBlockBytes, 1}), kCorrupt);
  }
}

TEST_F(CorruptionTest, TablePageOfInterruptedCheckpointIsDamageOnceItIsRewritten) {
  WriteImageContents();
  const std::string name = store_.GetImageFileName();
  // The first page exists, and the second is new.
  for (const uint64_t page_index : {0, 1}) {
    const uint64_t offset = page_index * kTablePageSpanBytes + kMiB;
    GetDrive().SetFilter(
        [](const DiskOperation& operation) { return operation.type == DiskOperationType::kSync; });
    Write(offset, contents_);
    simulation_.RunFor(1s);
    const FileBlock interrupted_page = GetDrive().FindFile(name)->GetBlock(page_index);
    GetDrive().SetFilter(nullptr);
    store_.Crash(/*loses_power=*/false);
    store_.BeginOpen();
    ASSERT_TRUE(store_.FinishOpen().ok());
    replica_ = store_->FindReplica(kChunk);
    // The repeated checkpoint takes this record too.
    const Task<Status> append = replica_->GetRecordLog().Append(
        MakeWrite(++last_seq_, offset + contents_.size(), contents_));
    replica_->GetCheckpointer().SetStableSeq(last_seq_);
    RunUntilIdle();
    ASSERT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
    GetDrive().FindFile(name)->SetBlock(page_index, interrupted_page, /*durable=*/true);
    Restart();
    EXPECT_EQ(Read({offset + contents_.size(), 1}), kCorrupt) << page_index;
  }
}

TEST_F(CorruptionTest, LostAndMisdirectedWritesOfSelfCheckingPagesAreDamage) {
  Write(0, MakeSelfCheckingPage(1));
  RunCheckpoint();
  FileContents& image = *GetDrive().FindFile(store_.GetImageFileName());
  const uint64_t index = GetFileOffset(0, BlockState::kPrimarySlot) / kBlockBytes;
  const FileBlock old_block = image.GetBlock(index);
  Write(0, MakeSelfCheckingPage(2) + MakeSelfCheckingPage(3) + MakeSelfCheckingPage(4));
  RunCheckpoint();
  image.SetBlock(index, old_block, /*durable=*/true);
  image.SetBlock(index + 1, image.GetBlock(index + 2), /*durable=*/true);
  EXPECT_EQ(FindCorruptRanges(), (std::vector<ByteRange>{{0, 2 * kBlockBytes}}));
}

TEST_F(CorruptionTest, DigestTellsSelfCheckingPagesApart) {
  const auto write_and_digest = [this](uint64_t seed) {
    Write(0, MakeSelfCheckingPage(seed));
    return Await(replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, kGiB))->digest;
  };
  const uint64_t first_digest = write_and_digest(1);
  EXPECT_NE(write_and_digest(2), first_digest);
  EXPECT_EQ(write_and_digest(1), first_digest);
}

TEST_F(CorruptionTest, TablePageOfUnknownVersionIsRefusedAndKept) {
  WriteImageContents();
  Write(kTablePageSpanBytes, contents_);
  RunCheckpoint();
  const std::string name = store_.GetImageFileName();
  const auto raise_version = [&](uint64_t page_index) {
    std::string page(GetDrive().FindFile(name)->GetBlock(page_index).data.view());
    page[4] = kImageVersion + 1;
    const uint32_t crc = ComputeCrc32c(std::string_view(page).substr(4, kSectorBytes - 4));
    std::ranges::copy(ViewBytes(crc), page.begin());
    GetDrive().FindFile(name)->SetBlock(page_index, FileBlock::CopyFrom(page.data()), true);
    return page;
  };
  const std::string second_page = raise_version(1);
  Restart();
  Write(kTablePageSpanBytes, contents_);
  EXPECT_EQ(Await(replica_->GetCheckpointer().CheckpointNow()).status().code(),
            StatusCode::kIoError);
  EXPECT_TRUE(GetDrive().FindFile(name)->GetBlock(1).data.view() == second_page);
  raise_version(0);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kUnsupportedVersion);
}

TEST_F(CorruptionTest, SecondBadSectorIsExportedWithoutAnotherTimeout) {
  WriteImageContents();
  const auto export_block = [this](uint64_t offset) {
    GetDrive().MakeBlockUnreadable(store_.GetImageFileName(),
                                   GetFileOffset(offset, BlockState::kPrimarySlot));
    return Await(replica_->GetBlockTransfer().ReadImage({offset, kBlockBytes}, 0, kGiB,
                                                        DamagePolicy::kMark));
  };
  for (int second_count = 0; second_count < 10; ++second_count) {
    EXPECT_FALSE(export_block(0).ok());
    simulation_.RunFor(1s);
  }
  EXPECT_OK(export_block(0));
  simulation_.RunFor(60s);
  EXPECT_OK(export_block(kBlockBytes));
}

TEST_F(CorruptionTest, UnreadableWitnessPageStopsNoUpdateOfOtherPages) {
  WriteImageContents();
  GetDrive().MakeBlockUnreadable(store_.GetImageFileName(), 0);
  Restart();
  for (PageGeneration count = 0; count < 2 * kWitnessInterval; ++count) {
    Write(kGiB, "x");
    ASSERT_EQ(Await(replica_->GetCheckpointer().CheckpointNow())->seq, last_seq_);
  }
  EXPECT_EQ(GetKnownDamage(), (std::vector<ByteRange>{{0, kTablePageSpanBytes}}));
}

TEST_F(CorruptionTest, RetiredReplicaKeepsItsRecordsOutsideAFullLog) {
  WriteImageContents();
  while (store_->CheckCapacity(kMiB / 4, /*extends_prefix=*/true).ok()) {
    Record record = MakeWrite(++last_seq_, kMiB, contents_);
    record.header.chunk = kChunk;
    EXPECT_OK(Await(replica_->GetRecordLog().Append(record)));
  }
  store_.Crash(/*loses_power=*/true);
  DriveSnapshot files = GetDrive().TakeSnapshot();
  auto image = files.extract(store_.GetImageFileName());
  GetDrive().RestoreSnapshot(files);
  Restart();
  RunUntilIdle();
  EXPECT_OK(store_->CheckCapacity(kMiB / 4, /*extends_prefix=*/true));
  store_.Crash(/*loses_power=*/true);
  files = GetDrive().TakeSnapshot();
  files.insert(std::move(image));
  GetDrive().RestoreSnapshot(files);
  Restart();
  EXPECT_FALSE(replica_->GetState().is_damaged);
  EXPECT_EQ(replica_->GetState().contiguous_seq, last_seq_);
}

TEST_F(CorruptionTest, ImageFromBeforeAWipeIsNotServed) {
  WriteImageContents();
  TestStore rebuilt(simulation_, store_.GetOptions());
  const ReplicaId next_id{replica_->GetState().replica_id.value + 1};
  EXPECT_OK(Await(rebuilt->CreateReplica(kChunk, next_id, 1, 0)));
  EXPECT_OK(Await(rebuilt->FindReplica(kChunk)->GetRecordLog().Start(1, {}, 0)));
  EXPECT_OK(Await(rebuilt->FindReplica(kChunk)->GetRecordLog().Append(MakeWrite(1, 0, "new"))));
  rebuilt->FindReplica(kChunk)->GetCheckpointer().SetStableSeq(1);
  RunUntilIdle();
  rebuilt.Crash(/*loses_power=*/true);
  DriveSnapshot files = rebuilt.GetDrive().TakeSnapshot();
  files[rebuilt.GetImageFileName()] = GetDrive().TakeSnapshot().at(store_.GetImageFileName());
  rebuilt.GetDrive().RestoreSnapshot(files);
  ASSERT_TRUE(rebuilt.Restart().ok());
  EXPECT_EQ(Await(rebuilt->FindReplica(kChunk)->GetReader().Read({0, 3})).status().code(),
            StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, RetriedCheckpointReachesTheRecordThatOverwritesItsBadSector) {
  WriteImageContents();
  GetDrive().MakeBlockUnreadable(store_.GetImageFileName(),
                                 GetFileOffset(0, BlockState::kPrimarySlot));
  Write(1, "x");
  for (int count = 0; count < 2; ++count) Write(kMiB, MakeBytes(2, 128 * kKiB));
  Write(0, contents_);
  simulation_.RunFor(1s);
  ASSERT_TRUE(FindCorruptRanges().empty());
  simulation_.RunFor(1s);
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
}

TEST_F(CorruptionTest, ZeroedBlockIsNotHole) {
  WriteImageContents();
  const uint64_t index = GetFileOffset(0, BlockState::kPrimarySlot) / kBlockBytes;
  GetDrive().FindFile(store_.GetImageFileName())->SetBlock(index, {}, /*durable=*/true);
  EXPECT_EQ(Read({0, 1}), kCorrupt);
}

TEST_F(CorruptionTest, TruncatedImageIsNotHole) {
  WriteImageContents();
  store_.Crash(/*loses_power=*/true);
  DriveSnapshot files = GetDrive().TakeSnapshot();
  files[store_.GetImageFileName()] = {};
  GetDrive().RestoreSnapshot(files);
  Restart();
  EXPECT_EQ(Read({0, 1}), kCorrupt);
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_TRUE(replica_->GetState().is_damaged);
}

TEST_F(CorruptionTest, WritesDoNotHideTruncationOfLog) {
  GetLog().Truncate(kMiB / 2);
  for (int index = 0; index < 200; ++index) Write(0, contents_);  // Several laps.
  EXPECT_EQ(Await(store_->CheckFiles()).code(), StatusCode::kCorruptData);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, MissingImageRetiresOnlyItsReplicaAndDeletesNothing) {
  store_.StartReplica(kOtherChunk);
  WriteImageContents();
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(2, kMiB, "logged"))));
  store_.Crash(/*loses_power=*/true);
  DriveSnapshot files = GetDrive().TakeSnapshot();
  auto image = files.extract(store_.GetImageFileName());
  GetDrive().RestoreSnapshot(files);
  Restart();
  replica_->GetCheckpointer().SetStableSeq(2);
  RunUntilIdle();
  EXPECT_TRUE(replica_->GetState().is_damaged);
  EXPECT_FALSE(store_->FindReplica(kOtherChunk)->GetState().is_damaged);

  store_.Crash(/*loses_power=*/true);
  files = GetDrive().TakeSnapshot();
  ASSERT_TRUE(files.insert(std::move(image)).inserted);
  GetDrive().RestoreSnapshot(files);
  Restart();
  EXPECT_FALSE(replica_->GetState().is_damaged);
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
  EXPECT_EQ(Read({kMiB, 6}), "logged");
}

TEST_F(CorruptionTest, ReplicaWithoutItsImageCanBeCreatedAgain) {
  WriteImageContents();
  store_.Crash(/*loses_power=*/true);
  GetDrive().DeleteFiles(".image");
  Restart();
  EXPECT_EQ(store_.StartReplica(kChunk)->GetState().contiguous_seq, 0);
}

TEST_F(CorruptionTest, DamagedRecordIsKeptAtRecovery) {
  store_.StartReplica(kOtherChunk);
  const uint64_t offset = AppendLongRecord();
  RunUntilIdle();  // Only the idle marker says that the record was durable.
  GetDrive().CorruptByte(log_name_, offset);
  Restart();
  ExpectDamagedRecordIsKept();
}

TEST_F(CorruptionTest, DamagedRecordIsHarmlessOnceCheckpointed) {
  store_.StartReplica(kOtherChunk);  // Its metadata keeps the tail before the record.
  const uint64_t offset = AppendLongRecord();
  replica_->GetCheckpointer().SetStableSeq(1);
  RunUntilIdle();
  GetDrive().CorruptByte(log_name_, offset);
  Restart();
  EXPECT_EQ(Read({contents_.size(), 6}), "marker");
}

TEST_F(CorruptionTest, DamagedRecordIsNeverServedOrCheckpointedAsData) {
  GetDrive().CorruptByte(log_name_, AppendLongRecord());
  replica_->GetReader().PublishAll();
  EXPECT_EQ(Read({contents_.size(), 6}), kCorrupt);
  EXPECT_EQ(GetKnownDamage(), (std::vector<ByteRange>{{contents_.size(), kBlockBytes}}));
  EXPECT_EQ(Await(replica_->GetRecordLog().ReadRecord(1, 1)).status().code(),
            StatusCode::kCorruptData);
  replica_->GetCheckpointer().SetStableSeq(1);
  RunCheckpoint();
  EXPECT_EQ(Read({contents_.size(), 6}), kCorrupt);
  Repair({0, 2 * contents_.size()}, contents_ + "marker");
  EXPECT_EQ(Read({contents_.size(), 6}), "marker");
  EXPECT_TRUE(GetKnownDamage().empty());
}

TEST_F(CorruptionTest, DamagedRecordStaysDamagedWhenCopiedForward) {
  const std::shared_ptr<StoredReplica> other = store_.StartReplica(kOtherChunk);
  GetDrive().CorruptByte(log_name_, AppendLongRecord());
  other->GetCheckpointer().SetStableSeq(200);
  for (Seq seq = 1; seq <= 200; ++seq)
    EXPECT_OK(Await(other->GetRecordLog().Append(MakeWrite(seq, 0, contents_))));
  EXPECT_EQ(Await(replica_->GetRecordLog().ReadRecord(1, 1)).status().code(),
            StatusCode::kCorruptData);
  Restart();
  ExpectDamagedRecordIsKept();
}

TEST_F(CorruptionTest, DamagedDirectoryBelowLaterBatchFailsRecovery) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, "first record"))));
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(2, 0, "second record"))));
  GetDrive().CorruptByte(log_name_, FindInLog("first record") - 1);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, ZeroedLogFailsRecovery) {
  RunUntilIdle();
  GetLog().PunchHole({kSuperblockBytes, kMiB - kSuperblockBytes});
  GetLog().SyncChanges(GetLog().GetChangeCount());
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, MissingLogFailsRecovery) {
  store_.Crash(/*loses_power=*/true);
  GetDrive().Wipe();
  EXPECT_EQ(store_.Restart().message(), "shard-0.log: the log file is missing");
}

TEST_F(CorruptionTest, OneSuperblockCopySuffices) {
  WriteImageContents();
  GetDrive().CorruptByte(log_name_, 20);
  Restart();
  EXPECT_TRUE(Read({0, contents_.size()}) == contents_);
  GetDrive().CorruptByte(log_name_, 20);
  GetDrive().CorruptByte(log_name_, kBlockBytes + 20);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, OneReadableSuperblockCopySuffices) {
  WriteImageContents();
  GetDrive().MakeBlockUnreadable(log_name_, 0);
  ASSERT_TRUE(store_.Restart().ok());
  GetDrive().MakeBlockUnreadable(log_name_, 0);
  GetDrive().MakeBlockUnreadable(log_name_, kBlockBytes);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, UnreadableBlockInCopyReserveIsHarmless) {
  WriteImageContents();
  GetDrive().MakeBlockUnreadable(log_name_, kMiB - kBlockBytes);
  ASSERT_TRUE(store_.Restart().ok());
  EXPECT_EQ(store_->ListReplicas(), std::vector{kChunk});
}

TEST_F(CorruptionTest, UnreadableLastBatchIsNotTakenForTornWrite) {
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, "acknowledged"))));
  GetDrive().MakeBlockUnreadable(log_name_, FindInLog("acknowledged"));
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, UnreadableBatchAfterHoleIsNotTakenForUnused) {
  GetDrive().SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite && operation.range.length > 128 * kKiB;
  });
  const Task<Status> held_append =
      replica_->GetRecordLog().Append(MakeWrite(1, kMiB, MakeBytes(2, 200 * kKiB)));
  simulation_.RunFor(1ms);
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(2, 0, "acknowledged"))));
  GetDrive().MakeBlockUnreadable(log_name_, FindInLog("acknowledged"));
  GetDrive().SetFilter(nullptr);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, UnreadablePayloadOfLastBatchIsKeptAsDamaged) {
  store_.StartReplica(kOtherChunk);
  GetDrive().MakeBlockUnreadable(log_name_, AppendLongRecord());
  ASSERT_TRUE(store_.Restart().ok());
  ExpectDamagedRecordIsKept();
}

TEST(UnreadableLogTest, BlockBeyondAllUnfinishedBatchesIsHarmless) {
  Simulation simulation;
  TestStore store(simulation, {});
  store.StartReplica(kChunk);
  store.GetDrive().MakeBlockUnreadable(GetLogFileName(0), store.GetOptions().log_bytes / 2);
  ASSERT_TRUE(store.Restart().ok());
  EXPECT_EQ(store->ListReplicas(), std::vector{kChunk});
}

TEST_F(CorruptionTest, ImageThatCannotBeCreatedDamagesItsReplica) {
  GetDrive().GetOptions().fails_creations = true;
  Write(0, contents_);
  simulation_.RunFor(5s);
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_TRUE(replica_->GetState().is_damaged);
}

TEST_F(CorruptionTest, LackOfInodesIsNoDamage) {
  GetDrive().GetOptions().max_file_count = 0;
  Write(0, contents_);
  simulation_.RunFor(5s);
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_FALSE(replica_->GetState().is_damaged);
}

TEST_F(CorruptionTest, StaleSuperblockFailsRecovery) {
  const FileBlock stale = GetLog().GetBlock(0);
  for (int index = 0; index < 200; ++index) Write(0, contents_);
  RunUntilIdle();
  for (const uint64_t index : {0, 1}) GetLog().SetBlock(index, stale, /*durable=*/true);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

TEST_F(CorruptionTest, UnknownVersionIsRefused) {
  std::string block(GetLog().GetBlock(0).data.view());
  block[12] = kLogVersion + 1;
  const uint32_t crc = ComputeCrc32c(std::string_view(block).substr(12, 496));
  std::ranges::copy(ViewBytes(crc), block.begin() + 8);
  GetLog().SetBlock(0, FileBlock::CopyFrom(block.data()), /*durable=*/true);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kUnsupportedVersion);
}

TEST_F(CorruptionTest, PayloadThatImitatesBatchIsOnlyData) {
  // Valid blocks for the positions where the payload lands. Each declares a durable position that
  // would fail recovery. One of the shifts would put them on block boundaries in an unframed log.
  const BatchHeader header{.durable_position = kGiB};
  const uint64_t record_prefix_bytes = FindInLog(std::string(ViewBytes(kChunk))) % kBlockBytes;
  for (uint64_t shift = 0; shift < 2 * record_prefix_bytes + 64; shift += 4) {
    const uint64_t position = AlignUp(store_->GetStats().position, kBlockBytes);
    std::string payload(kBlockBytes - shift, 'x');
    for (uint64_t index = 1; index < 6; ++index) {
      BatchEncoder encoder(1, position + index * kBlockBytes,
                           {Buffer::CopyFrom(ViewBytes(header))});
      payload += encoder.EncodeBlocks(1).view();
    }
    Write(0, payload);
    Restart();
    ASSERT_NE(replica_, nullptr);
    ASSERT_TRUE(Read({0, payload.size()}) == payload);
    replica_->GetCheckpointer().SetStableSeq(last_seq_);
    RunCheckpoint();
  }
}

TEST_F(CorruptionTest, DamagedTransferIsRefused) {
  WriteImageContents();
  const ImageBlocks intact = *Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, kGiB));
  for (size_t offset = 0; offset < intact.encoded.size(); offset += offset < 64 ? 1 : 1000) {
    ImageBlocks blocks = intact;
    blocks.encoded = intact.encoded.Slice(0, offset);
    EXPECT_FALSE(Await(replica_->GetBlockTransfer().WriteImage(blocks)).ok()) << offset;
    blocks.encoded = Buffer::CopyFrom(intact.encoded.view());
    blocks.encoded.data()[offset] ^= 1;
    EXPECT_FALSE(Await(replica_->GetBlockTransfer().WriteImage(blocks)).ok()) << offset;
  }
  EXPECT_OK(Await(replica_->GetBlockTransfer().WriteImage(intact)));
}

class MemoryCorruptionTest : public CorruptionTest {
 protected:
  MemoryCorruptionTest() : CorruptionTest(/*cache_bytes=*/kMiB) {}
};

TEST_F(MemoryCorruptionTest, CheckpointGivesNoNewChecksumToPayloadDamagedInMemory) {
  // The checkpoint writes both records together, across the end of a table page's span.
  const uint64_t offset = kTablePageSpanBytes - kBlockBytes;
  const Record record = MakeWrite(++last_seq_, offset, contents_);
  EXPECT_OK(Await(replica_->GetRecordLog().Append(record)));
  record.payload.data()[2 * kBlockBytes] ^= 1;
  Write(offset + contents_.size(), contents_);
  RunCheckpoint();
  EXPECT_EQ(FindCorruptRanges(), (std::vector<ByteRange>{{offset + 2 * kBlockBytes, kBlockBytes}}));
  EXPECT_TRUE(Read({offset + contents_.size(), contents_.size()}) == contents_);
}

TEST_F(MemoryCorruptionTest, UnalignedPayloadDamagedInMemoryIsNeitherReadNorMerged) {
  const Record record = MakeWrite(++last_seq_, 100, contents_ + "end");
  EXPECT_OK(Await(replica_->GetRecordLog().Append(record)));
  replica_->GetReader().Publish(last_seq_);
  record.payload.data()[contents_.size()] ^= 1;
  const ByteRange damaged_byte{100 + contents_.size(), 1};
  EXPECT_EQ(Read({100, 1}), contents_.substr(0, 1));
  EXPECT_EQ(Read(damaged_byte), kCorrupt);
  EXPECT_EQ(GetKnownDamage(), (std::vector<ByteRange>{{contents_.size(), kBlockBytes}}));
  replica_->GetCheckpointer().SetStableSeq(last_seq_);
  RunCheckpoint();
  Restart();
  EXPECT_EQ(Read(damaged_byte), kCorrupt);
}

TEST_F(CorruptionTest, PayloadDamageBesideDirectoryCostsOneRecordUntilItIsReplaced) {
  const Record record = MakeWrite(1, 0, "small marker");
  EXPECT_OK(Await(replica_->GetRecordLog().Append(record)));
  RunUntilIdle();
  GetDrive().CorruptByte(log_name_, FindInLog("marker"));
  ASSERT_NO_FATAL_FAILURE(Restart());
  EXPECT_EQ(replica_->GetDamageTracker().ListDamagedRecords(), (LogRuns{{1, 1, 1}}));
  EXPECT_EQ(Read(record.header.range), kCorrupt);
  EXPECT_EQ(
      Await(replica_->GetDamageTracker().ReplaceDamagedRecord(MakeWrite(1, 0, "other marker")))
          .code(),
      StatusCode::kConflict);
  EXPECT_OK(Await(replica_->GetDamageTracker().ReplaceDamagedRecord(record)));
  EXPECT_EQ(Read(record.header.range), "small marker");
  Restart();
  EXPECT_EQ(Read(record.header.range), "small marker");
}

TEST_F(CorruptionTest, NoEarlierCopyOfImageServesItsData) {
  Write(0, "first");
  std::vector<FileContents> copies;
  for (int version = 0; version < 300; ++version) {
    Write(kGiB, MakeBytes(version, kBlockBytes));
    RunCheckpoint();
    copies.push_back(*GetDrive().FindFile(store_.GetImageFileName()));
  }
  for (size_t index = 0; index < copies.size(); ++index) {
    store_.Crash(/*loses_power=*/true);
    auto files = GetDrive().TakeSnapshot();
    files[store_.GetImageFileName()] = copies[index];
    GetDrive().RestoreSnapshot(files);
    Restart();
    const bool is_served = !replica_->GetState().is_damaged && Read({kGiB, 1}) != kCorrupt;
    EXPECT_EQ(is_served, index + 1 == copies.size()) << index;
  }
}

TEST_F(CorruptionTest, ImageThatIsRolledBackWhileRunningServesNoEarlierData) {
  std::vector<FileContents> copies;
  for (int version = 0; version < 600; ++version) {
    Write(0, MakeBytes(version, kBlockBytes));
    RunCheckpoint();
    copies.push_back(*GetDrive().FindFile(store_.GetImageFileName()));
  }
  const uint64_t data_index = GetFileOffset(0, BlockState::kPrimarySlot) / kBlockBytes;
  for (size_t index = 0; index < copies.size(); ++index) {
    for (const uint64_t block_index : {uint64_t{0}, data_index}) {
      GetDrive()
          .FindFile(store_.GetImageFileName())
          ->SetBlock(block_index, copies[index].GetBlock(block_index), /*durable=*/true);
    }
    const bool is_current = index + 1 == copies.size();
    EXPECT_EQ(FindCorruptRanges().empty(), is_current) << index;  // Reloads the table page.
    EXPECT_EQ(Read({0, 1}) != kCorrupt, is_current) << index;
  }
}

TEST_F(CorruptionTest, TablePageOfEachInterruptedCheckpointInARowIsDamage) {
  WriteImageContents();
  const std::string name = store_.GetImageFileName();
  std::vector<FileBlock> pages = {GetDrive().FindFile(name)->GetBlock(0)};
  for (uint64_t index = 1; index <= 6; ++index) {
    Write(index * contents_.size(), contents_);
    while (GetDrive().FindFile(name)->GetBlock(0).data.view() == pages.back().data.view()) {
      simulation_.RunFor(10us);
    }
    pages.push_back(GetDrive().FindFile(name)->GetBlock(0));
    store_.Crash(/*loses_power=*/false);
    store_.BeginOpen();
    ASSERT_TRUE(store_.FinishOpen().ok());
    replica_ = store_->FindReplica(kChunk);
    ASSERT_EQ(replica_->GetState().checkpoint_seq, 1);
  }
  Write(kMiB, contents_);
  RunUntilIdle();
  for (const FileBlock& page : pages) {
    GetDrive().FindFile(name)->SetBlock(0, page, /*durable=*/true);
    Restart();
    EXPECT_EQ(Read({kMiB, 1}), kCorrupt);
  }
}

}  // namespace
}  // namespace cleat
