// The lock of an import's new volume, across a metadata restore (K1083).

#include <gmock/gmock.h>

#include "client/snapshot_requests.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "simulation/harness/message_decoding.h"
#include "unit/control/restore_fixture.h"

namespace cleat {
namespace {

// The backup is from between the creation of the volume "target" and that of its guard.
class ImportTargetTest : public RestoreTest {
 protected:
  void SetUp() override {
    StartWithVolume(3, 3);
    proto::CreateVolumeRequest creation;
    creation.set_name("target");
    creation.set_size_bytes(kChunkBytes);
    creation.set_request_token(1);
    creation.set_is_import_target(true);
    volume_id_ = Call(kCreateVolume, creation)->volume_id();
    ASSERT_TRUE(WaitUntilHealthy());
    // The refusal follows the survey of the chunks.
    ASSERT_FALSE(Call(kCreateSnapshot, MakeCreation("probe", /*identity=*/9, {})).ok());
    simulation_.RunFor(2s);
    backup_ = BackUp();
    claim_.set_guard_identity(1);
  }

  static proto::CreateSnapshotRequest MakeCreation(std::string_view name, uint64_t identity,
                                                   const proto::ImportClaim& claim) {
    proto::CreateSnapshotRequest request;
    request.set_volume_name("target");
    request.set_name(std::string(name));
    request.set_identity(identity);
    *request.mutable_import_claim() = claim;
    return request;
  }

  proto::CreateSnapshotRequest MakeGuardCreation() const {
    return MakeCreation(kImportSnapshotName, claim_.guard_identity(), claim_);
  }

  // The chunk logs the markers, and the leader does not learn of that.
  void DropMarkerResponses() {
    simulation_.GetNetwork().SetFilter([](const auto&, const auto&, const Message& sent) {
      return MatchResponse(sent, kMarkSnapshots) ? FilterAction::kDrop : FilterAction::kDeliver;
    });
  }

  // Returns the list once the chunk has reported its snapshots.
  proto::SnapshotList RestoreAndListSnapshots() {
    LoseEtcd();
    simulation_.GetNetwork().SetFilter(nullptr);
    EXPECT_TRUE(Restore(backup_).ok());
    EXPECT_TRUE(WaitUntilHealthy());
    const proto::SnapshotList list =
        *simulation_.RunUntilDone(ListSnapshots(administrator_->controllers, "target", 30s));
    EXPECT_FALSE(list.is_incomplete());
    return list;
  }

  Result<proto::VolumeRoutes> OpenTarget() {
    proto::OpenVolumeRequest request;
    request.set_name("target");
    request.mutable_user()->set_handle_id(1);
    request.mutable_user()->set_supports_snapshots(true);
    return Call(kOpenVolume, request);
  }

  uint64_t volume_id_ = 0;
  proto::RestoreRequest backup_;
  proto::ImportClaim claim_;
};

TEST_F(ImportTargetTest, PendingGuardUnlocksNothing) {
  DropMarkerResponses();
  {
    const auto call = administrator_->controllers.Call(kCreateSnapshot, MakeGuardCreation(), 30s);
    simulation_.RunFor(3s);
  }
  const proto::SnapshotList list = RestoreAndListSnapshots();
  EXPECT_THAT(list.snapshots(), testing::IsEmpty());
  EXPECT_EQ(OpenTarget().status().code(), StatusCode::kConflict);
  // A repeated import takes a new guard.
  claim_.set_guard_identity(2);
  claim_.set_writer_epoch(list.writer_epoch());
  EXPECT_TRUE(Call(kCreateSnapshot, MakeGuardCreation()).ok());
}

TEST_F(ImportTargetTest, GuardsThatHaveTimedOutUnlockNothing) {
  DropMarkerResponses();
  for (const uint64_t identity : {1, 2}) {
    claim_.set_guard_identity(identity);
    ASSERT_EQ(Call(kCreateSnapshot, MakeGuardCreation()).status().code(), StatusCode::kCancelled);
    simulation_.RunFor(15s);
  }
  EXPECT_TRUE(RestoreAndListSnapshots().is_awaiting_import());
  EXPECT_EQ(OpenTarget().status().code(), StatusCode::kConflict);
}

// K1321. The parameter is whether the backup has the guard.
class FinishedImportTest : public ImportTargetTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, FinishedImportTest, testing::Bool());

TEST_P(FinishedImportTest, FirstOpenAfterRestoreSucceeds) {
  proto::DeleteSnapshotRequest deletion;
  deletion.set_volume_id(volume_id_);
  *deletion.mutable_import_claim() = claim_;
  deletion.set_snapshot_id(Call(kCreateSnapshot, MakeGuardCreation())->snapshot_id());
  if (GetParam()) backup_ = BackUp();
  ASSERT_TRUE(Call(kCreateSnapshot, MakeCreation("mon", /*identity=*/7, claim_)).ok());
  ASSERT_TRUE(Call(kDeleteSnapshot, deletion).ok());
  simulation_.RunFor(2s);
  LoseEtcd();
  ASSERT_TRUE(Restore(backup_).ok());
  Status status;
  ASSERT_TRUE(WaitUntil([&] {
    status = OpenTarget().status();
    return status.ok() || status.code() == StatusCode::kConflict;
  }));
  EXPECT_TRUE(status.ok()) << status.message();
}

TEST_F(ImportTargetTest, FinishedImportWhoseSnapshotWasDeletedIsUnlocked) {
  const uint64_t guard_id = Call(kCreateSnapshot, MakeGuardCreation())->snapshot_id();
  const uint64_t imported_id =
      Call(kCreateSnapshot, MakeCreation("mon", /*identity=*/7, claim_))->snapshot_id();
  proto::DeleteSnapshotRequest deletion;
  deletion.set_volume_id(volume_id_);
  *deletion.mutable_import_claim() = claim_;
  for (const uint64_t id : {guard_id, imported_id}) {
    deletion.set_snapshot_id(id);
    ASSERT_TRUE(Call(kDeleteSnapshot, deletion).ok());
  }
  simulation_.RunFor(2s);
  EXPECT_THAT(RestoreAndListSnapshots().snapshots(), testing::IsEmpty());
  EXPECT_TRUE(OpenTarget().ok());
}

}  // namespace
}  // namespace cleat
