#pragma once

// The daemons' configuration files. docs/reference/configuration.md describes them.

#include <filesystem>
#include <string>
#include <vector>

#include "chunkserver/node/chunkserver.h"
#include "cli/daemon/settings.h"
#include "cli/monitoring/metrics_endpoint.h"
#include "controller/controller_options.h"
#include "controller/etcd/etcd_store.h"
#include "io/io_thread.h"

namespace cleat {

inline constexpr std::string_view kShardCountNotice =
    "the setting 'shards' is obsolete and is ignored: each disk has one shard";

// For each of `shard_count` shards that share `core_count` cores.
uint32_t ChooseNetworkThreadCount(uint32_t core_count, uint64_t shard_count);

struct ControllerConfig {
  std::string listen_address;
  std::filesystem::path state_directory;
  IoOptions io;
  EtcdOptions etcd;
  MetricsEndpoint::Options metrics;
  ControllerOptions options;
};

struct DiskConfig {
  uint32_t index = 0;
  std::string node_name;
  std::filesystem::path directory;
  // False in a list of directories: one that is absent is a disk that is not mounted.
  bool creates_directory = false;
  std::string listen_address;
  std::string advertised_address;
};

struct ChunkserverConfig {
  std::vector<DiskConfig> disks;  // Not empty.
  // Accepts tmpfs or ramfs, which takes the disk out of a measurement (journal/unsafe-defaults.md).
  // Off, because a reboot then loses acknowledged writes. Turn it on only for disposable data.
  bool allow_volatile_storage = false;
  IoOptions io = {.poll_time = kShardPollTime};
  MetricsEndpoint::Options metrics;
  ChunkserverOptions options;  // Each disk replaces `name` and `advertised_address`.
};

// If `path` is empty, each reads the file that CLEAT_CONFIG names.
Result<ControllerConfig> LoadControllerConfig(const std::filesystem::path& path);
Result<ChunkserverConfig> LoadChunkserverConfig(const std::filesystem::path& path);

// Accepts the key `shards` of release 0.1.0, and returns whether `file` has it.
bool ReadObsoleteShardCount(const ConfigTable& file);

// The optional keys. Each Setting points into `config`.
std::vector<Setting> ListSettings(ControllerConfig& config);
std::vector<Setting> ListSettings(ChunkserverConfig& config);

}  // namespace cleat
