#pragma once

// The description of a local cluster, which DIR/cluster.toml stores. Each node has the directory
// DIR/NAME, with its configuration, credentials, log, process record and data.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/daemon/daemon_config.h"

namespace cleat {

inline constexpr std::string_view kStateFileName = "cluster.toml";

enum class NodeRole : uint8_t { kEtcd, kController, kChunkserver };

std::string_view GetNodeRoleName(NodeRole role);

struct DevNode {
  std::string name;
  NodeRole role = NodeRole::kChunkserver;
  std::string rack;           // Chunkservers only.
  uint32_t port = 0;          // Zero until it is assigned. See GetDiskCount.
  uint32_t peer_port = 0;     // Etcd only.
  uint32_t metrics_port = 0;  // Except etcd.
};

// What the flags of `cleat dev up` set.
struct DevSettings {
  uint32_t chunkserver_count = 3;
  uint32_t disk_count = 1;  // Of each chunkserver.
  uint32_t rack_count = 3;
  uint32_t controller_count = 3;
  bool plaintext = false;  // ReadTlsChoice states its gain and its risk; journal/tls-cost.md.
  Duration network_latency{};
  ControllerConfig controller;  // Only the values in ListSettings are used.
  ChunkserverConfig chunkserver;
};

std::vector<Setting> ListSettings(DevSettings& settings);

struct DevCluster {
  std::filesystem::path directory;  // Absolute.
  DevSettings settings;
  std::vector<DevNode> nodes;

  // Fails with kNotFound if `directory` holds no cluster.
  static Result<DevCluster> Load(const std::filesystem::path& directory);
  Status Save() const;

  // Appends a node named after its role. An empty `rack` selects a chunkserver's in rotation.
  DevNode& AddNode(NodeRole role, const std::string& rack = "");
  std::vector<std::string> ListAddresses(NodeRole role) const;

  std::filesystem::path GetNodeDirectory(const DevNode& node) const {
    return directory / node.name;
  }
  std::filesystem::path GetDataDirectory(const DevNode& node, uint32_t disk_index = 0) const {
    return GetNodeDirectory(node) / (disk_index == 0 ? "data" : fmt::format("data-{}", disk_index));
  }
  // Also the number of its consecutive ports.
  uint32_t GetDiskCount(const DevNode& node) const {
    return node.role == NodeRole::kChunkserver ? settings.disk_count : 1;
  }
  std::filesystem::path GetLogPath(const DevNode& node) const {
    return GetNodeDirectory(node) / "log";
  }
  std::filesystem::path GetConfigPath(const DevNode& node) const {
    return GetNodeDirectory(node) / (node.role == NodeRole::kEtcd ? "config.yaml" : "config.toml");
  }
  std::filesystem::path GetClientConfigPath() const { return directory / "client.toml"; }
};

std::string FormatLoopbackAddress(uint32_t port);

}  // namespace cleat
