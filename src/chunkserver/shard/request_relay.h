#pragma once

#include <map>

#include "base/tuning.h"
#include "chunkserver/shard/shard_context.h"

namespace cleat {

// The method by which a backup forwards a client's request to the primary. The backup has checked
// the client's role and volume.
template <typename Request, typename Response>
constexpr Method<Request, Response> GetRelayedMethod(Method<Request, Response> client_method) {
  return {static_cast<uint8_t>(40 + client_method.id), kChunkservers};
}

// Forwards the requests of clients that cannot use a chunk's primary. It never retries: the client
// does, as after any lost message.
class RequestRelay {
 public:
  explicit RequestRelay(ShardContext& context)
      : context_(context), idle_timer_(context.runtime.clock) {}

  template <typename Request, typename Response>
  void ForwardRequest(const Endpoint& primary, Method<Request, Response> method,
                      Packet<Request> request, Responder responder) {
    const uint64_t payload_bytes = request.payload.size();
    ByteBudget::Reservation reservation = pending_requests_.TryReserve(payload_bytes);
    if (!reservation) {
      responder.SendStatus({StatusCode::kUnavailable, "too many requests are being relayed"});
      return;
    }
    const bool is_foreground = responder.GetChannel()->GetWorkClass() == WorkClass::kForeground;
    auto call = context_.rpc.Call(GetChannel(primary, SelectLane(payload_bytes, is_foreground)),
                                  GetRelayedMethod(method), std::move(request), kRelayDuration);
    tasks_.Add(ForwardResponse(std::move(call), std::move(responder), std::move(reservation)));
  }

 private:
  template <typename Response>
  static Task<> ForwardResponse(Task<Result<Packet<Response>>> call, Responder responder,
                                ByteBudget::Reservation reservation) {
    Result<Packet<Response>> response = co_await call;
    reservation.reset();
    if (response.ok()) {
      responder.SendResponse(*std::move(response));
    } else {
      responder.SendStatus(TranslateError(response.status()));
    }
  }

  // An error of the path between the two servers must not be final for the client.
  static Status TranslateError(const Status& status);
  std::shared_ptr<Channel> GetChannel(const Endpoint& primary, Lane lane);

  ShardContext& context_;
  ByteBudget pending_requests_{kMaxQueueBytes};
  std::map<Endpoint, Lanes> lanes_;
  Timer idle_timer_;  // Closes `lanes_`.
  TaskGroup tasks_;
};

}  // namespace cleat
