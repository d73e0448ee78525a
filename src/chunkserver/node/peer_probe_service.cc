#include "chunkserver/node/peer_probe_service.h"

namespace cleat {

PeerProbeService::PeerProbeService(NodeContext& context, PeerTable& peers,
                                   Callback<Instant(uint64_t)> fence_lease)
    : context_(context), peers_(peers), fence_lease_(std::move(fence_lease)) {
  context.rpc.Serve(kProbePeer, [this](auto request, const Responder& responder) {
    probes_.Add(RespondWhenDone(responder, ProbePeer(std::move(request.body))));
  });
  context.rpc.Serve(kGetRemainingLease, [this](const auto& request, const Responder& responder) {
    AnswerProbe(request.body, responder);
  });
}

Task<Result<Packet<proto::PeerProbeResponse>>> PeerProbeService::ProbePeer(
    proto::PeerProbeRequest request) {
  const std::shared_ptr<Channel> channel = context_.runtime.network.Connect(
      {request.address(), 0, context_.identity.cluster_id()}, Role::kChunkserver);
  request.mutable_padding()->resize(kProbePaddingBytes);
  auto response = co_await context_.rpc.Call(channel, kGetRemainingLease, {std::move(request)},
                                             kPeerProbeTimeout);
  if (response.ok()) {
    response->body.clear_padding();
    co_return response;
  }
  if (response.status().code() == StatusCode::kTimeout) peers_.SendPaddedPings();
  co_return Packet<proto::PeerProbeResponse>();  // `is_reachable` is false.
}

void PeerProbeService::AnswerProbe(const proto::PeerProbeRequest& request,
                                   const Responder& responder) {
  if (request.node_id() != context_.id.value) {
    return responder.SendStatus({StatusCode::kNotFound, "this is node {}", context_.options.name});
  }
  const Instant now = context_.Now();
  Packet<proto::PeerProbeResponse> response;
  response.body.set_is_reachable(true);
  response.body.set_boot_count(context_.identity.boot_count());
  response.body.set_remaining_lease_ns((std::max(fence_lease_(request.term()), now) - now).count());
  response.body.mutable_padding()->resize(kProbePaddingBytes);
  responder.SendResponse(std::move(response));
}

}  // namespace cleat
