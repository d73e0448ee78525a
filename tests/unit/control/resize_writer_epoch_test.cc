// Which writers the chunks of a resize accept.

#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

class ResizeWriterEpochTest : public RestoreTest {
 protected:
  void SetUp() override { StartWithVolume(3, 3); }

  Status TryAddChunk() {
    proto::ResizeVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(2 * kChunkBytes);
    return Call(kResizeVolume, request).status();
  }

  void AddChunk() { ASSERT_TRUE(TryAddChunk().ok()); }

  // The controller grants an epoch, and no fence follows.
  void AbandonOpen(bool obeys_size_check) {
    proto::OpenVolumeRequest request;
    request.set_name("v");
    request.set_as_writer(true);
    request.set_obeys_size_check(obeys_size_check);
    ASSERT_TRUE(Call(kOpenVolume, request).ok());
  }

  StatusCode WriteToNewChunk(Volume& writer) {
    return simulation_.RunUntilDone(writer.Write(kChunkBytes, Buffer::CopyFrom("x"), 30s)).code();
  }
};

TEST_F(ResizeWriterEpochTest, AbandonedOpenFencesNoWriter) {
  AbandonOpen(/*obeys_size_check=*/true);
  AddChunk();
  EXPECT_EQ(WriteToNewChunk(*volume_), StatusCode::kOk);
}

TEST_F(ResizeWriterEpochTest, OpenOfAnEarlierReleaseMayStillSucceedAndSoPreventsTheResize) {
  AbandonOpen(/*obeys_size_check=*/false);
  AbandonOpen(/*obeys_size_check=*/true);
  EXPECT_EQ(TryAddChunk().code(), StatusCode::kConflict);
  EXPECT_TRUE(WriteToEachChunk("new").ok());
  const std::unique_ptr<Volume> old_writer = std::move(volume_);
  OpenWriter();
  AddChunk();
  EXPECT_EQ(WriteToNewChunk(*old_writer), StatusCode::kFenced);
  EXPECT_EQ(WriteToNewChunk(*volume_), StatusCode::kOk);
}

TEST_F(ResizeWriterEpochTest, OpenOfAnEarlierReleaseCannotFinishAfterARestore) {
  const proto::RestoreRequest backup = BackUp();
  AbandonOpen(/*obeys_size_check=*/false);
  const proto::VolumeSummary forgotten = DescribeVolume().volume();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  Rpc& rpc = administrator_->rpc;
  const auto channel = administrator_->network.Connect(
      {GetPrimary().name + ":1", GetShardThreadIndex(0)}, Role::kChunkserver);
  const auto send_fence = [&](WriterEpoch epoch) {
    const ChunkId chunk{{forgotten.volume_id()}, 0};
    return simulation_.RunUntilDone(rpc.Call(channel, kFence, {{chunk, epoch}}, 5s)).status();
  };
  EXPECT_EQ(send_fence(forgotten.writer_epoch()).code(), StatusCode::kFenced);
  EXPECT_TRUE(WriteToEachChunk("new").ok());
  AbandonOpen(/*obeys_size_check=*/false);
  EXPECT_TRUE(send_fence(DescribeVolume().volume().writer_epoch()).ok());
}

TEST_F(ResizeWriterEpochTest, OpenThatIsAbandonedDuringVerificationFencesNoWriter) {
  const proto::RestoreRequest backup = BackUp();
  AddChunk();
  ASSERT_EQ(WriteToNewChunk(*volume_), StatusCode::kOk);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  AbandonOpen(/*obeys_size_check=*/true);
  ASSERT_EQ(GetClusterStatus().unavailable_chunk_count(), 2);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(WriteToEachChunk("new").ok());
}

TEST_F(ResizeWriterEpochTest, ResizeThatARestoreCompletesFencesNoWriter) {
  const proto::RestoreRequest backup = BackUp();
  etcds_.back().SetAvailable(false);
  ASSERT_FALSE(TryAddChunk().ok());
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  simulation_.RunFor(30s);
  ASSERT_EQ(DescribeVolume().volume().chunk_count(), 2);
  EXPECT_EQ(WriteToNewChunk(*volume_), StatusCode::kOk);
}

TEST_F(ResizeWriterEpochTest, RestoreFencesOnlyTheWriterThatWasReplacedAfterTheBackup) {
  const proto::RestoreRequest backup = BackUp();
  const std::unique_ptr<Volume> old_writer = std::move(volume_);
  OpenWriter();
  LoseEtcd();
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  AddChunk();
  EXPECT_EQ(WriteToNewChunk(*old_writer), StatusCode::kFenced);
  EXPECT_EQ(WriteToNewChunk(*volume_), StatusCode::kOk);
}

TEST_F(ResizeWriterEpochTest, OpenWhoseFencesFollowTheResizeFencesTheNewChunk) {
  Isolate("client", /*from_controllers=*/false, /*from_nodes=*/true);
  const uint64_t old_epoch = volume_->GetWriterEpoch();
  auto open = client_->OpenVolume("v", AccessMode::kWriter);
  ASSERT_TRUE(WaitUntil([&] { return DescribeVolume().volume().writer_epoch() > old_epoch; }));
  AddChunk();
  simulation_.GetNetwork().HealAllPartitions();
  const std::unique_ptr<Volume> writer = *simulation_.RunUntilDone(std::move(open));
  EXPECT_EQ(WriteToNewChunk(*volume_), StatusCode::kFenced);
  EXPECT_EQ(WriteToNewChunk(*writer), StatusCode::kOk);
}

}  // namespace
}  // namespace cleat
