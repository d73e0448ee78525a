#include "rpc/expiration_report.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

namespace cleat {
namespace {

constexpr size_t kMaxNamedHolders = 5;

struct ExpiringCertificates {
  std::set<std::string> holders;
  std::chrono::sys_seconds earliest_time = std::chrono::sys_seconds::max();
};

std::string FormatHolders(const std::set<std::string>& holders) {
  const size_t named_count = std::min(holders.size(), kMaxNamedHolders);
  std::string text = fmt::to_string(
      fmt::join(holders.begin(), std::next(holders.begin(), static_cast<int>(named_count)), ", "));
  if (named_count < holders.size())
    text += fmt::format(" and {} more", holders.size() - named_count);
  return text;
}

}  // namespace

void AddCertificate(CertificateList& list, std::string kind, std::string holder,
                    std::chrono::sys_seconds expiration_time) {
  proto::CertificateExpiration& certificate = list.emplace_back();
  certificate.set_kind(std::move(kind));
  certificate.set_holder(std::move(holder));
  certificate.set_unix_time_seconds(expiration_time.time_since_epoch().count());
}

void AddCredential(CertificateList& list, const std::string& holder,
                   const ChainExpiration& expiration) {
  AddCertificate(list, "credential", holder, expiration.certificate_time);
  AddCertificate(list, "authority", holder, expiration.authority_time);
}

std::vector<std::string> DescribeExpirations(const CertificateList& list) {
  std::map<std::string, ExpiringCertificates> by_kind;
  for (const proto::CertificateExpiration& certificate : list) {
    const std::chrono::sys_seconds time{std::chrono::seconds(certificate.unix_time_seconds())};
    if (GetTimeUntilExpired(time) > kExpirationWarningPeriod) continue;
    ExpiringCertificates& expiring = by_kind[certificate.kind()];
    expiring.holders.insert(certificate.holder());
    expiring.earliest_time = std::min(expiring.earliest_time, time);
  }
  std::vector<std::string> warnings;
  warnings.reserve(by_kind.size());
  for (const auto& [kind, expiring] : by_kind) {
    warnings.push_back(
        fmt::format("the {} certificate of {} {} at {:%FT%TZ}{}; see \"Renew {}\" in the runbook",
                    kind, FormatHolders(expiring.holders),
                    GetTimeUntilExpired(expiring.earliest_time) > 0s ? "expires" : "expired",
                    fmt::gmtime(expiring.earliest_time.time_since_epoch().count()),
                    expiring.holders.size() > 1 ? " (the earliest)" : "",
                    kind.ends_with("authority") ? "an authority" : "a credential"));
  }
  return warnings;
}

}  // namespace cleat
