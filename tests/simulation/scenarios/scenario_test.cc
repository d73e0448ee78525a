#include "simulation/scenarios/scenario_test.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "simulation/checks/drive_audit.h"

namespace cleat {

testing::AssertionResult IsOk(const Status& status) {
  if (status.ok()) return testing::AssertionSuccess();
  return testing::AssertionFailure() << status.message();
}

void ScenarioTest::TearDown() {
  if (cluster) EXPECT_EQ(cluster->GetVerdict().GetViolation(), "");
  cluster.reset();
}

void ScenarioTest::StartCluster(ClusterOptions options, size_t cell_count, uint64_t cell_bytes,
                                uint64_t volume_bytes) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  cluster.emplace(simulation, std::move(options));
  const VolumeId id = *cluster->RunTask(GetAdministrator().CreateVolume("volume", volume_bytes));
  CellLayout layout;
  layout.AddRegion(0, std::vector(cell_count, cell_bytes));
  volume.emplace(cluster->GetVerdict(), "volume", id, std::move(layout));
  WaitUntilHealthy();
}

RecordedClient& ScenarioTest::OpenClient(AccessMode mode) {
  RecordedClient& client = RecordedClient::Start(*cluster, cluster->AddClientNode(), *volume, mode);
  EXPECT_TRUE(IsOk(cluster->RunTask(client.Open())));
  return client;
}

proto::VolumeInfo ScenarioTest::GetVolumeInfo() {
  return *simulation.RunUntilDone(GetAdministrator().GetVolume(volume->name));
}

Node& ScenarioTest::FindPrimary() {
  Node* node = cluster->FindNode(GetVolumeInfo().chunks(0).primary());
  CLEAT_CHECK(node != nullptr);
  return *node;
}

std::vector<Node*> ScenarioTest::FindBackups() {
  std::vector<Node*> nodes = FindMembers();
  std::erase(nodes, &FindPrimary());
  return nodes;
}

std::vector<Node*> ScenarioTest::FindMembers() {
  const proto::VolumeInfo info = GetVolumeInfo();
  std::vector<Node*> nodes;
  for (const std::string& name : info.chunks(0).replicas())
    nodes.push_back(cluster->FindNode(name));
  return nodes;
}

void ScenarioTest::WaitUntilHealthy() {
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().WaitUntilHealthy(120s))));
}

void ScenarioTest::CheckContents() {
  WaitUntilHealthy();
  ASSERT_TRUE(IsOk(cluster->RunTask(GetAdministrator().VerifyChunk({volume->id, 0}))));
  const auto contents = cluster->RunTask(OpenClient(AccessMode::kReader).ReadAll());
  ASSERT_TRUE(IsOk(contents.status()));
  AuditReplicas(*cluster, *volume, GetVolumeInfo(), *contents, /*rotten_node=*/nullptr);
}

size_t CorruptImageBlocks(SimulatedDrive& drive, std::string_view contents) {
  size_t block_count = 0;
  for (const auto& [name, file] : drive.TakeSnapshot()) {
    for (const uint64_t index : file.ListNonzeroBlocks()) {
      if (!name.ends_with(".image") || file.GetBlock(index).data.view() != contents) continue;
      drive.CorruptByte(name, index * kBlockBytes);
      ++block_count;
    }
  }
  return block_count;
}

size_t CountDone(const std::vector<Task<Status>>& tasks) {
  return std::ranges::count_if(tasks, &Task<Status>::IsDone);
}

}  // namespace cleat
