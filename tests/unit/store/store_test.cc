#include <vector>

#include "base/product_limits.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class StoreTest : public StoreFixture {
 protected:
  // Counts the operations of `type` on image files from now on.
  void CountImageOperations(DiskOperationType type) {
    operation_count_ = 0;
    store_.GetDrive().SetFilter([this, type](const DiskOperation& operation) {
      operation_count_ += operation.type == type && operation.file_name.ends_with(".image");
      return false;
    });
  }

  void FillDisk() {
    store_.GetDrive().GetOptions().capacity_bytes = store_.GetDrive().GetUsedBytes();
  }

  uint64_t operation_count_ = 0;
};

TEST_F(StoreTest, NewAndDiscardedRangesReadAsZeros) {
  EXPECT_EQ(Read({kChunkBytes - 5, 5}), std::string(5, '\0'));
  Write(4090, "abcdefghijkl");
  RunCheckpoint();
  Discard({4094, 4});
  const std::string expected("\0abcd\0\0\0\0ijkl\0", 14);
  EXPECT_EQ(Read({4089, 14}), expected);
  RunCheckpoint();
  Restart();
  EXPECT_EQ(Read({4089, 14}), expected);
  EXPECT_EQ(Read({kChunkBytes, 1}), "out of range");
}

TEST_F(StoreTest, SmallRecordDoesNotWaitForBulkRecord) {
  store_.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.range.length >= 256 * kKiB; });
  const std::string bulk_bytes = MakeBytes(1, 512 * kKiB);
  Task<Status> bulk = replica_->GetRecordLog().Append(MakeWrite(1, kMiB, bulk_bytes));
  for (Seq seq = 2; seq <= 41; ++seq) {
    EXPECT_OK(
        Await(replica_->GetRecordLog().Append(MakeWrite(seq, seq * 4096, MakeBytes(seq, 4096)))));
  }
  simulation_.RunFor(1s);
  EXPECT_FALSE(bulk.IsDone());
  EXPECT_EQ(replica_->GetState().contiguous_seq, 0);
  EXPECT_GE(store_->GetStats().log_write_latency, 1s);

  // The held write is a hole before durable batches, which is not damage.
  store_.GetDrive().SetFilter(nullptr);
  Restart();
  ASSERT_NE(replica_, nullptr);
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{2, 41, 1}}));
  Restart();
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{2, 41, 1}}));
}

TEST_F(StoreTest, DurabilityHandlerRunsOnceForEachStartedAppend) {
  RecordLog& log = replica_->GetRecordLog();
  std::vector<Seq> durable_seqs;
  log.SetDurabilityHandler([&](const RecordHeader& header, WorkClass) {
    EXPECT_GE(replica_->GetState().contiguous_seq, header.seq);
    durable_seqs.push_back(header.seq);
  });
  EXPECT_EQ(log.StartAppend(MakeWrite(1, 0, "a")), RecordPresence::kPending);
  EXPECT_EQ(log.StartAppend(MakeWrite(1, 0, "a")), RecordPresence::kPending);
  std::ignore = log.Append(MakeWrite(2, 1, "b"));
  std::ignore = log.Append(MakeWrite(3, 2, "c"));
  EXPECT_EQ(log.StartAppend(MakeWrite(3, 2, "c")), RecordPresence::kPending);
  EXPECT_TRUE(durable_seqs.empty());
  RunUntilIdle();
  EXPECT_EQ(log.StartAppend(MakeWrite(1, 0, "a")), RecordPresence::kDurable);
  store_.GetDrive().GetOptions().write_error_probability = 1;
  EXPECT_EQ(log.StartAppend(MakeWrite(4, 3, "d")), RecordPresence::kPending);
  RunUntilIdle();
  EXPECT_EQ(log.StartAppend(MakeWrite(4, 3, "d")), RecordPresence::kAbsent);
  EXPECT_EQ(durable_seqs, (std::vector<Seq>{1, 3}));
}

TEST_F(StoreTest, SealWaitsForEarlierAppends) {
  store_.GetDrive().SetFilter(
      [](const DiskOperation& operation) { return operation.range.length >= 256 * kKiB; });
  std::ignore = replica_->GetRecordLog().Append(MakeWrite(1, 0, MakeBytes(1, 512 * kKiB)));
  Task<Status> seal = replica_->GetRecordLog().Seal(2);
  const Task<Status> repeated_seal = replica_->GetRecordLog().Seal(2);
  simulation_.RunFor(1s);
  EXPECT_FALSE(seal.IsDone() || repeated_seal.IsDone());
  store_.GetDrive().ReleaseHeldOperations();
  EXPECT_OK(Await(std::move(seal)));
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{1, 1, 1}}));
}

TEST_F(StoreTest, StartVoidsUnlistedRecordsAndRefusesMissingOnes) {
  for (Seq seq = 1; seq <= 3; ++seq)
    EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(seq, 0, "old"))));
  EXPECT_OK(Await(replica_->GetRecordLog().Seal(2)));
  const LogRuns runs = {{1, 1, 1}, {2, 2, 2}};
  EXPECT_EQ(Await(replica_->GetRecordLog().Start(2, runs, 2)).code(), StatusCode::kConflict);
  EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(2, 0, "new", 2))));
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), (LogRuns{{1, 3, 1}}));
  EXPECT_OK(Await(replica_->GetRecordLog().Start(2, runs, 2)));
  EXPECT_EQ(replica_->GetRecordLog().FindRecord(1, 3), RecordPresence::kAbsent);
  Restart();
  EXPECT_EQ(replica_->GetRecordLog().ListRecords(), runs);
  EXPECT_EQ(Read({0, 3}), "new");
}

TEST_F(StoreTest, RecordsAboveGapSurviveManyLapsOfLog) {
  const std::shared_ptr<StoredReplica> stuck = store_.StartReplica(kOtherChunk);
  const std::string largest = MakeBytes(2, kMiB);
  EXPECT_OK(Await(stuck->GetRecordLog().Append(MakeWrite(2, 0, largest))));
  for (uint64_t index = 0; index < 400; ++index) Write(index * 4096, MakeBytes(index, 100 * kKiB));
  EXPECT_GT(store_->GetStats().log_bytes_written, 40 * kMiB);
  Restart();
  const Result<Record> record =
      Await(store_->FindReplica(kOtherChunk)->GetRecordLog().ReadRecord(1, 2));
  ASSERT_TRUE(record.ok());
  EXPECT_TRUE(record->payload.view() == largest);
}

TEST_F(StoreTest, RecordsAboveGapAreRefusedBeforePrefixRecords) {
  const std::string bytes = MakeBytes(1, 64 * kKiB);
  for (Seq seq = 2; store_->CheckCapacity(bytes.size(), /*extends_prefix=*/false).ok(); ++seq) {
    ASSERT_LT(seq, 64);
    EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(seq, 0, bytes))));
  }
  EXPECT_OK(store_->CheckCapacity(kMiB, /*extends_prefix=*/true));
  EXPECT_EQ(store_->CheckCapacity(kMiB + 1, true).code(), StatusCode::kTooLarge);
  EXPECT_EQ(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, MakeBytes(1, kMiB + 1)))).code(),
            StatusCode::kTooLarge);
}

TEST_F(StoreTest, SealsAndCheckpointsProceedWhenLogIsFull) {
  std::vector<Task<Status>> appends;
  for (Seq seq = 1; seq <= 200; ++seq) {
    appends.push_back(
        replica_->GetRecordLog().Append(MakeWrite(seq, seq * kMiB, MakeBytes(seq, 32 * kKiB))));
  }
  simulation_.RunFor(1s);
  EXPECT_FALSE(appends.back().IsDone());
  const std::shared_ptr<StoredReplica> other = store_.StartReplica(kOtherChunk);
  for (Epoch epoch = 2; epoch < 1000; ++epoch) EXPECT_OK(Await(other->GetRecordLog().Seal(epoch)));
  replica_->GetCheckpointer().SetStableSeq(200);
  for (Task<Status>& append : appends) EXPECT_OK(Await(std::move(append)));
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 200);
}

TEST_F(StoreTest, RetentionYieldsOnlyToLogPressure) {
  replica_->GetCheckpointer().SetRetainedSeq(0);
  Write(0, "retained");
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 0);
  for (uint64_t index = 0; index < 100; ++index) Write(0, MakeBytes(index, 100 * kKiB));
  EXPECT_GT(replica_->GetState().checkpoint_seq, 0);
}

TEST_F(StoreTest, CheckpointCoalescesRewrittenTail) {
  replica_->GetCheckpointer().SetRetainedSeq(0);
  for (uint64_t index = 0; index < 100; ++index) Write(index * 300, MakeBytes(index, 700));
  CountImageOperations(DiskOperationType::kWrite);
  RunCheckpoint();
  EXPECT_EQ(operation_count_, 3);  // The whole blocks, the last block, and the table page.
}

TEST_F(StoreTest, ReadTakesOneIo) {
  Write(0, MakeBytes(1, 64 * kKiB));
  RunCheckpoint();
  CountImageOperations(DiskOperationType::kRead);
  EXPECT_TRUE(Read({16 * kKiB, 16 * kKiB}) == MakeBytes(1, 32 * kKiB).substr(16 * kKiB));
  EXPECT_EQ(operation_count_, 1);
}

TEST_F(StoreTest, ScansOfSparseChunkReadOnlyWhatChanged) {
  Write(9 * kGiB, "first");
  RunCheckpoint();
  Write(5 * kGiB, "second");
  RunCheckpoint();
  CountImageOperations(DiskOperationType::kRead);
  EXPECT_EQ(Await(replica_->GetReader().ComputeDigest(kWholeChunk, 2, kMiB))->range, kWholeChunk);
  EXPECT_EQ(operation_count_, 4);
  const Result<ImageBlocks> blocks =
      Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 1, kMiB));
  EXPECT_EQ(blocks->range, kWholeChunk);
  EXPECT_EQ(blocks->encoded.size() / kBlockBytes, 1);
}

TEST_F(StoreTest, DigestDependsOnContentsAndOffsetsOnly) {
  const auto compute_digest = [&] {
    return Await(replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, kMiB))->digest;
  };
  const uint64_t empty_digest = compute_digest();
  Write(0, std::string(8192, '\0'));
  EXPECT_EQ(compute_digest(), empty_digest);
  Write(0, "x");
  const uint64_t digest = compute_digest();
  EXPECT_NE(digest, empty_digest);
  RunCheckpoint();
  EXPECT_EQ(compute_digest(), digest);
  Discard({0, 1});
  Write(4096, "x");
  EXPECT_NE(compute_digest(), digest);
  EXPECT_EQ(Await(replica_->GetReader().ComputeDigest(kWholeChunk, 1, kMiB)).status().code(),
            StatusCode::kConflict);
}

TEST_F(StoreTest, FullDiskLosesNothingAndDiscardFreesIt) {
  Write(0, MakeBytes(0, kMiB));
  Write(kMiB, MakeBytes(0, kMiB));
  Write(2 * kMiB, MakeBytes(0, kMiB));
  RunUntilIdle();
  FillDisk();
  EXPECT_TRUE(store_->IsLowOnSpace());
  const std::string bytes = MakeBytes(1, 64 * kKiB);
  while (store_->CheckCapacity(bytes.size(), true).ok()) Write(kGiB + last_seq_ * 65536, bytes);
  simulation_.RunFor(2s);
  EXPECT_EQ(store_->CheckCapacity(bytes.size(), true).code(), StatusCode::kNoSpace);
  EXPECT_EQ(Await(replica_->GetCheckpointer().CheckpointNow())->seq, 3);
  Restart();
  EXPECT_TRUE(Read({kGiB + 3 * 65536, bytes.size()}) == bytes);
  EXPECT_OK(Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, std::nullopt, 32 * kMiB)));

  EXPECT_OK(store_->CheckCapacity(0, true));
  Discard({0, 3 * kMiB});
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
  EXPECT_EQ(replica_->GetState().allocated_bytes, (last_seq_ - 4) * bytes.size());
  EXPECT_TRUE(Read({kGiB + 3 * 65536, bytes.size()}) == bytes);
}

TEST_F(StoreTest, DeleteFreesFullDisk) {
  const uint64_t empty_bytes = store_.GetDrive().GetUsedBytes();
  Write(0, MakeBytes(0, kMiB));
  RunCheckpoint();
  FillDisk();
  Write(kGiB, "stalled");
  simulation_.RunFor(1s);
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), empty_bytes);
  EXPECT_EQ(Read({0, 1}), "not found");
  RunUntilIdle();
  Restart();
  EXPECT_EQ(replica_, nullptr);
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), empty_bytes);
}

TEST_F(StoreTest, DeleteFreesCachedTablePagesAndReplicaObject) {
  for (const uint64_t offset : {0 * kGiB, kGiB, kChunkBytes - 1}) Write(offset, "x");
  RunCheckpoint();
  Write(0, "not checkpointed");
  EXPECT_EQ(store_->GetStats().cached_table_bytes, 3 * kBlockBytes);
  const std::weak_ptr<StoredReplica> deleted = std::exchange(replica_, nullptr);
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  RunUntilIdle();
  EXPECT_EQ(store_->GetStats().cached_table_bytes, 0);
  EXPECT_EQ(store_->GetStats().log_used_bytes, 0);
  EXPECT_TRUE(deleted.expired());
}

TEST_F(StoreTest, PartialBlockWritesDoNotLeakSpace) {
  Write(0, MakeBytes(0, 64 * kKiB));
  RunCheckpoint();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  for (uint64_t index = 0; index < 21; ++index) {
    Write(index * 3000, "partial");
    RunCheckpoint();
  }
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes);
  for (uint64_t offset = 0; offset < 64 * kKiB; offset += 1024) Discard({offset, 1024});
  RunCheckpoint();
  EXPECT_EQ(replica_->GetState().allocated_bytes, 0);
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes - 64 * kKiB);
}

TEST_F(StoreTest, FailedSyncTakesStoreOutOfService) {
  int failure_count = 0;
  store_->SetFailureHandler([&](const Status&) { ++failure_count; });
  Write(0, "kept");
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    store_.GetDrive().GetOptions().sync_error_probability =
        operation.type == DiskOperationType::kSync ? 1 : 0;
    return false;
  });
  EXPECT_EQ(Await(replica_->GetCheckpointer().CheckpointNow()).status().code(),
            StatusCode::kIoError);
  store_.GetDrive().SetFilter(nullptr);
  store_.GetDrive().GetOptions().sync_error_probability = 0;
  EXPECT_EQ(Await(replica_->GetRecordLog().Append(MakeWrite(2, 0, "lost"))).code(),
            StatusCode::kIoError);
  RunUntilIdle();
  EXPECT_EQ(failure_count, 1);
  Restart();
  EXPECT_EQ(Read({0, 4}), "kept");
}

TEST_F(StoreTest, EmptyReplicasShareWritesAndNeedNoFile) {
  std::vector<Task<Status>> creations;
  creations.reserve(1500);
  for (uint64_t index = 0; index < 1500; ++index) {
    creations.push_back(store_->CreateReplica({VolumeId{8}, index}, ReplicaId{index + 1}, 1, 1));
  }
  for (Task<Status>& creation : creations) EXPECT_OK(Await(std::move(creation)));
  EXPECT_LT(store_->GetStats().log_bytes_written, 1500 * 256);
  for (uint64_t index = 0; index < 200; ++index) Write(0, MakeBytes(index, 100 * kKiB));
  Restart();
  EXPECT_EQ(store_->ListReplicas().size(), 1501);
  EXPECT_EQ(store_.GetDrive().ListFileNames().size(), 2);
}

TEST_F(StoreTest, PositionRisesOnlyWithRequestedChanges) {
  const uint64_t initial_position = store_->GetStats().position;
  Write(0, "change");
  const uint64_t position = store_->GetStats().position;
  EXPECT_GT(position, initial_position);
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().checkpoint_seq, 1);
  EXPECT_EQ(store_->GetStats().position, position);
}

TEST_F(StoreTest, LogKeepsItsFormattedSize) {
  Write(0, "kept");
  store_.GetOptions().log_bytes = 64 * kMiB;
  Restart();
  EXPECT_EQ(Read({0, 4}), "kept");
  EXPECT_EQ(store_->CheckCapacity(2 * kMiB, true).code(), StatusCode::kTooLarge);
}

class LargeLogTest : public StoreFixture {
 protected:
  LargeLogTest() : StoreFixture({.log_bytes = 128 * kMiB, .cache_bytes = kMiB}) {}
};

TEST_F(LargeLogTest, LargestRecordSurvivesRestartAndCheckpoint) {
  const std::string bytes = MakeBytes(1, kMaxRequestBytes);
  replica_->GetCheckpointer().SetRetainedSeq(0);
  Write(12345, bytes);
  Restart();
  EXPECT_TRUE(Read({12345, bytes.size()}) == bytes);
  replica_->GetCheckpointer().SetStableSeq(1);
  RunCheckpoint();
  EXPECT_TRUE(Read({12345, bytes.size()}) == bytes);
}

}  // namespace
}  // namespace cleat
