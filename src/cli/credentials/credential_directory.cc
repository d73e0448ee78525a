#include "cli/credentials/credential_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "base/config_table.h"
#include "base/files.h"
#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/file_lock.h"
#include "cli/file_owner.h"
#include "io/tls/authority_trust.h"
#include "rpc/revocation_list.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxRevocationListBytes = 16 * kMiB;
constexpr Duration kRevocationLockTimeout = 60s;
constexpr std::string_view kDirectoryIdName = "directory-id";
constexpr uint64_t kMaxDirectoryIdBytes = 64;

Status CreateLink(const fs::path& target, const fs::path& link) {
  std::error_code error;
  const fs::path absolute_target = fs::canonical(target, error);
  if (!error) fs::create_symlink(absolute_target, link, error);
  if (!error) return {};
  return Status::FromErrno(error.value(), fmt::format("cannot link to {}", target.string()));
}

}  // namespace

Status CheckDirectoryId(const fs::path& credential, uint64_t directory_id) {
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, ReadCertificate(credential));
  const uint64_t issuer_id = info.identity.directory_id;
  if (issuer_id == 0 || directory_id == 0 || issuer_id == directory_id) return {};
  return {StatusCode::kInvalidArgument,
          "{} belongs to another cluster: its directory ID is {:016x}, not {:016x}; select its "
          "cluster with --config or --dir",
          credential.string(), issuer_id, directory_id};
}

AuthorityFiles CredentialDirectory::GetAuthority(const BundleFiles& files) const {
  return {path_ / files.authority, (path_ / files.authority).replace_extension(".key")};
}

bool CredentialDirectory::HasAuthority() const {
  return FileExists(GetAuthority(kClusterFiles).private_key);
}

Status CredentialDirectory::LinkAuthority(const AuthorityFiles& existing) const {
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(path_));
  const AuthorityFiles links = GetAuthority(kClusterFiles);
  CLEAT_RETURN_IF_ERROR(CreateLink(existing.certificate, links.certificate));
  return CreateLink(existing.private_key, links.private_key);
}

Status CredentialDirectory::CreateMissingAuthorities() const {
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(path_));
  // An existing directory may have copies, which would get different IDs.
  if (!FileExists(GetAuthority(kEtcdFiles).certificate)) {
    CLEAT_RETURN_IF_ERROR(WriteWholeFile(path_ / kDirectoryIdName,
                                         FormatHexadecimalId(GenerateRequestToken()) + "\n"));
  }
  for (const auto& [files, name] :
       {std::pair(kClusterFiles, "Cleat cluster"), std::pair(kEtcdFiles, "Cleat etcd")}) {
    const AuthorityFiles authority = GetAuthority(files);
    if (!FileExists(authority.certificate)) CLEAT_RETURN_IF_ERROR(CreateAuthority(authority, name));
  }
  return RewriteEtcdRevocationList();
}

Result<uint64_t> CredentialDirectory::ReadId() const {
  const fs::path path = path_ / kDirectoryIdName;
  if (!FileExists(path)) return 0;
  CLEAT_ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path, kMaxDirectoryIdBytes));
  const Result<uint64_t> id = ParseHexadecimalId(std::string(absl::StripAsciiWhitespace(text)));
  return id.ok() ? id : id.status().WithContext(path.string());
}

Result<UniqueFd> CredentialDirectory::LockEtcdRevocationList() const {
  const fs::path path = path_ / "revocations.lock";
  CLEAT_ASSIGN_OR_RETURN(UniqueFd lock, LockFile(path, kRevocationLockTimeout));
  InheritDirectoryOwner(path);
  return lock;
}

Status CredentialDirectory::RewriteEtcdRevocationList() const {
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd lock, LockEtcdRevocationList());
  CLEAT_ASSIGN_OR_RETURN(const std::vector<uint64_t> credential_ids, ReadRevokedIds());
  return WriteRevokedIds(credential_ids);
}

Status CredentialDirectory::AddRevokedIds(std::span<const uint64_t> credential_ids) const {
  CLEAT_ASSIGN_OR_RETURN(const UniqueFd lock, LockEtcdRevocationList());
  RevocationList merged;
  if (const auto recorded = ReadRevokedIds(); recorded.ok()) {
    for (const uint64_t id : *recorded) merged.Add(id);
  }
  for (const uint64_t id : credential_ids) merged.Add(id);
  return WriteRevokedIds(merged.GetIds());
}

Status CredentialDirectory::WriteRevokedIds(std::span<const uint64_t> credential_ids) const {
  const fs::path path = GetEtcdRevocationList();
  CLEAT_RETURN_IF_ERROR(WriteRevocationList(GetAuthority(kEtcdFiles), credential_ids, path));
  InheritDirectoryOwner(path);
  return {};
}

Result<std::vector<uint64_t>> CredentialDirectory::ReadRevokedIds() const {
  if (!FileExists(GetEtcdRevocationList())) return std::vector<uint64_t>();
  return ReadRevocationList(GetEtcdRevocationList());
}

Status CredentialDirectory::CheckOwnsCredential(const BundleFiles& files,
                                                const fs::path& credential) const {
  // During a change of authority, the administrator's bundle also lists the previous one.
  for (const fs::path& authority :
       {path_ / files.authority, GetAdministratorBundle() / files.authority}) {
    if (!FileExists(authority)) continue;
    CLEAT_ASSIGN_OR_RETURN(const bool is_signed, IsSignedByOwnAuthority(credential, authority));
    if (!is_signed) continue;
    // The previous authority had its own directory. The replacement of a lost directory gets that
    // one's ID after it has issued the bundles inside it.
    const auto has_bundle = [&](const fs::path& parent) {
      std::error_code error;
      return fs::equivalent(credential.parent_path() / "..", parent, error);
    };
    // No two directories share an etcd authority, so its signature suffices.
    if (files.authority == kEtcdFiles.authority || authority != path_ / files.authority ||
        has_bundle(path_) || has_bundle(GetChunkserverDirectory())) {
      return {};
    }
    CLEAT_ASSIGN_OR_RETURN(const uint64_t id, ReadId());
    return CheckDirectoryId(credential, id);
  }
  return {StatusCode::kInvalidArgument,
          "{} is not signed by {}, so it belongs to another cluster; pass that cluster's directory "
          "as --dir",
          credential.string(), (path_ / files.authority).string()};
}

Result<CertificateInfo> CredentialDirectory::IssueBundle(const CredentialSpec& spec,
                                                         const fs::path& bundle) const {
  CredentialSpec cluster_spec = spec;
  CLEAT_ASSIGN_OR_RETURN(cluster_spec.identity.directory_id, ReadId());
  if (spec.identity.role == Role::kController) {
    // With one ID, one revocation covers both credentials.
    CLEAT_ASSIGN_OR_RETURN(const CertificateInfo etcd, IssueFiles(kEtcdFiles, spec, bundle));
    cluster_spec.serial_number = etcd.identity.credential_id;
  }
  return IssueFiles(kClusterFiles, cluster_spec, bundle);
}

Result<CertificateInfo> CredentialDirectory::IssueEtcdBundle(const std::vector<std::string>& hosts,
                                                             std::chrono::seconds lifetime,
                                                             const fs::path& bundle) const {
  // A failure after the replacement of a credential would lose its ID.
  CLEAT_RETURN_IF_ERROR(RewriteEtcdRevocationList());
  CLEAT_ASSIGN_OR_RETURN(const std::string list,
                         ReadWholeFile(GetEtcdRevocationList(), kMaxRevocationListBytes));
  // The identity has no effect: Cleat's processes do not trust etcd's authority.
  CLEAT_ASSIGN_OR_RETURN(
      CertificateInfo info,
      IssueFiles(kEtcdFiles, {{.role = Role::kController, .name = "etcd"}, hosts, lifetime},
                 bundle));
  CLEAT_RETURN_IF_ERROR(WriteWholeFile(bundle / kEtcdRevocationListName, list));
  return info;
}

Result<CertificateInfo> CredentialDirectory::IssueFiles(const BundleFiles& files,
                                                        const CredentialSpec& spec,
                                                        const fs::path& bundle) const {
  if (CredentialDirectory(bundle).HasAuthority()) {
    return Status(StatusCode::kInvalidArgument, "the bundle {} holds an authority's private key",
                  bundle.string());
  }
  const AuthorityFiles authority = GetAuthority(files);
  CLEAT_ASSIGN_OR_RETURN(const std::string pem, ExportOwnAuthorities(authority.certificate));
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(bundle));
  CLEAT_ASSIGN_OR_RETURN(CertificateInfo info,
                         IssueCredential(authority, spec, bundle / files.credential));
  // An existing file is kept: it may list a second authority during a change of authority.
  if (!FileExists(bundle / files.authority)) {
    CLEAT_RETURN_IF_ERROR(WriteWholeFile(bundle / files.authority, pem));
  }
  return info;
}

std::string FormatTlsKeys(std::string_view table, const fs::path& bundle,
                          const BundleFiles& files) {
  return fmt::format("{0}.authority = {1}\n{0}.certificate = {2}\n", table,
                     QuoteTomlString((bundle / files.authority).string()),
                     QuoteTomlString((bundle / files.credential).string()));
}

std::string FormatStringArray(const std::vector<std::string>& elements) {
  const auto quote = [](std::string* output, const std::string& element) {
    *output += QuoteTomlString(element);
  };
  return fmt::format("[{}]", absl::StrJoin(elements, ", ", quote));
}

std::string FormatClusterKeys(const std::vector<std::string>& controllers, uint64_t cluster_id) {
  std::string text = fmt::format("controllers = {}\n", FormatStringArray(controllers));
  if (cluster_id != 0)
    text += fmt::format("cluster_id = \"{}\"\n", FormatHexadecimalId(cluster_id));
  return text;
}

Status WriteBundleConfig(const fs::path& bundle, const std::vector<std::string>& controllers,
                         uint64_t cluster_id) {
  return WriteWholeFile(bundle / kClientConfigName,
                        fmt::format("version = 1\n{}{}", FormatClusterKeys(controllers, cluster_id),
                                    FormatTlsKeys("tls", "", kClusterFiles)));
}

}  // namespace cleat
