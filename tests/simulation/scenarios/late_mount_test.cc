#include "simulation/harness/workload.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

class LateMountTest : public ScenarioTest {
 protected:
  // Under checked load, starts `node_count` members on empty directories and their disks in turn.
  // The administrator admits the empty ones by mistake.
  void AlternateDisksOfMembers(size_t node_count) {
    StartCluster({}, /*cell_count=*/200);
    workload.emplace(*cluster, *volume, WorkloadOptions{.mean_write_interval = 10ms});
    const std::vector<Node*> members = FindMembers();
    std::vector<DriveSnapshot> other_disks(node_count);
    for (int exchange_count = 0; exchange_count < 4; ++exchange_count) {
      simulation.RunFor(3s);
      workload->StartBurst();
      simulation.RunFor(300us);
      for (size_t index = 0; index < node_count; ++index) {
        members[index]->machine.LosePower();
        SimulatedDrive& drive = members[index]->machine.GetDrive();
        members[index]->ReplaceDisk(std::exchange(other_disks[index], drive.TakeSnapshot()));
        cluster->StartNode(*members[index]);
      }
    }
    simulation.RunFor(3s);
    workload->Stop();
    ASSERT_TRUE(IsOk(cluster->RunTask(workload->FindWriter()->ResolveWrites(60s))));
    CheckContents();
  }

  std::optional<Workload> workload;
};

TEST_F(LateMountTest, WritesSurviveWithTwoMembers) { AlternateDisksOfMembers(2); }

TEST_F(LateMountTest, WritesSurviveWithThreeMembers) { AlternateDisksOfMembers(3); }

}  // namespace
}  // namespace cleat
