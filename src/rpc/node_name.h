#pragma once

// Each disk of a chunkserver is a node. Disk 0 of "s1" is node "s1", and disk 1 is node "s1/1".

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/peer_identity.h"

namespace cleat {

inline constexpr uint32_t kMaxDiskCount = 64;

std::string GetNodeName(std::string_view chunkserver_name, uint32_t disk_index);
std::string_view GetChunkserverName(std::string_view node_name);
Status ValidateNodeName(std::string_view node_name);

// A chunkserver's credential is valid for the nodes of all its disks.
bool CanActAsNode(const PeerIdentity& peer, NodeId node);

}  // namespace cleat
