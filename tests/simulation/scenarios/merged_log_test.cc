// Chunkservers whose directories were formatted with several shards.

#include "rpc/heartbeat.pb.h"
#include "simulation/scenarios/scenario_test.h"
#include "store/store_files.h"

namespace cleat {
namespace {

class MergedLogTest : public ScenarioTest {
 protected:
  void SetUp() override { StartCluster({.shard_count = 4}, /*cell_count=*/1); }

  static std::string ReadIdentityBlock(Node& node) {
    return std::string(node.machine.GetDrive().FindFile("identity")->GetBlock(0).data.view());
  }

  // Returns whether the disk kept its ID.
  bool RestartNode(Node& node) {
    const auto read_disk_id = [&] {
      const std::string block = ReadIdentityBlock(node);
      std::string_view header = std::string_view(block).substr(sizeof(uint64_t));
      const uint64_t length = *ConsumeStruct<uint64_t>(header);
      proto::DiskIdentity identity;
      EXPECT_TRUE(identity.ParseFromString(std::string(header.substr(0, length))));
      return identity.disk_id();
    };
    const uint64_t disk_id = read_disk_id();
    cluster->StartNode(node);
    EXPECT_TRUE(cluster->RunUntil([&] { return node.is_ready; }, 60s));
    WaitUntilHealthy();
    return read_disk_id() == disk_id;
  }
};

TEST_F(MergedLogTest, RestartKeepsTheDiskIdAndRollbackWithinBootDoesNot) {
  Node& node = *FindBackups().front();
  node.machine.LosePower();
  EXPECT_TRUE(RestartNode(node));
  const DriveSnapshot snapshot = node.machine.GetDrive().TakeSnapshot();
  OpenClient(AccessMode::kWriter);  // Logs a fence.
  simulation.RunFor(1s);
  node.machine.LosePower();
  node.ReplaceDisk(snapshot);
  EXPECT_FALSE(RestartNode(node));
  CheckContents();
}

TEST_F(MergedLogTest, DamagedLogIsFormattedAsOneShard) {
  Node& node = *FindBackups().front();
  node.machine.LosePower();
  node.machine.GetDrive().DeleteFiles(GetLogFileName(0));
  EXPECT_FALSE(RestartNode(node));
  node.machine.LosePower();
  EXPECT_TRUE(RestartNode(node));
  CheckContents();
}

}  // namespace
}  // namespace cleat
