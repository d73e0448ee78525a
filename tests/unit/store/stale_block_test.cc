// K702. Recovery drops a torn batch, and the disk then loses a write at one of its positions.

#include "store/log/log_file.h"
#include "unit/store/test_store.h"

namespace cleat {
namespace {

constexpr size_t kStalePayloadBytes = 16 * kKiB;

class StaleLogBlockTest : public StoreFixture {
 protected:
  // The first record is torn, and a second one of the same size is logged at its position.
  StaleLogBlockTest() : StoreFixture({.log_bytes = kMiB, .cache_bytes = 0}) {
    RunUntilIdle();
    const FileContents old_log = GetLog();
    AppendRecord(MakeBytes(1, kStalePayloadBytes));
    replica_.reset();
    store_.Crash(/*loses_power=*/true);
    stale_log_ = GetLog();
    for (const uint64_t index : GetLog().ListNonzeroBlocks()) {
      if (GetLog().GetBlock(index).data.view() != old_log.GetBlock(index).data.view()) {
        block_indices_.push_back(index);
      }
    }
    GetLog().SetBlock(block_indices_.back(), old_log.GetBlock(block_indices_.back()),
                      /*durable=*/true);
    Restart();
    EXPECT_EQ(replica_->GetState().contiguous_seq, 0);
    AppendRecord(MakeBytes(2, kStalePayloadBytes));
    replica_->GetReader().Publish(1);
  }

  void AppendRecord(std::string_view payload) {
    EXPECT_OK(Await(replica_->GetRecordLog().Append(MakeWrite(1, 0, payload))));
  }
  void RestoreStaleBlock(size_t index_in_batch) {
    const uint64_t index = block_indices_.at(index_in_batch);
    GetLog().SetBlock(index, stale_log_.GetBlock(index), /*durable=*/true);
  }
  FileContents& GetLog() { return *store_.GetDrive().FindFile(GetLogFileName(0)); }

  FileContents stale_log_;
  std::vector<uint64_t> block_indices_;
};

TEST_F(StaleLogBlockTest, ReadFails) {
  ASSERT_TRUE(Read({0, kStalePayloadBytes}) == MakeBytes(2, kStalePayloadBytes));
  RestoreStaleBlock(2);
  EXPECT_TRUE(Read({0, kStalePayloadBytes}) == "corrupt data");
}

TEST_F(StaleLogBlockTest, ReadOfRecoveredRecordFails) {
  Restart();
  ASSERT_TRUE(Read({0, kStalePayloadBytes}) == MakeBytes(2, kStalePayloadBytes));
  RestoreStaleBlock(2);
  EXPECT_TRUE(Read({0, kStalePayloadBytes}) == "corrupt data");
}

TEST_F(StaleLogBlockTest, RecoveryRefusesStaleDirectory) {
  Restart();
  replica_.reset();
  RestoreStaleBlock(0);
  EXPECT_EQ(store_.Restart().code(), StatusCode::kCorruptData);
}

}  // namespace
}  // namespace cleat
