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

}  // namespace

Status CheckImportAllowsOpen(const proto::VolumeRecord& volume, bool is_importer) {
  const bool is_importing = FindSnapshot(volume, kImportSnapshotName) != nullptr;
  if (is_importing == is_importer) return {};
  if (is_importer) return MakeImportEndedError(volume);
  return {
      StatusCode::kConflict,
      "an import into volume {} has not finished; wait for it, or repeat `cleat snapshot import`",
      volume.name()};
}

Status CheckImportAllowsSnapshot(const proto::VolumeRecord& volume,
                                 const proto::CreateSnapshotRequest& request) {
  const bool is_importer = request.importer_epoch() != 0;
  CLEAT_RETURN_IF_ERROR(CheckImportAllowsOpen(volume, is_importer));
  if (is_importer) {
    return request.importer_epoch() == volume.writer_epoch() ? Status()
                                                             : MakeImportEndedError(volume);
  }
  if (!request.name().starts_with(kImportSnapshotName)) return {};
  if (!request.has_importer_epoch()) {
    return {StatusCode::kInvalidArgument, "snapshot names that start with {} are reserved",
            kImportSnapshotName};
  }
  const proto::OpenWriter* writer = FindLastWriter(volume);
  if (writer == nullptr) return {};
  return {StatusCode::kConflict,
          "volume {} is in use by {}. Close it; if that process has died, open and close the "
          "volume as a writer",
          volume.name(), writer->description()};
}

}  // namespace cleat
