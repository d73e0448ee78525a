#pragma once

#include <map>
#include <vector>

#include "simulation/harness/recorded_client.h"

namespace cleat {

// Creates, reads and deletes the snapshots of a volume, from a machine that has no faults. It
// checks that each is a crash state, never changes, lists all its changes, and stays until it is
// deleted.
class SnapshotWorkload {
 public:
  struct KnownSnapshot {
    HistoryChecker::Tick request_tick = 0;
    HistoryChecker::Tick completion_tick = 0;
    uint64_t size_bytes = 0;
    std::string name;
    std::vector<Buffer> regions;  // Empty until the first read. Zeros beyond `size_bytes`.
  };

  SnapshotWorkload(Cluster& cluster, CheckedVolume& volume);

  // Runs random operations until the Task is destroyed. `on_creation` precedes each creation.
  Task<> RunOperations(Callback<> on_creation);

  Task<Result<SnapshotId>> CreateSnapshot(Duration timeout = kDefaultRequestTimeout);
  Task<Status> DeleteSnapshot(SnapshotId id, Duration timeout = kDefaultRequestTimeout);
  Task<Status> CheckSnapshot(SnapshotId id, Duration timeout = kDefaultRequestTimeout);
  Task<Status> CheckAllSnapshots(Duration timeout = kDefaultRequestTimeout);
  Task<Result<std::unique_ptr<Volume>>> OpenSnapshot(SnapshotId id);
  const KnownSnapshot& GetSnapshot(SnapshotId id) const { return snapshots_.at(id); }
  // Returns a random one that has been read, if there is any.
  std::optional<SnapshotId> FindCheckedSnapshot();

 private:
  Task<Status> ReadAndCheck(SnapshotId id);
  Task<Result<std::vector<Buffer>>> ReadRegions(Volume& handle, uint64_t size_bytes);
  // Applies the listed changes to the regions of `base_id`, which may be zero, and compares.
  Task<Status> CheckChanges(Volume& handle, SnapshotId base_id);

  Cluster& cluster_;
  CheckedVolume& volume_;
  Random& random_;
  SimulatedProcess& process_;
  Client& client_;
  std::map<SnapshotId, KnownSnapshot> snapshots_;
};

}  // namespace cleat
