#include "rpc/revocation_exchange.h"

#include <algorithm>

#include "base/tuning.h"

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
                                   const std::vector<std::shared_ptr<Channel>>& controllers,
                                   uint64_t pinned_cluster_id)
    : clock_(clock), rpc_(rpc), selector_(controllers.size(), pinned_cluster_id) {
  for (const auto& channel : controllers) controllers_.push_back({channel});
  for (size_t index = 0; index < controllers_.size(); ++index)
    pollers_.push_back(PollController(index));
}

Task<> RevocationPoller::WaitForFirstLists(Duration timeout) {
  const Task<> majority = WaitForMajority();
  co_await WaitWithTimeout(clock_, majority, std::min(timeout, kFirstRevocationsTimeout));
}

Task<> RevocationPoller::WaitForMajority() {
  while (first_call_count_ < controllers_.size() && selector_.GetMajorityClusterId() == 0) {
    co_await first_call_ended_.Wait();
  }
}

Task<Status> RevocationPoller::CheckController(size_t index, Duration timeout) {
  if (!selector_.HasServedCluster(index) || !selector_.CheckController(index).ok()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await FetchUpdate(index, timeout));
  }
  if (!selector_.HasServedCluster(index)) {
    co_return Status(StatusCode::kNotLeader, "not the leader, or etcd is unreachable");
  }
  co_return selector_.CheckController(index);
}

Task<Status> RevocationPoller::FetchUpdate(size_t index, Duration timeout) {
  ControllerView& controller = controllers_[index];
  const auto update =
      co_await rpc_.Call(controller.channel, kGetRevocations, {controller.query}, timeout);
  selector_.RecordServedCluster(index,
                                update.ok() ? update->body.cluster() : proto::ServedCluster());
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
