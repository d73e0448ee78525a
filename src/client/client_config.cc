#include "client/client_config.h"

#include <cstdlib>

#include "base/parse.h"

namespace cleat {

Result<ClientConfig> LoadClientConfig(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path resolved_path, ResolveConfigPath(path));
  CLEAT_ASSIGN_OR_RETURN(const ConfigTable file, ConfigTable::Load(resolved_path));
  ClientConfig config{ReadAddresses(file, "controllers"), ReadNetworkOptions(file)};
  if (file.Contains("cluster_id")) {
    std::string text;
    file.Read("cluster_id", text);
    const Result<uint64_t> cluster_id = ParseHexadecimalId(text);
    file.RejectIfError("cluster_id", cluster_id.status());
    if (cluster_id.ok()) config.cluster_id = *cluster_id;
  }
  file.Read("allow_unguarded_mounts", config.allow_unguarded_mounts);
  file.Read("polling", config.io.polling);
  file.Read("poll_time", config.io.poll_time);
  CLEAT_RETURN_IF_ERROR(file.Finish().WithContext("client configuration"));
  return config;
}

Result<std::filesystem::path> ResolveConfigPath(const std::filesystem::path& path) {
  if (!path.empty()) return path;
  const char* variable = std::getenv("CLEAT_CONFIG");
  if (variable != nullptr && *variable != '\0') return std::filesystem::path(variable);
  return Status(StatusCode::kInvalidArgument,
                "no configuration file: pass --config FILE or set CLEAT_CONFIG");
}

IoOptions ReadNetworkOptions(const ConfigTable& file) {
  IoOptions options{.tls = ReadTlsChoice(file)};
  file.GetTable("injection").Read("network_latency", options.network_latency);
  return options;
}

std::optional<TlsFiles> ReadTlsChoice(const ConfigTable& table) {
  // Saves 0.02 to 0.05 ms of a 16 KiB write's median latency, and 10% to 30% of its server CPU.
  // Off, because without TLS every peer may read and write every volume. Turn it on only if all
  // hosts on the network are trusted. `etcd.plaintext` is off the I/O path and gains nothing there;
  // it is for an etcd without TLS. See journal/tls-cost.md.
  bool plaintext = false;
  table.Read("plaintext", plaintext);
  if (plaintext == table.Contains("tls")) {
    table.Reject("tls", "exactly one of this table and `plaintext = true` is required");
  }
  if (!table.Contains("tls")) return std::nullopt;
  const ConfigTable tls = table.GetTable("tls");
  TlsFiles files;
  tls.ReadRequired("authority", files.authority);
  tls.ReadRequired("certificate", files.certificate);
  files.private_key = files.certificate;
  tls.Read("private_key", files.private_key);
  return files;
}

std::vector<std::string> ReadAddresses(const ConfigTable& table, std::string_view key) {
  std::vector<std::string> addresses;
  table.ReadRequired(key, addresses);
  if (addresses.empty()) table.Reject(key, "expected at least one HOST:PORT");
  for (const std::string& address : addresses) table.RejectIfError(key, ValidateAddress(address));
  return addresses;
}

}  // namespace cleat
