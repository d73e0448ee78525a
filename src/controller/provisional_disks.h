#pragma once

// A new disk may be the empty directory under a mount point, and disappears when the real disk is
// mounted. These rules keep such disks from forming a chunk's quorum. Pure functions.

#include "controller/cluster_state.h"

namespace cleat {

inline constexpr size_t kMaxLocationBytes = 16 * kKiB;  // Of an encoded DirectoryLocation.

// Returns NodeRecord::disk_state as it is once `request` is stored.
proto::DiskState ClassifyDisk(const ClusterState& state, const NodeState& node,
                              const proto::RegisterRequest& request);

// Returns whether the disk is established, although its stored state does not say so yet.
bool IsDiskReplacementComplete(const NodeState& node);
bool HasProvisionalDisk(const NodeState& node);

// A new chunk has at most one provisional disk. Fails if that leaves no placement now, or,
// with a `new_provisional_node`, none even after the other nodes have started.
Status CheckProvisionalDisks(const ClusterState& state, const NodeState* new_provisional_node);

// Returns whether `target` may take the place of the member at `replaced_index`. A repair needs
// proof of a missing mount to refuse that, and an optional move does not.
bool CanReplaceMember(const ChunkState& chunk, uint8_t replaced_index, const NodeState& target);

}  // namespace cleat
