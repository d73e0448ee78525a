#pragma once

#include <absl/container/btree_map.h>

#include "controller/leader_context.h"

namespace cleat {

// Adds the volumes, chunks and bytes that came after a restored backup, as the nodes report them.
//
// A size is adopted up to the end of the last chunk of which a node has a replica. The rest waits
// until every node has reported, as a stopped one may have those chunks. Not thread-safe.
class RestoredVolumes {
 public:
  explicit RestoredVolumes(LeaderContext& context) : context_(context) {}

  // A node has a replica of `chunk`, which the metadata lacks.
  void RequireChunk(ChunkId chunk);
  // Adopts what is possible of ClusterState::reported_sizes.
  void AdoptReportedSizes();
  // X9. Takes the snapshots of each confirmed announcement as lost, once no node can still report
  // the end of its recovery. Drops the announcements whose end is known.
  void AdoptConfirmedAnnouncements();
  // Whether that is still to be done for `volume`.
  bool HasConfirmedAnnouncement(const VolumeState& volume) const;
  // X9. Stores ClusterState::reported_lost_snapshot_ids in the volumes' records.
  void AdoptLostSnapshots();
  // Whether that is still to be done for `volume`.
  bool HasUnstoredSnapshotLoss(const VolumeState& volume) const;
  // Returns whether the writer epoch of the volume's missing chunks is known. If not, asks for it.
  bool PrepareNewChunks(const VolumeState& volume);
  bool IsBusy() const { return recovery_.IsRunning(); }

 private:
  // Returns `record` with the size that the reports support, and at least `chunk_count` chunks.
  proto::VolumeRecord CorrectSize(proto::VolumeRecord record, uint64_t chunk_count) const;
  void ScheduleRecovery(VolumeId id, uint64_t chunk_count);
  Task<> RecoverVolumes();
  Task<> RecoverVolume(VolumeId id);
  Task<> StoreWriterEpoch(VolumeId id, uint64_t size_bytes);

  LeaderContext& context_;
  absl::btree_map<VolumeId, uint64_t> required_chunk_counts_;
  Task<> recovery_;
  absl::btree_map<VolumeId, Task<>> epoch_queries_;
};

}  // namespace cleat
