#pragma once

#include <chrono>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/tls/credentials.h"
#include "io/unique_fd.h"

namespace cleat {

// A bundle is the directory of files that one process needs. These are its file names.
struct BundleFiles {
  std::string_view authority;
  std::string_view credential;  // The private key and the certificate chain.
};
inline constexpr BundleFiles kClusterFiles = {"authority.pem", "credential.pem"};
inline constexpr BundleFiles kEtcdFiles = {"etcd-authority.pem", "etcd-credential.pem"};
// For etcd's --client-crl-file and --peer-crl-file.
inline constexpr std::string_view kEtcdRevocationListName = "etcd-revoked.crl";
inline constexpr std::string_view kClientConfigName = "client.toml";

// Fails if `credential` has another directory ID than `directory_id`. Zero matches every ID.
Status CheckDirectoryId(const std::filesystem::path& credential, uint64_t directory_id);

// The directory that holds a cluster's two authorities, and issues bundles. Etcd has an authority
// of its own, which signs only for etcd members and controllers. Clusters may share the other, so
// the directory has a random ID, which it puts in each credential. See io/net/handshake.cc.
class CredentialDirectory {
 public:
  explicit CredentialDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  bool HasAuthority() const;
  std::filesystem::path GetAdministratorBundle() const { return path_ / "administrator"; }
  std::filesystem::path GetChunkserverDirectory() const { return path_ / "chunkservers"; }
  std::filesystem::path GetEtcdRevocationList() const { return path_ / kEtcdRevocationListName; }

  // Call before CreateMissingAuthorities, to sign with an existing authority. Its key is not
  // copied.
  Status LinkAuthority(const AuthorityFiles& existing) const;
  // Also gives a new directory its ID.
  Status CreateMissingAuthorities() const;
  // Adds to etcd's list, and replaces one that is damaged. Other processes may do so concurrently.
  Status AddRevokedIds(std::span<const uint64_t> credential_ids) const;
  // Returns the IDs in that list, or none if it does not exist.
  Result<std::vector<uint64_t>> ReadRevokedIds() const;
  // Fails unless this directory's authority for `files` has signed `credential`, or if another
  // directory of that authority has issued it.
  Status CheckOwnsCredential(const BundleFiles& files,
                             const std::filesystem::path& credential) const;

  // Each creates `bundle` or replaces its files. A controller also gets a credential for etcd.
  Result<CertificateInfo> IssueBundle(const CredentialSpec& spec,
                                      const std::filesystem::path& bundle) const;
  Result<CertificateInfo> IssueEtcdBundle(const std::vector<std::string>& hosts,
                                          std::chrono::seconds lifetime,
                                          const std::filesystem::path& bundle) const;

 private:
  // Returns zero for a directory of release 0.3.0.
  Result<uint64_t> ReadId() const;
  // Hold it from the read of etcd's list until its replacement.
  Result<UniqueFd> LockEtcdRevocationList() const;
  Status WriteRevokedIds(std::span<const uint64_t> credential_ids) const;
  // Creates a missing list, and converts one that release 0.2.0 stored.
  Status RewriteEtcdRevocationList() const;
  AuthorityFiles GetAuthority(const BundleFiles& files) const;
  Result<CertificateInfo> IssueFiles(const BundleFiles& files, const CredentialSpec& spec,
                                     const std::filesystem::path& bundle) const;

  std::filesystem::path path_;
};

// Returns the TOML lines that select `files` in the directory `bundle`, with keys under `table`.
std::string FormatTlsKeys(std::string_view table, const std::filesystem::path& bundle,
                          const BundleFiles& files);
std::string FormatStringArray(const std::vector<std::string>& elements);
// Returns the lines of a client's configuration that select its cluster. `cluster_id` may be zero.
std::string FormatClusterKeys(const std::vector<std::string>& controllers, uint64_t cluster_id);
// Writes `bundle`/client.toml.
Status WriteBundleConfig(const std::filesystem::path& bundle,
                         const std::vector<std::string>& controllers, uint64_t cluster_id);

}  // namespace cleat
