#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "chunkserver/peer_messages.h"
#include "chunkserver/shard_control.h"
#include "rpc/rpc.h"
#include "support/simulation.h"

namespace cleat {

// A replica on a machine of its own, whose messages a test chooses. It records what it receives.
class ScriptedPeer {
 public:
  ScriptedPeer(Simulation& simulation, ReplicaId replica_id, const Endpoint& shard_endpoint);

  ReplicaId GetId() const { return replica_id_; }
  Member MakeMember() const;
  void WithdrawSupport() { *support_expiry_ = Instant::min(); }

  // These send to the shard under test.
  template <typename Body>
  void Send(Notification<Body> notification, std::type_identity_t<Packet<Body>> packet) {
    SendNotification(*channel_, notification, std::move(packet));
  }
  template <typename Request, typename Response>
  Task<Result<Packet<Response>>> Call(Method<Request, Response> method,
                                      std::type_identity_t<Packet<Request>> request) {
    return rpc_.Call(channel_, method, std::move(request), /*timeout=*/60s);
  }

  // The answers to the shard's messages. An empty one is never sent.
  std::optional<Result<Packet<SealResponse>>> seal_response;
  std::optional<Result<Packet<Empty>>> fetch_response;
  std::optional<Result<Packet<BeginCopyResponse>>> begin_copy_response;
  std::optional<Result<Packet<ImageHeader>>> read_image_response;
  std::optional<Result<Packet<DigestResponse>>> digest_response;
  std::optional<StatusMessage> status;  // To kStart and kProbe.

  std::vector<ReplicaAddress> seals;
  std::vector<ReplicaAddress> fetches;
  std::vector<BeginCopyRequest> copy_requests;
  std::vector<ReadImageRequest> image_requests;
  std::vector<DigestRequest> digest_requests;
  std::vector<StartMessage> starts;
  std::vector<ProbeMessage> probes;
  std::vector<AppendMessage> appends;
  std::vector<StatusMessage> statuses;
  std::vector<ConfirmMessage> confirmation_requests;
  std::vector<ConfirmMessage> confirmations;

 private:
  ReplicaId replica_id_;
  Endpoint endpoint_;
  Runtime& runtime_;
  Rpc rpc_{runtime_};
  std::shared_ptr<Channel> channel_;
  std::shared_ptr<SupportExpiry> support_expiry_ = std::make_shared<SupportExpiry>(Instant::max());
};

}  // namespace cleat
