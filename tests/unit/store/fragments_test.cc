// Writes to parts of a damaged block (V5).

#include "store/image/block_table.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

class FragmentsTest : public StoreFixture {
 protected:
  static constexpr std::string_view kCorruptData = "corrupt data";
  static constexpr ByteRange kBlock{0, kBlockBytes};

  FragmentsTest()
      : peer_store_(simulation_, store_.GetOptions()), peer_(peer_store_.StartReplica(kChunk)) {
    WriteToBoth(0, MakeBytes(1, kBlockBytes));
    CheckpointPeer();
    RunCheckpoint();
  }

  void WritePart(uint64_t offset, std::string_view bytes) {
    Write(offset, bytes);
    expected_.replace(offset, bytes.size(), bytes);
  }

  void WriteToBoth(uint64_t offset, std::string_view bytes) {
    WritePart(offset, bytes);
    EXPECT_OK(Await(peer_->GetRecordLog().Append(MakeWrite(last_seq_, offset, bytes))));
  }

  void CheckpointPeer() {
    peer_->GetCheckpointer().SetStableSeq(last_seq_);
    EXPECT_OK(Await(peer_->GetCheckpointer().CheckpointNow()));
  }

  void CorruptSlot(BlockState slot = BlockState::kPrimarySlot) {
    store_.GetDrive().CorruptByte(store_.GetImageFileName(), GetFileOffset(300, slot));
  }

  // Leaves the copy unfinished.
  Status CopyToPeer(DamageScope scope = DamageScope::kOutdatedOrHole) {
    RunCheckpoint();
    EXPECT_OK(Await(peer_->GetBlockTransfer().BeginCopy({last_seq_, RequestTable()})));
    ImageBlocks blocks =
        *Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, 0, kGiB, DamagePolicy::kMark));
    blocks.damage_scope = scope;
    return Await(peer_->GetBlockTransfer().WriteImage(blocks));
  }

  void CompleteCopyToPeer() {
    EXPECT_OK(CopyToPeer());
    EXPECT_OK(Await(peer_->GetBlockTransfer().FinishCopy()));
  }

  std::string ReadPeer(ByteRange range) {
    const Result<Buffer> data = Await(peer_->GetReader().Read(range));
    EXPECT_TRUE(data.ok() || data.status().code() == StatusCode::kCorruptData);
    return std::string(data.ok() ? data->view() : kCorruptData);
  }

  TestStore peer_store_;
  std::shared_ptr<StoredReplica> peer_;
  std::string expected_ = std::string(kBlockBytes, '\0');
};

TEST_F(FragmentsTest, WrittenAndDiscardedBytesOutlastTheirRecords) {
  CorruptSlot();
  WritePart(250, "first write");
  RunCheckpoint();
  WritePart(256, "fragment");
  Discard({4090, 6});
  RunCheckpoint();
  Restart();
  EXPECT_EQ(Read({250, 14}), "first fragment");
  EXPECT_EQ(Read({4090, 10}), std::string(10, '\0'));
  EXPECT_EQ(Read({249, 2}), kCorruptData);
  EXPECT_EQ(Read({263, 2}), kCorruptData);
  EXPECT_EQ(replica_->GetState().damage.GetRanges(), std::vector<ByteRange>{kBlock});
}

TEST_F(FragmentsTest, BlockIsOverwrittenInPartsAcrossPowerLosses) {
  constexpr uint64_t kStepBytes = 16;
  CorruptSlot();
  for (uint64_t end = 300; end < kBlockBytes + kStepBytes; end += kStepBytes) {
    const uint64_t length = std::min(end, kBlockBytes);
    WritePart(length - 300, MakeBytes(end, 300));
    std::ignore = replica_->GetCheckpointer().CheckpointNow();
    simulation_.RunFor(end / kStepBytes % 50 * 20us);
    Restart();
    ASSERT_TRUE(Read({0, length}) == expected_.substr(0, length)) << end;
  }
  WritePart(7, "last");
  RunCheckpoint();
  EXPECT_TRUE(replica_->GetState().damage.IsEmpty());
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer(kBlock) == expected_);
}

TEST_F(FragmentsTest, PeerThatHasAppliedSomeOfTheWritesCompletesTheBlock) {
  CorruptSlot();
  WriteToBoth(10, "both");
  CheckpointPeer();
  WritePart(12, "source");
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer(kBlock) == expected_);
}

TEST_F(FragmentsTest, PeerWithTheBaseInItsLogCompletesTheBlockInARepeatedCopy) {
  WriteToBoth(0, MakeBytes(2, kBlockBytes));
  RunCheckpoint();
  CorruptSlot();
  WriteToBoth(10, "both");
  WritePart(12, "source");
  EXPECT_OK(CopyToPeer());
  WritePart(14, "later");
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer(kBlock) == expected_);
}

TEST_F(FragmentsTest, MergedBlockIsRecognizedAfterARestart) {
  Write(kBlockBytes, "raises the seq that four blocks share");
  RunCheckpoint();
  CorruptSlot();
  WritePart(12, "source");
  EXPECT_OK(CopyToPeer());
  EXPECT_OK(peer_store_.Restart());
  peer_ = peer_store_->FindReplica(kChunk);
  WritePart(14, "later");
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer(kBlock) == expected_);
}

TEST_F(FragmentsTest, MergedBlocksOfOneTableSectorAreRecognizedInSeparateSteps) {
  constexpr ByteRange kSecondBlock{kBlockBytes, kBlockBytes};
  WriteToBoth(kBlockBytes, MakeBytes(2, kBlockBytes));
  CheckpointPeer();
  Write(2 * kBlockBytes, "raises the seq that four blocks share");
  RunCheckpoint();
  CorruptSlot();
  store_.GetDrive().CorruptByte(store_.GetImageFileName(),
                                GetFileOffset(kBlockBytes, BlockState::kPrimarySlot));
  WritePart(kBlockBytes - 2, "both");
  EXPECT_OK(CopyToPeer());
  WritePart(12, "later");
  RunCheckpoint();
  for (const ByteRange range : {kBlock, kSecondBlock}) {
    const auto blocks =
        Await(replica_->GetBlockTransfer().ReadImage(range, 0, kGiB, DamagePolicy::kMark));
    EXPECT_OK(Await(peer_->GetBlockTransfer().WriteImage(*blocks)));
  }
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer({0, 2 * kBlockBytes}) == expected_);
}

TEST_F(FragmentsTest, BadSectorsDelayTheCheckpointAndRetireNoReplica) {
  for (const bool is_table_page : {false, true}) {
    WriteToBoth(0, MakeBytes(2, kBlockBytes));
    CheckpointPeer();
    RunCheckpoint();
    Restart();
    store_.GetDrive().MakeBlockUnreadable(
        store_.GetImageFileName(), is_table_page ? 0 : GetFileOffset(0, BlockState::kPrimarySlot));
    WritePart(12, "source");
    simulation_.RunFor(kReadErrorTimeout);
    EXPECT_LT(replica_->GetState().checkpoint_seq, last_seq_);
    simulation_.RunFor(2s);
    ASSERT_EQ(replica_->GetState().checkpoint_seq, last_seq_);
    EXPECT_FALSE(replica_->GetState().is_damaged);
    EXPECT_EQ(Read({12, 6}), "source");
    EXPECT_EQ(Read({11, 1}), kCorruptData);
    ImageBlocks blocks =
        *Await(replica_->GetBlockTransfer().ReadImage(kBlock, 0, kGiB, DamagePolicy::kMark));
    EXPECT_OK(Await(peer_->GetBlockTransfer().BeginCopy({last_seq_, RequestTable()})));
    EXPECT_OK(Await(peer_->GetBlockTransfer().WriteImage(std::move(blocks))));
    EXPECT_OK(Await(peer_->GetBlockTransfer().FinishCopy()));
    EXPECT_TRUE(ReadPeer(kBlock) == expected_);
  }
}

TEST_F(FragmentsTest, OutdatedPeerTakesOnlyTheFragments) {
  WritePart(0, MakeBytes(2, kBlockBytes));
  RunCheckpoint();
  CorruptSlot();
  WritePart(12, "source");
  EXPECT_EQ(CopyToPeer(DamageScope::kNone).code(), StatusCode::kAlreadyExists);
  CompleteCopyToPeer();
  EXPECT_EQ(ReadPeer({12, 6}), "source");
  EXPECT_EQ(ReadPeer({11, 1}), kCorruptData);
}

TEST_F(FragmentsTest, DamagedFragmentIsNotReplacedWithOlderBytes) {
  CorruptSlot();
  WritePart(12, "damaged");
  WritePart(3000, "intact");
  RunCheckpoint();
  CorruptSlot();
  EXPECT_EQ(Read({12, 1}), kCorruptData);
  EXPECT_EQ(Read({3000, 6}), "intact");
  EXPECT_EQ(CopyToPeer().code(), StatusCode::kAlreadyExists);
}

// Both replicas have the same fragments, and a sector of the local ones is damaged.
class DamagedFragmentsTest : public FragmentsTest, public testing::WithParamInterface<uint64_t> {
 protected:
  DamagedFragmentsTest() {
    CorruptSlot();
    peer_store_.GetDrive().CorruptByte(peer_store_.GetImageFileName(),
                                       GetFileOffset(0, BlockState::kPrimarySlot));
    for (const uint64_t offset : {uint64_t{0}, written_.length / 2}) {
      WriteToBoth(offset, MakeBytes(offset, written_.length / 2));
      CheckpointPeer();
      RunCheckpoint();
    }
    CorruptSlot();
  }

  const ByteRange written_{0, GetParam()};
};

TEST_P(DamagedFragmentsTest, CopyAfterAWriteToTheNextBlockKeepsThoseOfThePeer) {
  Write(kBlockBytes, "next");
  CompleteCopyToPeer();
  EXPECT_TRUE(ReadPeer(written_) == expected_.substr(0, written_.length));
}

TEST_P(DamagedFragmentsTest, RepairTakesThoseOfThePeer) {
  const auto blocks =
      Await(peer_->GetBlockTransfer().ReadImage(kBlock, std::nullopt, kGiB, DamagePolicy::kMark));
  EXPECT_OK(Await(replica_->GetBlockTransfer().WriteIntactBlocks({*blocks})));
  EXPECT_TRUE(Read(written_) == expected_.substr(0, written_.length));
}

INSTANTIATE_TEST_SUITE_P(Lengths, DamagedFragmentsTest, testing::Values(200, 1024, kBlockBytes));

TEST_F(FragmentsTest, LostWriteOfFragmentsIsDamage) {
  CorruptSlot();
  WritePart(12, "old");
  RunCheckpoint();
  FileContents& image = *store_.GetDrive().FindFile(store_.GetImageFileName());
  const uint64_t index = GetFileOffset(0, BlockState::kPrimarySlot) / kBlockBytes;
  const FileBlock old_slot = image.GetBlock(index);
  WritePart(12, "new");
  RunCheckpoint();
  image.SetBlock(index, old_slot, /*durable=*/true);
  EXPECT_EQ(Read({12, 3}), kCorruptData);
}

}  // namespace
}  // namespace cleat
