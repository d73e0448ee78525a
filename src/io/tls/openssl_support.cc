#include "io/tls/openssl_support.h"

#include <openssl/err.h>

#include <ctime>
#include <system_error>

#include "io/tls/identity_uri.h"

namespace cleat {
namespace {

std::string_view ViewString(const ASN1_STRING* string) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(string)),
          static_cast<size_t>(ASN1_STRING_length(string))};
}

// Keeps OpenSSL from prompting on the terminal for an encrypted key.
int RefusePassphrase(char*, int, int, void*) { return -1; }

Result<OpenSslPtr<BIO>> OpenPemFile(const std::filesystem::path& path) {
  OpenSslPtr<BIO> file(BIO_new_file(path.c_str(), "re"));
  if (file) return file;
  return TakeOpenSslError(StatusCode::kInvalidArgument, "open " + path.string());
}

std::string CopyBioContents(BIO& memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(&memory, &data);
  return {data, static_cast<size_t>(size)};
}

Result<PeerIdentity> GetIdentity(const X509& certificate) {
  const OpenSslPtr<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string_view> uris;
  uint64_t cluster_id = 0;
  uint64_t directory_id = 0;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_URI) continue;
    const std::string_view uri = ViewString(name->d.uniformResourceIdentifier);
    if (uri.starts_with(kIdentityUriScheme)) uris.push_back(uri);
    if (uri.starts_with(kClusterUriScheme)) {
      CLEAT_ASSIGN_OR_RETURN(cluster_id, ParseIdUri(kClusterUriScheme, uri));
    }
    if (uri.starts_with(kDirectoryUriScheme)) {
      CLEAT_ASSIGN_OR_RETURN(directory_id, ParseIdUri(kDirectoryUriScheme, uri));
    }
  }
  if (uris.size() != 1) {
    return Status(StatusCode::kInvalidArgument,
                  "the certificate has {} subject alternative names that start with {}; expected 1",
                  uris.size(), kIdentityUriScheme);
  }
  CLEAT_ASSIGN_OR_RETURN(PeerIdentity identity, ParseIdentityUri(uris[0]));
  identity.cluster_id = cluster_id;
  identity.directory_id = directory_id;
  return identity;
}

ChainExpiration GetChainExpiration(const STACK_OF(X509) * chain) {
  const int certificate_count = sk_X509_num(chain);
  CLEAT_CHECK(certificate_count > 0);
  const auto get_time = [&](int index) { return GetExpirationTime(*sk_X509_value(chain, index)); };
  ChainExpiration expiration{get_time(0), get_time(certificate_count - 1)};
  for (int index = 1; index < certificate_count; ++index) {
    expiration.authority_time = std::min(expiration.authority_time, get_time(index));
  }
  return expiration;
}

}  // namespace

Status TakeOpenSslError(StatusCode code, std::string_view operation) {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return {code, "{}: {}", operation, std::generic_category().message(ERR_GET_REASON(error))};
  }
  const char* reason = ERR_reason_error_string(error);
  return {code, "{}: {}", operation, reason != nullptr ? reason : "unknown OpenSSL error"};
}

Result<std::vector<OpenSslPtr<X509>>> LoadCertificates(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const OpenSslPtr<BIO> file, OpenPemFile(path));
  std::vector<OpenSslPtr<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(file.get(), nullptr, RefusePassphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  if (certificates.empty() || !at_end) {
    return TakeOpenSslError(StatusCode::kInvalidArgument,
                            "read a PEM certificate from " + path.string());
  }
  ERR_clear_error();
  return certificates;
}

Result<OpenSslPtr<EVP_PKEY>> LoadPrivateKey(const std::filesystem::path& path) {
  CLEAT_ASSIGN_OR_RETURN(const OpenSslPtr<BIO> file, OpenPemFile(path));
  OpenSslPtr<EVP_PKEY> key(PEM_read_bio_PrivateKey(file.get(), nullptr, RefusePassphrase, nullptr));
  if (key) return key;
  return TakeOpenSslError(StatusCode::kInvalidArgument,
                          "read an unencrypted PEM private key from " + path.string());
}

std::string FormatCertificates(std::span<const OpenSslPtr<X509>> certificates) {
  const OpenSslPtr<BIO> pem(BIO_new(BIO_s_mem()));
  for (const OpenSslPtr<X509>& certificate : certificates) {
    CLEAT_CHECK(PEM_write_bio_X509(pem.get(), certificate.get()) == 1);
  }
  return CopyBioContents(*pem);
}

std::string FormatPrivateKey(const EVP_PKEY& key) {
  const OpenSslPtr<BIO> pem(BIO_new(BIO_s_mem()));
  CLEAT_CHECK(PEM_write_bio_PrivateKey(pem.get(), &key, nullptr, nullptr, 0, nullptr, nullptr));
  return CopyBioContents(*pem);
}

uint64_t GetCredentialId(const ASN1_INTEGER& serial_number) {
  uint64_t credential_id = 0;
  for (const char byte : ViewString(&serial_number)) {
    credential_id = credential_id << 8 | static_cast<uint8_t>(byte);
  }
  return credential_id;
}

Result<CertificateInfo> GetCertificateInfo(const X509& certificate) {
  CertificateInfo info{.expiration_time = GetExpirationTime(certificate)};
  CLEAT_ASSIGN_OR_RETURN(info.identity, GetIdentity(certificate));
  info.identity.credential_id = GetCredentialId(*X509_get0_serialNumber(&certificate));
  return info;
}

std::chrono::sys_seconds GetExpirationTime(const X509& certificate) {
  std::tm time = {};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time)));
}

ChainExpiration GetPeerExpiration(const SSL& ssl) {
  return GetChainExpiration(SSL_get0_verified_chain(&ssl));
}

OwnCredential DescribeOwnCredential(SSL& ssl) {
  X509* certificate = SSL_get_certificate(&ssl);
  STACK_OF(X509)* intermediates = nullptr;
  const OpenSslPtr<X509_STORE_CTX> context(X509_STORE_CTX_new());
  CLEAT_CHECK(certificate != nullptr && context != nullptr &&
              SSL_get0_chain_certs(&ssl, static_cast<void*>(&intermediates)) == 1 &&
              X509_STORE_CTX_init(context.get(), SSL_CTX_get_cert_store(SSL_get_SSL_CTX(&ssl)),
                                  certificate, intermediates) == 1);
  X509_STORE_CTX_set_flags(context.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_verify_cert(context.get());  // After a failure, the chain has the issuers that were found.
  ERR_clear_error();
  return {GetCredentialId(*X509_get0_serialNumber(certificate)),
          GetChainExpiration(X509_STORE_CTX_get0_chain(context.get()))};
}

}  // namespace cleat
