#pragma once

#include "client/remote_volume.h"

namespace cleat {

// The Volume that Client::OpenVolume returns for VOLUME@SNAPSHOT.
class RemoteSnapshot final : public RemoteVolume {
 public:
  RemoteSnapshot(ClusterConnections& cluster, const proto::VolumeRoutes& routes,
                 proto::ReportUseRequest identity);

  uint64_t GetSizeBytes() const override { return snapshot_.size_bytes; }
  const SnapshotInfo* GetSnapshot() const override { return &snapshot_; }
  Task<Result<Buffer>> Read(ByteRange range, Duration timeout) override;
  Task<Result<LeadingRun>> FindLeadingRun(ByteRange range) override;
  Task<Result<ChangeList>> ListChanges(SnapshotId base_id, uint64_t base_size_bytes,
                                       uint64_t offset) override;
  // The writer need not wait for a reader of a snapshot.
  Task<Status> PublishReaderState(std::string /*state*/) override { co_return Status(); }

 private:
  // Examines a prefix of `range`.
  Task<Result<ChangeList>> ListChangesIn(ByteRange range, SnapshotId base_id);
  // X9. A chunk may serve a snapshot that a forced recovery has damaged until it learns of the
  // deletion. The recovery raises its writer epoch (F4), so each rise is checked with the
  // controller.
  Task<Status> ConfirmNotDeleted(Duration timeout);

  const SnapshotInfo snapshot_;
};

}  // namespace cleat
