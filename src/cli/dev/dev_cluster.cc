#include "cli/dev/dev_cluster.h"

#include <algorithm>
#include <array>

#include "base/files.h"

namespace cleat {
namespace {

constexpr std::array kRoles = {NodeRole::kEtcd, NodeRole::kController, NodeRole::kChunkserver};

DevNode ReadNode(const ConfigTable& table) {
  DevNode node;
  table.ReadRequired("name", node.name);
  table.Read("rack", node.rack);
  table.ReadRequired("port", node.port);
  table.Read("peer_port", node.peer_port);
  table.Read("metrics_port", node.metrics_port);
  const auto role =
      std::ranges::find(kRoles, node.name.substr(0, node.name.find('-')), GetNodeRoleName);
  if (role == kRoles.end() || node.name.find('/') != std::string::npos) {
    table.Reject("name", "expected etcd-N, controller-N or chunkserver-N");
  } else {
    node.role = *role;
  }
  return node;
}

}  // namespace

std::string_view GetNodeRoleName(NodeRole role) {
  if (role == NodeRole::kEtcd) return "etcd";
  return role == NodeRole::kController ? "controller" : "chunkserver";
}

std::vector<Setting> ListSettings(DevSettings& settings) {
  std::vector<Setting> list = {
      {"chunkservers", &settings.chunkserver_count, "Number of chunkservers"},
      {"disks", &settings.disk_count, "Number of disks of each chunkserver"},
      {"racks", &settings.rack_count, "Number of racks"},
      {"controllers", &settings.controller_count, "Number of controllers"},
      {"plaintext", &settings.plaintext, "Turn off authentication and encryption"},
      {"injection.network_latency", &settings.network_latency,
       "Delay each message by this much, one way"}};
  std::ranges::copy(ListSettings(settings.controller), std::back_inserter(list));
  std::ranges::copy(ListSettings(settings.chunkserver), std::back_inserter(list));
  return list;
}

Result<DevCluster> DevCluster::Load(const std::filesystem::path& directory) {
  if (!FileExists(directory / kStateFileName)) {
    return Status(StatusCode::kNotFound, "{} holds no cluster: it has no {}", directory.string(),
                  kStateFileName);
  }
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(directory / kStateFileName));
  DevCluster cluster;
  std::error_code error;
  cluster.directory = std::filesystem::canonical(directory, error);
  if (error) return Status::FromErrno(error.value(), directory.string());
  ReadSettings(file, ListSettings(cluster.settings));
  ReadObsoleteShardCount(file);
  for (const ConfigTable& table : file.GetTables("nodes")) cluster.nodes.push_back(ReadNode(table));
  if (cluster.nodes.empty()) file.Reject("nodes", "at least one is required");
  if (cluster.settings.rack_count == 0) file.Reject("racks", "expected at least 1");
  CLEAT_RETURN_IF_ERROR(file.Finish());
  return cluster;
}

Status DevCluster::Save() const {
  DevSettings values = settings;
  std::string text =
      "# Written by `cleat dev up`.\nversion = 1\n" + FormatSettings(ListSettings(values));
  for (const DevNode& node : nodes) {
    text +=
        fmt::format("\n[[nodes]]\nname = {}\nport = {}\n", QuoteTomlString(node.name), node.port);
    text += node.role == NodeRole::kEtcd ? fmt::format("peer_port = {}\n", node.peer_port)
                                         : fmt::format("metrics_port = {}\n", node.metrics_port);
    if (!node.rack.empty()) text += fmt::format("rack = {}\n", QuoteTomlString(node.rack));
  }
  return WriteWholeFile(directory / kStateFileName, text);
}

DevNode& DevCluster::AddNode(NodeRole role, const std::string& rack) {
  const auto index = std::ranges::count(nodes, role, &DevNode::role);
  DevNode node{fmt::format("{}-{}", GetNodeRoleName(role), index + 1), role, rack};
  if (role == NodeRole::kChunkserver && rack.empty()) {
    node.rack = fmt::format("rack-{}", index % settings.rack_count + 1);
  }
  return nodes.emplace_back(std::move(node));
}

std::vector<std::string> DevCluster::ListAddresses(NodeRole role) const {
  std::vector<std::string> addresses;
  for (const DevNode& node : nodes) {
    if (node.role == role) addresses.push_back(FormatLoopbackAddress(node.port));
  }
  return addresses;
}

std::string FormatLoopbackAddress(uint32_t port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace cleat
