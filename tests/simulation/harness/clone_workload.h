#pragma once

#include <list>
#include <set>

#include "simulation/harness/snapshot_workload.h"

namespace cleat {

// Creates, changes and deletes clones of a volume's snapshots and of each other, one operation at a
// time, from a machine that has no faults. It compares every read with a model.
class CloneWorkload {
 public:
  struct Clone {
    std::string name;
    VolumeId id;
    uint64_t size_bytes = 0;
    std::vector<std::string> regions;  // Those of the volume's layout.
    std::unique_ptr<Volume> writer;    // Null until its first use.
  };

  CloneWorkload(Cluster& cluster, CheckedVolume& volume, SnapshotWorkload& snapshots);

  // Runs random operations until Stop.
  Task<> RunOperations();
  void Stop() { is_stopped_ = true; }

  // As an operator, forces the recovery of each clone that lists one. Call after Stop: every member
  // then has all writes, so a source with complete data must lose none. Adds the node of each
  // listed source to `source_names`. Never completes.
  Task<> ForceRecoveries(std::set<std::string>& source_names);

  // SnapshotWorkload has checked the snapshot.
  Task<Result<Clone*>> CloneSnapshot(SnapshotId id);
  // Through a snapshot of `source`, which is named as the result.
  Task<Result<Clone*>> CloneAgain(Clone& source);
  // Writes or discards a random range.
  Task<Status> ChangeClone(Clone& clone);
  Task<Status> CheckClone(Clone& clone);
  // Also compares the replicas. A clone may be gone if `has_restored`.
  Task<Status> CheckAllClones(bool has_restored = false);
  Task<Status> DeleteClone(Clone& clone);

 private:
  std::string DrawName();
  Task<Status> ForceRecovery(std::string name, std::set<std::string>& source_names);
  Task<Result<Clone*>> CreateClone(std::string volume_name, std::string snapshot_name,
                                   std::string name, std::vector<std::string> regions);
  ByteRange GetRegionRange(const Clone& clone, size_t index) const;

  Cluster& cluster_;
  CheckedVolume& volume_;
  SnapshotWorkload& snapshots_;
  Random& random_;
  SimulatedProcess& process_;
  Client& client_;
  std::list<Clone> clones_;
  bool is_stopped_ = false;
};

}  // namespace cleat
