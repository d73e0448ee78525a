// Deletion of a volume that is in use.

#include <gmock/gmock.h>

#include "controller/metadata/chunk_state.h"
#include "controller/volumes/open_writers.h"
#include "controller/volumes/volume_users.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

class VolumeUseTest : public ClusterTest {
 protected:
  VolumeUseTest() {
    StartWithVolume(3, 3);
    deletion_.set_name("v");
  }
  Status DeleteVolume() { return Call(kDeleteVolume, deletion_).status(); }

  // Opens the volume in a process of its own.
  SimulatedProcess& OpenInNewProcess(AccessMode mode) {
    SimulatedProcess& process =
        simulation_.AddMachine(fmt::format("user{}", user_count_++)).StartProcess();
    auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
    process.Emplace<std::unique_ptr<Volume>>(
        *simulation_.RunUntilDone(client.OpenVolume("v", mode)));
    return process;
  }
  void CloseVolume() {
    volume_.reset();
    simulation_.RunUntilDone(client_->WaitForCloseReports());
  }

  int user_count_ = 0;
  proto::DeleteVolumeRequest deletion_;
};

TEST_F(VolumeUseTest, IdleHandleBlocksDeletionAcrossFailoverUntilItCloses) {
  EXPECT_THAT(DeleteVolume().message(), testing::HasSubstr("a writer in"));
  volume_ = *simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kReader));
  simulation_.RunFor(3 * VolumeUsers::kExpiry);
  EXPECT_THAT(DeleteVolume().message(), testing::HasSubstr("1 open handles: a reader in"));
  GetLeader().machine->LosePower();
  EXPECT_EQ(DeleteVolume().code(), StatusCode::kConflict);
  simulation_.RunFor(VolumeUsers::kDiscoveryDelay);
  volume_.reset();
  simulation_.RunUntilDone(client_->WaitForCloseReports());
  EXPECT_TRUE(DeleteVolume().ok());
}

TEST_F(VolumeUseTest, HandleOfDeadClientExpires) {
  volume_.reset();
  SimulatedMachine& machine = simulation_.AddMachine("dying");
  SimulatedProcess& process = machine.StartProcess();
  auto& client = process.Emplace<Client>(process.GetRuntime(), controller_addresses_);
  process.Emplace<std::unique_ptr<Volume>>(
      *simulation_.RunUntilDone(client.OpenVolume("v", AccessMode::kReader)));
  machine.LosePower();
  EXPECT_EQ(DeleteVolume().code(), StatusCode::kConflict);
  simulation_.RunFor(VolumeUsers::kExpiry);
  EXPECT_TRUE(DeleteVolume().ok());
}

TEST_F(VolumeUseTest, SilentWriterBlocksDeletionUntilALaterWriterHasClosed) {
  CloseVolume();
  for (int count = 0; count < 6; ++count) OpenInNewProcess(AccessMode::kWriter).Pause();
  GetLeader().machine->LosePower();
  simulation_.RunFor(1h);
  EXPECT_THAT(DeleteVolume().message(), testing::HasSubstr("has not closed it"));
  OpenWriter();
  CloseVolume();
  EXPECT_TRUE(DeleteVolume().ok());
}

TEST_F(VolumeUseTest, FailedOpenDoesNotHideASilentWriter) {
  CloseVolume();
  OpenInNewProcess(AccessMode::kWriter).Pause();
  for (TestNode& node : nodes_) node.process->Pause();
  ASSERT_FALSE(simulation_.RunUntilDone(client_->OpenVolume("v", AccessMode::kWriter, 2s)).ok());
  for (TestNode& node : nodes_) node.process->Resume();
  simulation_.RunFor(2 * VolumeUsers::kExpiry);
  EXPECT_EQ(DeleteVolume().code(), StatusCode::kConflict);
}

TEST_F(VolumeUseTest, WriterThatClosesDuringAnElectionIsClosed) {
  GetLeader().process->Crash();
  CloseVolume();
  EXPECT_TRUE(DeleteVolume().ok());
}

TEST(OpenWritersTest, ReportAddsAWriterOnlyIfNoneIsListed) {
  proto::VolumeRecord volume;
  proto::ReportUseRequest report;
  report.mutable_user()->set_handle_id(1);
  report.mutable_user()->set_description("a reader in process 1");
  EXPECT_FALSE(UpdateOpenWriters(volume, report, {}));
  report.set_has_fenced(true);
  EXPECT_TRUE(UpdateOpenWriters(volume, report, {}));
  report.mutable_user()->set_handle_id(3);
  EXPECT_FALSE(UpdateOpenWriters(volume, report, {}));
  ASSERT_EQ(volume.open_writers_size(), 1);
  EXPECT_EQ(volume.open_writers(0).handle_id(), 1);
}

// K642. A leader of release 0.3.0 gave a late copy of an open another epoch.
TEST(OpenWritersTest, CloseRemovesOnlyThePredecessorsOfItsOwnEpoch) {
  proto::VolumeRecord volume;
  proto::ReportUseRequest report;
  report.mutable_user()->set_handle_id(3);
  AddOpenWriter(volume, report.user(), 2, {}, /*is_opening=*/false);
  report.mutable_user()->set_handle_id(1);
  AddOpenWriter(volume, report.user(), 3, {}, /*is_opening=*/false);
  report.set_writer_epoch(1);
  report.set_has_fenced(true);
  report.set_is_closed(true);
  EXPECT_TRUE(UpdateOpenWriters(volume, report, {}));
  ASSERT_EQ(volume.open_writers_size(), 1);
  EXPECT_EQ(volume.open_writers(0).handle_id(), 3);
  EXPECT_FALSE(UpdateOpenWriters(volume, report, {}));
}

// K647
TEST_F(VolumeUseTest, WriterThatClosesAfterALeaderPauseIsClosed) {
  GetLeader().process->Pause();
  CloseVolume();
  simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& message) {
    return MatchMessage(message, kReportUse) ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  simulation_.RunFor(2 * VolumeUsers::kExpiry);
  EXPECT_TRUE(DeleteVolume().ok());
}

// K750
TEST_F(VolumeUseTest, OversizedOrRepeatedWitnessReportsAreRefused) {
  proto::ReportUseRequest request;
  request.set_volume_id(volume_->GetId().value);
  request.set_is_closed(true);
  request.add_witness_reports()->set_unanswered_writes(std::string(kMiB, 0));
  EXPECT_EQ(Call(kReportUse, request).status().code(), StatusCode::kTooLarge);
  request.mutable_witness_reports(0)->clear_unanswered_writes();
  EXPECT_TRUE(Call(kReportUse, request).ok());
  request.add_witness_reports();
  EXPECT_EQ(Call(kReportUse, request).status().code(), StatusCode::kInvalidArgument);
  request.mutable_witness_reports(1)->set_chunk_index(GetChunkCount(kMaxVolumeBytes));
  EXPECT_EQ(Call(kReportUse, request).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(VolumeUseTest, ForceDeletesOnlyTheVolumeWithTheGivenId) {
  deletion_.set_force(true);
  deletion_.set_volume_id(volume_->GetId().value);
  EXPECT_TRUE(DeleteVolume().ok());
  ASSERT_TRUE(CreateVolume("v", 1).ok());
  EXPECT_EQ(DeleteVolume().code(), StatusCode::kNotFound);
  EXPECT_EQ(GetClusterStatus().volume_count(), 1);
}

TEST_F(VolumeUseTest, NewLeaderDoesNotTakeARunningWriterForASilentOne) {
  GetLeader().machine->LosePower();
  simulation_.GetNetwork().SetFilter([](const NetworkPort& from, const auto&, const auto&) {
    return from.machine == "client" ? FilterAction::kDrop : FilterAction::kDeliver;
  });
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.Schedule(1s, [this] { simulation_.GetNetwork().SetFilter(nullptr); });
  EXPECT_THAT(DeleteVolume().message(), testing::HasSubstr("1 open handles: a writer in"));
}

}  // namespace
}  // namespace cleat
