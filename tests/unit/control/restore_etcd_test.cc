// An etcd that is empty, replaced or rolled back under running controllers.

#include <gmock/gmock.h>

#include "rpc/routing_methods.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

using testing::HasSubstr;

TEST_F(RestoreTest, EmptyEtcdDoesNotReportOpenVolumeAsDeleted) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  LoseEtcd();
  proto::GetRoutesRequest request;
  request.set_volume_id(volume_->GetId().value);
  EXPECT_NE(Call(kGetRoutes, request).status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_TRUE(Call(kGetRoutes, request).ok());
}

TEST_F(RestoreTest, RunningStandbysReloadAReplacedEtcd) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(CreateVolume(fmt::format("a{}", index), 1).ok());
  const Revision old_revision = etcds_.back().GetContents().GetRevision();
  etcds_.back().ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  for (int index = 0; etcds_.back().GetContents().GetRevision() < old_revision + 10; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("b{}", index), 1).ok());
  }
  const std::string expected = Call(kListVolumes, {})->DebugString();
  for (int standby_count = 2; standby_count > 0; --standby_count) {
    GetLeader().machine->CrashProcesses();
    EXPECT_EQ(Call(kListVolumes, {})->DebugString(), expected);
  }
}

TEST_F(RestoreTest, StandbyThatMissedTheReplacementOfEtcdReloads) {
  StartWithVolume(3, 3);
  const proto::RestoreRequest backup = BackUp();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("a{}", index), 1).ok());
  }
  const TestController& standby = controllers_[&GetLeader() == &controllers_[0] ? 1 : 0];
  SimulatedEtcd& etcd = etcds_.back();
  const Revision old_revision = etcd.GetContents().GetRevision();
  etcd.SetReachable(standby.machine->GetName(), false);
  etcd.ReplaceContents({});
  simulation_.RunFor(10s);
  ASSERT_TRUE(Restore(backup).ok());
  ASSERT_TRUE(WaitUntilHealthy());
  // Each creation writes the cluster key, so the standby's comparison of its revision holds.
  for (int index = 0; etcd.GetContents().GetRevision() < old_revision + 10; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("b{}", index), 1).ok());
  }
  const std::string expected = Call(kListVolumes, {})->DebugString();
  simulation_.RunFor(10s);
  etcd.SetReachable(standby.machine->GetName(), true);
  for (const TestController& other : controllers_) {
    if (&other != &standby) other.machine->CrashProcesses();
  }
  EXPECT_EQ(Call(kListVolumes, {})->DebugString(), expected);
}

TEST_F(RestoreTest, RunningLeaderDoesNotWriteToAnEtcdSnapshot) {
  StartWithVolume(3, 3);
  ASSERT_TRUE(CreateVolume("other", 1).ok());
  simulation_.RunFor(5s);
  const RevisionStore snapshot = etcds_.back().GetContents();
  OpenWriter();
  nodes_[0].machine->LosePower();
  StartNode(nodes_[0]);
  simulation_.RunFor(5s);
  etcds_.back().SetAvailable(false);
  simulation_.RunFor(10s);
  etcds_.back().ReplaceContents(snapshot);
  etcds_.back().SetAvailable(true);
  // It would store a version above that of any node, in keys that equal the snapshot's.
  EXPECT_FALSE(CreateVolume("later", 1).ok());
  EXPECT_THAT(GetStatusText(), HasSubstr("the metadata is older"));
}

TEST_F(RestoreTest, RolledBackEtcdIsFrozenUntilARestore) {
  StartWithVolume(3, 3);
  proto::RestoreRequest backup = BackUp();
  for (int count = 0; count < 5; ++count) OpenWriter();
  simulation_.RunFor(1s);  // The nodes learn the version from their next heartbeat.

  // As `etcdctl snapshot restore` would.
  for (TestController& controller : controllers_) controller.machine->CrashProcesses();
  Transaction snapshot;
  for (const auto& entry : backup.entries()) snapshot.puts.push_back({entry.key(), entry.value()});
  MetadataStore& store =
      etcds_.emplace_back(simulation_).Connect(simulation_.AddMachine("etcdctl").StartProcess());
  ASSERT_TRUE(simulation_.RunUntilDone(store.Commit(snapshot)).ok());
  StartControllers();
  simulation_.RunFor(5s);
  EXPECT_THAT(GetStatusText(), HasSubstr("cleat metadata restore"));
  EXPECT_FALSE(CreateVolume("other", 1).ok());

  backup.set_overwrite(true);
  ASSERT_TRUE(Restore(backup).ok());
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(EachChunkContains("old"));
}

TEST_F(RestoreTest, StandbyThatMissedARollbackOfEtcdReloads) {
  StartWithVolume(3, 3);
  simulation_.RunFor(5s);
  SimulatedEtcd& etcd = etcds_.back();
  const RevisionStore snapshot = etcd.GetContents();
  std::vector<DriveSnapshot> disks;
  disks.reserve(nodes_.size());
  for (const TestNode& node : nodes_) disks.push_back(node.machine->GetDrive().TakeSnapshot());
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("a{}", index), 1).ok());
  }
  const size_t standby_index = &GetLeader() == &controllers_[0] ? 1 : 0;
  const Revision old_revision = etcd.GetContents().GetRevision();
  etcd.SetReachable(controllers_[standby_index].machine->GetName(), false);
  for (const size_t index : {1 - standby_index, size_t{2}})
    controllers_[index].machine->CrashProcesses();
  etcd.ReplaceContents(snapshot);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].machine->LosePower();
    nodes_[index].ReplaceDisk(disks[index]);
    StartNode(nodes_[index]);
  }
  StartController(2);
  ASSERT_TRUE(WaitUntilHealthy());
  for (int index = 0; etcd.GetContents().GetRevision() < old_revision + 10; ++index) {
    ASSERT_TRUE(CreateVolume(fmt::format("b{}", index), 1).ok());
  }
  const auto list_volume_names = [&] {
    const auto list = *Call(kListVolumes, {});
    std::set<std::string> names;
    for (const auto& volume : list.volumes()) names.insert(volume.name());
    return names;
  };
  const std::set<std::string> expected = list_volume_names();
  simulation_.RunFor(10s);
  etcd.SetReachable(controllers_[standby_index].machine->GetName(), true);
  controllers_[2].machine->CrashProcesses();
  EXPECT_EQ(list_volume_names(), expected);
}

}  // namespace
}  // namespace cleat
