#include "io/tls/authority_trust.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

namespace cleat {
namespace {

using Certificates = std::vector<OpenSslPtr<X509>>;

bool HasSigned(const X509& issuer, X509& certificate) {
  const bool has_signed = X509_verify(&certificate, X509_get0_pubkey(&issuer)) == 1;
  ERR_clear_error();
  return has_signed;
}

}  // namespace

Result<Certificates> LoadOwnAuthorities(const std::filesystem::path& authority_file) {
  CLEAT_ASSIGN_OR_RETURN(Certificates listed, LoadCertificates(authority_file));
  for (auto authority = listed.end(); authority != listed.begin();) {
    --authority;
    const auto is_issued = [&](const OpenSslPtr<X509>& other) {
      // A renewed certificate has the same key.
      return EVP_PKEY_eq(X509_get0_pubkey(authority->get()), X509_get0_pubkey(other.get())) != 1 &&
             HasSigned(**authority, *other);
    };
    if (std::any_of(listed.begin(), authority, is_issued)) authority = listed.erase(authority);
  }
  return listed;
}

Result<std::string> ExportOwnAuthorities(const std::filesystem::path& authority_file) {
  CLEAT_ASSIGN_OR_RETURN(const Certificates authorities, LoadOwnAuthorities(authority_file));
  return FormatCertificates(authorities);
}

Result<bool> IsSignedByOwnAuthority(const std::filesystem::path& credential_file,
                                    const std::filesystem::path& authority_file) {
  CLEAT_ASSIGN_OR_RETURN(const Certificates chain, LoadCertificates(credential_file));
  CLEAT_ASSIGN_OR_RETURN(const Certificates authorities, LoadOwnAuthorities(authority_file));
  return std::ranges::any_of(authorities, [&](const OpenSslPtr<X509>& authority) {
    return HasSigned(*authority, *chain.front());
  });
}

bool HaveSameIssuer(X509& first, X509& second) {
  const ASN1_OCTET_STRING* first_key_id = X509_get0_authority_key_id(&first);
  const ASN1_OCTET_STRING* second_key_id = X509_get0_authority_key_id(&second);
  return X509_issuer_name_cmp(&first, &second) == 0 &&
         (first_key_id == nullptr || second_key_id == nullptr ||
          ASN1_OCTET_STRING_cmp(first_key_id, second_key_id) == 0);
}

Result<bool> HaveSameIssuer(const std::filesystem::path& first_file,
                            const std::filesystem::path& second_file) {
  CLEAT_ASSIGN_OR_RETURN(const Certificates first, LoadCertificates(first_file));
  CLEAT_ASSIGN_OR_RETURN(const Certificates second, LoadCertificates(second_file));
  return HaveSameIssuer(*first.front(), *second.front());
}

}  // namespace cleat
