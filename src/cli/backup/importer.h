#pragma once

#include "cli/backup/backup_session.h"
#include "cli/backup/transfer_progress.h"
#include "rpc/admin_methods.h"

namespace cleat::backup {

// Applies a stream to a volume, fully or not at all.
//
// It first takes the snapshot kImportSnapshotName, which keeps all other clients out until it is
// deleted. After a failure, this import or the next one reverts the volume to its newest snapshot.
class Importer {
 public:
  // `stream` has returned `header`.
  Importer(BackupSession& session, StreamReader& stream, const StreamHeader& header,
           TransferProgress& progress)
      : session_(session), stream_(stream), header_(header), progress_(progress) {}

  Status Run();

 private:
  Status ImportIntoNewVolume();
  Status DeleteOwnVolume(const proto::VolumeSummary& volume);
  Status ImportIntoExistingVolume();
  Status CheckTarget(const proto::SnapshotList& list);
  Status CheckUnchangedSinceBase(const proto::SnapshotList& list);
  Status ApplyStream();
  Status WriteExtents(Volume& volume);
  Status RevertUnfinishedImport();
  // `importer` is null only for kImportSnapshotName.
  Result<proto::Snapshot> TakeSnapshot(const SnapshotLabel& label, const Volume* importer);

  BackupSession& session_;
  StreamReader& stream_;
  const StreamHeader& header_;
  TransferProgress& progress_;
  SnapshotId guard_id_ = 0;       // Of this import's kImportSnapshotName.
  WriterEpoch writer_epoch_ = 0;  // Set once the volume is known to have no data beyond the base.
};

}  // namespace cleat::backup
