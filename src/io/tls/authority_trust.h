#pragma once

// Which certificates of an authority file are a cluster's own authorities. One that has signed
// an earlier certificate of the file is only part of that one's chain, and other clusters may share
// it.

#include <filesystem>
#include <string>

#include "io/tls/openssl_support.h"

namespace cleat {

Result<std::vector<OpenSslPtr<X509>>> LoadOwnAuthorities(
    const std::filesystem::path& authority_file);
// Returns them in PEM format.
Result<std::string> ExportOwnAuthorities(const std::filesystem::path& authority_file);
// Whether one of them has signed the first certificate of `credential_file`, expired or not.
Result<bool> IsSignedByOwnAuthority(const std::filesystem::path& credential_file,
                                    const std::filesystem::path& authority_file);
bool HaveSameIssuer(X509& first, X509& second);
// Compares the first certificate of each file.
Result<bool> HaveSameIssuer(const std::filesystem::path& first_file,
                            const std::filesystem::path& second_file);

}  // namespace cleat
