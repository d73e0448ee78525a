#pragma once

// Pure functions on the snapshots in a volume's record.

#include "controller/metadata/cluster_state.h"
#include "replication/snapshot_table.h"
#include "rpc/metadata.pb.h"

namespace cleat {

inline constexpr SnapshotId kMinSnapshotId = 2;

inline bool IsPending(const proto::Snapshot& snapshot) { return snapshot.size_bytes() == 0; }
// The name of a snapshot that restored metadata lacks.
std::string MakeRecoveredSnapshotName(SnapshotId id);
// Whether `id` is zero, or is reserved for the guards that an import's new volume gets while it
// awaits that import. A restore thus recognizes such a guard from any of its markers (X12).
bool IsInitialGuardId(const proto::VolumeRecord& volume, SnapshotId id);
// X1. Returns the lowest unused ID from `min_id` on for which IsInitialGuardId is
// `is_initial_guard`.
SnapshotId SelectSnapshotId(const proto::VolumeRecord& volume, SnapshotId min_id,
                            bool is_initial_guard);
// Returns zero if no snapshot is pending.
SnapshotId GetPendingSnapshotId(const proto::VolumeRecord& volume);
// Returns null if there is none. The result may be pending.
const proto::Snapshot* FindSnapshot(const proto::VolumeRecord& volume, std::string_view name);
// Fails with kNotFound unless the snapshot is complete.
Result<proto::Snapshot> FindCompleteSnapshot(const proto::VolumeRecord& volume,
                                             std::string_view name);
bool IsSnapshotDeleted(const proto::VolumeRecord& volume, SnapshotId id);
// Returns what every chunk must have logged.
SnapshotTable BuildSnapshotTable(const proto::VolumeRecord& volume);

// Each returns whether it changed `volume`.
bool RemoveSnapshots(proto::VolumeRecord& volume, SnapshotIdRange ids);
// X9. For a forced recovery, whose sources may lack the writes of snapshots after `max_intact_id`.
// Keeps the guard of an import (X12).
bool RemoveSnapshotsAfter(proto::VolumeRecord& volume, SnapshotId max_intact_id);
// X9. Adds `ids` to those that are never listed again, and removes their snapshots but a guard.
bool AddLostSnapshots(proto::VolumeRecord& volume, const IdSet& ids);

// X7. Every chunk has logged BuildSnapshotTable(volume), and `reported` is the union of their
// tables. Completes the pending snapshot. Restored metadata also gains the snapshots that were
// created after its backup, and loses the deleted ones. Those that `known_identities` lacks get
// identities from `first_identity` on.
void ApplyReportedSnapshots(proto::VolumeRecord& volume, const SnapshotTable& reported,
                            const SnapshotIdentities& known_identities, uint64_t first_identity);

}  // namespace cleat
