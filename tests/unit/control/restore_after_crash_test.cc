// Restores that follow crashes and replaced disks.

#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

class RestoreAfterCrashTest : public RestoreTest {
 protected:
  void ResizeVolume(uint64_t size_bytes) {
    proto::ResizeVolumeRequest request;
    request.set_name("v");
    request.set_size_bytes(size_bytes);
    ASSERT_TRUE(Call(kResizeVolume, request).ok());
  }

  // No process keeps its memory, and no chunkserver runs afterwards.
  void CrashAndRestore(const proto::RestoreRequest& backup) {
    for (TestNode& node : nodes_) node.machine->LosePower();
    LoseEtcd();
    ASSERT_TRUE(Restore(backup).ok());
  }

  void StartOnEmptyDirectory(TestNode& node) {
    node.machine->LosePower();
    node.ReplaceDisk();
    StartNode(node);
  }

  // Wipes two members of chunk 0, and stops those of chunk 1. Forces the recovery, and
  // restores an earlier backup.
  void RestoreAcrossForcedRecovery() {
    StartWithVolume(6, 6, 2);
    const proto::RestoreRequest backup = BackUp();
    const proto::VolumeInfo info = DescribeVolume();
    for (const int index : {0, 1}) StartOnEmptyDirectory(GetNode(info.chunks(0).replicas(index)));
    for (const std::string& name : info.chunks(1).replicas()) {
      GetNode(name).machine->LosePower();
    }
    simulation_.RunFor(5s);
    ASSERT_EQ(ForceRecovery().chunks_size(), 1);
    simulation_.RunFor(10s);
    CrashAndRestore(backup);
    for (TestNode& node : nodes_) StartNode(node);
  }

  Result<proto::VolumeRoutes> OpenReader() {
    proto::OpenVolumeRequest request;
    request.set_name("v");
    return Call(kOpenVolume, request);
  }
};

TEST_F(RestoreAfterCrashTest, ForcedRecoveryStillFencesTheOtherChunks) {
  RestoreAcrossForcedRecovery();
  EXPECT_EQ(
      simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("x"), 60s)).code(),
      StatusCode::kFenced);
}

TEST_F(RestoreAfterCrashTest, DisksReplacedBeforeAForcedRecoveryStopNoOtherChunk) {
  RestoreAcrossForcedRecovery();
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(RestoreAfterCrashTest, EmptyDirectoryDoesNotConfirmTheSize) {
  StartWithVolume(3, 3);
  ResizeVolume(12 * kGiB);
  const proto::RestoreRequest backup = BackUp();
  nodes_[2].machine->LosePower();
  ResizeVolume(15 * kGiB);
  CrashAndRestore(backup);
  StartOnEmptyDirectory(nodes_[0]);
  StartNode(nodes_[2]);
  EXPECT_FALSE(OpenReader().ok());
  StartNode(nodes_[1]);
  EXPECT_EQ(OpenReader()->size_bytes(), 15 * kGiB);
}

TEST_F(RestoreAfterCrashTest, ChunkSurvivesACrashRightAfterItsFirstWrite) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  ResizeVolume(2 * kChunkBytes);
  ASSERT_TRUE(
      simulation_.RunUntilDone(volume_->Write(kChunkBytes, Buffer::CopyFrom("old"), 9s)).ok());
  CrashAndRestore(backup);
  for (TestNode& node : nodes_) StartNode(node);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreAfterCrashTest, EmptyEtcdWithANewDiskDeniesNoVolume) {
  StartWithVolume(3, 3);
  LoseEtcd();
  StartOnEmptyDirectory(nodes_[0]);
  simulation_.RunFor(10s);
  EXPECT_EQ(OpenReader().status().code(), StatusCode::kTimeout);
}

}  // namespace
}  // namespace cleat
