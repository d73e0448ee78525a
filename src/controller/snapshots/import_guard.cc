#include "controller/snapshots/import_guard.h"

#include "controller/snapshots/snapshot_records.h"
#include "controller/volumes/open_writers.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

Status MakeImportEndedError(const proto::VolumeRecord& volume) {
  return {StatusCode::kFenced, "another command has ended this import into volume {}",
          volume.name()};
}

Status MakeEarlierImporterError() {
  return {StatusCode::kUnsupportedVersion,
          "the controllers refuse an import of release 0.3.0; upgrade `cleat`"};
}

Status CheckCanCreateGuard(const proto::VolumeRecord& volume,
                           const proto::CreateSnapshotRequest& request) {
  if (request.import_claim().writer_epoch() != volume.writer_epoch()) {
    return {StatusCode::kAlreadyExists, "another writer has opened volume {}", volume.name()};
  }
  if (const proto::Snapshot* guard = FindImportGuard(volume.snapshots())) {
    if (guard->identity() == request.identity()) return {};
    return {StatusCode::kAlreadyExists, "another import into volume {} has begun", volume.name()};
  }
  const proto::OpenWriter* writer = FindLastWriter(volume);
  if (writer == nullptr) return {};
  return {StatusCode::kConflict,
          "volume {} is in use by {}. Close it; if that process has died, open and close the "
          "volume as a writer",
          volume.name(), writer->description()};
}

}  // namespace

bool IsAwaitingImport(const proto::VolumeRecord& volume) {
  // A restore and a forced recovery raise the writer epoch, and a guard that times out takes an ID.
  return volume.is_import_target() &&
         (volume.writer_epoch() == 0 || (IsInitialGuardId(volume, volume.snapshot_id()) &&
                                         FindImportGuard(volume.snapshots()) == nullptr));
}

Status CheckImportClaim(const proto::VolumeRecord& volume, const proto::ImportClaim& claim) {
  const proto::Snapshot* guard = FindImportGuard(volume.snapshots());
  if (claim.guard_identity() != 0) {
    const bool is_owner = guard != nullptr && guard->identity() == claim.guard_identity() &&
                          volume.writer_epoch() == claim.writer_epoch();
    return is_owner ? Status() : MakeImportEndedError(volume);
  }
  if (guard == nullptr && !IsAwaitingImport(volume)) return {};
  if (volume.has_backup_writer_epoch() && volume.needs_snapshot_markers()) {
    return {
        StatusCode::kUnavailable,
        "the chunks of restored volume {} have not all reported whether its import has finished",
        volume.name()};
  }
  return {
      StatusCode::kConflict,
      "an import into volume {} has not finished; wait for it, or repeat `cleat snapshot import`",
      volume.name()};
}

Status CheckImportAllowsOpen(const proto::VolumeRecord& volume,
                             const proto::OpenVolumeRequest& request) {
  if (request.is_importer() && request.guard_identity() == 0) return MakeEarlierImporterError();
  proto::ImportClaim claim;
  claim.set_guard_identity(request.guard_identity());
  claim.set_writer_epoch(volume.writer_epoch());
  return CheckImportClaim(volume, claim);
}

Status CheckImportAllowsSnapshot(const proto::VolumeRecord& volume,
                                 const proto::CreateSnapshotRequest& request) {
  if (request.has_importer_epoch()) return MakeEarlierImporterError();
  const proto::ImportClaim& claim = request.import_claim();
  if (request.name() == kImportSnapshotName && claim.guard_identity() == request.identity()) {
    return CheckCanCreateGuard(volume, request);
  }
  CLEAT_RETURN_IF_ERROR(CheckImportClaim(volume, claim));
  if (claim.guard_identity() == 0 && IsImportSnapshotName(request.name())) {
    return {StatusCode::kInvalidArgument, "snapshot names that start with {} are reserved",
            kImportSnapshotName};
  }
  if (request.imported_size_bytes() > (claim.guard_identity() == 0 ? 0 : volume.size_bytes())) {
    return {StatusCode::kInvalidArgument, "imported_size_bytes {} is invalid for volume {}",
            request.imported_size_bytes(), volume.name()};
  }
  return {};
}

Result<std::vector<uint64_t>> SelectDeletedSnapshots(const proto::VolumeRecord& volume,
                                                     const proto::DeleteSnapshotRequest& request) {
  const auto& snapshots = volume.snapshots();
  const auto snapshot =
      std::ranges::find(snapshots, request.snapshot_id(), &proto::Snapshot::snapshot_id);
  std::vector<uint64_t> ids;
  if (snapshot == snapshots.end()) return ids;
  if (!IsImportSnapshotName(snapshot->name())) return std::vector{request.snapshot_id()};
  if (request.import_claim().guard_identity() == 0) {
    return Status(StatusCode::kConflict,
                  "snapshot {}@{} guards a partly imported volume; repeat `cleat snapshot import`, "
                  "or delete the volume",
                  volume.name(), snapshot->name());
  }
  CLEAT_RETURN_IF_ERROR(CheckImportClaim(volume, request.import_claim()));
  if (&*snapshot != FindImportGuard(snapshots)) return std::vector{request.snapshot_id()};
  for (const proto::Snapshot& other : snapshots) {
    if (IsImportSnapshotName(other.name())) ids.push_back(other.snapshot_id());
  }
  return ids;
}

}  // namespace cleat
