// Restores of the metadata beside other faults.

#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

// A member loses power before it creates its replica of "uncreated". Between two restores it
// creates that of another volume, which raises its store's version (K262).
class UncreatedReplicaTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({}, /*cell_count=*/1);
    members_ = FindMembers();
    members_[0]->process->Pause();
    const VolumeId id = CreateVolume("uncreated");
    members_[0]->machine.LosePower();
    volume.emplace(cluster->GetVerdict(), "uncreated", id, CellLayout(volume->layout));
    ASSERT_TRUE(IsOk(cluster->RunTask(OpenClient(AccessMode::kWriter).Write({0, 1}))));
    backup_ = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
    RestoreAndStartNodes(/*request_token=*/1);
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().VerifyChunk({CreateVolume("later"), 0}))));
    ASSERT_EQ(GetVolumeInfo().chunks(0).primary(), "");
    for (Node* node : members_) node->machine.LosePower();
  }

  VolumeId CreateVolume(std::string name) {
    return *cluster->RunTask(GetAdministrator().CreateVolume(std::move(name), kChunkBytes));
  }

  void RestoreAndStartNodes(uint64_t request_token) {
    ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup_, request_token))));
    for (Node* node : members_) {
      if (!node->IsRunning()) cluster->StartNode(*node);
    }
  }

  std::vector<Node*> members_;
  proto::BackupPage backup_;
};

TEST_F(UncreatedReplicaTest, IsNotLostAfterTwoRestores) {
  RestoreAndStartNodes(/*request_token=*/2);
  CheckContents();
}

TEST_F(UncreatedReplicaTest, VotesBesideACopiedDirectoryAfterTwoRestores) {
  SimulatedDrive& drive = members_[1]->machine.GetDrive();
  drive.RestoreCopy(drive.TakeSnapshot());
  RestoreAndStartNodes(/*request_token=*/2);
  CheckContents();
}

using InterruptedResizeTest = ScenarioTest;

// K363
TEST_F(InterruptedResizeTest, ChunkIsPlacedBesideARemovedNode) {
  StartCluster({}, /*cell_count=*/1);
  const std::vector<Node*> members = FindMembers();
  const auto backup = *cluster->RunTask(GetAdministrator().Call(kBackUpMetadata, {}));
  proto::ResizeVolumeRequest request;
  request.set_name(volume->name);
  request.set_size_bytes(2 * kChunkBytes);
  {
    const auto resize = GetAdministrator().Call(kResizeVolume, request);
    ASSERT_EQ(simulation.RunUntilDone(cluster->WaitForChunkRecord()).chunk.index, 1);
  }
  for (Node* node : members) node->machine.LosePower();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().RestoreMetadata(backup, 1))));
  for (Node* node : {members[1], members[2]}) cluster->StartNode(*node);
  simulation.RunFor(5s);
  ASSERT_TRUE(cluster->RunTask(GetAdministrator().RemoveNode(members[0]->GetName())).ok());
  cluster->StartNode(*members[0]);
  simulation.RunFor(60s);
  const auto status = *cluster->RunTask(GetAdministrator().Call(kGetClusterStatus, {}));
  EXPECT_EQ(status.unavailable_chunk_count(), 0) << status.DebugString();
}

}  // namespace
}  // namespace cleat
