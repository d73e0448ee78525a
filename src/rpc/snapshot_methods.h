#pragma once

#include "base/units.h"
#include "rpc/snapshot.pb.h"
#include "rpc/wire.h"

namespace cleat {

// X7. A snapshot that is not complete by then is deleted, and its creation fails with kCancelled.
inline constexpr Duration kSnapshotTimeout = 20s;

// Exists during an import. See controller/snapshots/import_guard.h.
inline constexpr std::string_view kImportSnapshotName = "unfinished-import";
// Has what a failed import wrote, while that is reverted.
inline constexpr std::string_view kRevertedSnapshotName = "unfinished-import.reverted";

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

}  // namespace cleat
