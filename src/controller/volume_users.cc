#include "controller/volume_users.h"

#include <absl/strings/escaping.h>

namespace cleat {
namespace {

constexpr size_t kMaxUserDescriptionBytes = 160;

}  // namespace

void VolumeUsers::Record(VolumeId volume, const proto::VolumeUser& user, const PeerIdentity& peer,
                         Instant now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kExpiry;
    absl::erase_if(users_,
                   [now](const auto& entry) { return now - entry.second.reported_at >= kExpiry; });
  }
  User& entry = users_[{volume.value, user.handle_id()}];
  entry.reported_at = now;
  if (!entry.description.empty()) return;
  entry.description = user.description().substr(0, kMaxUserDescriptionBytes);
  if (peer.credential_id != 0) {
    entry.description += fmt::format(" with credential {:016x}", peer.credential_id);
  }
}

std::vector<std::string> VolumeUsers::List(VolumeId volume, Instant now) const {
  std::vector<std::string> descriptions;
  for (auto entry = users_.lower_bound({volume.value, 0});
       entry != users_.end() && entry->first.first == volume.value; ++entry) {
    const Duration age = now - entry->second.reported_at;
    if (age >= kExpiry) continue;
    descriptions.push_back(fmt::format("{}, last seen {} s ago",
                                       absl::CHexEscape(entry->second.description), age / 1s));
  }
  return descriptions;
}

}  // namespace cleat
