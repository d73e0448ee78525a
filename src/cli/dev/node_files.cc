#include "cli/dev/node_files.h"

#include <absl/strings/str_join.h>

#include "base/files.h"
#include "base/parse.h"
#include "cli/credentials/credential_directory.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

// All paths in the files are relative, so DIR may have any name and may be moved.
constexpr std::string_view kCredentialDirectoryName = "credentials";
constexpr std::string_view kFileHeader = "# Written by each `cleat dev up`.\n";

std::string FormatNetworkKeys(const DevSettings& settings, const fs::path& bundle) {
  return fmt::format(
      "{}injection.network_latency = {}\n",
      settings.plaintext ? "plaintext = true\n" : FormatTlsKeys("tls", bundle, kClusterFiles),
      QuoteTomlString(FormatDuration(settings.network_latency)));
}

std::string FormatEtcdConfig(const DevCluster& cluster, const DevNode& node) {
  const auto format_url = [&](uint32_t port) {
    return (cluster.settings.plaintext ? "http://" : "https://") + FormatLoopbackAddress(port);
  };
  std::vector<std::string> members;
  for (const DevNode& member : cluster.nodes) {
    if (member.role != NodeRole::kEtcd) continue;
    members.push_back(fmt::format("{}={}", member.name, format_url(member.peer_port)));
  }
  std::string text = fmt::format(R"(name: {0}
data-dir: data
listen-client-urls: {1}
advertise-client-urls: {1}
listen-peer-urls: {2}
initial-advertise-peer-urls: {2}
initial-cluster: {3}
enable-grpc-gateway: true
pre-vote: true
heartbeat-interval: 50
election-timeout: 500
snapshot-count: 1000
logger: zap
)",
                                 node.name, format_url(node.port), format_url(node.peer_port),
                                 absl::StrJoin(members, ","));
  if (cluster.settings.plaintext) return text;
  for (const char* listener : {"client", "peer"}) {
    text += fmt::format(R"({0}-transport-security:
  cert-file: {1}
  key-file: {1}
  trusted-ca-file: {2}
  client-cert-auth: true
)",
                        listener, kEtcdFiles.credential, kEtcdFiles.authority);
  }
  // etcd's configuration file has no other keys for --client-crl-file and --peer-crl-file.
  return text +
         fmt::format(
             "ClientTLSInfo: {{CRLFile: ../{0}/{1}}}\nPeerTLSInfo: {{CRLFile: ../{0}/{1}}}\n",
             kCredentialDirectoryName, kEtcdRevocationListName);
}

std::string FormatDataDirectoryKey(const DevCluster& cluster, const DevNode& node) {
  std::vector<std::string> names(cluster.GetDiskCount(node));
  for (uint32_t index = 0; index < names.size(); ++index) {
    names[index] = cluster.GetDataDirectory(node, index).filename();
  }
  if (names.size() == 1) return fmt::format("data_directory = {}\n", QuoteTomlString(names[0]));
  return fmt::format("data_directories = {}\n", FormatStringArray(names));
}

std::string FormatDaemonConfig(const DevCluster& cluster, const DevNode& node) {
  DevSettings settings = cluster.settings;
  std::string text =
      fmt::format("version = 1\nname = {}\nlisten = {}\nmetrics.listen = {}\n",
                  QuoteTomlString(node.name), QuoteTomlString(FormatLoopbackAddress(node.port)),
                  QuoteTomlString(FormatLoopbackAddress(node.metrics_port)));
  if (node.role == NodeRole::kController) {
    text += fmt::format(
        "etcd.addresses = {}\n{}{}", FormatStringArray(cluster.ListAddresses(NodeRole::kEtcd)),
        settings.plaintext ? "etcd.plaintext = true\n" : FormatTlsKeys("etcd.tls", "", kEtcdFiles),
        FormatSettings(ListSettings(settings.controller)));
  } else {
    text += fmt::format(
        "rack = {}\n{}allow_volatile_storage = true\n{}{}", QuoteTomlString(node.rack),
        FormatDataDirectoryKey(cluster, node),
        FormatClusterKeys(cluster.ListAddresses(NodeRole::kController), /*cluster_id=*/0),
        FormatSettings(ListSettings(settings.chunkserver)));
  }
  return text + FormatNetworkKeys(settings, "");
}

Status IssueMissingBundle(const DevCluster& cluster, const DevNode& node) {
  const CredentialDirectory credentials(cluster.directory / kCredentialDirectoryName);
  const fs::path bundle = cluster.GetNodeDirectory(node);
  const bool is_etcd = node.role == NodeRole::kEtcd;
  // The authority's certificate is written last.
  if (FileExists(bundle / (is_etcd ? kEtcdFiles : kClusterFiles).authority)) return {};
  const Role role = node.role == NodeRole::kController ? Role::kController : Role::kChunkserver;
  return GetStatus(
      is_etcd ? credentials.IssueEtcdBundle({"127.0.0.1"}, kDefaultCredentialLifetime, bundle)
              : credentials.IssueBundle({{.role = role, .name = node.name}}, bundle));
}

}  // namespace

Status WriteClientFiles(const DevCluster& cluster, uint64_t cluster_id) {
  const std::vector<std::string> controllers = cluster.ListAddresses(NodeRole::kController);
  const CredentialDirectory credentials(cluster.directory / kCredentialDirectoryName);
  const fs::path bundle = credentials.GetAdministratorBundle();
  if (!cluster.settings.plaintext) {
    CLEAT_RETURN_IF_ERROR(credentials.CreateMissingAuthorities());
    if (!FileExists(bundle / kClusterFiles.authority)) {
      CLEAT_RETURN_IF_ERROR(credentials.IssueBundle(
          {{.role = Role::kAdministrator, .name = "administrator"}}, bundle));
    }
    CLEAT_RETURN_IF_ERROR(WriteBundleConfig(bundle, controllers, cluster_id));
  }
  return WriteWholeFile(
      cluster.GetClientConfigPath(),
      fmt::format(
          "{}version = 1\nallow_unguarded_mounts = true\n{}{}", kFileHeader,
          FormatClusterKeys(controllers, cluster_id),
          FormatNetworkKeys(cluster.settings, bundle.lexically_relative(cluster.directory))));
}

Status WriteNodeFiles(const DevCluster& cluster, const DevNode& node) {
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(cluster.GetNodeDirectory(node)));
  for (uint32_t index = 0; index < cluster.GetDiskCount(node); ++index) {
    CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(cluster.GetDataDirectory(node, index)));
  }
  if (!cluster.settings.plaintext) CLEAT_RETURN_IF_ERROR(IssueMissingBundle(cluster, node));
  const auto format_config = node.role == NodeRole::kEtcd ? FormatEtcdConfig : FormatDaemonConfig;
  return WriteWholeFile(cluster.GetConfigPath(node),
                        std::string(kFileHeader) + format_config(cluster, node));
}

std::vector<fs::path> ListClusterPaths(const DevCluster& cluster) {
  std::vector<fs::path> paths = {cluster.GetClientConfigPath(),
                                 cluster.directory / kCredentialDirectoryName};
  for (const DevNode& node : cluster.nodes) paths.push_back(cluster.GetNodeDirectory(node));
  paths.push_back(cluster.directory / kStateFileName);
  return paths;
}

}  // namespace cleat
