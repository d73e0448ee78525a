#include "controller/restore/restored_nodes.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "controller/metadata/metadata_keys.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

// The name of a chunkserver stands for all its disks.
bool IsNodeListed(const NodeNames& names, const std::string& node_name) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return name == node_name || name == GetChunkserverName(node_name);
  });
}

}  // namespace

proto::NodeRecord MakeAwaitedNode(const ClusterState& state, NodeId id, std::string name) {
  proto::NodeRecord record;
  if (const NodeState* node = state.FindNode(id)) {
    record = node->record;
    record.set_state(proto::NodeRecord::ACTIVE);
    record.clear_removal_token();
    record.clear_is_declared_lost();
  } else {
    record.set_node_id(id.value);
    record.set_name(std::move(name));
    record.set_shard_count(1);
  }
  return record;
}

Status ValidateNodeList(const NodeNames& names, const ClusterState& backup) {
  if (names.empty()) {
    return {StatusCode::kInvalidArgument,
            "a restore needs --nodes NAME,NAME,... since release 0.3.0 (see CHANGELOG.md): list "
            "every chunkserver, running or not, including those added after the backup"};
  }
  absl::btree_set<std::string_view> listed_names;
  for (const std::string& name : names) {
    CLEAT_RETURN_IF_ERROR(ValidateNodeName(name).WithContext("--nodes"));
    if (!listed_names.insert(name).second) {
      return {StatusCode::kInvalidArgument, "--nodes lists {} twice", name};
    }
  }
  absl::btree_set<std::string_view> missing_names;
  for (const NodeState* node : backup.GetNodes()) {
    const std::string& name = node->record.name();
    // A node that only a chunk's record has named has a name that is not its own.
    if (!node->IsRemoved() && !node->IsBeingRemoved() && ComputeNodeId(name) == node->id &&
        !IsNodeListed(names, name)) {
      missing_names.insert(name);
    }
  }
  if (missing_names.empty()) return {};
  return {StatusCode::kInvalidArgument,
          "--nodes lacks nodes that the backup has: {}; list them, and after the restore run "
          "`cleat node remove` for each that is lost or was removed",
          fmt::join(missing_names, ", ")};
}

void AddListedNodes(const NodeNames& names, const ClusterState& backup, MetadataSnapshot& entries) {
  for (const std::string& name : names) {
    const NodeId id = ComputeNodeId(name);
    const NodeState* node = backup.FindNode(id);
    if (node != nullptr && !node->IsRemoved() && !node->IsBeingRemoved()) continue;
    entries[MakeNodeKey(id)].value = MakeAwaitedNode(backup, id, name).SerializeAsString();
  }
  // The removal of an unlisted node has finished since the backup, or the node is lost. A disk of a
  // listed chunkserver is still being removed, but may have returned.
  for (const NodeState* node : backup.GetNodes()) {
    const std::string& name = node->record.name();
    if (!node->IsBeingRemoved() || std::ranges::count(names, name) > 0) continue;
    proto::NodeRecord record = node->record;
    record.set_is_declared_lost(!IsNodeListed(names, name));
    entries[MakeNodeKey(node->id)].value = record.SerializeAsString();
  }
}

}  // namespace cleat
