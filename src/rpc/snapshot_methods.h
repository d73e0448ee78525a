#pragma once

#include <algorithm>

#include "base/units.h"
#include "rpc/admin.pb.h"
#include "rpc/snapshot.pb.h"
#include "rpc/wire.h"

namespace cleat {

// X7. A snapshot that is not complete by then is deleted, and its creation fails with kCancelled.
inline constexpr Duration kSnapshotTimeout = 20s;

// Exists during an import. See controller/snapshots/import_guard.h.
inline constexpr std::string_view kImportSnapshotName = "unfinished-import";
// Has what a failed import wrote, while that is reverted.
inline constexpr std::string_view kRevertedSnapshotName = "unfinished-import.reverted";

inline bool IsImportSnapshotName(std::string_view name) {
  return name.starts_with(kImportSnapshotName);
}

// Returns null if there is none. Release 0.3.0 could leave kRevertedSnapshotName on its own.
inline const proto::Snapshot* FindImportGuard(
    const google::protobuf::RepeatedPtrField<proto::Snapshot>& snapshots) {
  auto guard = std::ranges::find(snapshots, kImportSnapshotName, &proto::Snapshot::name);
  if (guard == snapshots.end()) {
    guard = std::ranges::find_if(snapshots, IsImportSnapshotName, &proto::Snapshot::name);
  }
  return guard == snapshots.end() ? nullptr : &*guard;
}

// Answers once the snapshot is complete.
inline constexpr Method<proto::CreateSnapshotRequest, proto::Snapshot> kCreateSnapshot{140,
                                                                                       kWriters};
inline constexpr Method<proto::ListSnapshotsRequest, proto::SnapshotList> kListSnapshots{141,
                                                                                         kReaders};
// Also succeeds if the snapshot does not exist. The chunks free its space in the background.
inline constexpr Method<proto::DeleteSnapshotRequest, Empty> kDeleteSnapshot{142, kWriters};

// X2. From the leader to a node, which answers at once. See Sequencer::MarkSnapshots.
inline constexpr Method<proto::MarkSnapshotsRequest, proto::MarkSnapshotsResponse> kMarkSnapshots{
    143, kControllers};

// X13. Answers once the clone is complete. One that makes no progress for kSnapshotTimeout is
// deleted, and its creation fails with kCancelled.
inline constexpr Method<proto::CloneVolumeRequest, proto::VolumeSummary> kCloneVolume{
    144, kAdministrators};
// From the leader to a node, which answers within kCloneReplicasWait. It never replaces a replica.
inline constexpr Method<proto::CloneReplicasRequest, proto::CloneReplicasResponse> kCloneReplicas{
    145, kControllers};
inline constexpr Duration kCloneReplicasWait = 1s;

}  // namespace cleat
