#include "controller/volumes/reader_state_table.h"

#include "controller/leader_context.h"
#include "rpc/reader_state_limits.h"

namespace cleat {
namespace {

constexpr Duration kReaderStateSweepInterval = 1s;
// Every state that only an earlier leader has received has expired by then.
constexpr Duration kReaderDiscoveryDelay = kReaderStateLifetime;

Result<const VolumeState*> FindAccessibleVolume(const LeaderContext& context, VolumeId id,
                                                const PeerIdentity& peer) {
  CLEAT_RETURN_IF_ERROR(CheckVolumeAccess(peer, id));
  if (const VolumeState* volume = context.state.FindVolume(id)) return volume;
  return Status(StatusCode::kNotFound, "the volume was deleted");
}

}  // namespace

Result<Empty> ReaderStateTable::PublishState(const LeaderContext& context,
                                             const proto::PublishReaderStateRequest& request,
                                             const PeerIdentity& peer) {
  const VolumeId id{request.volume_id()};
  CLEAT_RETURN_IF_ERROR(FindAccessibleVolume(context, id, peer));
  DropExpiredStates(context.Now());
  std::map<uint64_t, Entry>& entries = entries_[id];
  entries.erase(request.handle_id());
  if (request.state().empty()) return Empty();
  if (request.state().size() > kMaxReaderStateBytes ||
      entries.size() >= kMaxReaderStatesPerVolume) {
    return Status(StatusCode::kTooLarge, "at most {} readers of a volume can publish {} bytes each",
                  kMaxReaderStatesPerVolume, kMaxReaderStateBytes);
  }
  entries[request.handle_id()] = {request.state(), context.Now() + kReaderStateLifetime};
  return Empty();
}

Result<proto::ReaderStateList> ReaderStateTable::ListStates(
    const LeaderContext& context, const proto::ListReaderStatesRequest& request,
    const PeerIdentity& peer) {
  const VolumeId id{request.volume_id()};
  CLEAT_ASSIGN_OR_RETURN(const VolumeState* volume, FindAccessibleVolume(context, id, peer));
  DropExpiredStates(context.Now());
  proto::ReaderStateList list;
  list.set_is_complete(volume->is_created_in_term ||
                       context.Now() >= context.elected_at + kReaderDiscoveryDelay);
  if (const auto found = entries_.find(id); found != entries_.end()) {
    for (const auto& [handle_id, entry] : found->second) list.add_states(entry.state);
  }
  return list;
}

void ReaderStateTable::DropExpiredStates(Instant now) {
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kReaderStateSweepInterval;
  for (auto& [id, entries] : entries_) {
    std::erase_if(entries, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  std::erase_if(entries_, [](const auto& volume) { return volume.second.empty(); });
}

}  // namespace cleat
