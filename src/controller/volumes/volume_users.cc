#include "controller/volumes/volume_users.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace cleat {
namespace {

constexpr size_t kMaxUserDescriptionBytes = 160;

}  // namespace

std::string DescribeUser(const proto::VolumeUser& user, const PeerIdentity& peer) {
  std::string description =
      absl::CHexEscape(user.description().substr(0, kMaxUserDescriptionBytes));
  if (peer.credential_id != 0) {
    description += fmt::format(" with credential {:016x}", peer.credential_id);
  }
  return description;
}

void VolumeUsers::Record(VolumeId volume, const proto::VolumeUser& user, const PeerIdentity& peer,
                         Instant now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kExpiry;
    absl::erase_if(users_,
                   [now](const auto& entry) { return now - entry.second.reported_at >= kExpiry; });
  }
  User& entry = users_[{volume.value, user.handle_id()}];
  entry.reported_at = now;
  if (user.credential_expiration_seconds() > 0) {
    using Time = std::chrono::sys_seconds;
    entry.expiration = {Time(1s * user.credential_expiration_seconds()),
                        Time(1s * std::max<int64_t>(user.authority_expiration_seconds(), 0))};
  }
  entry.is_supported = user.supports_snapshots();
  if (entry.description.empty()) entry.description = DescribeUser(user, peer);
}

std::vector<std::pair<VolumeId, ChainExpiration>> VolumeUsers::ListExpirations(Instant now) const {
  std::vector<std::pair<VolumeId, ChainExpiration>> expirations;
  for (const auto& [key, user] : users_) {
    if (user.expiration && now - user.reported_at < kExpiry)
      expirations.emplace_back(VolumeId{key.first}, *user.expiration);
  }
  return expirations;
}

size_t VolumeUsers::CountUsers(VolumeId volume, Instant now) const {
  return std::count_if(
      users_.lower_bound({volume.value, 0}), users_.upper_bound({volume.value, UINT64_MAX}),
      [now](const auto& entry) { return now - entry.second.reported_at < kExpiry; });
}

std::vector<std::string> VolumeUsers::List(VolumeId volume, Instant now, size_t max_count) const {
  std::vector<std::string> descriptions;
  for (auto entry = users_.lower_bound({volume.value, 0});
       entry != users_.end() && entry->first.first == volume.value &&
       descriptions.size() < max_count;
       ++entry) {
    const Duration age = now - entry->second.reported_at;
    if (age >= kExpiry) continue;
    descriptions.push_back(
        fmt::format("{}, last seen {} s ago", entry->second.description, age / 1s));
  }
  return descriptions;
}

std::string VolumeUsers::DescribeUnsupportedUsers(Instant now) const {
  const auto is_unsupported = [now](const auto& entry) {
    return !entry.second.is_supported && now - entry.second.reported_at < kExpiry;
  };
  const auto first = std::ranges::find_if(users_, is_unsupported);
  if (first == users_.end()) return {};
  return fmt::format(
      "{} open handles run release 0.2.0, which can read wrong data, such as {}; upgrade and "
      "restart those clients",
      std::ranges::count_if(users_, is_unsupported), first->second.description);
}

}  // namespace cleat
