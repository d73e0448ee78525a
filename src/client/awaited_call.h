#pragma once

#include "client/router.h"
#include "rpc/disk_latency.h"

namespace cleat {

// A PrimaryCall with a constant request, for a coroutine to wait for. It is started once.
template <typename Request, typename Response>
class AwaitedPrimaryCall final : public PrimaryCall {
 public:
  AwaitedPrimaryCall(Router& router, uint64_t chunk_index, Method<Request, Response> method,
                     std::type_identity_t<Packet<Request>> request)
      : router_(router),
        chunk_index_(chunk_index),
        method_(method),
        request_(request.body),
        trailer_(std::move(request.trailer)) {}

  Task<Status> CallPrimary(RequestShape shape) {
    router_.StartCall(*this, chunk_index_, shape);
    return result_.GetTask();
  }
  Task<Status> CallPrimaryUnthrottled(RequestShape shape = {}) {
    router_.StartUnthrottledCall(*this, chunk_index_, shape);
    return result_.GetTask();
  }
  // Does nothing once the call has ended.
  void AbortCall(const Status& status) {
    CancelCall();
    if (!result_.IsSet()) result_.Set(status);
  }

  // These require that the call has succeeded.
  const Response& GetResponse() const { return response_; }
  Buffer TakePayload() { return std::move(payload_); }

 private:
  Status SendAttempt(Rpc& rpc, const std::shared_ptr<Channel>& channel) override {
    return Start(rpc, channel, method_, {.body = request_, .trailer = trailer_});
  }

  Result<Duration> AcceptResponse(Message response) override {
    CLEAT_ASSIGN_OR_RETURN(Packet<Response> packet,
                           Rpc::DecodeResponse(method_, std::move(response)));
    response_ = packet.body;
    payload_ = std::move(packet.payload);
    if constexpr (requires { response_.writer_epoch; }) {
      CLEAT_RETURN_IF_ERROR(router_.CheckWriterEpoch(response_.writer_epoch));
    }
    if constexpr (std::same_as<Response, WriteResponse>) {
      return router_.RecordAcknowledgment(chunk_index_, response_);
    } else {
      return DecodeDiskLatency(packet.trailer);
    }
  }

  void HandleAnswer(const Status& status) override { result_.Set(status); }

  Router& router_;
  uint64_t chunk_index_;
  Method<Request, Response> method_;
  Request request_;
  Buffer trailer_;
  Response response_;
  Buffer payload_;
  Promise<Status> result_;
};

}  // namespace cleat
