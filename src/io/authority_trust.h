#pragma once

// Which certificates of an authority file are a cluster's own authorities. One that has signed
// another certificate of the file is only part of that one's chain, and other clusters may share
// it.

#include <filesystem>
#include <string>

#include "io/openssl_support.h"

namespace cleat {

// Returns the cluster's own authorities, in PEM format.
Result<std::string> ExportOwnAuthorities(const std::filesystem::path& authority_file);
// Whether one of them has signed the first certificate of `credential_file`, expired or not.
Result<bool> IsSignedByOwnAuthority(const std::filesystem::path& credential_file,
                                    const std::filesystem::path& authority_file);
// For SSL_CTX_set_cert_verify_callback. As X509_verify_cert, but refuses a chain that leads through
// an unlisted authority to one that is not the cluster's own.
int VerifyPeerChain(X509_STORE_CTX* context, void* /*argument*/);

}  // namespace cleat
