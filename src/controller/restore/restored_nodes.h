#pragma once

// The operator's list of nodes for a restore. Neither a backup nor the running nodes can show that
// no other node has later writes, so no chunk serves until each listed node has reported or is
// removed.

#include "controller/metadata/cluster_state.h"
#include "controller/metadata/metadata_cache.h"

namespace cleat {

using NodeNames = google::protobuf::RepeatedPtrField<std::string>;

// Returns the record of a node that joined or rejoined after the backup, and has not registered
// since. `name` is used only if `state` lacks the node.
proto::NodeRecord MakeAwaitedNode(const ClusterState& state, NodeId id, std::string name);

// Fails if `names` is empty, has an invalid or repeated name, or lacks a node of `backup`.
Status ValidateNodeList(const NodeNames& names, const ClusterState& backup);

// Puts each of `names` in service in `entries`, from which `backup` was loaded. Declares lost each
// other node that is being removed.
void AddListedNodes(const NodeNames& names, const ClusterState& backup, MetadataSnapshot& entries);

}  // namespace cleat
