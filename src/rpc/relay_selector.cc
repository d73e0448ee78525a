#include "rpc/relay_selector.h"

namespace cleat {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 1s;

}  // namespace

void RelaySelector::HandleCallStatus(const Status& status) {
  const bool may_be_unreachable =
      status.code() == StatusCode::kTimeout || status.code() == StatusCode::kUnavailable;
  if (may_be_unreachable && controllers_.size() > 1 && !prober_.IsRunning()) {
    prober_ = ProbeWhileRelaying();
  }
}

Task<> RelaySelector::ProbeWhileRelaying() {
  for (bool is_relaying = true; is_relaying;) {
    const Task<> interval = Sleep(clock_, kProbeInterval);
    const Channel* relay = co_await FindRelay();
    for (const auto& channel : controllers_) channel->AllowRelay(channel.get() == relay);
    is_relaying = relay != nullptr;
    co_await interval;
  }
}

Task<const Channel*> RelaySelector::FindRelay() {
  std::vector<Task<Result<Packet<proto::LeaderAccess>>>> probes;
  probes.reserve(controllers_.size());
  for (const auto& channel : controllers_) {
    probes.push_back(rpc_.Call(channel, kGetLeaderAccess, {}, kProbeTimeout));
  }
  const Channel* relay = nullptr;
  for (size_t index = 0; index < probes.size(); ++index) {
    const auto access = co_await probes[index];
    if (!access.ok()) continue;
    if (access->body.is_leader()) co_return nullptr;
    if (access->body.can_relay() && (relay == nullptr || controllers_[index]->AllowsRelay())) {
      relay = controllers_[index].get();
    }
  }
  co_return relay;
}

}  // namespace cleat
