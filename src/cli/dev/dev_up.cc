#include "cli/dev/dev_up.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <thread>

#include "base/cores.h"
#include "base/files.h"
#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/dev/node_files.h"
#include "cli/dev/node_launcher.h"
#include "cli/dev/ports.h"
#include "rpc/admin_methods.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kEtcdMemberCount = 3;
constexpr uint32_t kMaxChunkserverCount = 1000;
constexpr uint32_t kMaxControllerCount = 9;

constexpr Duration kReadyTimeout = 90s;
// How long to wait for three in-sync replicas of every chunk, once every chunk serves.
constexpr Duration kHealthTimeout = 3s;

bool HasFlag(const std::vector<Setting>& flags, std::string_view key) {
  return std::ranges::find(flags, key, &Setting::key) != flags.end();
}

Status CheckCount(std::string_view flag, uint32_t count, uint32_t max_count) {
  if (count >= 1 && count <= max_count) return {};
  return {StatusCode::kInvalidArgument, "{} is {}; expected 1 to {}", flag, count, max_count};
}

// Every log is written in full at the first start, and all share one file system.
uint64_t ChooseLogBytes(uint64_t total_shard_count) {
  if (total_shard_count <= 3) return StoreOptions().log_bytes;
  if (total_shard_count <= 12) return 256 * kMiB;
  // A write can fill a quarter of a log, so this is the least that takes kMaxRequestBytes.
  return total_shard_count <= 64 ? 128 * kMiB : 16 * kMiB;
}

void ChooseDefaults(DevSettings& settings, const std::vector<Setting>& flags) {
  ChunkserverConfig& chunkserver = settings.chunkserver;
  const uint32_t core_count = CountUsableCores();
  const uint64_t shard_count = uint64_t{settings.chunkserver_count} * settings.disk_count;
  if (!HasFlag(flags, "polling")) chunkserver.io.polling = shard_count < core_count;
  if (!HasFlag(flags, "network_threads")) {
    // Clients get as many cores as one shard.
    chunkserver.io.network_thread_count = ChooseNetworkThreadCount(core_count, shard_count + 1);
  }
  if (!HasFlag(flags, "log_size"))
    chunkserver.options.store.log_bytes = ChooseLogBytes(shard_count);
}

Result<DevCluster> PlanNewCluster(const fs::path& directory, const std::vector<Setting>& flags) {
  DevCluster cluster;
  std::error_code error;
  cluster.directory = fs::canonical(directory, error);
  if (error) return Status::FromErrno(error.value(), directory.string());
  DevSettings& settings = cluster.settings;
  for (const Setting& setting : ListSettings(settings)) {
    const auto flag = std::ranges::find(flags, setting.key, &Setting::key);
    if (flag != flags.end()) setting.CopyValueFrom(*flag);
  }
  CLEAT_RETURN_IF_ERROR(
      CheckCount("--chunkservers", settings.chunkserver_count, kMaxChunkserverCount));
  CLEAT_RETURN_IF_ERROR(CheckCount("--disks", settings.disk_count, kMaxDiskCount));
  CLEAT_RETURN_IF_ERROR(CheckCount("--racks", settings.rack_count, kMaxChunkserverCount));
  CLEAT_RETURN_IF_ERROR(
      CheckCount("--controllers", settings.controller_count, kMaxControllerCount));
  ChooseDefaults(settings, flags);
  for (const auto& [role, count] : {std::pair(NodeRole::kEtcd, kEtcdMemberCount),
                                    {NodeRole::kController, settings.controller_count},
                                    {NodeRole::kChunkserver, settings.chunkserver_count}}) {
    for (uint32_t index = 0; index < count; ++index) cluster.AddNode(role);
  }
  for (const fs::path& path : ListClusterPaths(cluster)) {
    if (FileExists(path)) {
      return Status(StatusCode::kAlreadyExists, "{} exists, but {} has no cluster.toml",
                    path.string(), directory.string());
    }
  }
  return cluster;
}

Status ApplyFlags(DevCluster& cluster, const std::vector<Setting>& flags, bool is_stopped) {
  for (const Setting& setting : ListSettings(cluster.settings)) {
    const auto flag = std::ranges::find(flags, setting.key, &Setting::key);
    if (flag == flags.end() || flag->FormatValue() == setting.FormatValue()) continue;
    constexpr auto kFixedKeys = std::to_array<std::string_view>(
        {"chunkservers", "disks", "racks", "controllers", "plaintext", "log_size"});
    const bool is_fixed = std::ranges::count(kFixedKeys, setting.key) > 0;
    if (is_fixed || !is_stopped) {
      return {StatusCode::kConflict,
              "{} is {} for the cluster in {}, not {}; {}",
              setting.GetFlagName(),
              setting.FormatValue(),
              cluster.directory.string(),
              flag->FormatValue(),
              is_fixed ? "it cannot be changed" : "run 'cleat dev down' first"};
    }
    setting.CopyValueFrom(*flag);
  }
  return {};
}

// An etcd member's peer port cannot change: the other members have stored it.
void ReleaseOccupiedPorts(DevCluster& cluster) {
  const auto is_free = [&](const DevNode& node) {
    return ArePortsFree(node.port, cluster.GetDiskCount(node)) && IsPortFree(node.metrics_port);
  };
  if (std::ranges::all_of(cluster.nodes, is_free)) return;
  std::this_thread::sleep_for(1s);  // The kernel may still be closing a killed node's socket.
  for (DevNode& node : cluster.nodes) {
    if (!ArePortsFree(node.port, cluster.GetDiskCount(node))) node.port = 0;
    if (!IsPortFree(node.metrics_port)) node.metrics_port = 0;
  }
}

std::vector<DevNode> ListStoppedNodes(const DevCluster& cluster) {
  std::vector<DevNode> nodes = cluster.nodes;
  std::erase_if(nodes,
                [&](const DevNode& node) { return NodeProcess::Find(cluster, node).IsRunning(); });
  return nodes;
}

Status WaitUntilServing(const DevCluster& cluster, const NodeLauncher& launcher,
                        AdminSession& session) {
  const Duration timeout = kReadyTimeout + cluster.settings.controller.options.lease_duration;
  auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(20ms)) {
    CLEAT_RETURN_IF_ERROR(launcher.CheckProcesses());
    const Result<proto::ClusterStatus> status = session.Call(kGetClusterStatus, {}, 2s);
    if (!status.ok() && !ControllerClient::IsRetryable(status.status())) return status.status();
    const auto now = std::chrono::steady_clock::now();
    const bool is_serving = status.ok() && status->unavailable_chunk_count() == 0;
    if (is_serving) deadline = std::min(deadline, now + kHealthTimeout);
    if (is_serving && (now >= deadline ||
                       (status->healthy() && status->live_node_count() == status->node_count()))) {
      return {};
    }
    if (now < deadline) continue;
    return {StatusCode::kTimeout,
            "the nodes are running, but the cluster does not serve after {}: {}",
            FormatDuration(timeout),
            status.ok() ? absl::StrJoin(status->reasons(), "; ")
                        : std::string(status.status().message())};
  }
}

Status LaunchNodes(const DevCluster& cluster, const std::vector<DevNode>& nodes,
                   NodeLauncher& launcher) {
  const Result<ClientConfig> config = LoadClientConfig(cluster.GetClientConfigPath());
  CLEAT_RETURN_IF_ERROR(WriteClientFiles(cluster, config.ok() ? config->cluster_id : 0));
  for (const DevNode& node : nodes) {
    CLEAT_RETURN_IF_ERROR(WriteNodeFiles(cluster, node));
    CLEAT_RETURN_IF_ERROR(launcher.StartNode(node));
  }
  return launcher.WaitUntilReady(kReadyTimeout +
                                 cluster.settings.controller.options.lease_duration);
}

Result<DevCluster> PlanRestart(DevCluster cluster, const std::vector<Setting>& flags) {
  const bool is_stopped = ListStoppedNodes(cluster).size() == cluster.nodes.size();
  CLEAT_RETURN_IF_ERROR(ApplyFlags(cluster, flags, is_stopped));
  if (is_stopped) ReleaseOccupiedPorts(cluster);
  return cluster;
}

// Undoes a failed start, so that the flags which may have caused it are not kept.
Status RollBack(DevCluster& cluster, const std::vector<DevNode>& started_nodes,
                const Result<DevCluster>& stored) {
  CLEAT_RETURN_IF_ERROR(StopNodes(cluster, started_nodes));
  if (stored.ok()) {
    cluster.settings = stored->settings;
    return cluster.Save();
  }
  std::error_code ignored;  // A new cluster has no data yet.
  for (const fs::path& path : ListClusterPaths(cluster)) fs::remove_all(path, ignored);
  return {};
}

}  // namespace

Result<DevCluster> StartCluster(const fs::path& directory, const std::vector<Setting>& flags) {
  const Result<DevCluster> stored = DevCluster::Load(directory);
  if (stored.status().code() != StatusCode::kNotFound) CLEAT_RETURN_IF_ERROR(stored);
  CLEAT_ASSIGN_OR_RETURN(DevCluster cluster, stored.ok() ? PlanRestart(*stored, flags)
                                                         : PlanNewCluster(directory, flags));
  CLEAT_RETURN_IF_ERROR(AssignPortsAndSave(cluster));
  CLEAT_ASSIGN_OR_RETURN(NodeLauncher launcher, NodeLauncher::Create(cluster));
  const std::vector<DevNode> nodes = ListStoppedNodes(cluster);
  if (Status status = LaunchNodes(cluster, nodes, launcher); !status.ok()) {
    CLEAT_RETURN_IF_ERROR(RollBack(cluster, nodes, stored).WithContext(status.message()));
    return status;
  }
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(cluster.GetClientConfigPath()));
  session->AllowOtherCluster();  // The stored data may have been replaced.
  CLEAT_RETURN_IF_ERROR(WaitUntilServing(cluster, launcher, *session));
  CLEAT_RETURN_IF_ERROR(
      WriteClientFiles(cluster, session->CopyClusterSelector().GetAcceptedClusterId()));
  return cluster;
}

}  // namespace cleat
