#include <gtest/gtest.h>

#include "controller/snapshots/import_guard.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

class ImportClaimTest : public testing::Test {
 protected:
  ImportClaimTest() { volume_.set_writer_epoch(5); }

  // Its identity is its ID.
  void AddSnapshot(std::string_view name, uint64_t id) {
    proto::Snapshot& snapshot = *volume_.add_snapshots();
    snapshot.set_name(std::string(name));
    snapshot.set_snapshot_id(id);
    snapshot.set_identity(id);
  }

  static proto::ImportClaim MakeClaim(uint64_t guard_identity, uint64_t writer_epoch) {
    proto::ImportClaim claim;
    claim.set_guard_identity(guard_identity);
    claim.set_writer_epoch(writer_epoch);
    return claim;
  }

  Result<std::vector<uint64_t>> SelectDeleted(uint64_t id, const proto::ImportClaim& claim) {
    proto::DeleteSnapshotRequest request;
    request.set_snapshot_id(id);
    *request.mutable_import_claim() = claim;
    return SelectDeletedSnapshots(volume_, request);
  }

  proto::VolumeRecord volume_;
};

TEST_F(ImportClaimTest, OnlyTheLatestImporterPasses) {
  EXPECT_EQ(CheckImportClaim(volume_, MakeClaim(2, 5)).code(), StatusCode::kFenced);
  AddSnapshot(kImportSnapshotName, 2);
  EXPECT_TRUE(CheckImportClaim(volume_, MakeClaim(2, 5)).ok());
  EXPECT_EQ(CheckImportClaim(volume_, MakeClaim(2, 4)).code(), StatusCode::kFenced);
  EXPECT_EQ(CheckImportClaim(volume_, MakeClaim(3, 5)).code(), StatusCode::kFenced);
  EXPECT_EQ(CheckImportClaim(volume_, {}).code(), StatusCode::kConflict);
}

TEST_F(ImportClaimTest, GuardIsDeletedWithItsTemporarySnapshot) {
  AddSnapshot(kImportSnapshotName, 2);
  AddSnapshot("monday", 3);
  AddSnapshot(kRevertedSnapshotName, 4);
  EXPECT_EQ(SelectDeleted(2, {}).status().code(), StatusCode::kConflict);
  EXPECT_EQ(SelectDeleted(2, MakeClaim(2, 4)).status().code(), StatusCode::kFenced);
  EXPECT_EQ(*SelectDeleted(2, MakeClaim(2, 5)), (std::vector<uint64_t>{2, 4}));
  EXPECT_EQ(*SelectDeleted(4, MakeClaim(2, 5)), std::vector<uint64_t>{4});
  EXPECT_TRUE(SelectDeleted(1, MakeClaim(1, 4))->empty());  // A repetition.
}

TEST_F(ImportClaimTest, TemporarySnapshotOnItsOwnIsAGuard) {
  AddSnapshot(kRevertedSnapshotName, 4);
  EXPECT_EQ(CheckImportClaim(volume_, {}).code(), StatusCode::kConflict);
  EXPECT_EQ(*SelectDeleted(4, MakeClaim(4, 5)), std::vector<uint64_t>{4});
}

TEST_F(ImportClaimTest, CreatedVolumeIsLockedBeforeItsGuard) {
  volume_.set_is_import_target(true);
  EXPECT_FALSE(CheckImportClaim(volume_, {}).ok());  // A restore raises the epoch too.
  volume_.set_snapshot_id(1);
  EXPECT_TRUE(CheckImportClaim(volume_, {}).ok());
  volume_.clear_writer_epoch();
  EXPECT_EQ(CheckImportClaim(volume_, {}).code(), StatusCode::kConflict);
}

TEST_F(ImportClaimTest, ImporterOfAnEarlierReleaseIsRefused) {
  proto::CreateSnapshotRequest creation;
  creation.set_name(std::string(kImportSnapshotName));
  creation.set_importer_epoch(0);
  EXPECT_EQ(CheckImportAllowsSnapshot(volume_, creation).code(), StatusCode::kUnsupportedVersion);
  AddSnapshot(kImportSnapshotName, 2);
  proto::OpenVolumeRequest open;
  open.set_is_importer(true);
  EXPECT_EQ(CheckImportAllowsOpen(volume_, open).code(), StatusCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace cleat
