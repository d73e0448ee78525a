#include "io/authority_trust.h"

#include <openssl/err.h>

#include <algorithm>

namespace cleat {
namespace {

using Certificates = std::vector<OpenSslPtr<X509>>;

bool HasSigned(const X509& issuer, X509& certificate) {
  const bool has_signed = X509_verify(&certificate, X509_get0_pubkey(&issuer)) == 1;
  ERR_clear_error();
  return has_signed;
}

bool IsOwnAuthority(const X509& authority, const Certificates& listed) {
  return std::ranges::none_of(listed, [&](const OpenSslPtr<X509>& other) {
    // A renewed certificate has the same key.
    return EVP_PKEY_eq(X509_get0_pubkey(&authority), X509_get0_pubkey(other.get())) != 1 &&
           HasSigned(authority, *other);
  });
}

Certificates ListTrustedCertificates(X509_STORE& store) {
  STACK_OF(X509)* stack = X509_STORE_get1_all_certs(&store);
  CLEAT_CHECK(stack != nullptr);
  Certificates certificates;
  while (X509* certificate = sk_X509_pop(stack)) certificates.emplace_back(certificate);
  sk_X509_free(stack);
  return certificates;
}

}  // namespace

Result<std::string> ExportOwnAuthorities(const std::filesystem::path& authority_file) {
  CLEAT_ASSIGN_OR_RETURN(const Certificates listed, LoadCertificates(authority_file));
  std::string pem;
  for (const OpenSslPtr<X509>& authority : listed) {
    // The first one signs the cluster's credentials.
    if (authority != listed.front() && !IsOwnAuthority(*authority, listed)) continue;
    pem += FormatCertificates({&authority, 1});
  }
  return pem;
}

Result<bool> IsSignedByOwnAuthority(const std::filesystem::path& credential_file,
                                    const std::filesystem::path& authority_file) {
  CLEAT_ASSIGN_OR_RETURN(const Certificates chain, LoadCertificates(credential_file));
  CLEAT_ASSIGN_OR_RETURN(const Certificates listed, LoadCertificates(authority_file));
  return std::ranges::any_of(listed, [&](const OpenSslPtr<X509>& authority) {
    return HasSigned(*authority, *chain.front()) &&
           (authority == listed.front() || IsOwnAuthority(*authority, listed));
  });
}

int VerifyPeerChain(X509_STORE_CTX* context, void* /*argument*/) {
  if (const int result = X509_verify_cert(context); result != 1) return result;
  const int untrusted_count = X509_STORE_CTX_get_num_untrusted(context);
  if (untrusted_count <= 1) return 1;
  const X509* anchor = sk_X509_value(X509_STORE_CTX_get0_chain(context), untrusted_count);
  if (anchor != nullptr &&
      IsOwnAuthority(*anchor, ListTrustedCertificates(*X509_STORE_CTX_get0_store(context)))) {
    return 1;
  }
  X509_STORE_CTX_set_error(context, X509_V_ERR_CERT_UNTRUSTED);
  return 0;
}

}  // namespace cleat
