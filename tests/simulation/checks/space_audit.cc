#include "simulation/checks/space_audit.h"

#include <map>

#include "base/blocks.h"
#include "rpc/admin_methods.h"
#include "rpc/snapshot_methods.h"
#include "store/image/block_table.h"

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

// Both slots of each block of the layout (K1124), its table page, the summaries and the guard
// block.
uint64_t ComputeMaxImageBytes(const CellLayout& layout, uint64_t chunk_index) {
  uint64_t bytes = 2 * kReservedSummaryBytes + kBlockBytes;
  for (const CellSpan span : layout.GetRegions()) {
    const ByteRange range =
        layout.GetRange(span).Intersect({chunk_index * kChunkBytes, kChunkBytes});
    if (range.empty()) continue;
    bytes +=
        2 * WidenToBlocks(range).length + (range.length / kTablePageSpanBytes + 2) * kBlockBytes;
  }
  return bytes;
}

Status CheckImageFiles(Cluster& cluster, const CheckedVolume& volume) {
  CLEAT_ASSIGN_OR_RETURN(const proto::VolumeInfo info,
                         cluster.RunTask(cluster.GetAdministrator().GetVolume(volume.name)));
  std::map<std::string, std::map<std::string, uint64_t>> max_bytes_by_node;  // Then by name part.
  for (uint64_t index = 0; const proto::ChunkInfo& chunk : info.chunks()) {
    const std::string name_part = fmt::format("-chunk-{}-", ChunkId{volume.id, index});
    for (const std::string& node_name : chunk.replicas()) {
      max_bytes_by_node[node_name][name_part] = ComputeMaxImageBytes(volume.layout, index);
    }
    ++index;
  }
  for (auto& [node_name, max_bytes] : max_bytes_by_node) {
    Node* node = cluster.FindNode(node_name);
    if (node == nullptr) continue;
    SimulatedDrive& drive = node->machine.GetDrive();
    for (const std::string& name : drive.ListFileNames()) {
      if (!name.ends_with(".image")) continue;
      const auto limit = std::ranges::find_if(max_bytes, [&](const auto& entry) {
        return name.find(entry.first) != std::string::npos;
      });
      const uint64_t bytes = drive.FindFile(name)->GetAllocatedBytes();
      if (limit == max_bytes.end() || bytes > limit->second) {
        return {StatusCode::kTimeout, "{} keeps {} with {} bytes after all deletions", node_name,
                name, bytes};
      }
      max_bytes.erase(limit);  // A replica has one image.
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
    Status status = CheckImageFiles(cluster, volume);
    if (status.ok() || simulation.GetTime() >= deadline) return status;
  }
}

}  // namespace cleat
