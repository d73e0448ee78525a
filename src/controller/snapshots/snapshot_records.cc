#include "controller/snapshots/snapshot_records.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/product_limits.h"
#include "rpc/chunk_record.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

// Far below the lead of a restore version, so that the next term exceeds every ID (X1).
constexpr SnapshotId kInitialGuardIdMultiple = 1024;

// For an ID that the record does not list.
bool IsLost(const proto::VolumeRecord& volume, SnapshotId id) {
  return IdSet(volume.lost_snapshot_ids()).Contains(id);
}

bool IsImportGuard(const proto::Snapshot& snapshot) {
  return IsImportSnapshotName(snapshot.name());
}

// X11. A snapshot without a description was never acknowledged, and has the present size (X7).
SnapshotDescription FindDescription(const proto::VolumeRecord& volume,
                                    const SnapshotTable& reported, SnapshotId id) {
  const auto entry = reported.GetDescriptions().find(id);
  return entry == reported.GetDescriptions().end() ? SnapshotDescription{volume.size_bytes()}
                                                   : entry->second;
}

void AddRecoveredSnapshot(proto::VolumeRecord& volume, SnapshotId id,
                          SnapshotDescription description, uint64_t identity) {
  std::string name = MakeRecoveredSnapshotName(id);
  if (description.is_import_guard != 0) {
    name = FindSnapshot(volume, kImportSnapshotName) == nullptr ? kImportSnapshotName
                                                                : kRevertedSnapshotName;
  }
  while (FindSnapshot(volume, name) != nullptr) name += '_';
  spdlog::warn("the metadata lacked snapshot {} of volume {}; it is now named {}", id,
               volume.name(), name);
  proto::Snapshot& snapshot = *volume.add_snapshots();
  snapshot.set_snapshot_id(id);
  snapshot.set_name(std::move(name));
  snapshot.set_identity(std::max<uint64_t>(identity, 1));
  snapshot.set_size_bytes(description.size_bytes);
}

}  // namespace

std::string MakeRecoveredSnapshotName(SnapshotId id) { return fmt::format("recovered-{}", id); }

bool IsInitialGuardId(const proto::VolumeRecord& volume, SnapshotId id) {
  return volume.is_import_target() && id % kInitialGuardIdMultiple == 0;
}

SnapshotId SelectSnapshotId(const proto::VolumeRecord& volume, SnapshotId min_id,
                            bool is_initial_guard) {
  CLEAT_CHECK(volume.is_import_target() || !is_initial_guard);
  SnapshotId id = std::max({volume.snapshot_id() + 1, min_id, kMinSnapshotId});
  while (IsInitialGuardId(volume, id) != is_initial_guard) ++id;
  return id;
}

SnapshotId GetPendingSnapshotId(const proto::VolumeRecord& volume) {
  const auto last = volume.snapshots().rbegin();
  return !volume.snapshots().empty() && IsPending(*last) ? last->snapshot_id() : 0;
}

const proto::Snapshot* FindSnapshot(const proto::VolumeRecord& volume, std::string_view name) {
  const auto snapshot = std::ranges::find(volume.snapshots(), name, &proto::Snapshot::name);
  return snapshot == volume.snapshots().end() ? nullptr : &*snapshot;
}

Result<proto::Snapshot> FindCompleteSnapshot(const proto::VolumeRecord& volume,
                                             std::string_view name) {
  CLEAT_RETURN_IF_ERROR(ValidateName("snapshot", name));
  const proto::Snapshot* snapshot = FindSnapshot(volume, name);
  if (snapshot != nullptr && !IsPending(*snapshot)) return *snapshot;
  return Status(StatusCode::kNotFound, "snapshot {}@{} does not exist", volume.name(), name);
}

bool IsSnapshotDeleted(const proto::VolumeRecord& volume, SnapshotId id) {
  if (id > volume.snapshot_id()) return IsLost(volume, id);
  return !std::ranges::binary_search(volume.snapshots(), id, {}, &proto::Snapshot::snapshot_id);
}

SnapshotTable BuildSnapshotTable(const proto::VolumeRecord& volume) {
  SnapshotTable table;
  SnapshotId first_id = 1;
  const auto delete_below = [&](SnapshotId id) {
    const auto deleted = first_id < id ? SnapshotIdRange{first_id, id - 1} : SnapshotIdRange();
    table.Apply(MakeSnapshotMarker({}, volume.snapshot_id(), deleted));
    first_id = id + 1;
  };
  for (const proto::Snapshot& snapshot : volume.snapshots()) delete_below(snapshot.snapshot_id());
  delete_below(volume.snapshot_id() + 1);
  for (const proto::Snapshot& snapshot : volume.snapshots()) {
    if (IsPending(snapshot)) continue;
    table.Apply(MakeDescriptionMarker({}, volume.snapshot_id(), snapshot.snapshot_id(),
                                      {snapshot.size_bytes(), IsImportGuard(snapshot)}));
  }
  return table;
}

bool RemoveSnapshots(proto::VolumeRecord& volume, SnapshotIdRange ids) {
  auto& snapshots = *volume.mutable_snapshots();
  const auto first =
      std::ranges::lower_bound(snapshots, ids.first, {}, &proto::Snapshot::snapshot_id);
  const auto end = std::ranges::upper_bound(snapshots, ids.last, {}, &proto::Snapshot::snapshot_id);
  if (first >= end) return false;
  snapshots.erase(first, end);
  volume.set_needs_snapshot_markers(true);
  return true;
}

bool RemoveSnapshotsAfter(proto::VolumeRecord& volume, SnapshotId max_intact_id) {
  const bool is_recorded =
      volume.has_max_intact_snapshot_id() && volume.max_intact_snapshot_id() <= max_intact_id;
  if (!is_recorded) volume.set_max_intact_snapshot_id(max_intact_id);
  volume.set_needs_snapshot_markers(true);  // A source may lack a deletion too.
  auto& snapshots = *volume.mutable_snapshots();
  const auto lost = std::ranges::remove_if(snapshots, [&](const proto::Snapshot& snapshot) {
    return snapshot.snapshot_id() > max_intact_id && !IsImportGuard(snapshot);
  });
  snapshots.erase(lost.begin(), lost.end());
  return !lost.empty() || !is_recorded;
}

bool AddLostSnapshots(proto::VolumeRecord& volume, const IdSet& ids) {
  const IdSet old_ids(volume.lost_snapshot_ids());
  IdSet lost_ids = old_ids;
  lost_ids.AddSet(ids);
  if (lost_ids == old_ids) return false;
  *volume.mutable_lost_snapshot_ids() = lost_ids.Encode();
  auto& snapshots = *volume.mutable_snapshots();
  const auto lost = std::ranges::remove_if(snapshots, [&](const proto::Snapshot& snapshot) {
    return lost_ids.Contains(snapshot.snapshot_id()) && !IsImportGuard(snapshot);
  });
  if (!lost.empty()) volume.set_needs_snapshot_markers(true);
  snapshots.erase(lost.begin(), lost.end());
  return true;
}

void ApplyReportedSnapshots(proto::VolumeRecord& volume, const SnapshotTable& reported,
                            const SnapshotIdentities& known_identities, uint64_t first_identity) {
  const SnapshotTable marked = BuildSnapshotTable(volume);
  for (const RecordHeader& marker : marked.ListMissingMarkers({}, reported)) {
    RemoveSnapshots(volume, marker.GetDeletedSnapshots());
  }
  if (const SnapshotId id = GetPendingSnapshotId(volume); id != 0) {
    proto::Snapshot& pending = *volume.mutable_snapshots()->rbegin();
    pending.set_size_bytes(pending.imported_size_bytes() != 0
                               ? pending.imported_size_bytes()
                               : FindDescription(volume, reported, id).size_bytes);
    pending.clear_imported_size_bytes();
  }
  IdSet intact_ids;
  for (const SnapshotIdRange& ids : reported.ListLiveIds()) {
    // The first marker deletes the IDs below it, so no chunk has kept a marker.
    if (ids.first < kMinSnapshotId) continue;
    intact_ids.AddRange(std::max(ids.first, volume.snapshot_id() + 1), ids.last + 1);
  }
  intact_ids.RemoveSet(IdSet(volume.lost_snapshot_ids()));
  for (const proto::IdRange& ids : intact_ids.Encode()) {
    for (SnapshotId id = ids.begin();
         id < ids.end() && volume.snapshots_size() < kMaxSnapshotsPerVolume; ++id) {
      // It may be the temporary snapshot of a half-imported volume, or an unfinished guard.
      if (!reported.GetDescriptions().contains(id) &&
          (FindImportGuard(volume.snapshots()) || IsInitialGuardId(volume, id))) {
        continue;
      }
      // Without a description, it may get another size than it had.
      const bool is_known =
          known_identities.contains(id) && reported.GetDescriptions().contains(id);
      AddRecoveredSnapshot(volume, id, FindDescription(volume, reported, id),
                           is_known ? known_identities.at(id) : first_identity++);
    }
  }
  for (const auto& [id, description] : reported.GetDescriptions()) {
    if (id > volume.snapshot_id() && IsLost(volume, id) && description.is_import_guard != 0) {
      AddRecoveredSnapshot(volume, id, description, first_identity++);
    }
  }
  std::ranges::sort(*volume.mutable_snapshots(), {}, &proto::Snapshot::snapshot_id);
  volume.set_snapshot_id(reported.GetLatestId());
  volume.clear_max_intact_snapshot_id();
  volume.set_needs_snapshot_markers(BuildSnapshotTable(volume) != marked);
}

}  // namespace cleat
