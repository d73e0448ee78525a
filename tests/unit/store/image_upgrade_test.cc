// Stores whose images have version 1.

#include <absl/strings/escaping.h>

#include <array>
#include <bit>
#include <fstream>

#include "store/store_files.h"
#include "store/transfer/block_encoding.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

// Release 0.2.0 wrote the fixture. Its replica has "first" at these offsets, and has checkpointed
// all records through kFixtureSeq. Never regenerate it.
constexpr std::array kFixtureOffsets = {0 * kMiB, 2 * kMiB, 600 * kMiB, 9 * kGiB};
constexpr Seq kFixtureSeq = 6;

// Each line is "file NAME SIZE", or "data HEX OFFSET" for the preceding file.
DriveSnapshot LoadStoreFixture() {
  DriveSnapshot files;
  FileContents* file = nullptr;
  std::ifstream input(CLEAT_STORE_FIXTURE);
  std::string type;
  std::string text;
  for (uint64_t number = 0; input >> type >> text >> number;) {
    if (type == "file") {
      file = &files[text];
      file->Extend(number);
      continue;
    }
    CLEAT_CHECK(file != nullptr);
    std::string block(kBlockBytes, '\0');
    file->GetBlock(number / kBlockBytes).CopyTo(block.data());
    std::ranges::copy(absl::HexStringToBytes(text), &block[number % kBlockBytes]);
    file->SetBlock(number / kBlockBytes, FileBlock::CopyFrom(block.data()), /*durable=*/true);
  }
  FileContents& log = files.at(GetLogFileName(0));
  for (uint64_t index = 0; index < log.GetSize() / kBlockBytes; ++index) {
    log.SetBlock(index, {log.GetBlock(index).data, /*allocated=*/true}, /*durable=*/true);
  }
  for (auto& [name, contents] : files) contents.SyncChanges(contents.GetChangeCount());
  return files;
}

class ImageUpgradeTest : public StoreFixture {
 protected:
  ImageUpgradeTest() : StoreFixture({.log_bytes = kMiB}) {}

  void InstallFixture() {
    store_.Crash(/*loses_power=*/true);
    drive_.RestoreSnapshot(fixture_);
  }

  void OpenFixture() {
    InstallFixture();
    Restart();
  }

  FileContents& GetImage() { return *drive_.FindFile(store_.GetImageFileName()); }

  void RestartWithImage(const FileContents& image) {
    store_.Crash(/*loses_power=*/true);
    drive_.ReplaceFile(store_.GetImageFileName(), image);
    Restart();
  }

  size_t CountVersion1Sectors() {
    size_t sector_count = 0;
    for (const uint64_t offset : kFixtureOffsets) {
      const Buffer page = GetImage().GetBlock(offset / (2 * kMiB)).data;
      for (size_t start = 0; start < page.size(); start += kSectorBytes) {
        if (page.view()[start + 4] == 1) ++sector_count;
      }
    }
    return sector_count;
  }

  void WriteAllPages(std::string_view bytes) {
    last_seq_ = kFixtureSeq;
    for (const uint64_t offset : kFixtureOffsets) Write(offset, bytes);
    RunUntilIdle();
  }

  void ExpectAllPages(std::string_view expected) {
    for (const uint64_t offset : kFixtureOffsets) EXPECT_EQ(Read({offset, 5}), expected) << offset;
  }

  std::vector<ByteRange> ListCopiedRanges(Seq changed_after) {
    const ImageBlocks blocks =
        *Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, changed_after, kMiB));
    RangeSet ranges;
    for (const ByteRange range : ListExportedRanges(blocks.encoded.view())) ranges.Insert(range);
    return ranges.GetRanges();
  }

  void ExpectUpgradeCompletes(std::string_view expected = "first") {
    RunUntilIdle();
    Restart();
    EXPECT_EQ(CountVersion1Sectors(), 0);
    ExpectAllPages(expected);
    EXPECT_FALSE(replica_->GetState().is_damaged);
    EXPECT_EQ(replica_->GetState().allocated_bytes, kFixtureOffsets.size() * kBlockBytes);
    RunUntilIdle();
    EXPECT_EQ(store_->GetStats().image_bytes_written, 0);
  }

  const DriveSnapshot fixture_ = LoadStoreFixture();
  SimulatedDrive& drive_ = store_.GetDrive();
};

// K292. Both members start from the fixture, so they have one image ID and equal generations.
TEST_F(ImageUpgradeTest, OutdatedImageOfAnotherMemberIsNotServed) {
  OpenFixture();
  RunUntilIdle();
  WriteAllPages("older");
  const FileContents other_image = GetImage();
  OpenFixture();
  RunUntilIdle();
  WriteAllPages("newer");
  const FileContents own_image = GetImage();
  RestartWithImage(other_image);
  EXPECT_TRUE(replica_->GetState().is_damaged);
  ExpectAllPages("corrupt data");
  RestartWithImage(own_image);
  ExpectUpgradeCompletes("newer");
}

// K292. No local check can tell whether the source's file was replaced before its upgrade.
TEST_F(ImageUpgradeTest, CopyOfUpgradedImageTakesItsOrigins) {
  const ByteRange range{0, kBlockBytes};
  OpenFixture();
  RunUntilIdle();
  Restart();
  const ImageOrigins own(replica_->GetState().replica_id);
  ImageBlocks blocks = *Await(replica_->GetBlockTransfer().ReadImage(range, std::nullopt, kMiB));
  EXPECT_EQ(blocks.origins.GetBits(), own.GetBits());
  blocks.origins = ImageOrigins(ReplicaId{77});
  EXPECT_TRUE(replica_->GetHints().GetOrigins(range).IsIndependentOf(blocks.origins));
  EXPECT_OK(Await(replica_->GetBlockTransfer().WriteImage(blocks)));
  Restart();
  EXPECT_FALSE(replica_->GetHints().GetOrigins(range).IsIndependentOf(blocks.origins));
  EXPECT_FALSE(replica_->GetHints().GetOrigins(range).IsIndependentOf(own));
}

// K1012. The first four blocks share a seq. The first has data, and the others are holes.
TEST_F(ImageUpgradeTest, CatchUpCopiesExactlyTheChangedBlocks) {
  using Ranges = std::vector<ByteRange>;
  OpenFixture();
  last_seq_ = kFixtureSeq;
  Write(kBlockBytes, "newer");
  RunCheckpoint();
  EXPECT_EQ(ListCopiedRanges(kFixtureSeq), (Ranges{{kBlockBytes, kBlockBytes}}));
  EXPECT_EQ(ListCopiedRanges(kFixtureSeq - 1).front(), (ByteRange{0, 4 * kBlockBytes}));
  Discard({0, kBlockBytes});
  RunCheckpoint();
  EXPECT_EQ(ListCopiedRanges(kFixtureSeq), (Ranges{{0, 2 * kBlockBytes}}));
  // After a restart, only the table knows the earlier changes.
  Restart();
  Write(3 * kBlockBytes, "newer");
  RunCheckpoint();
  EXPECT_EQ(ListCopiedRanges(last_seq_ - 1), (Ranges{{3 * kBlockBytes, kBlockBytes}}));
  EXPECT_EQ(ListCopiedRanges(kFixtureSeq), (Ranges{{0, 4 * kBlockBytes}}));
}

// K1012
TEST_F(ImageUpgradeTest, CatchUpCopiesBlocksThatTheSourceHasCopied) {
  OpenFixture();
  last_seq_ = kFixtureSeq;
  Write(kBlockBytes, "newer");
  RunCheckpoint();
  const ImageBlocks blocks =
      *Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, kFixtureSeq, kMiB));
  OpenFixture();
  EXPECT_OK(Await(replica_->GetBlockTransfer().WriteImage(blocks)));
  EXPECT_EQ(ListCopiedRanges(kFixtureSeq), (std::vector<ByteRange>{{kBlockBytes, kBlockBytes}}));
}

TEST(ImageOriginsTest, SetsAreIndependentUnlessTheyMayShareAReplica) {
  const auto make_origins = [](uint64_t mask) {
    ImageOrigins origins;
    for (uint64_t index = 0; index < 4; ++index) {
      if ((mask >> index & 1) != 0) origins.Add(ImageOrigins(ReplicaId{index + 1}));
    }
    return origins;
  };
  for (uint64_t first = 0; first < 16; ++first) {
    for (uint64_t second = 0; second < 16; ++second) {
      const bool has_overflow = std::popcount(first) > 2 || std::popcount(second) > 2;
      EXPECT_EQ(make_origins(first).IsIndependentOf(make_origins(second)),
                first == 0 || second == 0 || ((first & second) == 0 && !has_overflow));
      ImageOrigins sum = make_origins(first);
      sum.Add(make_origins(second));
      for (uint64_t bit = 1; bit < 16; bit *= 2) {
        EXPECT_EQ(sum.IsIndependentOf(make_origins(bit)),
                  make_origins(first | second).IsIndependentOf(make_origins(bit)));
      }
    }
  }
}

TEST_F(ImageUpgradeTest, PageOfVersion1IsRefusedAfterTheUpgrade) {
  OpenFixture();
  RunUntilIdle();
  GetImage().SetBlock(1, fixture_.at(store_.GetImageFileName()).GetBlock(1), /*durable=*/true);
  Restart();
  EXPECT_EQ(Read({0, 5}), "first");
  EXPECT_EQ(Read({2 * kMiB, 5}), "corrupt data");
}

TEST_F(ImageUpgradeTest, CrashAtEveryEventLosesNothing) {
  for (const bool loses_power : {false, true}) {
    bool is_interrupted = true;
    for (size_t event_count = 0; is_interrupted && !HasFailure(); ++event_count) {
      OpenFixture();
      for (size_t index = 0; index < event_count; ++index) {
        is_interrupted = simulation_.RunNextEvent();
      }
      store_.Crash(loses_power);
      store_.BeginOpen();
      EXPECT_OK(store_.FinishOpen());
      replica_ = store_->FindReplica(kChunk);
      ExpectAllPages("first");
      ExpectUpgradeCompletes();
    }
  }
}

TEST_F(ImageUpgradeTest, CheckpointsRunBetweenTheSteps) {
  OpenFixture();
  last_seq_ = kFixtureSeq;
  for (const uint64_t offset : kFixtureOffsets) {
    Write(offset, "newer");
    RunCheckpoint();
  }
  ExpectUpgradeCompletes("newer");
}

TEST_F(ImageUpgradeTest, FullDiskIsUpgraded) {
  InstallFixture();
  drive_.GetOptions().capacity_bytes = drive_.GetUsedBytes();
  drive_.GetOptions().max_file_count = 0;
  Restart();
  ExpectUpgradeCompletes();
}

TEST_F(ImageUpgradeTest, ReadErrorsDelayTheUpgradeAndDamageNothing) {
  OpenFixture();
  drive_.GetOptions().read_error_probability = 1;
  simulation_.RunFor(60s);
  EXPECT_EQ(CountVersion1Sectors(), kFixtureOffsets.size() * kBlockBytes / kSectorBytes);
  drive_.GetOptions().read_error_probability = 0;
  ExpectUpgradeCompletes();
}

TEST_F(ImageUpgradeTest, DamagedSectorStaysDamagedAndIsReported) {
  InstallFixture();
  drive_.CorruptByte(store_.GetImageFileName(), kBlockBytes + 100);
  Restart();
  RunUntilIdle();
  Restart();
  EXPECT_EQ(replica_->GetState().damage.GetRanges(),
            (std::vector<ByteRange>{{2 * kMiB, 256 * kKiB}}));
  EXPECT_EQ(Read({2 * kMiB, 5}), "corrupt data");
}

// K293
TEST_F(ImageUpgradeTest, CatchUpOmitsDamagedPageOnlyIfItIsUnchanged) {
  OpenFixture();
  RunUntilIdle();
  for (uint64_t offset = 100; offset < kBlockBytes; offset += kSectorBytes / 2) {
    drive_.CorruptByte(store_.GetImageFileName(), offset);
  }
  Restart();
  EXPECT_OK(Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, kFixtureSeq, kMiB)));
  EXPECT_EQ(Await(replica_->GetBlockTransfer().ReadImage(kWholeChunk, kFixtureSeq - 1, kMiB))
                .status()
                .code(),
            StatusCode::kCorruptData);
}

}  // namespace
}  // namespace cleat
