#include "cli/dev/ports.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <set>
#include <tuple>

#include "base/files.h"
#include "cli/file_lock.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMinPort = 10'000;  // Well-known services are mostly below.
constexpr uint32_t kMaxPort = 65'535;
constexpr Duration kRegistryLockTimeout = 60s;
constexpr std::string_view kLastPortFileName = "last-port";

// The registry holds one symbolic link to the directory of each cluster.
Result<fs::path> OpenRegistry() {
  const char* temporary_directory = std::getenv("TMPDIR");
  fs::path path = fs::path(temporary_directory ? temporary_directory : "/tmp") /
                  fmt::format("cleat-dev-{}", geteuid());
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(path));
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
      attributes.st_uid == geteuid()) {
    return path;
  }
  return Status(StatusCode::kPermissionDenied,
                "{} is not a directory of this user; set TMPDIR to another location",
                path.string());
}

void CollectPorts(const DevCluster& cluster, std::set<uint32_t>& ports) {
  for (const DevNode& node : cluster.nodes) {
    ports.insert({node.peer_port, node.metrics_port});
    for (uint32_t index = 0; index < cluster.GetDiskCount(node); ++index) {
      ports.insert(node.port + index);
    }
  }
}

// Also removes the links of deleted clusters.
std::set<uint32_t> ListReservedPorts(const fs::path& registry) {
  std::set<uint32_t> ports;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(registry, ignored)) {
    if (!entry.is_symlink(ignored)) continue;
    const Result<DevCluster> cluster = DevCluster::Load(entry.path());
    if (cluster.ok()) CollectPorts(*cluster, ports);
    if (cluster.status().code() == StatusCode::kNotFound) fs::remove(entry.path(), ignored);
  }
  return ports;
}

// The last port that any cluster of the registry has been given. It begins at random, to avoid the
// clusters of other registries.
uint32_t ReadLastPort(const fs::path& path) {
  std::random_device random;
  uint32_t port = std::uniform_int_distribution(kMinPort, kMaxPort)(random);
  std::ifstream(path) >> port;
  return port;
}

// The ports that follow `last_port`, cyclically, are at the back. So those of a cluster that has
// left the registry, because it was moved, are given out again last. Ephemeral ports are a last
// resort, at the front: any outgoing connection can take one while its node is down.
std::vector<uint32_t> ListCandidatePorts(const std::set<uint32_t>& reserved, uint32_t last_port) {
  uint32_t first_ephemeral = 32'768;
  uint32_t last_ephemeral = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::vector<uint32_t> ports;
  for (uint32_t port = kMinPort; port <= kMaxPort; ++port) {
    if (!reserved.contains(port)) ports.push_back(port);
  }
  std::ranges::sort(ports, std::greater(), [&](uint32_t port) {
    return std::tuple(port >= first_ephemeral && port <= last_ephemeral, port <= last_port, port);
  });
  return ports;
}

Status AssignPorts(std::vector<uint32_t>& candidates, std::set<uint32_t>& reserved,
                   uint32_t& last_port, uint32_t& first_port, uint32_t port_count) {
  if (first_port != 0) return {};
  while (first_port == 0) {
    if (candidates.empty()) return {StatusCode::kUnavailable, "no port on 127.0.0.1 is free"};
    const uint32_t port = candidates.back();
    candidates.pop_back();
    const auto next_reserved = reserved.lower_bound(port);
    const uint32_t end_port = next_reserved == reserved.end() ? kMaxPort + 1 : *next_reserved;
    if (port + port_count <= end_port && ArePortsFree(port, port_count)) first_port = port;
  }
  for (uint32_t index = 0; index < port_count; ++index) reserved.insert(first_port + index);
  last_port = first_port + port_count - 1;
  return {};
}

}  // namespace

bool IsPortFree(uint32_t port) {
  const UniqueFd socket_fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(socket_fd.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return bind(socket_fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool ArePortsFree(uint32_t first_port, uint32_t port_count) {
  for (uint32_t index = 0; index < port_count; ++index) {
    if (!IsPortFree(first_port + index)) return false;
  }
  return true;
}

Status AssignPortsAndSave(DevCluster& cluster) {
  CLEAT_ASSIGN_OR_RETURN(const fs::path registry, OpenRegistry());
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd lock, LockFile(registry / "lock", kRegistryLockTimeout));
  std::set<uint32_t> reserved = ListReservedPorts(registry);
  CollectPorts(cluster, reserved);
  uint32_t last_port = ReadLastPort(registry / kLastPortFileName);
  std::vector<uint32_t> candidates = ListCandidatePorts(reserved, last_port);
  for (DevNode& node : cluster.nodes) {
    CLEAT_RETURN_IF_ERROR(
        AssignPorts(candidates, reserved, last_port, node.port, cluster.GetDiskCount(node)));
    CLEAT_RETURN_IF_ERROR(
        AssignPorts(candidates, reserved, last_port,
                    node.role == NodeRole::kEtcd ? node.peer_port : node.metrics_port, 1));
  }
  CLEAT_RETURN_IF_ERROR(WriteWholeFile(registry / kLastPortFileName, std::to_string(last_port)));
  CLEAT_RETURN_IF_ERROR(cluster.Save());
  const fs::path link = registry / fmt::format("{:016x}", fs::hash_value(cluster.directory));
  if (symlink(cluster.directory.c_str(), link.c_str()) == 0 || errno == EEXIST) return {};
  return Status::FromErrno(errno, fmt::format("cannot create {}", link.string()));
}

}  // namespace cleat
