#include "controller/nodes/disk_history.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {
namespace {

// This many are kept although no chunk names them: a pending transaction may, or a record that
// verification adopts after a restore.
constexpr int kRecentDiskCount = 8;

proto::DiskRecord DescribeCurrentDisk(const NodeState& node) {
  proto::DiskRecord disk;
  disk.set_disk_id(node.record.disk_id());
  disk.set_boot_count(node.record.boot_count());
  disk.set_boot_token(node.record.boot_token());
  disk.set_log_file_id(node.record.log_file_id());
  disk.mutable_positions()->Assign(node.positions.begin(), node.positions.end());
  return disk;
}

bool PassesRollbackChecks(const proto::DiskRecord& disk, const proto::RegisterRequest& request,
                          std::span<const uint64_t> peer_positions) {
  const proto::DiskIdentity& identity = request.identity();
  if (identity.boot_count() <= disk.boot_count()) return false;
  // `disk` was restored from an earlier backup.
  if (identity.registered_boot_count() > disk.boot_count()) return true;
  if (identity.registered_boot_count() < disk.boot_count() &&
      identity.boot_token() != disk.boot_token()) {
    return false;
  }
  if (request.is_damaged()) return true;  // Its positions are unknown.
  const auto has_reached = [&](const auto& positions) {
    return std::ranges::equal(request.positions(), positions, std::greater_equal());
  };
  return (has_reached(disk.positions()) &&
          (peer_positions.empty() || has_reached(peer_positions))) ||
         CLEAT_MUTATION("ignore_log_position");
}

// A restored record may lack the disk. One that has voted since is in the record, even if it was
// erased, so this one has not. The first recovery after a restore merges the logs of all members,
// so a rollback is harmless.
bool IsDiskFromBeforeRestore(const ClusterState& state, const proto::RegisterRequest& request) {
  return request.identity().registered_boot_count() != 0 &&
         request.known_version() < state.cluster.record.restore_version() &&
         state.HasUnverifiedChunks();
}

bool HasReplicaOnDisk(const ChunkState& chunk, uint64_t disk_id) {
  return std::ranges::count(chunk.record.replicas, DiskId{disk_id}, &ReplicaRecord::disk) > 0;
}

bool IsDiskNamedByChunk(const NodeState& node, uint64_t disk_id) {
  return std::ranges::any_of(
      node.chunks, [&](const auto& entry) { return HasReplicaOnDisk(*entry.second, disk_id); });
}

// Returns the entry of `node` in the summary of the registering directory, or an empty one.
proto::NodeBoot FindSavedBoot(const ClusterState& state, const NodeState& node,
                              const proto::RegisterRequest& request) {
  proto::ClusterSummary summary;
  if (!summary.ParseFromString(request.cluster_summary()) ||
      summary.cluster_id() != state.cluster.record.cluster_id()) {
    return {};
  }
  const auto boot = std::ranges::find(summary.boots(), node.id.value, &proto::NodeBoot::node_id);
  return boot == summary.boots().end() ? proto::NodeBoot() : *boot;
}

bool IsFileIdOfFormerDisk(const NodeState& node, uint64_t file_id) {
  return std::ranges::count(node.record.former_disks(), file_id, &proto::DiskRecord::log_file_id) >
         0;
}

// Whether the log of the registering directory is that of the current disk, or a complete copy.
bool HasLogOfCurrentDisk(const ClusterState& state, const NodeState& node,
                         const proto::RegisterRequest& request) {
  // A log that does not open has neither a position nor replicas, so only its file ID counts.
  const uint64_t position = request.positions(0);
  if (position != 0 && position < node.positions.front()) return false;
  const absl::btree_set<uint64_t> replica_ids(request.replica_ids().begin(),
                                              request.replica_ids().end());
  bool is_member = false;
  for (const auto& [id, chunk] : node.chunks) {
    const auto index = chunk->record.FindAssignedIndex(node.id, node.GetDisk());
    if (!index) continue;
    if (replica_ids.contains(chunk->record.replicas[*index].id.value)) return true;
    is_member |= *index < kReplicaCount;
  }
  const uint64_t file_id = request.log_file_id();
  if (file_id == 0 || file_id != node.record.log_file_id()) return false;
  // A disk that was rolled back in place shares the file ID with its original, whose summary is
  // older than the present disk ID.
  return !is_member || !IsFileIdOfFormerDisk(node, file_id) ||
         FindSavedBoot(state, node, request).disk_id() == node.record.disk_id();
}

// Whether the directory's summary shows that the node has changed its disk since a restored backup.
bool HasSummaryOfLaterDisk(const ClusterState& state, const NodeState& node,
                           const proto::RegisterRequest& request) {
  const proto::NodeBoot boot = FindSavedBoot(state, node, request);
  return !state.IsReconciled(node) && boot.disk_id() != node.record.disk_id() &&
         boot.boot_count() > node.record.boot_count();
}

// Whether another process's summary shows that the node has last registered with the directory's
// log file, which a restored record does not have.
bool HasLogOfReportedBoot(const ClusterState& state, const NodeState& node,
                          const proto::RegisterRequest& request) {
  const auto boot = state.reported_boots.find(node.id);
  const uint64_t file_id = request.log_file_id();
  return !state.IsReconciled(node) && boot != state.reported_boots.end() &&
         boot->second.boot_count() > node.record.boot_count() && file_id != 0 &&
         file_id == boot->second.log_file_id() && file_id != node.record.log_file_id() &&
         !IsFileIdOfFormerDisk(node, file_id);
}

}  // namespace

bool IsOwnDirectory(const ClusterState& state, const NodeState& node,
                    const proto::RegisterRequest& request,
                    std::span<const uint64_t> peer_positions) {
  const proto::DiskIdentity& identity = request.identity();
  if (identity.disk_id() == node.record.disk_id() || IsDiskNamedByChunk(node, identity.disk_id())) {
    // A restored record lacks the token of a first registration whose response was lost.
    const bool has_never_served =
        identity.registered_boot_count() == 0 && !state.IsReconciled(node);
    return has_never_served || IsDiskCurrent(state, node, request, peer_positions);
  }
  // A node without positions has no known disk.
  const bool has_damaged_identity =
      request.is_damaged() && request.is_new_disk() &&
      (node.positions.empty() || HasLogOfCurrentDisk(state, node, request) ||
       HasSummaryOfLaterDisk(state, node, request) || HasLogOfReportedBoot(state, node, request));
  // The record was restored from a backup that is older than the directory's admission.
  const bool is_newer_than_record = identity.registered_boot_count() > node.record.boot_count() ||
                                    (IsDiskFromBeforeRestore(state, request) &&
                                     FindFormerDisk(node, {identity.disk_id()}) == nullptr);
  return has_damaged_identity || is_newer_than_record ||
         identity.reserved_boot_count() > node.record.boot_count() ||
         CLEAT_MUTATION("admit_any_directory");
}

std::string DescribeRefusedDirectory(const NodeState& node) {
  return fmt::format(
      "has started on an outdated, empty or foreign data directory instead of its disk; mount the "
      "disk, or run `cleat node replace-disk {}` if this directory replaces it",
      node.record.name());
}

bool IsDiskCurrent(const ClusterState& state, const NodeState& node,
                   const proto::RegisterRequest& request,
                   std::span<const uint64_t> peer_positions) {
  const proto::DiskIdentity& identity = request.identity();
  if (identity.disk_id() == node.record.disk_id()) {
    return PassesRollbackChecks(DescribeCurrentDisk(node), request, peer_positions);
  }
  if (const proto::DiskRecord* disk = FindFormerDisk(node, {identity.disk_id()})) {
    return (!disk->is_erased() && PassesRollbackChecks(*disk, request, peer_positions)) ||
           CLEAT_MUTATION("trust_former_disk");
  }
  if (IsDiskFromBeforeRestore(state, request)) return true;
  // The second case is a node record that was restored from an earlier backup.
  return identity.boot_count() > node.record.boot_count() &&
         (request.is_new_disk() || identity.registered_boot_count() > node.record.boot_count());
}

google::protobuf::RepeatedPtrField<proto::DiskRecord> ListFormerDisks(
    const NodeState& node, const proto::RegisterRequest& request) {
  google::protobuf::RepeatedPtrField<proto::DiskRecord> disks;
  const auto add_disk = [&](const proto::DiskRecord& disk) {
    const uint64_t id = disk.disk_id();
    if (id != 0 && id != request.identity().disk_id() &&
        std::ranges::count(disks, id, &proto::DiskRecord::disk_id) == 0 &&
        (disks.size() < kRecentDiskCount || IsDiskNamedByChunk(node, id))) {
      *disks.Add() = disk;
    }
  };
  proto::DiskRecord erased_disk;
  erased_disk.set_disk_id(request.erased_disk_id());
  erased_disk.set_is_erased(true);
  add_disk(erased_disk);
  // Before the list, which a controller of release 0.1.0 does not update.
  add_disk(DescribeCurrentDisk(node));
  for (const proto::DiskRecord& disk : node.record.former_disks()) add_disk(disk);
  return disks;
}

const proto::DiskRecord* FindFormerDisk(const NodeState& node, DiskId disk) {
  const auto& disks = node.record.former_disks();
  const auto entry = std::ranges::find(disks, disk.value, &proto::DiskRecord::disk_id);
  return entry == disks.end() ? nullptr : &*entry;
}

bool IsFormerDiskNeeded(const NodeState& node) {
  return std::ranges::any_of(node.record.former_disks(), [&](const proto::DiskRecord& disk) {
    return !disk.is_erased() && std::ranges::any_of(node.chunks, [&](const auto& entry) {
      return entry.second->health == ChunkHealth::kQuorumLost &&
             HasReplicaOnDisk(*entry.second, disk.disk_id());
    });
  });
}

}  // namespace cleat
