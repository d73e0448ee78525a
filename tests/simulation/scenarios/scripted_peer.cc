#include "simulation/scenarios/scripted_peer.h"

namespace cleat {

ScriptedPeer::ScriptedPeer(Simulation& simulation, ReplicaId replica_id,
                           const Endpoint& shard_endpoint)
    : replica_id_(replica_id),
      endpoint_{fmt::format("peer{}:7000", replica_id.value)},
      runtime_(simulation.AddMachine(fmt::format("peer{}", replica_id.value))
                   .StartProcess({.address = endpoint_.address})
                   .GetRuntime()),
      channel_(runtime_.network.Connect(shard_endpoint, Role::kChunkserver)) {
  const auto serve = [this](auto method, auto& requests, const auto& response) {
    rpc_.Serve(method, [&requests, &response](const auto& request, const Responder& responder) {
      requests.push_back(request.body);
      if (!response) return;
      response->ok() ? responder.SendResponse(**response)
                     : responder.SendStatus(response->status());
    });
  };
  serve(kSeal, seals, seal_response);
  serve(kFetch, fetches, fetch_response);
  serve(kBeginCopy, copy_requests, begin_copy_response);
  serve(kReadImage, image_requests, read_image_response);
  serve(kDigest, digest_requests, digest_response);

  const auto listen = [this](auto notification, auto& messages, bool sends_status) {
    rpc_.Listen(notification, [this, &messages, sends_status](const auto&, const auto& message) {
      messages.push_back(message.body);
      if (sends_status && status) Send(kStatus, {*status});
    });
  };
  listen(kStart, starts, /*sends_status=*/true);
  listen(kProbe, probes, /*sends_status=*/true);
  listen(kAppend, appends, /*sends_status=*/false);
  listen(kStatus, statuses, /*sends_status=*/false);
  listen(kConfirm, confirmation_requests, /*sends_status=*/false);
  listen(kConfirmed, confirmations, /*sends_status=*/false);
}

Member ScriptedPeer::MakeMember() const {
  return {.replica_id = replica_id_,
          .node = {replica_id_.value},
          .endpoint = endpoint_,
          .boot_count = 1,
          .support_expiry = support_expiry_};
}

}  // namespace cleat
