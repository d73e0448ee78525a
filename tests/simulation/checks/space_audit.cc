#include "simulation/checks/space_audit.h"

#include "rpc/admin_methods.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

// Covers the pause of a merge (Y6).
constexpr Duration kFreeingTimeout = 120s;

Status DeleteSnapshotsAndOtherVolumes(Cluster& cluster, const CheckedVolume& volume) {
  Administrator& administrator = cluster.GetAdministrator();
  CLEAT_ASSIGN_OR_RETURN(const auto list, cluster.RunTask(administrator.Call(kListVolumes, {})));
  for (const auto& other : list.volumes()) {
    if (other.name() == volume.name) continue;
    proto::DeleteVolumeRequest request;
    request.set_name(other.name());
    request.set_force(true);
    const Status status = cluster.RunTask(administrator.Call(kDeleteVolume, request)).status();
    if (status.code() != StatusCode::kNotFound) CLEAT_RETURN_IF_ERROR(status);
  }
  proto::ListSnapshotsRequest list_request;
  list_request.set_volume_name(volume.name);
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList snapshots,
                         cluster.RunTask(administrator.Call(kListSnapshots, list_request)));
  for (const proto::Snapshot& snapshot : snapshots.snapshots()) {
    proto::DeleteSnapshotRequest request;
    request.set_volume_id(volume.id.value);
    request.set_snapshot_id(snapshot.snapshot_id());
    CLEAT_RETURN_IF_ERROR(cluster.RunTask(administrator.Call(kDeleteSnapshot, request)));
  }
  return {};
}

Status CheckImageCounts(Cluster& cluster, const CheckedVolume& volume) {
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info,
                         cluster.RunTask(cluster.GetAdministrator().GetVolume(volume.name)));
  for (uint64_t index = 0; const proto::ChunkInfo& chunk : info.chunks()) {
    const std::string name_part = fmt::format("-chunk-{}-", ChunkId{volume.id, index++});
    for (const std::string& node_name : chunk.replicas()) {
      const Node* node = cluster.FindNode(node_name);
      if (node == nullptr) continue;
      const auto image_count = std::ranges::count_if(
          node->machine.GetDrive().ListFileNames(),
          [&](const std::string& name) { return name.find(name_part) != std::string::npos; });
      if (image_count <= 1) continue;
      return {StatusCode::kTimeout, "{} keeps {} images named *{}* after all deletions", node_name,
              image_count, name_part};
    }
  }
  return {};
}

}  // namespace

Status AuditFreedSpace(Cluster& cluster, const CheckedVolume& volume) {
  CLEAT_RETURN_IF_ERROR(DeleteSnapshotsAndOtherVolumes(cluster, volume));
  Simulation& simulation = cluster.GetSimulation();
  for (const Duration deadline = simulation.GetTime() + kFreeingTimeout;;
       simulation.RunFor(500ms)) {
    Status status = CheckImageCounts(cluster, volume);
    if (status.ok() || simulation.GetTime() >= deadline) return status;
  }
}

}  // namespace cleat
