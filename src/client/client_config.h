#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/config_table.h"
#include "io/io_thread.h"

namespace cleat {

// How a client reaches a cluster. docs/reference/configuration.md describes the file.
struct ClientConfig {
  std::vector<std::string> controllers;  // HOST:PORT. Not empty.
  IoOptions io;
  uint64_t cluster_id = 0;  // If zero, a majority of `controllers` must agree on the cluster.
  // Lets `cleat mount` start without cleat-guard, which needs root and the BPF security module. A
  // few calls can then get wrong answers, so set it only for disposable data
  // (journal/bugs/k13-guard-by-default.md).
  bool allow_unguarded_mounts = false;
};

// If `path` is empty, reads the file that the environment variable CLEAT_CONFIG names.
Result<ClientConfig> LoadClientConfig(const std::filesystem::path& path);

// Returns `path`, or the value of CLEAT_CONFIG if `path` is empty.
Result<std::filesystem::path> ResolveConfigPath(const std::filesystem::path& path);

// Keys that the daemons' files share with the client's.

// Reads `plaintext`, the [tls] table and `injection.network_latency`.
IoOptions ReadNetworkOptions(const ConfigTable& file);
// Reads `plaintext` and the [tls] table. Returns nothing for plaintext.
std::optional<TlsFiles> ReadTlsChoice(const ConfigTable& table);
// Reads a required, non-empty array of HOST:PORT.
std::vector<std::string> ReadAddresses(const ConfigTable& table, std::string_view key);

}  // namespace cleat
