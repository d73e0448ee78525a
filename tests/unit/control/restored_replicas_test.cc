#include "controller/restore/restored_replicas.h"

#include <gtest/gtest.h>

namespace cleat {
namespace {

// Whether members with `added_versions` explain a cloned replica that no record has named, after
// restores with the versions 1000 and 2000.
bool IsUnassignedCloneExplained(uint64_t volume_id,
                                const std::array<uint64_t, kReplicaCount>& added_versions) {
  ClusterState state;
  state.restore_versions = {1000, 2000};
  ChunkRecord record{.chunk = {{volume_id}, 0}};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    record.replicas[index] = {.id = {index + 1}, .added_version = added_versions[index]};
  }
  return IsReplicaExplained(state, record, {kReplicaCount + 1}, {.epoch = kCloneEpoch});
}

// K1202, K1262
TEST(RestoredReplicasTest, MemberFromBeforeTheNextRestoreExplainsAnUnassignedClone) {
  EXPECT_TRUE(IsUnassignedCloneExplained(500, {ReplicaRecord::kClonedVersion, 2001, 2002}));
  EXPECT_TRUE(IsUnassignedCloneExplained(500, {2001, 30, 2002}));
  EXPECT_TRUE(IsUnassignedCloneExplained(1000, {2001, 2002, 1030}));
}

// The replica may have the only copy of the clone's base.
TEST(RestoredReplicasTest, ForcedRecoveryAfterARestoreExplainsNoUnassignedClone) {
  EXPECT_FALSE(IsUnassignedCloneExplained(500, {2001, 2001, 2001}));
  EXPECT_FALSE(IsUnassignedCloneExplained(500, {1001, 1001, 1001}));
  EXPECT_FALSE(
      IsUnassignedCloneExplained(500, {ReplicaRecord::kRecoverySourceVersion, 2001, 2001}));
}

}  // namespace
}  // namespace cleat
