// Recovery tells damage to the last batch, which may have been acknowledged, from a torn write
// (M4).

#include "store/log/log_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

constexpr size_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

// The parameter is the number of earlier writes. With 200, the last batch overwrites an earlier
// lap.
class DamagedTailTest : public StoreFixture, public testing::WithParamInterface<int> {
 protected:
  DamagedTailTest() : StoreFixture({.log_bytes = kMiB, .cache_bytes = 0}) {}

  // Crashes right after a record is durable, so that nothing declares its batch durable.
  void CrashAfterAppend(size_t payload_bytes) {
    for (int index = 0; index < GetParam(); ++index) Write(0, MakeBytes(index, 16 * kKiB));
    RunUntilIdle();
    old_log_ = GetLog();
    EXPECT_OK(Await(replica_->GetRecordLog().Append(
        MakeWrite(++last_seq_, 0, MakeBytes(1000, payload_bytes)))));
    replica_.reset();
    store_.Crash(/*loses_power=*/true);
    files_ = store_.GetDrive().TakeSnapshot();
    for (const uint64_t index : GetLog().ListNonzeroBlocks()) {
      if (GetLog().GetBlock(index).data.view() != old_log_.GetBlock(index).data.view()) {
        batch_indices_.push_back(index);
      }
    }
    ASSERT_FALSE(batch_indices_.empty());
  }

  // Restores the files of the crash, and returns the log.
  FileContents& ResetLog() {
    store_.Crash(/*loses_power=*/true);
    store_.GetDrive().RestoreSnapshot(files_);
    return GetLog();
  }

  // Returns whether the store opens with an intact replica that lacks the last record.
  bool RecoversWithoutLastRecord() {
    if (!store_.Restart().ok()) return false;
    const std::shared_ptr<StoredReplica> replica = store_->FindReplica(kChunk);
    return replica && !replica->GetState().is_damaged &&
           replica->GetState().contiguous_seq == last_seq_ - 1;
  }

  FileContents& GetLog() { return *store_.GetDrive().FindFile(GetLogFileName(0)); }

  FileContents old_log_;
  DriveSnapshot files_;
  std::vector<uint64_t> batch_indices_;
};

TEST_P(DamagedTailTest, NoFlippedBitIsTakenForTornWrite) {
  CrashAfterAppend(100);
  for (size_t bit = 0; bit < 8 * kBlockBytes; bit += bit < 8 * kLogBlockDataOffset ? 1 : 499) {
    FileContents& log = ResetLog();
    std::string block(log.GetBlock(batch_indices_[0]).data.view());
    block[bit / 8] = static_cast<char>(block[bit / 8] ^ 1 << bit % 8);
    log.SetBlock(batch_indices_[0], FileBlock::CopyFrom(block.data()), /*durable=*/true);
    ASSERT_FALSE(RecoversWithoutLastRecord()) << "bit " << bit;
  }
}

TEST_P(DamagedTailTest, NoOverwrittenSectorIsTakenForTornWrite) {
  CrashAfterAppend(10'000);
  for (const uint64_t index : batch_indices_) {
    for (size_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
      FileContents& log = ResetLog();
      std::string block(log.GetBlock(index).data.view());
      block.replace(offset, kSectorBytes, MakeBytes(2000 + offset, kSectorBytes));
      log.SetBlock(index, FileBlock::CopyFrom(block.data()), /*durable=*/true);
      ASSERT_FALSE(RecoversWithoutLastRecord()) << "block " << index << ", offset " << offset;
    }
  }
}

TEST_P(DamagedTailTest, NoTornWriteIsTakenForDamage) {
  CrashAfterAppend(2 * kBlockBytes - 300);  // Each sector of both blocks changes.
  for (const uint64_t index : batch_indices_) {
    std::string old_block(kBlockBytes, '\0');
    old_log_.GetBlock(index).CopyTo(old_block.data());
    for (uint32_t old_sector_mask = 1; old_sector_mask < 1 << kSectorsPerBlock; ++old_sector_mask) {
      FileContents& log = ResetLog();
      std::string block(log.GetBlock(index).data.view());
      for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
        if ((old_sector_mask >> sector & 1) == 0) continue;
        const size_t offset = sector * kSectorBytes;
        block.replace(offset, kSectorBytes, old_block, offset, kSectorBytes);
      }
      log.SetBlock(index, FileBlock::CopyFrom(block.data()), /*durable=*/true);
      // The second recovery sees the same block in an earlier generation.
      ASSERT_TRUE(RecoversWithoutLastRecord() && RecoversWithoutLastRecord())
          << "block " << index << ", mask " << old_sector_mask;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Laps, DamagedTailTest, testing::Values(0, 200));

}  // namespace
}  // namespace cleat
