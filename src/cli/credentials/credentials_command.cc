#include <fmt/chrono.h>

#include <algorithm>
#include <array>

#include "base/files.h"
#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/credentials/credential_directory.h"
#include "cli/file_owner.h"
#include "cli/report.h"
#include "controller/metadata/cluster_history.h"
#include "io/tls/authority_trust.h"
#include "io/tls/identity_uri.h"
#include "rpc/admin_methods.h"
#include "rpc/chunk_record.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

struct CredentialOptions {
  fs::path directory;
  fs::path bundle;
  Duration lifetime = kDefaultCredentialLifetime;

  AuthorityFiles authority;
  std::vector<std::string> controllers;
  std::vector<std::string> chunkservers;
  std::vector<std::string> hosts;

  std::string role;
  std::string name;
  std::string volume;
  bool request_only = false;
  uint64_t credential_id = 0;

  std::chrono::seconds GetLifetime() const {
    return std::chrono::floor<std::chrono::seconds>(lifetime);
  }
};

void PrintCredential(const GlobalOptions& global, const CertificateInfo& info,
                     const ReportJson& other_ids = ReportJson::object()) {
  const PeerIdentity& identity = info.identity;
  ReportJson report = {
      {"credential_id", FormatHexadecimalId(identity.credential_id)},
      {"role", GetRoleName(identity.role)},
      {"name", identity.name},
      {"expires",
       fmt::format("{:%FT%TZ}", fmt::gmtime(info.expiration_time.time_since_epoch().count()))}};
  if (identity.volume) report["volume_id"] = identity.volume.value;
  if (identity.cluster_id != 0) report["cluster_id"] = FormatHexadecimalId(identity.cluster_id);
  report.update(other_ids);
  ReportRows rows;
  for (const auto& [key, value] : report.items()) {
    rows.push_back({key + ":", value.is_string() ? value.get<std::string>() : value.dump()});
  }
  PrintReport(global, report, rows);
}

// `path` is a bundle or a PEM file.
fs::path FindCredentialFile(const fs::path& path) {
  for (const BundleFiles& files : {kClusterFiles, kEtcdFiles}) {
    if (FileExists(path / files.credential)) return path / files.credential;
  }
  return path;
}

Result<CertificateInfo> ReadCredential(const fs::path& path) {
  const fs::path file = FindCredentialFile(path);
  if (std::error_code error; fs::is_directory(file, error)) {
    return Status(StatusCode::kNotFound, "{} is not a bundle: it has no {}", path.string(),
                  kClusterFiles.credential);
  }
  return ReadCertificate(file);
}

// A bundle's main file stands for the bundle.
fs::path GetBundlePath(const fs::path& path) {
  return path.filename() == kClusterFiles.credential ? path.parent_path() : path;
}

// In a controller's bundle from an earlier release, the credential for etcd has a second ID.
Result<std::vector<uint64_t>> ReadCredentialIds(const fs::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, ReadCredential(path));
  std::vector<uint64_t> ids = {info.identity.credential_id};
  const Result<CertificateInfo> etcd = ReadCertificate(GetBundlePath(path) / kEtcdFiles.credential);
  if (etcd.ok() && etcd->identity.credential_id != ids[0])
    ids.push_back(etcd->identity.credential_id);
  return ids;
}

// Without --dir, the administrator's bundle is expected inside the directory.
Result<CredentialDirectory> FindDirectory(const GlobalOptions& global,
                                          const CredentialOptions& options) {
  fs::path path = options.directory;
  if (path.empty()) {
    CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
    if (!config.io.tls) return Status(StatusCode::kInvalidArgument, "the cluster uses plaintext");
    path = config.io.tls->certificate.parent_path() / "..";
  }
  if (CredentialDirectory(path).HasAuthority()) return CredentialDirectory(path);
  return Status(StatusCode::kNotFound,
                "{} has no authority.key; pass the directory from 'credentials create' as --dir",
                path.string());
}

// With --dir, CLEAT_CONFIG is ignored: another cluster's volume IDs would select wrong volumes.
GlobalOptions SelectCluster(GlobalOptions global, const CredentialOptions& options) {
  if (global.config.empty() && !options.directory.empty()) {
    global.config =
        CredentialDirectory(options.directory).GetAdministratorBundle() / kClientConfigName;
  }
  return global;
}

Status IssueClusterBundles(const CredentialOptions& options, const fs::path& path) {
  const CredentialDirectory directory(path);
  if (!options.authority.certificate.empty()) {
    CLEAT_RETURN_IF_ERROR(directory.LinkAuthority(options.authority));
  }
  CLEAT_RETURN_IF_ERROR(directory.CreateMissingAuthorities());
  const auto issue = [&](Role role, const std::string& name, const fs::path& bundle) {
    return directory.IssueBundle({{.role = role, .name = name}, {}, options.GetLifetime()}, bundle);
  };
  const fs::path administrator = directory.GetAdministratorBundle();
  CLEAT_RETURN_IF_ERROR(issue(Role::kAdministrator, "administrator", administrator));
  CLEAT_RETURN_IF_ERROR(WriteBundleConfig(administrator, options.controllers, /*cluster_id=*/0));
  for (size_t index = 0; index < options.controllers.size(); ++index) {
    const std::string name = fmt::format("controller-{}", index + 1);
    CLEAT_RETURN_IF_ERROR(issue(Role::kController, name, path / name));
  }
  for (size_t index = 0; index < options.hosts.size(); ++index) {
    CLEAT_RETURN_IF_ERROR(directory.IssueEtcdBundle({options.hosts[index]}, options.GetLifetime(),
                                                    path / fmt::format("etcd-{}", index + 1)));
  }
  for (const std::string& name : options.chunkservers) {
    CLEAT_RETURN_IF_ERROR(ValidateName("node", name));
    if (std::ranges::count(options.chunkservers, name) > 1) {
      return {StatusCode::kInvalidArgument, "--chunkservers lists '{}' twice", name};
    }
    CLEAT_RETURN_IF_ERROR(
        issue(Role::kChunkserver, name, directory.GetChunkserverDirectory() / name));
  }
  return {};
}

Status CreateCredentials(const GlobalOptions& global, const CredentialOptions& options) {
  if (options.authority.certificate.empty() != options.authority.private_key.empty()) {
    return {StatusCode::kInvalidArgument, "--authority and --authority-key require each other"};
  }
  for (const std::string& address : options.controllers) {
    CLEAT_RETURN_IF_ERROR(ValidateAddress(address).WithContext("--controllers"));
  }
  std::error_code error;
  if (FileExists(options.directory) &&
      !(fs::is_directory(options.directory, error) && fs::is_empty(options.directory, error))) {
    return {StatusCode::kAlreadyExists, "{} exists and is not an empty directory",
            options.directory.string()};
  }
  if (Status status = IssueClusterBundles(options, options.directory); !status.ok()) {
    // The directory was empty, so the command can be repeated after this.
    for (const auto& entry : fs::directory_iterator(options.directory, error)) {
      fs::remove_all(entry, error);
    }
    return status;
  }
  const std::string config = SelectCluster({}, options).config.string();
  PrintReport(global, {{"directory", options.directory.string()}, {"config", config}},
              {{fmt::format("Created credentials in {}. The administrator's configuration is {}",
                            options.directory.string(), config)}});
  return {};
}

// For a volume's credential, sets `cluster_id` to the cluster that has the volume.
Result<CredentialSpec> MakeSpec(const GlobalOptions& global, const CredentialOptions& options,
                                uint64_t* cluster_id = nullptr) {
  constexpr std::array kRoles = {Role::kAdministrator, Role::kController, Role::kChunkserver,
                                 Role::kWriter, Role::kReader};
  const auto role = std::ranges::find(kRoles, options.role, GetRoleName);
  if (role == kRoles.end()) {
    return Status(StatusCode::kInvalidArgument,
                  "unknown --role '{}': expected writer, reader, administrator, chunkserver, "
                  "controller or etcd",
                  options.role);
  }
  if ((*role == Role::kWriter || *role == Role::kReader) == options.volume.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "--volume is required for the roles writer and reader, and only for them");
  }
  if (*role == Role::kChunkserver && options.name.empty()) {
    return Status(StatusCode::kInvalidArgument, "--role chunkserver requires --name");
  }
  CredentialSpec spec{{.role = *role, .name = options.name}, options.hosts, options.GetLifetime()};
  if (!options.volume.empty()) {
    proto::GetVolumeRequest request;
    request.set_name(options.volume);
    CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
    CLEAT_ASSIGN_OR_RETURN(const auto info, session->Call(kGetVolume, request));
    const uint64_t selected_id = session->CopyClusterSelector().GetSelectedClusterId();
    if (cluster_id != nullptr) *cluster_id = selected_id;
    spec.identity.volume = {info.volume().volume_id()};
    // Only a random volume ID identifies its cluster by itself.
    if (spec.identity.volume.value < kMinRandomVolumeId) spec.identity.cluster_id = selected_id;
    if (options.name.empty()) spec.identity.name = options.volume;
  }
  return spec;
}

Status WriteSigningRequest(const GlobalOptions& global, const CredentialOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const CredentialSpec spec, MakeSpec(global, options));
  CLEAT_RETURN_IF_ERROR(CreatePrivateDirectory(options.bundle));
  const fs::path key = options.bundle / "credential.key";
  const fs::path request = options.bundle / "credential.csr";
  CLEAT_RETURN_IF_ERROR(CreateSigningRequest(spec, key, request));
  PrintReport(global, {{"private_key", key.string()}, {"request", request.string()}},
              {{"private_key:", key.string()}, {"request:", request.string()}});
  return {};
}

Status IssueNewBundle(const GlobalOptions& arguments, const CredentialOptions& options) {
  const GlobalOptions global = SelectCluster(arguments, options);
  if (options.request_only) return WriteSigningRequest(global, options);
  CLEAT_ASSIGN_OR_RETURN(const CredentialDirectory directory, FindDirectory(global, options));
  // Replacing a credential would lose its ID, which a revocation needs.
  if (ReadCredential(options.bundle).ok()) {
    return {StatusCode::kAlreadyExists, "{} has a credential; use 'cleat credentials rotate'",
            options.bundle.string()};
  }
  if (options.role == "etcd" && options.hosts.empty()) {
    return {StatusCode::kInvalidArgument, "--hosts is required for the role etcd"};
  }
  if (options.role == "etcd") {
    CLEAT_ASSIGN_OR_RETURN(
        const CertificateInfo info,
        directory.IssueEtcdBundle(options.hosts, options.GetLifetime(), options.bundle));
    PrintCredential(global, info);
    return {};
  }
  CLEAT_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(global.config));
  // The volume's ID must come from the cluster whose authority signs.
  if (!options.volume.empty() && config.io.tls) {
    CLEAT_RETURN_IF_ERROR(directory.CheckOwnsCredential(kClusterFiles, config.io.tls->certificate));
  }
  CLEAT_ASSIGN_OR_RETURN(const CredentialSpec spec, MakeSpec(global, options, &config.cluster_id));
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, directory.IssueBundle(spec, options.bundle));
  if (kReaders.Contains(spec.identity.role)) {
    CLEAT_RETURN_IF_ERROR(WriteBundleConfig(options.bundle, config.controllers, config.cluster_id));
  }
  PrintCredential(global, info);
  return {};
}

Status RotateBundle(const GlobalOptions& global, const CredentialOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const CredentialDirectory directory, FindDirectory(global, options));
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo previous, ReadCredential(options.bundle));
  const bool is_etcd_member = !FileExists(options.bundle / kClusterFiles.credential);
  const BundleFiles& files = is_etcd_member ? kEtcdFiles : kClusterFiles;
  CLEAT_RETURN_IF_ERROR(directory.CheckOwnsCredential(files, options.bundle / files.credential));
  if (const fs::path etcd_credential = options.bundle / kEtcdFiles.credential;
      FileExists(etcd_credential) &&
      !directory.CheckOwnsCredential(kEtcdFiles, etcd_credential).ok()) {
    return {StatusCode::kInvalidArgument,
            "{} is not from this directory's etcd authority, so etcd would refuse its replacement; "
            "first install this directory's etcd-* files on all controllers and etcd members",
            etcd_credential.string()};
  }
  CLEAT_ASSIGN_OR_RETURN(const std::vector<uint64_t> previous_ids,
                         ReadCredentialIds(options.bundle));
  const std::array owner_guards = {FileOwnerGuard(options.bundle / kClusterFiles.credential),
                                   FileOwnerGuard(options.bundle / kEtcdFiles.credential),
                                   FileOwnerGuard(options.bundle / kEtcdRevocationListName)};
  CLEAT_ASSIGN_OR_RETURN(
      const CertificateInfo info,
      is_etcd_member
          ? directory.IssueEtcdBundle(previous.hosts, options.GetLifetime(), options.bundle)
          : directory.IssueBundle({previous.identity, previous.hosts, options.GetLifetime()},
                                  options.bundle));
  ReportJson other_ids = {{"previous_credential_id", FormatHexadecimalId(previous_ids[0])}};
  if (previous_ids.size() > 1)
    other_ids["previous_etcd_credential_id"] = FormatHexadecimalId(previous_ids[1]);
  PrintCredential(global, info, other_ids);
  return {};
}

// Revoking another cluster's bundle here would report success, and leave it valid.
Status CheckBundleIsTrusted(const GlobalOptions& global, const CredentialOptions& options) {
  const fs::path credential = FindCredentialFile(options.bundle);
  CLEAT_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(global.config));
  if (!config.io.tls) return {};
  CLEAT_ASSIGN_OR_RETURN(const bool is_signed,
                         IsSignedByOwnAuthority(credential, config.io.tls->authority));
  if (is_signed) {
    const fs::path& own_credential = config.io.tls->certificate;
    // During a change of authority, the previous one's credentials have another directory ID.
    CLEAT_ASSIGN_OR_RETURN(const bool has_same_issuer, HaveSameIssuer(credential, own_credential));
    if (!has_same_issuer) return {};
    CLEAT_ASSIGN_OR_RETURN(const CertificateInfo own, ReadCertificate(own_credential));
    return CheckDirectoryId(credential, own.identity.directory_id);
  }
  const Result<CredentialDirectory> directory = FindDirectory(global, options);
  if (directory.ok() && directory->CheckOwnsCredential(kEtcdFiles, credential).ok()) return {};
  return {StatusCode::kInvalidArgument,
          "{} is not signed by {}; select its cluster with --config, or pass its ID as --id",
          credential.string(), config.io.tls->authority.string()};
}

// Returns the path of the list.
Result<fs::path> UpdateEtcdRevocationList(const GlobalOptions& global,
                                          const CredentialDirectory& directory) {
  CLEAT_ASSIGN_OR_RETURN(const auto list, CallController(global, kListRevokedCredentials, {}));
  // Just after a restore, the cluster's list may lack some of the file's.
  const std::vector<uint64_t> ids(list.credential_ids().begin(), list.credential_ids().end());
  CLEAT_RETURN_IF_ERROR(directory.AddRevokedIds(ids));
  return directory.GetEtcdRevocationList();
}

Status RevokeCredential(const GlobalOptions& arguments, const CredentialOptions& options) {
  const GlobalOptions global = SelectCluster(arguments, options);
  if (options.bundle.empty() == (options.credential_id == 0)) {
    return {StatusCode::kInvalidArgument, "exactly one of PATH and --id is required"};
  }
  std::vector<uint64_t> ids = {options.credential_id};
  bool opens_etcd = false;  // Unknown for an ID.
  if (!options.bundle.empty()) {
    CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, ReadCredential(options.bundle));
    opens_etcd = info.identity.role == Role::kController;  // An etcd member's has that role too.
    CLEAT_ASSIGN_OR_RETURN(ids, ReadCredentialIds(options.bundle));
    CLEAT_RETURN_IF_ERROR(CheckBundleIsTrusted(global, options));
  }
  for (const uint64_t id : ids) {
    proto::RevokeCredentialRequest request;
    request.set_credential_id(id);
    CLEAT_RETURN_IF_ERROR(CallController(global, kRevokeCredential, request));
  }
  const std::string id = FormatHexadecimalId(ids[0]);
  ReportJson report = {{"credential_id", id}, {"revoked", true}};
  ReportRows rows = {{fmt::format("Credential {} was revoked", id)}};
  const Result<CredentialDirectory> directory = FindDirectory(global, options);
  const Result<fs::path> list =
      directory.ok() ? UpdateEtcdRevocationList(global, *directory) : directory.status();
  // An ID can be revoked on a host without the directory.
  const bool needs_list = opens_etcd || (options.bundle.empty() && directory.ok());
  if (needs_list && !list.ok()) {
    return list.status().WithContext(
        fmt::format("credential {} was revoked, but not in etcd's list", id));
  }
  if (list.ok()) report["etcd_revocation_list"] = list->string();
  if (needs_list) {
    rows.push_back(
        {fmt::format("If it was a controller's or an etcd member's, copy {} to each etcd member, "
                     "and restart them one at a time",
                     list->string())});
  } else if (options.bundle.empty() && directory.status().code() == StatusCode::kNotFound) {
    rows.push_back(
        {fmt::format("If it was a controller's or an etcd member's, it is not in etcd's list: {}",
                     directory.status().message())});
  }
  PrintReport(global, report, rows);
  return {};
}

Status ListRevokedCredentials(const GlobalOptions& global, const CredentialOptions& /*options*/) {
  CLEAT_ASSIGN_OR_RETURN(const auto list, CallController(global, kListRevokedCredentials, {}));
  ReportJson ids = ReportJson::array();
  ReportRows rows;
  for (const uint64_t id : list.credential_ids()) {
    ids.push_back(FormatHexadecimalId(id));
    rows.push_back({FormatHexadecimalId(id)});
  }
  PrintReport(global, {{"credential_ids", ids}}, rows);
  return {};
}

Status ShowCredential(const GlobalOptions& global, const CredentialOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const CertificateInfo info, ReadCredential(options.bundle));
  CLEAT_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ReadCredentialIds(options.bundle));
  ReportJson other_ids = ReportJson::object();
  if (ids.size() > 1) other_ids["etcd_credential_id"] = FormatHexadecimalId(ids[1]);
  PrintCredential(global, info, other_ids);
  return {};
}

void DefineCreateOptions(const Command& create, CredentialOptions& options) {
  create.AddOption("--dir", options.directory, "New directory for the credentials").Require();
  create.AddOption("--controllers", options.controllers, "HOST:PORT of each controller").Require();
  create.AddOption("--etcd", options.hosts, "Host of each etcd member").Require();
  create.AddOption("--chunkservers", options.chunkservers, "Name of each chunkserver");
  create.AddOption("--authority", options.authority.certificate,
                   "Sign with this existing authority: its PEM certificate chain");
  create.AddOption("--authority-key", options.authority.private_key, "Its PEM private key");
}

void DefineIssueOptions(const Command& issue, CredentialOptions& options) {
  issue
      .AddOption("--role", options.role,
                 "writer, reader, administrator, chunkserver, controller or etcd")
      .Require();
  issue.AddOption("--output", options.bundle, "Directory for the bundle").Require();
  issue.AddOption("--volume", options.volume, "Volume of a writer or reader");
  issue.AddOption("--name", options.name, "A chunkserver's name, or a label for other roles");
  issue.AddOption("--hosts", options.hosts,
                  "Names and IP addresses of an etcd member or an NBD server");
  issue.AddOption("--request-only", options.request_only,
                  "Write a key and a signing request, for an external authority");
}

void DefineCredentials(Command cleat) {
  const Command parent = cleat.AddSubcommand("credentials", "Create, issue and revoke credentials");
  auto& options = parent.MakeOptions<CredentialOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    return parent.AddSubcommand(name, description, options, action);
  };
  const Command create = add_command("create", "Create a cluster's credentials", CreateCredentials);
  DefineCreateOptions(create, options);
  const Command issue = add_command("issue", "Issue one credential", IssueNewBundle);
  DefineIssueOptions(issue, options);
  const Command rotate = add_command("rotate", "Replace a bundle's credential", RotateBundle);
  rotate.AddOption("BUNDLE", options.bundle, "Directory that holds the credential").Require();
  for (const Command& command : {issue, rotate}) {
    command.AddOption("--dir", options.directory, "Directory that holds the authority");
  }
  for (const Command& command : {create, issue, rotate}) {
    command.AddOption("--lifetime", options.lifetime, "Time until the credential expires");
  }
  const Command revoke = add_command("revoke", "Revoke a credential", RevokeCredential);
  revoke.AddOption("PATH", options.bundle, "Bundle or PEM file");
  revoke.AddOption("--dir", options.directory, "Directory that holds the authority");
  revoke.AddParsedOption(
      "--id",
      [&](const std::string& text) -> Status {
        CLEAT_ASSIGN_OR_RETURN(options.credential_id, ParseHexadecimalId(text));
        return {};
      },
      "Credential ID");
  add_command("list-revoked", "List the revoked credential IDs", ListRevokedCredentials);
  add_command("show", "Show a credential's ID, role and expiration time", ShowCredential)
      .AddOption("PATH", options.bundle, "Bundle or PEM file")
      .Require();
}

const CommandRegistration kCredentialsRegistration(DefineCredentials);

}  // namespace
}  // namespace cleat
