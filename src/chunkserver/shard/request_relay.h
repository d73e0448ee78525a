#pragma once

#include <map>

#include "base/tuning.h"
#include "chunkserver/shard/shard_context.h"
#include "rpc/client_messages.h"
#include "rpc/request_lanes.h"

namespace cleat {

// The method by which a backup forwards a client's request to the primary. The backup has checked
// the client's role and volume.
template <typename Request, typename Response>
constexpr Method<Request, Response> GetRelayedMethod(Method<Request, Response> client_method) {
  return {static_cast<uint8_t>((client_method.id < 10 ? 40 : 230) + client_method.id),
          kChunkservers};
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
    uint64_t read_bytes = 0;
    if constexpr (std::is_same_v<Response, ReadResponse>) read_bytes = request.body.range.length;
    const Lane lane = SelectLane(payload_bytes + read_bytes, is_foreground);
    std::shared_ptr<CallMonitor> monitor = GetMonitor(primary, lane, /*is_read=*/read_bytes > 0);
    auto call = context_.rpc.Call(monitor->GetChannel(), GetRelayedMethod(method),
                                  std::move(request), kNoTimeout);
    tasks_.Add(ForwardResponse(std::move(call), std::move(monitor), std::move(responder),
                               std::move(reservation)));
  }

 private:
  // The client takes an open call for progress, so one that makes none fails.
  template <typename Response>
  Task<> ForwardResponse(Task<Result<Packet<Response>>> call, std::shared_ptr<CallMonitor> monitor,
                         Responder responder, ByteBudget::Reservation reservation) {
    const Instant start_time = context_.Now();
    while (!co_await WaitWithTimeout(context_.runtime.clock, call, kCallProbeInterval)) {
      const Instant now = context_.Now();
      monitor->Poll(now);
      if (responder.IsAbandoned() ||
          now - std::max(start_time, monitor->GetProgressTime()) >= kUnusableServerTimeout) {
        co_return responder.SendStatus(TranslateError(Status(StatusCode::kTimeout)));
      }
    }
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
  std::shared_ptr<CallMonitor> GetMonitor(const Endpoint& primary, Lane lane, bool is_read);

  ShardContext& context_;
  ByteBudget pending_requests_{kMaxQueueBytes};
  std::map<Endpoint, std::shared_ptr<RequestLanes>> lanes_;
  Timer idle_timer_;  // Closes `lanes_`.
  TaskGroup tasks_;
};

}  // namespace cleat
