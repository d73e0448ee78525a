#include <algorithm>

#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class LayerTest : public StoreFixture {
 protected:
  LayerTest()
      : StoreFixture({.log_bytes = 16 * kMiB, .cache_bytes = 4 * kMiB, .max_open_image_count = 8}) {
  }

  SnapshotId TakeSnapshot() {
    CommitMarker(++last_id_, {});
    return last_id_;
  }
  void DeleteSnapshot(SnapshotId id) { CommitMarker(last_id_, {id, id}); }
  void DeleteSnapshots(SnapshotIdRange ids) { CommitMarker(last_id_, ids); }

  std::string ReadSnapshot(SnapshotId id, ByteRange range) {
    const auto bytes = Await(replica_->GetSnapshotReader().Read(id, range, WorkClass::kForeground));
    return bytes.ok() ? std::string(bytes->view()) : std::string(bytes.status().message());
  }

  std::string ListChanges(SnapshotId id, SnapshotId base_id) {
    const auto changes = Await(replica_->GetSnapshotReader().ListChanges(id, base_id, kWholeChunk));
    if (!changes.ok()) return std::string(changes.status().message());
    std::string text;
    for (const auto& [range, has_data] : changes->runs) {
      text += fmt::format("{} {}+{};", has_data ? "data" : "hole", range.offset / kBlockBytes,
                          range.length / kBlockBytes);
    }
    return text;
  }

  void CopyTo(StoredReplica& target) {
    BlockTransfer& transfer = target.GetBlockTransfer();
    const ReplicaState& state = target.GetState();
    EXPECT_OK(Await(transfer.BeginCopy(*Await(replica_->GetCheckpointer().CheckpointNow()))));
    while (state.copy && !HasFailure()) {
      EXPECT_OK(Await(transfer.WriteImage(*Await(replica_->GetBlockTransfer().ReadImage(
          kWholeChunk, state.copied_seq, 8 * kMiB, DamagePolicy::kFail, 0, state.frozen_id)))));
      EXPECT_OK(Await(transfer.FinishCopy()));
    }
  }

  void FillDisk() {
    store_.GetDrive().GetOptions().capacity_bytes = store_.GetDrive().GetUsedBytes();
  }

  // Restarts, which empties the cache of table pages. The next read of layer 1 then fails.
  void RestartAndFailOneRead() {
    Restart();
    SimulatedDrive& drive = store_.GetDrive();
    drive.SetFilter([this, &drive](const DiskOperation& operation) {
      if (operation.type != DiskOperationType::kRead) return false;
      const bool fails =
          operation.file_name.ends_with(".1.image") && !std::exchange(has_failed_read_, true);
      drive.GetOptions().read_error_probability = fails ? 1 : 0;
      return false;
    });
  }

  bool has_failed_read_ = false;
  const std::string old_bytes_ = MakeBytes(1, kMiB);
  const std::string new_bytes_ = MakeBytes(2, kMiB);

 private:
  void CommitMarker(SnapshotId id, SnapshotIdRange deleted) {
    Record marker{MakeSnapshotMarker(kChunk, id, deleted)};
    marker.header.epoch = 1;
    marker.header.seq = ++last_seq_;
    EXPECT_OK(Await(replica_->GetRecordLog().Append(marker)));
    replica_->GetCheckpointer().SetStableSeq(last_seq_);
  }

  SnapshotId last_id_ = 0;
};

TEST_F(LayerTest, SnapshotsOfUnchangedChunkShareOneFile) {
  Write(0, old_bytes_);
  for (int count = 0; count < 10; ++count) TakeSnapshot();
  RunCheckpoint();
  Restart();
  EXPECT_EQ(store_.CountImageFiles(), 1);
  for (const SnapshotId id : {1, 10}) EXPECT_TRUE(ReadSnapshot(id, {0, kMiB}) == old_bytes_);
  EXPECT_EQ(ReadSnapshot(11, {0, 1}), "chunk 7.0 has not checkpointed snapshot 11 yet");
}

TEST_F(LayerTest, ReadBehind256SnapshotsTakesThreeDiskReads) {
  Write(0, old_bytes_);
  for (uint64_t index = 1; index <= 256; ++index) {
    TakeSnapshot();
    Write(index * kBlockBytes, new_bytes_.substr(0, kBlockBytes));
  }
  RunCheckpoint();
  Restart();
  ASSERT_EQ(store_.CountImageFiles(), 257);
  size_t read_count = 0;
  store_.GetDrive().SetFilter([&](const DiskOperation& operation) {
    read_count += operation.type == DiskOperationType::kRead ? 1 : 0;
    return false;
  });
  EXPECT_TRUE(Read({0, kBlockBytes}) == old_bytes_.substr(0, kBlockBytes));
  EXPECT_EQ(read_count, 3);
}

TEST_F(LayerTest, ListsOnlyChangedBlocksAndHoles) {
  Write(0, old_bytes_);
  TakeSnapshot();
  Write(kBlockBytes + 1, "partial");
  TakeSnapshot();
  Discard({8 * kBlockBytes, 4 * kBlockBytes});
  TakeSnapshot();
  EXPECT_EQ(ListChanges(3, 0), "data 0+8;data 12+244;");
  EXPECT_EQ(ListChanges(3, 2), "hole 8+4;");
  EXPECT_EQ(ListChanges(3, 1), "data 1+1;hole 8+4;");
  DeleteSnapshot(2);
  RunUntilIdle();
  EXPECT_EQ(ReadSnapshot(2, {0, 1}), "chunk 7.0 has no snapshot 2");
  EXPECT_EQ(ListChanges(3, 1), "data 1+1;hole 8+4;");
}

TEST_F(LayerTest, CopyStoresEachVersionOfBlockOnce) {
  Write(0, old_bytes_);
  for (uint64_t index = 0; index < 8; ++index) {
    TakeSnapshot();
    Write(5 * index * kBlockBytes, "changed");
  }
  TestStore target_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> target = target_store.StartReplica(kChunk);
  CopyTo(*target);
  EXPECT_EQ(target->GetState().allocated_bytes, kMiB + 8 * kBlockBytes);
  EXPECT_EQ(target->GetSnapshotReader().ListSnapshots().size(), 8);
}

// A forced recovery may keep this state for good (F3).
TEST_F(LayerTest, RecordBelowCopiedLayerDoesNotReachHead) {
  Write(0, old_bytes_);
  Write(0, new_bytes_);
  TakeSnapshot();
  TestStore target_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> target = target_store.StartReplica(kChunk);
  BlockTransfer& transfer = target->GetBlockTransfer();
  EXPECT_OK(Await(transfer.BeginCopy(*Await(replica_->GetCheckpointer().CheckpointNow()))));
  EXPECT_OK(Await(transfer.WriteImage(*Await(replica_->GetBlockTransfer().ReadImage(
      kWholeChunk, 0, 8 * kMiB, DamagePolicy::kFail, 0, 0)))));
  EXPECT_OK(Await(transfer.FinishCopy()));
  EXPECT_OK(Await(transfer.AbortCopy()));
  EXPECT_OK(Await(target->GetRecordLog().Append(MakeWrite(1, 0, old_bytes_))));
  target->GetCheckpointer().SetStableSeq(1);
  EXPECT_EQ(Await(target->GetCheckpointer().CheckpointNow())->seq, 1);
  EXPECT_EQ(target->GetState().allocated_bytes, kMiB);
}

TEST_F(LayerTest, DeletionFreesFullDiskForStalledCheckpoint) {
  Write(kGiB, old_bytes_);
  const SnapshotId id = TakeSnapshot();
  // A failed merge of the first span must not keep the space that the second has freed.
  Write(0, new_bytes_);
  Write(kGiB, new_bytes_);
  RunCheckpoint();
  FillDisk();
  Write(2 * kGiB, new_bytes_.substr(0, kMiB / 2));
  simulation_.RunFor(5s);
  ASSERT_LT(replica_->GetState().checkpoint_seq, last_seq_);
  DeleteSnapshot(id);
  simulation_.RunFor(30s);
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
  Restart();
  store_.GetDrive().GetOptions().capacity_bytes += kMiB;
  simulation_.RunFor(30s);
  EXPECT_EQ(replica_->GetState().allocated_bytes, 5 * kMiB / 2);
  for (const uint64_t offset : {0 * kGiB, kGiB}) EXPECT_TRUE(Read({offset, kMiB}) == new_bytes_);
}

TEST_F(LayerTest, DeletionFreesFullDiskIfEverySpanHasNewBlocks) {
  Write(kMiB, old_bytes_);
  const SnapshotId id = TakeSnapshot();
  Write(kMiB / 2, new_bytes_.substr(0, kMiB / 2) + new_bytes_);
  RunCheckpoint();
  FillDisk();
  DeleteSnapshot(id);
  SimulatedDrive& drive = store_.GetDrive();
  uint64_t& capacity_bytes = drive.GetOptions().capacity_bytes;
  EXPECT_TRUE(
      simulation_.RunUntil([&] { return drive.GetUsedBytes() + kMiB <= capacity_bytes; }, 30s));
  capacity_bytes += kMiB;
  simulation_.RunFor(30s);
  EXPECT_EQ(store_.CountImageFiles(), 1);
  EXPECT_EQ(replica_->GetState().allocated_bytes, 3 * kMiB / 2);
  EXPECT_TRUE(Read({kMiB, kMiB}) == new_bytes_);
}

// K705
TEST_F(LayerTest, DeletionAppliesWhileItsMarkerIsRetained) {
  Write(0, old_bytes_);
  const SnapshotId id = TakeSnapshot();
  Write(0, new_bytes_);
  RunCheckpoint();
  replica_->GetCheckpointer().SetRetainedSeq(last_seq_);
  DeleteSnapshot(id);
  RunUntilIdle();
  ASSERT_LT(replica_->GetState().checkpoint_seq, last_seq_);
  EXPECT_EQ(replica_->GetState().allocated_bytes, kMiB);
}

// K706
TEST_F(LayerTest, MergeThatLacksSpaceDelaysNoOtherDeletion) {
  Write(0, "formatted");
  const SnapshotId first_id = TakeSnapshot();
  Write(kGiB, old_bytes_);
  const SnapshotId second_id = TakeSnapshot();
  Write(kGiB, new_bytes_);
  RunCheckpoint();
  FillDisk();
  DeleteSnapshot(first_id);
  simulation_.RunFor(5s);
  DeleteSnapshot(second_id);
  simulation_.RunFor(30s);
  EXPECT_LT(store_.GetDrive().GetUsedBytes(),
            store_.GetDrive().GetOptions().capacity_bytes - kMiB / 2);
  Restart();
  EXPECT_TRUE(Read({kGiB, kMiB}) == new_bytes_);
  EXPECT_EQ(Read({0, 9}), "formatted");
  EXPECT_TRUE(replica_->GetState().damage.IsEmpty());
}

// K706
TEST_F(LayerTest, DiscardAfterDeletedCutFreesFullDisk) {
  Write(0, old_bytes_);
  RunCheckpoint();
  FillDisk();
  Write(kGiB, "before the cut");
  DeleteSnapshot(TakeSnapshot());
  Discard({0, kMiB});
  simulation_.RunFor(5s);
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
}

// K706
TEST_F(LayerTest, SnapshotIsReadableWhileItsCheckpointLacksSpace) {
  Write(0, old_bytes_);
  RunCheckpoint();
  FillDisk();
  Write(kMiB, "first");
  const SnapshotId first_id = TakeSnapshot();
  Write(kMiB, "later");
  const SnapshotId second_id = TakeSnapshot();
  Write(0, new_bytes_);
  EXPECT_TRUE(ReadSnapshot(first_id, {0, kMiB + 5}) == old_bytes_ + "first");
  EXPECT_TRUE(ReadSnapshot(second_id, {0, kMiB + 5}) == old_bytes_ + "later");
  EXPECT_EQ(replica_->GetState().frozen_id, 0);
}

// K1061
TEST_F(LayerTest, ChangesAreListedWhileTheirCheckpointLacksSpace) {
  Write(0, old_bytes_);
  TakeSnapshot();
  Write(kBlockBytes, "in the head");
  RunCheckpoint();
  FillDisk();
  Write(kGiB, old_bytes_);
  Discard({8 * kBlockBytes, 4 * kBlockBytes + 1});
  TakeSnapshot();
  Write(9 * kBlockBytes, "later");
  Discard({kGiB, 4 * kBlockBytes});
  TakeSnapshot();
  Write(2 * kGiB, "in no snapshot");
  EXPECT_EQ(ListChanges(2, 0), "data 0+8;data 12+244;data 262144+256;");
  EXPECT_EQ(ListChanges(2, 1), "data 1+1;hole 8+4;data 12+1;data 262144+256;");
  EXPECT_EQ(ListChanges(3, 2), "data 9+1;hole 262144+4;");
  EXPECT_EQ(replica_->GetState().frozen_id, 1);
}

// K707. The log is never idle, and the interval of checkpoints is 2 MiB.
TEST_F(LayerTest, CheckpointsKeepUpWithFrequentSnapshots) {
  for (int count = 0; count < 200; ++count) {
    Write(0, old_bytes_.substr(0, 64 * kKiB));
    TakeSnapshot();
    simulation_.RunFor(10ms);
    ASSERT_LT(store_->GetStats().log_used_bytes, 5 * kMiB) << count;
  }
}

// K704. The head has missed the end of a checkpoint, which has punched and overwritten its blocks.
TEST_F(LayerTest, MergeDoesNotTakeInterruptedCheckpointForDamage) {
  store_.GetOptions().merges_layers = false;
  Restart();
  Write(0, "kept");
  const SnapshotId id = TakeSnapshot();
  Write(kGiB, old_bytes_ + old_bytes_);
  RunCheckpoint();
  DeleteSnapshot(id);
  RunCheckpoint();
  SimulatedDrive& drive = store_.GetDrive();
  Discard({kGiB, kMiB});
  Write(kGiB + kMiB, new_bytes_);
  drive.SetFilter([](const DiskOperation& operation) {
    return operation.type == DiskOperationType::kWrite &&
           operation.range.offset < GetFileOffset(0, BlockState::kPrimarySlot) &&
           operation.file_name.ends_with(".image");
  });
  ASSERT_TRUE(simulation_.RunUntil([&] { return drive.GetHeldOperationCount() > 0; }, 5s));
  drive.SetFilter(nullptr);
  store_.GetOptions().merges_layers = true;
  store_.Crash(/*loses_power=*/false);
  // The repetition of the checkpoint cannot create a new head.
  drive.GetOptions().max_file_count = drive.ListFileNames().size();
  store_.BeginOpen();
  EXPECT_OK(store_.FinishOpen());
  replica_ = store_->FindReplica(kChunk);
  replica_->GetCheckpointer().SetStableSeq(last_seq_);
  simulation_.RunFor(10s);
  drive.GetOptions().max_file_count = SIZE_MAX;
  RunUntilIdle();
  EXPECT_EQ(replica_->GetState().damage_discovery_count, 0);
  EXPECT_EQ(store_.CountImageFiles(), 1);
  EXPECT_EQ(Read({0, 4}), "kept");
  EXPECT_TRUE(Read({kGiB, 2 * kMiB}) == std::string(kMiB, '\0') + new_bytes_);
}

// The copy's end drops the failed checkpoint, which so replaces none of the copied blocks.
TEST_F(LayerTest, FailedCheckpointHidesNoCopiedBlock) {
  Write(0, "kept");
  const SnapshotId id = TakeSnapshot();
  RunCheckpoint();
  FillDisk();
  Write(kGiB, old_bytes_);
  simulation_.RunFor(2s);
  TestStore source_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> source = source_store.StartReplica(kChunk);
  for (Seq seq = 1; seq <= last_seq_ + 2; ++seq) {
    EXPECT_OK(Await(source->GetRecordLog().Append(MakeWrite(seq, kGiB, new_bytes_))));
  }
  source->GetCheckpointer().SetStableSeq(last_seq_ + 2);
  BlockTransfer& transfer = replica_->GetBlockTransfer();
  EXPECT_OK(Await(transfer.BeginCopy(*Await(source->GetCheckpointer().CheckpointNow()))));
  store_.GetDrive().GetOptions().capacity_bytes += 4 * kMiB;
  EXPECT_OK(Await(
      transfer.WriteImage(*Await(source->GetBlockTransfer().ReadImage(kWholeChunk, 0, 8 * kMiB)))));
  FillDisk();
  DeleteSnapshot(id);
  simulation_.RunFor(5s);
  store_.GetDrive().GetOptions().capacity_bytes += 4 * kMiB;
  simulation_.RunFor(5s);
  EXPECT_OK(Await(transfer.FinishCopy()));
  EXPECT_TRUE(Read({kGiB, kMiB}) == new_bytes_);
}

// The parameter is whether the punches are synced. Otherwise the power loss undoes some of them.
class SharedLayerTest : public LayerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(PunchSync, SharedLayerTest, testing::Bool());

// K710
TEST_P(SharedLayerTest, BlocksThatNoSharerReachesAreFreed) {
  const bool syncs_punches = GetParam();
  const auto clone_snapshot = [&](uint64_t volume_id) {
    const SnapshotId id = TakeSnapshot();
    EXPECT_OK(
        Await(store_->CloneReplica(kChunk, id, {VolumeId{volume_id}, 0}, ReplicaId{volume_id})));
    return id;
  };
  const auto read_clone = [&](uint64_t volume_id) {
    const auto bytes =
        Await(store_->FindReplica({VolumeId{volume_id}, 0})->GetReader().Read({0, kMiB}));
    return bytes.ok() ? std::string(bytes->view()) : "";
  };
  const auto free_blocks = [&] {
    RunUntilIdle();
    EXPECT_OK(Await(store_->CheckFiles()));
    RunUntilIdle();
    return store_.GetDrive().GetUsedBytes();
  };
  Write(0, old_bytes_);
  const SnapshotId first_id = clone_snapshot(100);
  const std::string expected = new_bytes_.substr(0, kMiB / 2) + old_bytes_.substr(kMiB / 2);
  Write(0, expected.substr(0, kMiB / 2));
  const SnapshotId second_id = clone_snapshot(101);
  DeleteSnapshot(first_id);
  const uint64_t used_bytes = free_blocks();
  EXPECT_TRUE(read_clone(100) == old_bytes_);
  EXPECT_OK(Await(store_->DeleteReplica({VolumeId{100}, 0})));
  EXPECT_EQ(free_blocks(), used_bytes - kMiB / 2);
  EXPECT_EQ(replica_->GetState().allocated_bytes, kMiB);  // K932
  for (const std::string& name : store_.GetDrive().ListFileNames()) {
    FileContents& file = *store_.GetDrive().FindFile(name);
    if (syncs_punches) file.SyncChanges(file.GetChangeCount());
  }
  Restart();
  if (syncs_punches) {
    // With tables and summaries.
    EXPECT_LT(replica_->GetState().allocated_bytes, kMiB + 64 * kKiB);
  }
  free_blocks();
  EXPECT_EQ(store_->FindReplica({VolumeId{101}, 0})->GetState().allocated_bytes, kMiB);
  EXPECT_TRUE(read_clone(101) == expected);
  EXPECT_TRUE(ReadSnapshot(second_id, {0, kMiB}) == expected);
  EXPECT_TRUE(Read({0, kMiB}) == expected);
}

// K931. The pass has 1,024 punches of 10 ms, and a clone follows every 2 s.
TEST_F(LayerTest, ClonesNeitherAwaitNorStarveTheFreeingOfASharedLayer) {
  constexpr uint64_t kPageCount = 512;
  std::array<SnapshotId, 2> ids{};
  for (const size_t index : {0, 1}) {
    for (uint64_t page = 0; page < kPageCount; ++page) {
      Write(2 * page * kBlockBytes, std::string(kBlockBytes, "ab"[index]));
    }
    ids[index] = TakeSnapshot();
  }
  EXPECT_OK(Await(store_->CloneReplica(kChunk, ids[1], {VolumeId{100}, 0}, ReplicaId{100})));
  DeleteSnapshot(ids[0]);
  RunUntilIdle();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  store_.GetDrive().GetOptions().latency = {.usual = {10ms, 10ms}};
  for (uint64_t id = 101; id < 120; ++id) {
    EXPECT_OK(Await(store_->CheckFiles()));
    simulation_.RunFor(1s);
    const Task<Status> creation =
        store_->CloneReplica(kChunk, ids[1], {VolumeId{id}, 0}, ReplicaId{id});
    simulation_.RunFor(1s);
    ASSERT_TRUE(creation.IsDone()) << "the clone waits for the pass";
  }
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes - kPageCount * kBlockBytes);
  const auto clone = store_->FindReplica({VolumeId{119}, 0});
  EXPECT_EQ(clone->GetState().allocated_bytes, kPageCount * kBlockBytes);
  EXPECT_EQ(Await(clone->GetReader().Read({0, 1}))->view(), "b");
}

TEST_F(LayerTest, DamageInSnapshotStaysKnownUntilItsLayerIsRepaired) {
  Write(0, old_bytes_);
  RunCheckpoint();
  const std::string file_name = store_.GetImageFileName();
  const SnapshotId first_id = TakeSnapshot();
  Write(kBlockBytes, "second");
  const SnapshotId second_id = TakeSnapshot();
  Write(0, new_bytes_);
  TestStore source_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> source = source_store.StartReplica(kChunk);
  CopyTo(*source);
  store_.GetDrive().CorruptByte(file_name, GetFileOffset(0, BlockState::kPrimarySlot));
  EXPECT_EQ(ReadSnapshot(second_id, {0, 1}), "chunk 7.0 is damaged at offset 0");
  const auto has_damage_after_digest = [&] {
    EXPECT_OK(Await(replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, 8 * kMiB)));
    return !replica_->GetState().damage.IsEmpty();
  };
  EXPECT_TRUE(has_damage_after_digest());
  const auto repair_from = [&](SnapshotId frozen_id) {
    return Await(replica_->GetBlockTransfer().RepairSnapshot(
        second_id, *Await(source->GetBlockTransfer().ReadImage(
                       {0, kMiB}, std::nullopt, kMiB, DamagePolicy::kFail, 0, frozen_id))));
  };
  EXPECT_EQ(repair_from(second_id).code(), StatusCode::kNotFound);  // Those blocks are the head's.
  EXPECT_OK(repair_from(first_id));
  EXPECT_FALSE(has_damage_after_digest());
  Restart();
  EXPECT_TRUE(ReadSnapshot(first_id, {0, kMiB}) == old_bytes_);
}

TEST_F(LayerTest, MergeDoesNotUncoverOldBlockUnderDamagedOne) {
  Write(0, old_bytes_);
  const SnapshotId id = TakeSnapshot();
  Write(0, new_bytes_);
  RunCheckpoint();
  const std::string head_name = store_.GetImageFileName();
  ASSERT_TRUE(head_name.ends_with(".1.image"));
  store_.GetDrive().CorruptByte(head_name, GetFileOffset(0, BlockState::kPrimarySlot));
  DeleteSnapshot(id);
  RunUntilIdle();
  EXPECT_EQ(store_.CountImageFiles(), 1);
  EXPECT_EQ(Await(replica_->GetReader().Read({0, 1})).status().code(), StatusCode::kCorruptData);
  EXPECT_TRUE(Read({kBlockBytes, kMiB - kBlockBytes}) == new_bytes_.substr(kBlockBytes));
}

TEST_F(LayerTest, BlocksThatAreMergedAfterATableReadErrorAreCopied) {
  Write(0, old_bytes_);
  const SnapshotId deleted_id = TakeSnapshot();
  Write(0, new_bytes_);
  const SnapshotId id = TakeSnapshot();
  RunCheckpoint();
  RestartAndFailOneRead();
  DeleteSnapshot(deleted_id);
  RunUntilIdle();
  ASSERT_TRUE(has_failed_read_);
  ASSERT_EQ(store_.CountImageFiles(), 1);
  TestStore target_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> target = target_store.StartReplica(kChunk);
  CopyTo(*target);
  const auto bytes = Await(target->GetSnapshotReader().Read(id, {0, kMiB}, WorkClass::kForeground));
  EXPECT_TRUE(bytes.ok() && bytes->view() == new_bytes_);
}

// K925. The second half of the span has never been written.
TEST_F(LayerTest, MergeAfterATableReadErrorDamagesNoHole) {
  for (int count = 0; count < 3; ++count) {
    Write(0, MakeBytes(count, kMiB));
    TakeSnapshot();
  }
  RunCheckpoint();
  RestartAndFailOneRead();
  DeleteSnapshots({1, 2});
  RunUntilIdle();
  ASSERT_TRUE(has_failed_read_);
  EXPECT_EQ(store_.CountImageFiles(), 1);
  EXPECT_TRUE(ReadSnapshot(3, {0, 2 * kMiB}) == MakeBytes(2, kMiB) + std::string(kMiB, 0));
  EXPECT_EQ(replica_->GetState().allocated_bytes, kMiB);
}

// K1122
TEST_F(LayerTest, MergeOnFullDiskAfterATableReadErrorFreesNoInheritedBlock) {
  Write(0, old_bytes_);
  const SnapshotId deleted_id = TakeSnapshot();
  Write(0, new_bytes_.substr(0, kBlockBytes));
  const SnapshotId id = TakeSnapshot();
  RunCheckpoint();
  RestartAndFailOneRead();
  FillDisk();
  DeleteSnapshot(deleted_id);
  simulation_.RunFor(10s);
  ASSERT_TRUE(has_failed_read_);
  EXPECT_TRUE(ReadSnapshot(id, {0, kMiB}) ==
              new_bytes_.substr(0, kBlockBytes) + old_bytes_.substr(kBlockBytes));
}

// K1123. After the error, the new table page names layer 1 for the blocks of layer 0 too.
TEST_F(LayerTest, BlocksThatAreInheritedAfterATableReadErrorAreNotFreed) {
  const std::string block = new_bytes_.substr(0, kBlockBytes);
  Write(0, old_bytes_);
  TakeSnapshot();
  Write(0, block);
  TakeSnapshot();
  RunCheckpoint();
  RestartAndFailOneRead();
  Write(kBlockBytes, block);
  const SnapshotId id = TakeSnapshot();
  EXPECT_OK(Await(store_->CloneReplica(kChunk, id, {VolumeId{100}, 0}, ReplicaId{100})));
  ASSERT_TRUE(has_failed_read_);
  DeleteSnapshots({1, 2});
  RunUntilIdle();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  EXPECT_OK(Await(store_->CheckFiles()));
  RunUntilIdle();
  EXPECT_TRUE(Read({0, kMiB}) == block + block + old_bytes_.substr(2 * kBlockBytes));
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes - 2 * kBlockBytes);
}

// K1260. The second half of the span has never been written, and written zeros stay data.
TEST_F(LayerTest, HolesThatAreInheritedAfterATableReadErrorAreCopiedAsHoles) {
  const std::string zeros(kBlockBytes, '\0');
  Write(0, old_bytes_);
  TakeSnapshot();
  Write(0, zeros);
  const SnapshotId id = TakeSnapshot();
  RunCheckpoint();
  RestartAndFailOneRead();
  Write(kBlockBytes, zeros);
  RunCheckpoint();
  ASSERT_TRUE(has_failed_read_);
  const ImageBlocks blocks = *Await(replica_->GetBlockTransfer().ReadImage(
      kWholeChunk, /*changed_after=*/0, 8 * kMiB, DamagePolicy::kFail, 0, id));
  TestStore target_store(simulation_, store_.GetOptions());
  const std::shared_ptr<StoredReplica> target = target_store.StartReplica(kChunk);
  BlockTransfer& transfer = target->GetBlockTransfer();
  EXPECT_OK(Await(transfer.BeginCopy(*Await(replica_->GetCheckpointer().CheckpointNow()))));
  EXPECT_OK(Await(transfer.WriteImage(blocks)));
  EXPECT_OK(Await(transfer.FinishCopy()));
  EXPECT_EQ(target->GetState().allocated_bytes, kMiB);
  EXPECT_TRUE(Await(target->GetReader().Read({0, 2 * kMiB}))->view() ==
              zeros + zeros + old_bytes_.substr(2 * kBlockBytes) + std::string(kMiB, '\0'));
}

TEST_F(LayerTest, ReplicaIsLostWithLayerOrItsSummary) {
  Write(0, old_bytes_);
  TakeSnapshot();
  RunCheckpoint();
  const std::string file_name = store_.GetImageFileName();
  for (const bool is_missing : {false, true}) {
    for (const uint32_t slot_index : {0, 1}) {
      store_.GetDrive().CorruptByte(file_name, GetSummaryOffset(slot_index) + 8);
    }
    if (is_missing) store_.GetDrive().DeleteFiles(file_name);
    Restart();
    EXPECT_TRUE(replica_->GetState().is_damaged);
    EXPECT_FALSE(Await(replica_->GetReader().Read({0, 1})).ok());
  }
}

// K700. The start after each damage repairs it.
TEST_F(LayerTest, OneDamagedCopyOfSummaryCostsNoReplica) {
  Write(0, old_bytes_);
  const SnapshotId deleted_id = TakeSnapshot();
  Write(kGiB, new_bytes_);
  const SnapshotId id = TakeSnapshot();
  RunCheckpoint();
  for (const bool is_merged : {false, true}) {
    if (is_merged) DeleteSnapshot(deleted_id);
    RunUntilIdle();
    for (const uint32_t slot_index : {0, 1}) {
      if (slot_index == 1) EXPECT_OK(Await(store_->Scrub(0)));
      store_.GetDrive().CorruptByte(store_.GetImageFileName(), GetSummaryOffset(slot_index) + 8);
      Restart();
      ASSERT_FALSE(replica_->GetState().is_damaged);
      EXPECT_TRUE(ReadSnapshot(id, {0, kMiB}) == old_bytes_);
    }
    EXPECT_OK(Await(store_->Scrub(0)));
  }
}

TEST_F(LayerTest, DigestRewritesBothCopiesOfSummary) {
  Write(0, old_bytes_);
  TakeSnapshot();
  RunCheckpoint();
  for (const uint32_t slot_index : {0, 1}) {
    store_.GetDrive().CorruptByte(store_.GetImageFileName(), GetSummaryOffset(slot_index) + 8);
  }
  EXPECT_OK(Await(replica_->GetReader().ComputeDigest(kWholeChunk, last_seq_, 8 * kMiB)));
  RunUntilIdle();
  Restart();
  EXPECT_TRUE(Read({0, kMiB}) == old_bytes_);
}

// K1062. The last discard frees the space for half of the second slots.
TEST_F(LayerTest, PartialDiscardsDelayNoCheckpointOfAFullDisk) {
  Write(0, old_bytes_);
  Write(kGiB, new_bytes_.substr(0, kMiB / 2));
  RunCheckpoint();
  FillDisk();
  for (uint64_t offset = 0; offset < kMiB; offset += kBlockBytes) Discard({offset, 1});
  Discard({kGiB, kMiB});
  simulation_.RunFor(30s);
  EXPECT_EQ(replica_->GetState().checkpoint_seq, last_seq_) << "the checkpoint lacks space";
}

// K1124
TEST_F(LayerTest, PowerLossKeepsNoOldSlot) {
  Write(0, old_bytes_);
  RunCheckpoint();
  const uint64_t used_bytes = store_.GetDrive().GetUsedBytes();
  for (uint64_t offset = 0; offset < kMiB; offset += kBlockBytes) Write(offset, "partial");
  RunCheckpoint();
  ASSERT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes);
  Restart();
  RunUntilIdle();
  EXPECT_EQ(store_.GetDrive().GetUsedBytes(), used_bytes) << "old slots stay allocated";
}

// K601
TEST_F(LayerTest, TruncationWithinTheSummaryIsFoundWithoutARestart) {
  Write(0, old_bytes_);
  TakeSnapshot();
  RunCheckpoint();
  store_.GetDrive().FindFile(store_.GetImageFileName())->Truncate(GetSummaryOffset(0) + 8);
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_TRUE(replica_->GetState().is_damaged);
}

// K1121
TEST_F(LayerTest, CloneFindsTruncationWithinTheSummary) {
  const ChunkId clone{VolumeId{100}, 0};
  Write(0, old_bytes_);
  EXPECT_OK(Await(store_->CloneReplica(kChunk, TakeSnapshot(), clone, ReplicaId{100})));
  store_.GetDrive().FindFile(store_.GetImageFileName())->Truncate(GetSummaryOffset(0) + 8);
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  EXPECT_OK(Await(store_->CheckFiles()));
  EXPECT_TRUE(store_->FindReplica(clone)->GetState().is_damaged);
}

TEST_F(LayerTest, DeletionOfReplicaRemovesEveryLayer) {
  for (int count = 0; count < 3; ++count) {
    Write(0, old_bytes_);
    TakeSnapshot();
  }
  DeleteSnapshot(1);
  RunCheckpoint();
  EXPECT_OK(Await(store_->DeleteReplica(kChunk)));
  RunUntilIdle();
  EXPECT_EQ(store_.CountImageFiles(), 0);
}

}  // namespace
}  // namespace cleat
