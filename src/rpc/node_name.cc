#include "rpc/node_name.h"

#include "rpc/chunk_record.h"

namespace cleat {

std::string GetNodeName(std::string_view chunkserver_name, uint32_t disk_index) {
  if (disk_index == 0) return std::string(chunkserver_name);
  return fmt::format("{}/{}", chunkserver_name, disk_index);
}

std::string_view GetChunkserverName(std::string_view node_name) {
  return node_name.substr(0, node_name.find('/'));
}

Status ValidateNodeName(std::string_view node_name) {
  const std::string_view chunkserver_name = GetChunkserverName(node_name);
  CLEAT_RETURN_IF_ERROR(ValidateName("node", chunkserver_name));
  for (uint32_t index = 0; index < kMaxDiskCount; ++index) {
    if (GetNodeName(chunkserver_name, index) == node_name) return {};
  }
  return {StatusCode::kInvalidArgument,
          "invalid node name: expected a disk index from 1 to {} after \"{}/\"", kMaxDiskCount - 1,
          chunkserver_name};
}

bool CanActAsNode(const PeerIdentity& peer, NodeId node) {
  if (peer.role == Role::kUnrestricted) return true;
  for (uint32_t index = 0; index < kMaxDiskCount; ++index) {
    if (ComputeNodeId(GetNodeName(peer.name, index)) == node) return true;
  }
  return false;
}

}  // namespace cleat
