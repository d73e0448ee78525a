#pragma once

#include "cli/backup/backup_session.h"
#include "cli/backup/transfer_progress.h"
#include "rpc/admin_methods.h"

namespace cleat::backup {

// Applies a stream to a volume, fully or not at all.
//
// It first takes a guard (controller/snapshots/import_guard.h), or takes over that of an unfinished
// import. After a failure, this import or the next one reverts the volume to the guard's contents.
// Nothing writes under a guard that precedes a snapshot: that import has only to delete it.
class Importer {
 public:
  // `stream` has returned `header`.
  Importer(BackupSession& session, StreamReader& stream, const StreamHeader& header,
           TransferProgress& progress)
      : session_(session), stream_(stream), header_(header), progress_(progress) {}

  Status Run();

 private:
  // Each returns false if the volume must be examined again.
  Result<bool> TryImport();
  Result<bool> CreateVolume();
  Result<bool> ImportUnderNewGuard(const proto::SnapshotList& list);
  Result<bool> TakeOverImport(const proto::SnapshotList& list);
  // Returns `refusal`, and first cancels a dead import, since no stream may be able to finish it.
  Status RefuseTakeover(const Status& refusal);

  Result<proto::SnapshotList> FetchSnapshots();
  Status CheckTarget(const proto::SnapshotList& list);
  Status CheckUnchangedSinceBase(const proto::SnapshotList& list, const proto::Snapshot& current);
  bool IsStreamSnapshot(const proto::Snapshot* snapshot) const;
  // Fences earlier importers, and this one's own writes in progress.
  Status ReopenVolume();
  Status ApplyStream();
  Status WriteExtents();
  Status GrowVolume(uint64_t size_bytes);
  // Deletes the guard after a success, and cancels the import after a failure.
  Status FinishImport(const Status& status);
  // Returns whether the stream's snapshot exists after all.
  Result<bool> CancelImport();
  Status RevertToGuard(const proto::SnapshotList& list);
  Status DeleteOwnVolume();
  Result<proto::Snapshot> TakeSnapshot(const SnapshotLabel& label);
  Status DeleteSnapshot(const proto::Snapshot& snapshot);
  Status DeleteGuard();

  BackupSession& session_;
  StreamReader& stream_;
  const StreamHeader& header_;
  TransferProgress& progress_;
  bool has_created_volume_ = false;
  bool keeps_guard_ = false;      // The volume has never had complete contents.
  bool has_opened_ = false;       // Under `guard_`.
  uint64_t base_size_bytes_ = 0;  // From CheckTarget. Zero for a full stream.
  proto::Snapshot guard_;
  proto::ImportClaim claim_;
  LoopPointer<Volume> volume_;
};

}  // namespace cleat::backup
