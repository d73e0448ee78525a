#include "cli/daemon/daemon_config.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/cores.h"
#include "base/parse.h"
#include "client/client_config.h"
#include "rpc/chunk_record.h"
#include "rpc/node_name.h"

namespace cleat {
namespace {

// Every client and chunkserver of the fleet keeps a connection to the leader.
constexpr size_t kMaxControllerConnections = 65'536;
// The endpoints have no authentication, so other machines reach them only if configured to.
constexpr std::string_view kDefaultControllerMetricsAddress = "127.0.0.1:7100";
constexpr std::string_view kDefaultChunkserverMetricsAddress = "127.0.0.1:7101";

Result<ConfigTable> LoadConfigFile(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path resolved_path, ResolveConfigPath(path));
  return ConfigTable::Load(resolved_path);
}

std::string ReadAddress(const ConfigTable& table, std::string_view key) {
  std::string address;
  table.ReadRequired(key, address);
  table.RejectIfError(key, ValidateAddress(address));
  return address;
}

IoOptions ReadServerOptions(const ConfigTable& file, const TransportLimits& defaults = {}) {
  IoOptions options = ReadNetworkOptions(file);
  TransportLimits& limits = options.limits = defaults;
  limits.is_server = true;
  const ConfigTable table = file.GetTable("limits");
  table.Read("max_connections", limits.max_inbound_connections);
  table.Read("handshake_timeout", limits.handshake_timeout);
  if (limits.max_inbound_connections == 0) table.Reject("max_connections", "must not be 0");
  if (limits.handshake_timeout == 0s) table.Reject("handshake_timeout", "must not be 0");
  return options;
}

MetricsEndpoint::Options ReadMetricsOptions(const ConfigTable& file,
                                            std::string_view default_address) {
  const ConfigTable table = file.GetTable("metrics");
  MetricsEndpoint::Options options{std::string(default_address), table.Contains("listen")};
  table.Read("listen", options.address);
  if (options.address != MetricsEndpoint::kOff) {
    table.RejectIfError("listen", ValidateAddress(options.address));
  }
  return options;
}

EtcdOptions ReadEtcdOptions(const ConfigTable& table) {
  EtcdOptions options{.addresses = ReadAddresses(table, "addresses"), .tls = ReadTlsChoice(table)};
  table.Read("prefix", options.prefix);
  if (!options.prefix.ends_with('/')) table.Reject("prefix", "must end with '/'");
  return options;
}

// An empty path is the index of a disk that was removed.
std::vector<std::filesystem::path> ReadDataDirectories(const ConfigTable& file) {
  constexpr std::string_view kKey = "data_directories";
  std::vector<std::filesystem::path> directories(1);
  if (!file.Contains(kKey)) {
    file.ReadRequired("data_directory", directories.front());
    return directories;
  }
  if (file.Contains("data_directory")) {
    file.Read("data_directory", directories.front());
    file.Reject(kKey, "expected either this key or data_directory, not both");
  }
  file.Read(kKey, directories);
  std::set<std::filesystem::path> distinct;
  for (const std::filesystem::path& directory : directories) {
    if (directory.empty() || distinct.insert((directory / "").lexically_normal()).second) continue;
    file.Reject(kKey, fmt::format("{} is listed twice", directory.string()));
  }
  if (distinct.empty() || directories.size() > kMaxDiskCount) {
    file.Reject(kKey, fmt::format("expected 1 to {} directories", kMaxDiskCount));
  }
  return directories;
}

// Disk N has the port of `key` plus N.
std::string ReadDiskAddress(const ConfigTable& file, std::string_view key, uint32_t disk_index) {
  std::string address = ReadAddress(file, key);
  const size_t port_offset = address.rfind(':') + 1;
  uint32_t port = 0;
  if (disk_index == 0 || !absl::SimpleAtoi(address.substr(port_offset), &port)) return address;
  address.replace(port_offset, std::string::npos, fmt::to_string(port + disk_index));
  file.RejectIfError(key, ValidateAddress(address).WithContext(fmt::format("disk {}", disk_index)));
  return address;
}

std::vector<DiskConfig> ReadDisks(const ConfigTable& file, std::string_view chunkserver_name) {
  const std::vector<std::filesystem::path> directories = ReadDataDirectories(file);
  const std::string_view advertise_key = file.Contains("advertise") ? "advertise" : "listen";
  ReadAddress(file, "listen");
  if (const std::string address = ReadAddress(file, advertise_key);
      address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    file.Reject("advertise", "an address that clients can reach is required, not a wildcard");
  }
  std::vector<DiskConfig> disks;
  for (uint32_t index = 0; index < directories.size(); ++index) {
    if (directories[index].empty()) continue;
    disks.push_back({.index = index,
                     .node_name = GetNodeName(chunkserver_name, index),
                     .directory = directories[index],
                     .creates_directory = file.Contains("data_directory"),
                     .listen_address = ReadDiskAddress(file, "listen", index),
                     .advertised_address = ReadDiskAddress(file, advertise_key, index)});
  }
  return disks;
}

}  // namespace

uint32_t ChooseNetworkThreadCount(uint32_t core_count, uint64_t shard_count) {
  const uint64_t cores_per_shard = core_count / std::max<uint64_t>(shard_count, 1);
  return std::clamp<uint64_t>(cores_per_shard, 1, kMaxNetworkThreadCount + 1) - 1;
}

std::vector<Setting> ListSettings(ControllerConfig& config) {
  ControllerOptions& options = config.options;
  return {
      {"lease_duration", &options.lease_duration, "Duration of a primary's lease"},
      {"rebuild_delay", &options.rebuild_delay,
       "Absence of a chunkserver after which its replicas are rebuilt"},
      {"rack_rebuild_delay", &options.rack_rebuild_delay, "The same, if its whole rack is absent"},
      {"max_copies_per_node", &options.max_copies_per_node,
       "Replicas that a chunkserver sends or receives at a time"},
      {"balance_interval", &options.balance_interval, "Interval between rounds of balancing"}};
}

std::vector<Setting> ListSettings(ChunkserverConfig& config) {
  StoreOptions& store = config.options.store;
  ShardOptions& shard = config.options.shard;
  return {{"log_size", &store.log_bytes, "Write-ahead log size for each disk"},
          {"cache_size", &store.cache_bytes, "Memory for logged payloads, for each disk"},
          {"copy_rate", &shard.copy_bytes_per_second, "Rebuild bytes per second for each disk"},
          {"scrub_interval", &shard.scrub_interval, "Interval between scrubs of a chunk"},
          {"scrub_rate", &shard.scrub_bytes_per_second, "Scrub bytes per second for each disk"},
          {"read_on_lease_alone", &shard.read_on_lease_alone,
           "Read without a backup's confirmation, trusting the clocks"},
          {"network_threads", &config.io.network_thread_count,
           "Most threads that take over a shard's connections under load"},
          {"polling", &config.io.polling, "Let a busy shard spin instead of sleeping"},
          {"poll_time", &config.io.poll_time, "How long a shard spins after its last request"},
          {"injection.disk_latency", &config.io.disk_latency,
           "Delay each disk I/O by this much, plus 0.5us per KiB"},
          {"injection.bulk_write_latency", &config.io.bulk_write_latency,
           "Delay each disk write of 512KiB or more by this much"}};
}

bool ReadObsoleteShardCount(const ConfigTable& file) {
  uint32_t ignored = 0;
  file.Read("shards", ignored);
  return file.Contains("shards");
}

Result<ControllerConfig> LoadControllerConfig(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, LoadConfigFile(path));
  ControllerConfig config;
  file.ReadRequired("name", config.options.name);
  config.listen_address = ReadAddress(file, "listen");
  const char* unit_directory = std::getenv("STATE_DIRECTORY");  // Set by systemd.
  config.state_directory = unit_directory != nullptr
                               ? std::filesystem::path(unit_directory)
                               : path.parent_path() / (config.options.name + "-state");
  file.Read("state_directory", config.state_directory);
  config.io = ReadServerOptions(file, {.max_inbound_connections = kMaxControllerConnections});
  config.io.polling = false;
  config.metrics = ReadMetricsOptions(file, kDefaultControllerMetricsAddress);
  config.etcd = ReadEtcdOptions(file.GetTable("etcd"));
  ReadSettings(file, ListSettings(config));
  CLEAT_RETURN_IF_ERROR(file.Finish().WithContext("controller configuration"));
  return config;
}

Result<ChunkserverConfig> LoadChunkserverConfig(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, LoadConfigFile(path));
  ChunkserverConfig config;
  ChunkserverOptions& options = config.options;
  file.ReadRequired("name", options.name);
  file.ReadRequired("rack", options.rack);
  file.RejectIfError("name", ValidateName("node", options.name));
  config.disks = ReadDisks(file, options.name);
  file.Read("allow_volatile_storage", config.allow_volatile_storage);
  options.controller_addresses = ReadAddresses(file, "controllers");
  config.io = ReadServerOptions(file);
  config.io.poll_time = kShardPollTime;
  config.metrics = ReadMetricsOptions(file, kDefaultChunkserverMetricsAddress);
  ReadSettings(file, ListSettings(config));
  for (const auto& [key, rate] : {std::pair("copy_rate", options.shard.copy_bytes_per_second),
                                  std::pair("scrub_rate", options.shard.scrub_bytes_per_second)}) {
    if (rate == 0) file.Reject(key, "expected a rate above 0");
  }
  config.options.store.splits_transfers = config.io.bulk_write_latency == 0ns;
  if (ReadObsoleteShardCount(file)) spdlog::info("{}", kShardCountNotice);
  if (!file.Contains("network_threads")) {
    // One core is left for the kernel's network and disk work.
    config.io.network_thread_count =
        ChooseNetworkThreadCount(CountUsableCores() - 1, config.disks.size());
  } else if (config.io.network_thread_count > kMaxNetworkThreadCount) {
    file.Reject("network_threads", fmt::format("expected 0 to {}, not {}", kMaxNetworkThreadCount,
                                               config.io.network_thread_count));
  }
  CLEAT_RETURN_IF_ERROR(file.Finish().WithContext("chunkserver configuration"));
  return config;
}

}  // namespace cleat
