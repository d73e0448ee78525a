#include "rpc/revocation_exchange.h"

#include <algorithm>

#include "base/tuning.h"
#include "rpc/controller_client.h"

namespace cleat {

void ServeRevocations(Rpc& rpc, RevocationMethod method,
                      const std::function<proto::ServedCluster()>& get_cluster) {
  rpc.Serve(method, [&list = rpc.GetRevocations(), get_cluster](
                        const Packet<proto::RevocationQuery>& query, const Responder& responder) {
    const std::span<const uint64_t> ids = list.GetIdsSince(query.body.known_digest());
    Packet<proto::RevocationUpdate> update;
    update.body.set_digest(list.GetDigest());
    update.body.mutable_credential_ids()->Add(ids.begin(), ids.end());
    if (get_cluster) *update.body.mutable_cluster() = get_cluster();
    responder.SendResponse(std::move(update));
  });
}

RevocationPoller::RevocationPoller(Clock& clock, Rpc& rpc,
                                   const std::vector<std::shared_ptr<Channel>>& controllers)
    : clock_(clock), rpc_(rpc) {
  for (const auto& channel : controllers) controllers_.push_back({channel});
  for (size_t index = 0; index < controllers_.size(); ++index)
    pollers_.push_back(PollController(index));
}

Task<> RevocationPoller::WaitForFirstLists(Duration timeout) {
  const Task<> majority = WaitForMajority();
  co_await WaitWithTimeout(clock_, majority, std::min(timeout, kFirstRevocationsTimeout));
}

Task<> RevocationPoller::WaitForMajority() {
  while (!HasMajority()) co_await first_call_ended_.Wait();
}

bool RevocationPoller::HasMajority() const {
  size_t agreeing_count = 0;
  for (const ControllerView& controller : controllers_) {
    if (const uint64_t id = controller.cluster.cluster_id(); id != 0) {
      agreeing_count = std::max(agreeing_count, GetClusterRank(id).second);
    }
  }
  agreeing_count += std::ranges::count_if(controllers_, &ControllerView::is_earlier_release);
  return first_call_count_ == controllers_.size() || 2 * agreeing_count > controllers_.size();
}

std::pair<bool, size_t> RevocationPoller::GetClusterRank(uint64_t cluster_id) const {
  bool has_had_volumes = false;
  size_t controller_count = 0;
  for (const ControllerView& controller : controllers_) {
    if (controller.cluster.cluster_id() != cluster_id) continue;
    has_had_volumes |= controller.cluster.has_had_volumes();
    ++controller_count;
  }
  return {has_had_volumes, controller_count};
}

Status RevocationPoller::CompareClusters(size_t index) const {
  const uint64_t own_id = controllers_[index].cluster.cluster_id();
  if (own_id == 0) return {};
  const auto make_error = [own_id](uint64_t other_id) {
    return Status(StatusCode::kUnavailable,
                  "it serves cluster {:016x}, but another controller serves cluster {:016x}, or "
                  "did earlier; check its "
                  "address, `etcd.addresses` and `etcd.prefix`",
                  own_id, other_id);
  };
  if (const uint64_t pinned_id = GetPinnedClusterId(); pinned_id != 0) {
    return own_id == pinned_id ? Status() : make_error(pinned_id);
  }
  for (const ControllerView& other : controllers_) {
    const uint64_t other_id = other.cluster.cluster_id();
    if (other_id == 0 || other_id == own_id) continue;
    const auto order = GetClusterRank(other_id) <=> GetClusterRank(own_id);
    if (std::is_lt(order) || (std::is_eq(order) && !other.cluster.has_had_volumes())) continue;
    return make_error(other_id);
  }
  return {};
}

Task<Status> RevocationPoller::CheckController(size_t index, Duration timeout) {
  const ControllerView& controller = controllers_[index];
  if (controller.cluster.cluster_id() == 0 && !controller.is_earlier_release) {
    const Status status = co_await FetchUpdate(index, timeout);
    if (!status.ok()) co_return ControllerClient::IsRetryable(status) ? status : Status();
  }
  if (controller.is_earlier_release) co_return Status();
  if (controller.cluster.cluster_id() == 0) {
    co_return Status(StatusCode::kNotLeader, "not the leader, or etcd is unreachable");
  }
  if (!controller.cluster.has_had_volumes() && !HasMajority()) {
    co_return Status(StatusCode::kUnavailable,
                     "it has no volumes, and the other controllers have not answered yet");
  }
  co_return CompareClusters(index);
}

Task<Status> RevocationPoller::FetchUpdate(size_t index, Duration timeout) {
  ControllerView& controller = controllers_[index];
  const auto update =
      co_await rpc_.Call(controller.channel, kGetRevocations, {controller.query}, timeout);
  controller.cluster = update.ok() ? update->body.cluster() : proto::ServedCluster();
  controller.is_earlier_release = update.ok() && !update->body.has_cluster();
  if (const uint64_t id = controller.cluster.cluster_id();
      controller.cluster.has_had_volumes() && 2 * GetClusterRank(id).second > controllers_.size()) {
    PinCluster(id);
  }
  if (update.ok()) {
    rpc_.AddRevocations(update->body.credential_ids());
    controller.query.set_known_digest(update->body.digest());
  }
  co_return update.status();
}

Task<> RevocationPoller::PollController(size_t index) {
  for (bool is_first_call = true;; is_first_call = false) {
    std::ignore = co_await FetchUpdate(index, kQueuedCallTimeout);
    if (is_first_call) {
      ++first_call_count_;
      first_call_ended_.NotifyAll();
    }
    co_await Sleep(clock_, kRevocationPollInterval);
  }
}

}  // namespace cleat
