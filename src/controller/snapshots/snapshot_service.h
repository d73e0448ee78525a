#pragma once

#include <map>

#include "controller/snapshots/snapshot_marker.h"
#include "rpc/admin.pb.h"

namespace cleat {

// The leader's handlers of the methods in rpc/snapshot_methods.h. Not thread-safe.
class SnapshotService {
 public:
  SnapshotService(LeaderContext& context, RestoreVerifier& verifier)
      : context_(context), verifier_(verifier) {}

  // Call periodically. Continues the changes of an earlier leader, a resize or a forced recovery.
  void ResumeMarkers();

  Task<Result<proto::Snapshot>> CreateSnapshot(proto::CreateSnapshotRequest request,
                                               PeerIdentity peer);
  Task<Result<proto::SnapshotList>> ListSnapshots(proto::ListSnapshotsRequest request,
                                                  PeerIdentity peer);
  Task<Result<Empty>> DeleteSnapshot(proto::DeleteSnapshotRequest request, PeerIdentity peer);
  // Without `force`, first finds the snapshots that restored metadata lacks.
  Task<Result<Empty>> DeleteVolume(proto::DeleteVolumeRequest request);

 private:
  // The creations that have waited for a volume's last pending snapshot.
  struct Waiters {
    uint64_t pending_identity = 0;
    std::map<uint64_t, Instant> start_times;  // By identity.
  };

  // A creation fails together with the snapshot that it has waited for, if it would otherwise begin
  // too late for its command to learn the result.
  bool HasCreationTimedOut(const VolumeState& volume, uint64_t identity);
  // Fails with kUnavailable if the volume is restored, and its chunks do not answer in time.
  Task<Status> WaitForRestoredSnapshots(std::string volume_name);
  SnapshotMarker& GetMarker(VolumeId id);
  // X1. Returns the ID of the requested snapshot, which may be pending.
  Task<Result<SnapshotId>> StoreSnapshot(VolumeId volume_id,
                                         const proto::CreateSnapshotRequest& request);

  LeaderContext& context_;
  RestoreVerifier& verifier_;
  std::map<VolumeId, SnapshotMarker> markers_;
  std::map<VolumeId, Waiters> waiters_;
  std::multimap<VolumeId, proto::Snapshot> starting_snapshots_;  // Those in StoreSnapshot.
};

}  // namespace cleat
