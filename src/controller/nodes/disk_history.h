#pragma once

// The disks that a node has had, and the rollback checks for each (M3). Pure functions.

#include <span>

#include "controller/metadata/cluster_state.h"

namespace cleat {

// Returns whether the registering directory is the node's own, even if damaged. Any other,
// including a rolled-back one, may be the directory under a mount point, whose replicas disappear
// when the disk is mounted. See IsDiskCurrent for `peer_positions`.
bool IsOwnDirectory(const ClusterState& state, const NodeState& node,
                    const proto::RegisterRequest& request,
                    std::span<const uint64_t> peer_positions);

// Follows "node NAME", if its directory is not its own.
std::string DescribeRefusedDirectory(const NodeState& node);

// Returns whether the registering disk is new, or has everything that it acknowledged under its
// ID. `peer_positions` are the log positions that peers last saw for that disk, if any.
bool IsDiskCurrent(const ClusterState& state, const NodeState& node,
                   const proto::RegisterRequest& request, std::span<const uint64_t> peer_positions);

// Returns NodeRecord::former_disks as it is once `request` is stored.
google::protobuf::RepeatedPtrField<proto::DiskRecord> ListFormerDisks(
    const NodeState& node, const proto::RegisterRequest& request);

// Returns the record of a disk that the node had before its current one, or null.
const proto::DiskRecord* FindFormerDisk(const NodeState& node, DiskId disk);

// Returns whether a chunk that has lost its quorum has a member on a former disk of `node`.
bool IsFormerDiskNeeded(const NodeState& node);

}  // namespace cleat
