#include "cli/credentials/recorded_revocations.h"

#include <algorithm>

#include "cli/credentials/credential_directory.h"
#include "client/client_config.h"
#include "controller/metadata/metadata_keys.h"
#include "controller/revocation_service.h"

namespace cleat {

Status AddRecordedRevocations(const GlobalOptions& global, proto::BackupPage& backup) {
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  if (!config.io.tls) return {};
  const CredentialDirectory directory(config.io.tls->certificate.parent_path() / "..");
  if (!directory.HasAuthority()) return {};
  CLEAT_RETURN_IF_ERROR(directory.CheckOwnsCredential(kClusterFiles, config.io.tls->certificate));
  CLEAT_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, directory.ReadRevokedIds());
  if (ids.empty()) return {};
  RevocationList list;
  for (const uint64_t id : ids) list.Add(id);

  auto& entries = *backup.mutable_entries();
  const auto stored = std::ranges::find(entries, kRevocationKey, &proto::MetadataEntry::key);
  proto::MetadataEntry& entry = stored == entries.end() ? *entries.Add() : *stored;
  proto::RevocationRecord record;
  if (!record.ParseFromString(entry.value())) {
    return {StatusCode::kCorruptData, "the backup's revocation list is malformed"};
  }
  MergeRevocations(list, record);
  entry.set_key(std::string(kRevocationKey));
  entry.set_value(record.SerializeAsString());
  return {};
}

}  // namespace cleat
