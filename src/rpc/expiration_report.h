#pragma once

#include <string>
#include <vector>

#include "io/tls/certificate_expiration.h"
#include "rpc/admin.pb.h"

namespace cleat {

// As in the alert rules.
inline constexpr std::chrono::days kExpirationWarningPeriod{30};

using CertificateList = std::vector<proto::CertificateExpiration>;

// `kind` and `holder` are the fields of the same names.
void AddCertificate(CertificateList& list, std::string kind, std::string holder,
                    std::chrono::sys_seconds expiration_time);
// Adds a process's own certificate, and its authority.
void AddCredential(CertificateList& list, const std::string& holder,
                   const ChainExpiration& expiration);

// Returns one warning for each kind of certificate that expires within kExpirationWarningPeriod.
std::vector<std::string> DescribeExpirations(const CertificateList& list);

}  // namespace cleat
