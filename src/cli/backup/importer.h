#pragma once

#include "cli/backup/backup_session.h"
#include "cli/backup/transfer_progress.h"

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
};

}  // namespace cleat::backup
