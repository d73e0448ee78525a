#pragma once

// Ownership, errors and certificate parsing for the OpenSSL users in this directory.

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "io/tls/certificate_expiration.h"
#include "io/tls/credentials.h"

namespace cleat {

struct OpenSslDeleter {
  void operator()(ASN1_STRING* object) const {
    ASN1_STRING_free(object);
  }  // Also integers and times.
  void operator()(BIGNUM* object) const { BN_free(object); }
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(GENERAL_NAMES* object) const { GENERAL_NAMES_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_CRL* object) const { X509_CRL_free(object); }
  void operator()(X509_REQ* object) const { X509_REQ_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename T>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter>;

// Returns "`operation`: <first queued OpenSSL error>", and clears this thread's error queue.
Status TakeOpenSslError(StatusCode code, std::string_view operation);

// Returns every certificate of a PEM file: at least one.
Result<std::vector<OpenSslPtr<X509>>> LoadCertificates(const std::filesystem::path& path);
Result<OpenSslPtr<EVP_PKEY>> LoadPrivateKey(const std::filesystem::path& path);

// Both return PEM.
std::string FormatCertificates(std::span<const OpenSslPtr<X509>> certificates);
std::string FormatPrivateKey(const EVP_PKEY& key);

uint64_t GetCredentialId(const ASN1_INTEGER& serial_number);
// Fails unless the certificate has exactly one valid identity URI.
Result<CertificateInfo> GetCertificateInfo(const X509& certificate);
// A malformed notAfter, which no peer accepts, counts as expired.
std::chrono::sys_seconds GetExpirationTime(const X509& certificate);
// Call after a successful handshake.
ChainExpiration GetPeerExpiration(const SSL& ssl);
// `ssl` has a certificate, which may have expired. This verifies its chain's signatures.
OwnCredential DescribeOwnCredential(SSL& ssl);

}  // namespace cleat
