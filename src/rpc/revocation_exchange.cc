#include "rpc/revocation_exchange.h"

#include <algorithm>

#include "base/tuning.h"

namespace cleat {

void ServeRevocations(Rpc& rpc, RevocationMethod method) {
  rpc.Serve(method, [&list = rpc.GetRevocations()](const Packet<proto::RevocationQuery>& query,
                                                   const Responder& responder) {
    const std::span<const uint64_t> ids = list.GetIdsSince(query.body.known_digest());
    Packet<proto::RevocationUpdate> update;
    update.body.set_digest(list.GetDigest());
    update.body.mutable_credential_ids()->Add(ids.begin(), ids.end());
    responder.SendResponse(std::move(update));
  });
}

RevocationPoller::RevocationPoller(Clock& clock, Rpc& rpc,
                                   const std::vector<std::shared_ptr<Channel>>& controllers)
    : clock_(clock), rpc_(rpc), controller_count_(controllers.size()) {
  for (const auto& channel : controllers) pollers_.push_back(PollController(channel));
}

Task<> RevocationPoller::WaitForFirstLists(Duration timeout) {
  const Task<> majority = WaitForMajority();
  co_await WaitWithTimeout(clock_, majority, std::min(timeout, kFirstRevocationsTimeout));
}

Task<> RevocationPoller::WaitForMajority() {
  while (2 * first_answer_count_ <= controller_count_ &&
         first_answer_count_ + first_failure_count_ < controller_count_) {
    co_await first_call_ended_.Wait();
  }
}

Task<> RevocationPoller::PollController(std::shared_ptr<Channel> channel) {
  proto::RevocationQuery query;
  for (bool is_first_call = true;; is_first_call = false) {
    const auto update = co_await rpc_.Call(channel, kGetRevocations, {query}, kQueuedCallTimeout);
    if (update.ok()) {
      rpc_.AddRevocations(update->body.credential_ids());
      query.set_known_digest(update->body.digest());
    }
    if (is_first_call) {
      ++(update.ok() ? first_answer_count_ : first_failure_count_);
      first_call_ended_.NotifyAll();
    }
    co_await Sleep(clock_, kRevocationPollInterval);
  }
}

}  // namespace cleat
