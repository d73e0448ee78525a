#include "controller/request_router.h"

#include "controller/forced_recovery.h"
#include "controller/node_service.h"
#include "controller/registration_service.h"
#include "controller/volume_service.h"
#include "rpc/admin_methods.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/routing_methods.h"

namespace cleat {
namespace {

// Requests that wait for the metadata store. Every writer of the fleet may open at once.
constexpr size_t kMaxPendingRequests = 16'384;

template <typename Response>
void Respond(const Responder& responder, Result<Response> result) {
  if (result.ok()) {
    responder.SendResponse(Packet<Response>{*std::move(result)});
  } else {
    responder.SendStatus(result.status());
  }
}

// The use count of `slot` is the number of pending requests.
template <typename Response>
Task<> RespondLater(Responder responder, Task<Result<Response>> task,
                    [[maybe_unused]] std::shared_ptr<int> slot) {
  Respond(responder, co_await task);
}

class Router {
 public:
  Router(Rpc& rpc, const std::unique_ptr<Leader>& leader) : rpc_(rpc), leader_(leader) {}

  // `handler` has the signature void(Leader&, Request, const Responder&).
  template <typename Request, typename Response, typename Handler>
  void ServeOnLeader(Method<Request, Response> method, const Handler& handler) {
    rpc_.Serve(method, [&leader = leader_, handler](Packet<Request>&& request,
                                                    const Responder& responder) {
      if (leader && leader->GetContext().leadership.IsConfirmed()) {
        handler(*leader, std::move(request.body), responder);
      } else {
        responder.SendStatus({StatusCode::kNotLeader, "not the leader, or etcd is unreachable"});
      }
    });
  }

  // `handler` has the signature Result<Response>(ClusterState&, const Request&, PeerIdentity).
  template <typename Request, typename Response, typename Handler>
  void ServeQuery(Method<Request, Response> method, Handler handler) {
    ServeOnLeader(method, [handler](Leader& leader, Request&& request, const Responder& responder) {
      auto answer = [&context = leader.GetContext(), handler, request = std::move(request),
                     responder] {
        if (context.state.cluster.record.is_partly_restored() ||
            !context.leadership.IsConfirmed()) {
          responder.SendStatus(context.CheckCanChangeMetadata());
        } else {
          Respond<Response>(responder, handler(context.state, request, responder.GetPeer()));
        }
      };
      if (!leader.DeferAnswer(std::move(answer))) {
        responder.SendStatus({StatusCode::kUnavailable, "too many queries are pending"});
      }
    });
  }

  // `handler` has the signature Task<Result<Response>>(Leader&, Request, PeerIdentity).
  template <typename Request, typename Response, typename Handler>
  void ServeTask(Method<Request, Response> method, Handler handler) {
    ServeOnLeader(method, [handler, slot = pending_slot_](Leader& leader, Request&& request,
                                                          const Responder& responder) {
      if (static_cast<size_t>(slot.use_count()) > kMaxPendingRequests) {
        responder.SendStatus({StatusCode::kUnavailable, "too many requests are pending"});
        return;
      }
      leader.AddRequest(RespondLater<Response>(
          responder, handler(leader, std::move(request), responder.GetPeer()), slot));
    });
  }

  // `handler` has the signature Task<Result<Response>>(LeaderContext&, Request[, PeerIdentity]).
  template <typename Request, typename Response, typename Handler>
  void ServeChange(Method<Request, Response> method, Handler handler) {
    ServeTask(method, [handler](Leader& leader, Request request, const PeerIdentity& peer) {
      if constexpr (std::is_invocable_v<Handler, LeaderContext&, Request>) {
        return handler(leader.GetContext(), std::move(request));
      } else {
        return handler(leader.GetContext(), std::move(request), peer);
      }
    });
  }

 private:
  Rpc& rpc_;
  const std::unique_ptr<Leader>& leader_;
  std::shared_ptr<int> pending_slot_ = std::make_shared<int>();
};

void ServeNodeMethods(Router& router) {
  router.ServeChange(kRegister, RegisterNode);
  router.ServeOnLeader(
      kHeartbeat, [](Leader& leader, proto::HeartbeatRequest request, const Responder& responder) {
        leader.ServeHeartbeat(std::move(request), responder);
      });
  router.ServeQuery(kListNodes,
                    [](ClusterState& state, Empty, const auto&) { return ListNodes(state); });
  router.ServeChange(kDrainNode, DrainNode);
  router.ServeChange(kRemoveNode, RemoveNode);
}

void ServeVolumeMethods(Router& router) {
  router.ServeChange(kOpenVolume, OpenVolume);
  router.ServeQuery(kGetRoutes, GetRoutes);
  router.ServeChange(kForceRecovery, ForceRecovery);
  router.ServeChange(kCreateVolume, CreateVolume);
  router.ServeChange(kResizeVolume, ResizeVolume);
  router.ServeChange(kLimitVolume, LimitVolume);
  router.ServeChange(kDeleteVolume, DeleteVolume);
  router.ServeQuery(kListVolumes,
                    [](ClusterState& state, Empty, const auto&) { return ListVolumes(state); });
  router.ServeQuery(kGetVolume, [](ClusterState& state, const auto& request, const auto& peer) {
    return DescribeVolume(state, request.name(), peer);
  });
}

void ServeClusterMethods(Router& router) {
  router.ServeTask(kGetClusterStatus,
                   [](Leader& leader, Empty, const auto&) { return leader.GetClusterStatus(); });
  router.ServeTask(kRevokeCredential, [](Leader& leader, const auto& request, const auto& peer) {
    return RevokeCredential(leader.GetContext(), request.credential_id(), peer);
  });
  router.ServeQuery(kListRevokedCredentials, [](ClusterState& state, Empty, const auto&) {
    proto::RevokedCredentials revoked;
    *revoked.mutable_credential_ids() = state.revocations.record.credential_ids();
    return revoked;
  });
  router.ServeTask(kBackUpMetadata, [](Leader& leader, proto::BackupRequest request, const auto&) {
    return leader.GetBackupService().BackUp(std::move(request));
  });
  router.ServeTask(kRestoreMetadata,
                   [](Leader& leader, proto::RestoreRequest request, const auto&) {
                     return leader.GetBackupService().Restore(std::move(request));
                   });
}

}  // namespace

void ServeControllerMethods(Rpc& rpc, const std::unique_ptr<Leader>& leader) {
  Router router(rpc, leader);
  ServeNodeMethods(router);
  ServeVolumeMethods(router);
  ServeClusterMethods(router);
  rpc.SetDisconnectHandler([&leader](const Channel& channel) {
    if (leader && kChunkservers.Contains(channel.GetPeer().role)) leader->HandleDisconnect(channel);
  });
}

}  // namespace cleat
