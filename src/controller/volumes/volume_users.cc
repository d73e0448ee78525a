#include "controller/volumes/volume_users.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace cleat {
namespace {

constexpr size_t kMaxUserDescriptionBytes = 160;
// A live writer must stay listed while its successors try to open: it is their witness (M5).
constexpr int kMaxOpenWriters = 16;

std::string DescribeUser(const proto::VolumeUser& user, const PeerIdentity& peer) {
  std::string description =
      absl::CHexEscape(user.description().substr(0, kMaxUserDescriptionBytes));
  if (peer.credential_id != 0) {
    description += fmt::format(" with credential {:016x}", peer.credential_id);
  }
  return description;
}

}  // namespace

void AddOpenWriter(proto::VolumeRecord& volume, const proto::VolumeUser& user,
                   uint64_t writer_epoch, const PeerIdentity& peer) {
  auto& writers = *volume.mutable_open_writers();
  // Each retry of an open takes another writer epoch, and the last one counts.
  const auto earlier = std::ranges::find(writers, user.handle_id(), &proto::OpenWriter::handle_id);
  if (earlier != writers.end()) writers.erase(earlier);
  if (writers.size() == kMaxOpenWriters) {
    // The oldest entry now stands for the next one too, so only a later writer can remove it.
    writers[0].clear_handle_id();
    writers.erase(writers.begin() + 1);
  }
  proto::OpenWriter& writer = *writers.Add();
  writer.set_handle_id(user.handle_id());
  writer.set_writer_epoch(writer_epoch);
  writer.set_description(DescribeUser(user, peer));
}

bool UpdateOpenWriters(proto::VolumeRecord& volume, const proto::ReportUseRequest& report,
                       const PeerIdentity& peer) {
  auto& writers = *volume.mutable_open_writers();
  if (!report.is_closed()) {
    // A handle of release 0.2.0 that is still open states its mode only in its description.
    const bool is_writer =
        report.has_fenced() || report.user().description().starts_with("a writer ");
    const bool is_newest =
        writers.empty() || (writers.rbegin()->writer_epoch() != 0 &&
                            writers.rbegin()->writer_epoch() < report.writer_epoch());
    if (!is_writer || !is_newest) return false;
    AddOpenWriter(volume, report.user(), report.writer_epoch(), peer);
    return true;
  }
  const auto writer =
      std::ranges::find(writers, report.user().handle_id(), &proto::OpenWriter::handle_id);
  if (writer == writers.end()) return false;
  // Its fences follow the records of its predecessors, so its report replaces theirs.
  if (report.has_fenced()) {
    volume.set_has_all_acknowledgments(!report.witness_reports().empty() &&
                                       !report.has_unidentified_acknowledgments());
  }
  writers.erase(report.has_fenced() ? writers.begin() : writer, writer + 1);
  return true;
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
  entry.is_supported = user.supports_snapshots();
  if (entry.description.empty()) entry.description = DescribeUser(user, peer);
}

std::vector<std::string> VolumeUsers::List(VolumeId volume, Instant now) const {
  std::vector<std::string> descriptions;
  for (auto entry = users_.lower_bound({volume.value, 0});
       entry != users_.end() && entry->first.first == volume.value; ++entry) {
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
