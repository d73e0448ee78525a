#include "controller/provisional_disks.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "controller/chunk_rules.h"
#include "controller/disk_history.h"
#include "controller/placement.h"

namespace cleat {
namespace {

// Each is a prefix of the path.
bool LacksMount(const proto::DirectoryLocation& expected, const proto::DirectoryLocation& actual) {
  return actual.path() == expected.path() &&
         (actual.mount_point().size() < expected.mount_point().size() ||
          actual.device_root().size() < expected.device_root().size());
}

bool IsFormerDiskGone(const ClusterState& state, const NodeState& node,
                      const proto::DirectoryLocation& actual) {
  const proto::DirectoryLocation& expected = node.record.location();
  const bool is_other_disk = actual.path() != expected.path() ||
                             actual.file_system_id() != expected.file_system_id() ||
                             actual.mount_point() != expected.mount_point();
  // Emptying a provisional directory says nothing about the disk that it has replaced.
  const bool was_emptied =
      actual.inode() == expected.inode() &&
      (!HasProvisionalDisk(node) || node.record.disk_state() == proto::DISK_REPLACING);
  if (is_other_disk || was_emptied || !node.IsActive()) return true;
  // The directory was deleted or moved. Several at once suggest that they will be put back.
  return actual.was_created() && std::ranges::all_of(state.GetNodes(), [&](const NodeState* other) {
           return other == &node || !other->IsActive() ||
                  ((other->is_up || other->registered_at >= other->liveness_changed_at) &&
                   !HasProvisionalDisk(*other));
         });
}

bool HasReplacedFormerDisks(const NodeState& node) {
  return std::ranges::all_of(node.chunks, [&](const auto& entry) {
    const ChunkRecord& record = entry.second->record;
    return !record.is_unverified &&
           record.FindAssignedIndex(node.id, node.GetDisk()).value_or(kNoIndex) < kReplicaCount;
  });
}

bool HasRebuiltReplica(const NodeState& node) {
  return std::ranges::any_of(node.chunks, [&](const auto& entry) {
    const auto members = std::span(entry.second->record.replicas).first(kReplicaCount);
    const uint64_t oldest_version =
        std::ranges::min(members, {}, &ReplicaRecord::added_version).added_version;
    return std::ranges::any_of(members, [&](const ReplicaRecord& member) {
      return member.node == node.id && member.added_version > oldest_version;
    });
  });
}

}  // namespace

proto::DiskState ClassifyDisk(const ClusterState& state, const NodeState& node,
                              const proto::RegisterRequest& request) {
  if (node.IsRemoved() || node.record.disk_id() == 0) return proto::DISK_ESTABLISHED;
  const DiskId id{request.identity().disk_id()};
  const proto::DiskState current_state = node.record.disk_state();
  if (id == node.GetDisk() && current_state != proto::DISK_LACKS_MOUNT) return current_state;
  if (LacksMount(node.record.location(), request.location())) return proto::DISK_LACKS_MOUNT;
  const proto::DiskRecord* former_disk = FindFormerDisk(node, id);
  // A directory that has registered before is the node's own, even if a restored record lacks it.
  if (id != node.GetDisk() && former_disk == nullptr &&
      (request.identity().registered_boot_count() != 0 ||
       (request.erased_disk_id() != 0 && current_state == proto::DISK_ESTABLISHED))) {
    return proto::DISK_ESTABLISHED;
  }
  if (former_disk != nullptr && former_disk->state() != proto::DISK_LACKS_MOUNT) {
    return former_disk->state();
  }
  if (IsFormerDiskGone(state, node, request.location())) {
    return node.chunks.empty() ? proto::DISK_ESTABLISHED : proto::DISK_REPLACING;
  }
  return node.chunks.empty() ? proto::DISK_UNCONFIRMED : proto::DISK_REBUILDING;
}

bool IsDiskReplacementComplete(const NodeState& node) {
  const proto::DiskState state = node.record.disk_state();
  return (state == proto::DISK_REPLACING || state == proto::DISK_REBUILDING) &&
         HasReplacedFormerDisks(node) &&
         (state == proto::DISK_REPLACING || HasRebuiltReplica(node));
}

bool HasProvisionalDisk(const NodeState& node) {
  return node.record.disk_state() != proto::DISK_ESTABLISHED && !IsDiskReplacementComplete(node);
}

Status CheckProvisionalDisks(const ClusterState& state, const NodeState* new_provisional_node) {
  absl::btree_set<uint32_t> established_racks;
  std::vector<std::string_view> provisional_names;
  for (const NodeState* node : state.GetNodes()) {
    if (node == new_provisional_node || (HasProvisionalDisk(*node) && !node->IsRemoved())) {
      provisional_names.push_back(node->record.name());
    } else if (new_provisional_node == nullptr ? AcceptsReplicas(*node) : !node->IsRemoved()) {
      established_racks.insert(node->rack_index);
    }
  }
  if (provisional_names.size() < kQuorumSize || established_racks.size() >= kQuorumSize) return {};
  return {
      StatusCode::kConflict,
      "nodes {} have started on empty directories instead of their disks, and a new chunk would "
      "be lost when those are mounted; mount them, or for a disk that is gone, run `cleat node "
      "remove` and start its node again",
      fmt::join(provisional_names, ", ")};
}

bool CanReplaceMember(const ChunkState& chunk, uint8_t replaced_index, const NodeState& target) {
  const auto may_disappear = [&](const NodeState& node) {
    const proto::DiskState state = node.record.disk_state();
    return state == proto::DISK_LACKS_MOUNT ||
           (state == proto::DISK_UNCONFIRMED && !GetRepairUrgency(chunk, replaced_index));
  };
  return !may_disappear(target) ||
         !(may_disappear(*chunk.nodes[(replaced_index + 1) % kReplicaCount]) ||
           may_disappear(*chunk.nodes[(replaced_index + 2) % kReplicaCount]));
}

}  // namespace cleat
