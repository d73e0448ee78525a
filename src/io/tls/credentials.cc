#include "io/tls/credentials.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>

#include "io/tls/identity_uri.h"
#include "io/tls/openssl_support.h"
#include "io/unique_fd.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

// Certificates are valid this long before their creation, for peers whose clocks are behind.
constexpr std::chrono::seconds kClockSkew = std::chrono::hours(1);
constexpr std::chrono::seconds kMaxLifetime = std::chrono::days(36500);
constexpr size_t kMaxCommonNameBytes = 64;

struct FilePolicy {
  mode_t mode;
  unsigned rename_flags;
};
constexpr FilePolicy kNewPrivateFile = {0600, RENAME_NOREPLACE};
constexpr FilePolicy kNewPublicFile = {0644, RENAME_NOREPLACE};
constexpr FilePolicy kReplacedPrivateFile = {0600, 0};
constexpr FilePolicy kReplacedPublicFile = {0644, 0};

// Writes the memory BIO `contents` to `path`, atomically and durably.
Status WriteBioToFile(const fs::path& path, BIO& contents, FilePolicy policy) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(&contents, &data);
  std::string temporary = path.string() + ".XXXXXX";
  const UniqueFd file(mkostemp(temporary.data(), O_CLOEXEC));
  if (!file) return Status::FromErrno(errno, "create " + path.string());
  errno = ENOSPC;  // A short write sets no error number.
  if (write(file.get(), data, size) != size || fchmod(file.get(), policy.mode) != 0 ||
      fsync(file.get()) != 0 ||
      renameat2(AT_FDCWD, temporary.c_str(), AT_FDCWD, path.c_str(), policy.rename_flags) != 0) {
    const int error_number = errno;
    unlink(temporary.c_str());
    return Status::FromErrno(error_number, "write " + path.string());
  }
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const UniqueFd directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && fsync(directory.get()) == 0) return {};
  return Status::FromErrno(errno, "sync " + parent.string());
}

// The CLEAT_CHECKs below cover OpenSSL calls that fail only if memory or entropy is unavailable.
OpenSslPtr<EVP_PKEY> GenerateKey() {
  OpenSslPtr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CLEAT_CHECK(key != nullptr);
  return key;
}

OpenSslPtr<BIO> CreateMemoryBio() { return OpenSslPtr<BIO>(BIO_new(BIO_s_mem())); }

OpenSslPtr<BIO> EncodePrivateKey(const EVP_PKEY& key) {
  OpenSslPtr<BIO> pem = CreateMemoryBio();
  CLEAT_CHECK(PEM_write_bio_PrivateKey(pem.get(), &key, nullptr, nullptr, 0, nullptr, nullptr));
  return pem;
}

Status SetCommonName(X509_NAME* subject, const std::string& name) {
  if (X509_NAME_add_entry_by_NID(subject, NID_commonName, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(name.data()),
                                 static_cast<int>(name.size()), -1, 0) == 1) {
    return {};
  }
  return {StatusCode::kInvalidArgument, "{}; expected 1 to {} UTF-8 characters",
          TakeOpenSslError(StatusCode::kInvalidArgument, "common name \"" + name + "\""),
          kMaxCommonNameBytes};
}

std::string MakeCommonName(const PeerIdentity& identity) {
  return fmt::format("cleat {}", GetRoleName(identity.role));
}

Status AddAlternativeName(GENERAL_NAMES& names, int type, const std::string& value) {
  GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, type, value.c_str(), 0);
  if (name == nullptr) {
    return TakeOpenSslError(StatusCode::kInvalidArgument, "host \"" + value + "\"");
  }
  CLEAT_CHECK(sk_GENERAL_NAME_push(&names, name) > 0);
  return {};
}

Result<OpenSslPtr<GENERAL_NAMES>> MakeAlternativeNames(const CredentialSpec& spec) {
  OpenSslPtr<GENERAL_NAMES> names(GENERAL_NAMES_new());
  CLEAT_ASSIGN_OR_RETURN(const std::string uri, FormatIdentityUri(spec.identity));
  CLEAT_RETURN_IF_ERROR(AddAlternativeName(*names, GEN_URI, uri));
  for (const auto& [scheme, id] : {std::pair(kClusterUriScheme, spec.identity.cluster_id),
                                   std::pair(kDirectoryUriScheme, spec.identity.directory_id)}) {
    if (id != 0)
      CLEAT_RETURN_IF_ERROR(AddAlternativeName(*names, GEN_URI, FormatIdUri(scheme, id)));
  }
  for (const std::string& host : spec.hosts) {
    if (AddAlternativeName(*names, GEN_IPADD, host).ok()) continue;
    const auto is_allowed = [](char c) {
      return absl::ascii_isalnum(c) || std::string_view("-._*").find(c) != std::string_view::npos;
    };
    if (host.empty() || !std::ranges::all_of(host, is_allowed)) {
      return Status(StatusCode::kInvalidArgument,
                    "host \"{}\" is not a DNS name or an IP address, without a port", host);
    }
    CLEAT_RETURN_IF_ERROR(AddAlternativeName(*names, GEN_DNS, host));
  }
  return names;
}

std::vector<std::string> ListHosts(const X509& certificate) {
  const OpenSslPtr<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type == GEN_DNS) hosts.emplace_back(value->data, value->data + value->length);
    if (type != GEN_IPADD || (value->length != 4 && value->length != 16)) continue;
    std::array<char, INET6_ADDRSTRLEN> text{};
    hosts.emplace_back(
        inet_ntop(value->length == 4 ? AF_INET : AF_INET6, value->data, text.data(), text.size()));
  }
  return hosts;
}

void AddExtension(X509& certificate, X509& issuer, int nid, const char* value) {
  X509V3_CTX context = {};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, nid, value);
  CLEAT_CHECK(extension != nullptr && X509_add_ext(&certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

// Returns a certificate without issuer, usage extensions or signature.
Result<OpenSslPtr<X509>> MakeCertificate(const std::string& common_name, EVP_PKEY& key,
                                         std::chrono::seconds lifetime) {
  if (lifetime.count() <= 0 || lifetime > kMaxLifetime) {
    return Status(StatusCode::kInvalidArgument, "lifetime is {} s; expected 1 s to {} s",
                  lifetime.count(), kMaxLifetime.count());
  }
  OpenSslPtr<X509> certificate(X509_new());
  uint64_t serial = 0;
  CLEAT_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1);
  serial = serial >> 2 | uint64_t{1} << 62;  // Nonzero, and fits a signed 64-bit integer.
  CLEAT_CHECK(X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial) == 1 &&
              X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kClockSkew.count()) &&
              X509_gmtime_adj(X509_getm_notAfter(certificate.get()), lifetime.count()) &&
              X509_set_pubkey(certificate.get(), &key) == 1);
  CLEAT_RETURN_IF_ERROR(SetCommonName(X509_get_subject_name(certificate.get()), common_name));
  AddExtension(*certificate, *certificate, NID_subject_key_identifier, "hash");
  return certificate;
}

Status SignCertificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  CLEAT_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  // A null digest selects the default for the key's type.
  if (X509_sign(&certificate, &issuer_key, nullptr) > 0) return {};
  return TakeOpenSslError(StatusCode::kInvalidArgument, "sign the certificate");
}

Status ValidateAuthority(const AuthorityFiles& files, X509& certificate, const EVP_PKEY& key) {
  if (X509_check_ca(&certificate) == 0) {
    return {StatusCode::kInvalidArgument, "{} is not a certificate authority's certificate",
            files.certificate.string()};
  }
  if (X509_cmp_current_time(X509_get0_notAfter(&certificate)) <= 0) {
    return {StatusCode::kInvalidArgument, "{} has expired", files.certificate.string()};
  }
  if (X509_check_private_key(&certificate, &key) == 1) return {};
  return TakeOpenSslError(StatusCode::kInvalidArgument,
                          fmt::format("{} is not the key of {}", files.private_key.string(),
                                      files.certificate.string()));
}

}  // namespace

Status CreateAuthority(const AuthorityFiles& files, const std::string& name,
                       std::chrono::seconds lifetime) {
  const OpenSslPtr<EVP_PKEY> key = GenerateKey();
  CLEAT_ASSIGN_OR_RETURN(const auto certificate, MakeCertificate(name, *key, lifetime));
  AddExtension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE");
  AddExtension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  CLEAT_RETURN_IF_ERROR(SignCertificate(*certificate, *certificate, *key));
  const OpenSslPtr<BIO> pem = CreateMemoryBio();
  CLEAT_CHECK(PEM_write_bio_X509(pem.get(), certificate.get()) == 1);
  CLEAT_RETURN_IF_ERROR(
      WriteBioToFile(files.private_key, *EncodePrivateKey(*key), kNewPrivateFile));
  Status status = WriteBioToFile(files.certificate, *pem, kNewPublicFile);
  if (!status.ok()) unlink(files.private_key.c_str());
  return status;
}

Result<CertificateInfo> IssueCredential(const AuthorityFiles& authority, const CredentialSpec& spec,
                                        const fs::path& output) {
  CLEAT_ASSIGN_OR_RETURN(const auto chain, LoadCertificates(authority.certificate));
  CLEAT_ASSIGN_OR_RETURN(const auto issuer_key, LoadPrivateKey(authority.private_key));
  // A root that is trusted too precedes its intermediate.
  const auto owner = std::ranges::find_if(chain, [&](const OpenSslPtr<X509>& certificate) {
    return X509_check_private_key(certificate.get(), issuer_key.get()) == 1;
  });
  ERR_clear_error();
  X509& issuer = owner == chain.end() ? *chain.front() : **owner;
  CLEAT_RETURN_IF_ERROR(ValidateAuthority(authority, issuer, *issuer_key));
  if (std::error_code ignored; fs::equivalent(output, authority.private_key, ignored) ||
                               fs::equivalent(output, authority.certificate, ignored)) {
    return Status(StatusCode::kInvalidArgument, "the output {} is a file of the authority",
                  output.string());
  }
  CLEAT_ASSIGN_OR_RETURN(const auto names, MakeAlternativeNames(spec));
  const OpenSslPtr<EVP_PKEY> key = GenerateKey();
  CLEAT_ASSIGN_OR_RETURN(const auto certificate,
                         MakeCertificate(MakeCommonName(spec.identity), *key, spec.lifetime));
  CLEAT_CHECK(
      spec.serial_number == 0 ||
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), spec.serial_number) == 1);
  AddExtension(*certificate, issuer, NID_authority_key_identifier, "keyid,issuer");
  AddExtension(*certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(*certificate, issuer, NID_key_usage, "critical,digitalSignature");
  AddExtension(*certificate, issuer, NID_ext_key_usage, "serverAuth,clientAuth");
  CLEAT_CHECK(X509_add1_ext_i2d(certificate.get(), NID_subject_alt_name, names.get(), 0, 0) == 1);
  CLEAT_RETURN_IF_ERROR(SignCertificate(*certificate, issuer, *issuer_key));

  const OpenSslPtr<BIO> pem = EncodePrivateKey(*key);
  CLEAT_CHECK(PEM_write_bio_X509(pem.get(), certificate.get()) == 1);
  for (const OpenSslPtr<X509>& ancestor : chain) {
    if (X509_self_signed(ancestor.get(), 0) == 1) continue;  // Peers have the root already.
    CLEAT_CHECK(PEM_write_bio_X509(pem.get(), ancestor.get()) == 1);
  }
  CLEAT_RETURN_IF_ERROR(WriteBioToFile(output, *pem, kReplacedPrivateFile));
  return GetCertificateInfo(*certificate);
}

Status CreateSigningRequest(const CredentialSpec& spec, const fs::path& private_key,
                            const fs::path& request) {
  CLEAT_ASSIGN_OR_RETURN(const auto names, MakeAlternativeNames(spec));
  const OpenSslPtr<EVP_PKEY> key = GenerateKey();
  const OpenSslPtr<X509_REQ> contents(X509_REQ_new());
  CLEAT_RETURN_IF_ERROR(
      SetCommonName(X509_REQ_get_subject_name(contents.get()), MakeCommonName(spec.identity)));
  STACK_OF(X509_EXTENSION)* extensions = nullptr;
  const OpenSslPtr<BIO> pem = CreateMemoryBio();
  CLEAT_CHECK(X509V3_add1_i2d(&extensions, NID_subject_alt_name, names.get(), 0, 0) == 1 &&
              X509_REQ_add_extensions(contents.get(), extensions) == 1 &&
              X509_REQ_set_pubkey(contents.get(), key.get()) == 1 &&
              X509_REQ_sign(contents.get(), key.get(), EVP_sha256()) > 0 &&
              PEM_write_bio_X509_REQ(pem.get(), contents.get()) == 1);
  sk_X509_EXTENSION_pop_free(extensions, X509_EXTENSION_free);
  CLEAT_RETURN_IF_ERROR(WriteBioToFile(private_key, *EncodePrivateKey(*key), kNewPrivateFile));
  return WriteBioToFile(request, *pem, kReplacedPublicFile);
}

Status WriteRevocationList(const AuthorityFiles& authority,
                           std::span<const uint64_t> serial_numbers, const fs::path& output) {
  CLEAT_ASSIGN_OR_RETURN(const auto chain, LoadCertificates(authority.certificate));
  CLEAT_ASSIGN_OR_RETURN(const auto issuer_key, LoadPrivateKey(authority.private_key));
  const X509& issuer = *chain.front();
  const OpenSslPtr<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0));
  const OpenSslPtr<X509_CRL> list(X509_CRL_new());
  CLEAT_CHECK(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
              X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(&issuer)) == 1 &&
              X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
              X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(&issuer)) == 1);
  const OpenSslPtr<ASN1_INTEGER> serial(ASN1_INTEGER_new());
  for (const uint64_t serial_number : serial_numbers) {
    X509_REVOKED* entry = X509_REVOKED_new();
    CLEAT_CHECK(ASN1_INTEGER_set_uint64(serial.get(), serial_number) == 1 &&
                X509_REVOKED_set_serialNumber(entry, serial.get()) == 1 &&
                X509_REVOKED_set_revocationDate(entry, now.get()) == 1 &&
                X509_CRL_add0_revoked(list.get(), entry) == 1);
  }
  if (X509_CRL_sign(list.get(), issuer_key.get(), nullptr) <= 0) {
    return TakeOpenSslError(StatusCode::kInvalidArgument, "sign the revocation list");
  }
  const OpenSslPtr<BIO> der = CreateMemoryBio();
  CLEAT_CHECK(i2d_X509_CRL_bio(der.get(), list.get()) == 1);
  return WriteBioToFile(output, *der, kReplacedPrivateFile);
}

Result<std::vector<uint64_t>> ReadRevocationList(const fs::path& path) {
  const OpenSslPtr<BIO> file(BIO_new_file(path.c_str(), "re"));
  OpenSslPtr<X509_CRL> list(file ? d2i_X509_CRL_bio(file.get(), nullptr) : nullptr);
  if (!list && file && BIO_reset(file.get()) == 0) {
    ERR_clear_error();
    list.reset(PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr));
  }
  if (!list) {
    return TakeOpenSslError(StatusCode::kInvalidArgument,
                            "read a revocation list from " + path.string());
  }
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list.get());
  std::vector<uint64_t> serial_numbers;
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    const X509_REVOKED* entry = sk_X509_REVOKED_value(entries, index);
    serial_numbers.push_back(GetCredentialId(*X509_REVOKED_get0_serialNumber(entry)));
  }
  return serial_numbers;
}

Result<CertificateInfo> ReadCertificate(const fs::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const auto chain, LoadCertificates(path));
  Result<CertificateInfo> info = GetCertificateInfo(*chain.front());
  if (!info.ok()) return info.status().WithContext(path.string());
  info->hosts = ListHosts(*chain.front());
  return info;
}

}  // namespace cleat
