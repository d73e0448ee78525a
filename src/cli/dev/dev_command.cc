#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/files.h"
#include "cli/dev/dev_up.h"
#include "cli/dev/node_files.h"
#include "cli/dev/node_launcher.h"
#include "cli/dev/ports.h"
#include "cli/file_lock.h"
#include "cli/report.h"
#include "rpc/chunk_record.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLockTimeout = 2min;
// A process that was sent SIGTERM just before `dev start` may still be handing over.
constexpr Duration kExitTimeout = 5s;
// A node cannot become ready while etcd or the controllers are down, which is no error.
constexpr Duration kStartTimeout = 3s;
constexpr Duration kAddTimeout = 60s;

struct DevOptions {
  fs::path directory;
  std::string node;
  std::string rack;
  uint32_t obsolete_shard_count = 0;
  DevSettings settings;
  std::vector<std::pair<Setting, Option>> flags;
};

struct LockedCluster {
  UniqueFd lock;
  DevCluster cluster;
};

Result<UniqueFd> LockDirectory(const fs::path& directory) {
  RaiseDescriptorLimit();  // Each node takes a pidfd.
  return LockFile(directory / "cluster.lock", kLockTimeout);
}

Result<LockedCluster> LockCluster(const fs::path& directory) {
  CLEAT_RETURN_IF_ERROR(DevCluster::Load(directory));  // Creates no lock file in other directories.
  CLEAT_ASSIGN_OR_RETURN(UniqueFd lock, LockDirectory(directory));
  CLEAT_ASSIGN_OR_RETURN(DevCluster cluster, DevCluster::Load(directory));
  return LockedCluster{std::move(lock), std::move(cluster)};
}

ReportJson DescribeNode(const DevCluster& cluster, const DevNode& node) {
  const NodeProcess process = NodeProcess::Find(cluster, node);
  return {
      {"name", node.name},
      {"role", GetNodeRoleName(node.role)},
      {"pid", process.GetPid() == 0 ? ReportJson() : ReportJson(process.GetPid())},
      {"rack", node.rack},
      {"data_directory", cluster.GetDataDirectory(node).string()},
      {"running", process.IsRunning()},
      {"address", FormatLoopbackAddress(node.port)},
      {"metrics_address", node.metrics_port == 0 ? "" : FormatLoopbackAddress(node.metrics_port)},
      {"config", cluster.GetConfigPath(node).string()},
      {"log", cluster.GetLogPath(node).string()}};
}

ReportJson DescribeCluster(const DevCluster& cluster) {
  ReportJson report = {{"config", cluster.GetClientConfigPath().string()}};
  for (const DevNode& node : cluster.nodes) report["nodes"].push_back(DescribeNode(cluster, node));
  return report;
}

std::string QuoteForShell(const std::string& text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "'\\''"}}));
}

Status RunUp(const GlobalOptions& global, const DevOptions& options) {
  if (options.obsolete_shard_count != 0) fmt::print(stderr, "{}\n", kShardCountNotice);
  std::vector<Setting> flags;
  for (const auto& [setting, option] : options.flags) {
    if (option.IsPresent()) flags.push_back(setting);
  }
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(options.directory));
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd lock, LockDirectory(options.directory));
  CLEAT_ASSIGN_OR_RETURN(const DevCluster cluster, StartCluster(options.directory, flags));
  PrintReport(global, DescribeCluster(cluster),
              {{"The cluster is serving. To use it:"},
               {"  export CLEAT_CONFIG=" + QuoteForShell(cluster.GetClientConfigPath())}});
  return {};
}

Status RunStatus(const GlobalOptions& global, const DevOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const DevCluster cluster, DevCluster::Load(options.directory));
  const ReportJson report = DescribeCluster(cluster);
  ReportRows rows = {{"NAME", "RACK", "ADDRESS", "METRICS", "PID"}};
  for (const ReportJson& node : report["nodes"]) {
    rows.push_back({node["name"], node["rack"], node["address"], node["metrics_address"],
                    node["running"] ? node["pid"].dump() : "stopped"});
  }
  PrintReport(global, report, rows);
  return {};
}

Status LaunchNode(const GlobalOptions& global, const DevCluster& cluster, const DevNode& node,
                  UniqueFd lock, Duration timeout) {
  CLEAT_ASSIGN_OR_RETURN(NodeLauncher launcher, NodeLauncher::Create(cluster));
  CLEAT_RETURN_IF_ERROR(launcher.StartNode(node));
  lock = {};  // The node may need others that are being started concurrently.
  const Status status = launcher.WaitUntilReady(timeout);
  if (status.code() != StatusCode::kTimeout) CLEAT_RETURN_IF_ERROR(status);
  PrintReport(
      global, DescribeNode(cluster, node),
      {{fmt::format("{} is {}", node.name, launcher.AreAllReady() ? "ready" : "still starting")}});
  return {};
}

Status RunStart(const GlobalOptions& global, const DevOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(LockedCluster locked, LockCluster(options.directory));
  const DevCluster& cluster = locked.cluster;
  const auto node = std::ranges::find(cluster.nodes, options.node, &DevNode::name);
  if (node == cluster.nodes.end()) {
    return {StatusCode::kNotFound, "the cluster has no node '{}'; see 'cleat dev status'",
            options.node};
  }
  if (!NodeProcess::Find(cluster, *node).WaitForExit(kExitTimeout)) {
    return {StatusCode::kAlreadyExists, "{} is already running", node->name};
  }
  return LaunchNode(global, cluster, *node, std::move(locked.lock), kStartTimeout);
}

Status RunAdd(const GlobalOptions& global, const DevOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(LockedCluster locked, LockCluster(options.directory));
  DevCluster& cluster = locked.cluster;
  const DevNode& node = cluster.AddNode(NodeRole::kChunkserver, options.rack);
  CLEAT_RETURN_IF_ERROR(ValidateName("rack", node.rack));
  CLEAT_RETURN_IF_ERROR(AssignPortsAndSave(cluster));
  CLEAT_RETURN_IF_ERROR(WriteNodeFiles(cluster, node));
  return LaunchNode(global, cluster, node, std::move(locked.lock), kAddTimeout);
}

Status RunDown(const GlobalOptions& global, const DevOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const LockedCluster locked, LockCluster(options.directory));
  CLEAT_RETURN_IF_ERROR(StopNodes(locked.cluster, locked.cluster.nodes));
  PrintReport(global, DescribeCluster(locked.cluster), {{"The cluster has stopped."}});
  return {};
}

void DefineDev(Command cleat) {
  const Command dev = cleat.AddSubcommand("dev", "Run a whole cluster on this machine");
  auto& options = dev.MakeOptions<DevOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    const Command command = dev.AddSubcommand(name, description, options, action);
    command.AddOption("--dir", options.directory, "Directory of the cluster").Require();
    return command;
  };
  const Command up = add_command("up", "Create or restart the cluster", RunUp);
  options.settings.chunkserver.options.store.log_bytes = 0;  // Its default depends on the cluster.
  for (const Setting& setting : ListSettings(options.settings)) {
    options.flags.emplace_back(setting, setting.AddFlag(up));
  }
  up.AddOption("--shards", options.obsolete_shard_count, "Obsolete, and ignored");
  add_command("status", "List the nodes and their processes", RunStatus);
  add_command("start", "Restart one stopped or killed node", RunStart)
      .AddOption("NODE", options.node, "Node name")
      .Require();
  add_command("add", "Add a chunkserver", RunAdd)
      .AddOption("--rack", options.rack, "Its rack (default: the next in rotation)");
  add_command("down", "Stop the processes and keep the data", RunDown);
}

const CommandRegistration kDevRegistration(DefineDev);

}  // namespace
}  // namespace cleat
