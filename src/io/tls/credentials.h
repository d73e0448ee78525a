#pragma once

// X.509 credentials (ECDSA P-256). All functions are thread-safe and block on file I/O. Each file
// is written atomically and durably; a file that contains a private key has mode 0600.
//
// etcd admits every certificate of the authority that it trusts, so it needs its own authority.

#include <chrono>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/peer_identity.h"

namespace cleat {

inline constexpr std::chrono::seconds kDefaultAuthorityLifetime = std::chrono::days(3650);
inline constexpr std::chrono::seconds kDefaultCredentialLifetime = std::chrono::days(825);

// PEM files of a certificate authority: one from CreateAuthority, or an existing one.
struct AuthorityFiles {
  std::filesystem::path certificate;  // For an intermediate authority: its chain, itself first.
  std::filesystem::path private_key;  // Not encrypted.
};

struct CredentialSpec {
  PeerIdentity identity;  // `credential_id` is ignored. The role must not be kUnrestricted.
  // DNS names and IP addresses, for peers that verify host names (etcd). Cleat's do not.
  std::vector<std::string> hosts;
  std::chrono::seconds lifetime = kDefaultCredentialLifetime;
  uint64_t serial_number = 0;  // Random if it is zero.
};

struct CertificateInfo {
  PeerIdentity identity;  // `credential_id` is the low 64 bits of the serial number.
  std::chrono::sys_seconds expiration_time;
  std::vector<std::string> hosts;  // Set only by ReadCertificate.
};

// Creates a self-signed authority. Fails with kAlreadyExists if either file exists.
Status CreateAuthority(const AuthorityFiles& files, const std::string& name,
                       std::chrono::seconds lifetime = kDefaultAuthorityLifetime);

// Writes a new private key and its certificate chain to the one PEM file `output`, replacing any
// existing file. The certificate is valid for both TLS clients and TLS servers.
Result<CertificateInfo> IssueCredential(const AuthorityFiles& authority, const CredentialSpec& spec,
                                        const std::filesystem::path& output);

// For an authority whose key is not available: writes a new private key and a PKCS #10 request.
// The authority must copy the request's subject alternative names into the certificate. Fails with
// kAlreadyExists if `private_key` exists.
Status CreateSigningRequest(const CredentialSpec& spec, const std::filesystem::path& private_key,
                            const std::filesystem::path& request);

// Writes a certificate revocation list of these serial numbers, replacing any existing file. It is
// in DER, the only encoding that etcd 3.6 accepts.
Status WriteRevocationList(const AuthorityFiles& authority,
                           std::span<const uint64_t> serial_numbers,
                           const std::filesystem::path& output);

// Returns the low 64 bits of each of its serial numbers. Does not verify it. Also reads PEM, which
// release 0.2.0 stored.
Result<std::vector<uint64_t>> ReadRevocationList(const std::filesystem::path& path);

// Reads the first certificate of a PEM file. Does not verify it.
Result<CertificateInfo> ReadCertificate(const std::filesystem::path& path);

}  // namespace cleat
