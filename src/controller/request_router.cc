#include "controller/request_router.h"

#include "controller/election/client_rate_limiter.h"
#include "controller/nodes/heartbeat_service.h"
#include "controller/nodes/node_discovery.h"
#include "controller/nodes/node_service.h"
#include "controller/nodes/registration_service.h"
#include "controller/nodes/startup_relay_service.h"
#include "controller/restore/forced_recovery.h"
#include "controller/volumes/routing_service.h"
#include "controller/volumes/volume_service.h"
#include "rpc/admin_methods.h"
#include "rpc/controller_client.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/node_name.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"

namespace cleat {
namespace {

// Requests that wait for the metadata store. Every writer of the fleet may open at once.
constexpr size_t kMaxPendingRequests = 16'384;
constexpr size_t kQueriesPerSlice = 64;
constexpr size_t kMaxWaitingQueries = 65'536;
// One credential can report thousands of handles.
constexpr size_t kMaxDescribedUsers = 1024;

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

// A handler may wait before it stores its change, so `lock` delays the next command for its
// subject.
template <typename Request, typename Response, typename Handler>
Task<ChangeLedger::Outcome> ExecuteInOrder(Leader& leader, Semaphore::Permit lock, Handler handler,
                                           Request request, PeerIdentity peer,
                                           [[maybe_unused]] std::shared_ptr<int> slot) {
  const Task<Result<Response>> task = handler(leader, request, peer);
  // These store their change first, and then wait for every chunk.
  if constexpr (std::is_same_v<Request, proto::CreateSnapshotRequest> ||
                std::is_same_v<Request, proto::DeleteSnapshotRequest> ||
                std::is_same_v<Request, proto::CloneVolumeRequest>) {
    lock = nullptr;
  }
  Result<Response> result = co_await task;
  const bool is_final = !ControllerClient::IsRetryable(result.status());
  co_return ChangeLedger::Outcome{
      [result = std::move(result)](const Responder& responder) { Respond(responder, result); },
      is_final};
}

std::string FormatSubject(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxSubjectNameBytes = 256;  // The handler refuses a longer name.
  return fmt::format("{} {}", kind, name.substr(0, kMaxSubjectNameBytes));
}

// See ChangeLedger::ServeAttempt.
template <ChangeRequest Request>
std::string GetChangeSubject(ClusterState& state, const Request& request) {
  if constexpr (std::is_same_v<Request, proto::RestoreRequest>) {
    return {};
  } else if constexpr (std::is_same_v<Request, proto::RevokeCredentialRequest>) {
    return FormatSubject("credential", fmt::to_string(request.credential_id()));
  } else if constexpr (std::is_same_v<Request, proto::DrainNodeRequest> ||
                       std::is_same_v<Request, proto::RemoveNodeRequest> ||
                       std::is_same_v<Request, proto::ReplaceDiskRequest>) {
    return FormatSubject("node", request.name());
  } else if constexpr (std::is_same_v<Request, proto::DeleteSnapshotRequest>) {
    const VolumeState* volume = state.FindVolume({request.volume_id()});
    return FormatSubject("volume", volume == nullptr ? "" : volume->record.name());
  } else if constexpr (std::is_same_v<Request, proto::CloneVolumeRequest>) {
    return FormatSubject("volume", request.clone_name());
  } else if constexpr (std::is_same_v<Request, proto::CreateVolumeRequest>) {
    return FormatSubject("volume", request.name());
  } else {
    return FormatSubject("volume", GetVolumeName(request));
  }
}

// `task` may wait before it discards data, and its caller may be killed meanwhile. So no writer
// opens the volume of `request` until `task` has ended.
template <typename Request, typename Response>
Task<Result<Response>> BlockWriterOpens(Leader& leader, Request request,
                                        Task<Result<Response>> task) {
  Semaphore::Permit block;
  if (IsChange(request)) {
    block =
        leader.GetChangeLedger().BlockUnticketedChanges(FormatSubject("volume", request.name()));
  }
  co_return co_await task;
}

// A volume's ID or name has a meaning only in its own cluster.
template <typename Request>
Status CheckRequestCluster(const LeaderContext& context, const Request& request,
                           const PeerIdentity& peer) {
  const uint64_t cluster_id = context.state.cluster.record.cluster_id();
  CLEAT_RETURN_IF_ERROR(CheckSameCluster(peer.cluster_id, cluster_id));
  if constexpr (requires { request.volume_id() + request.cluster_id(); } ||
                std::is_same_v<Request, proto::OpenVolumeRequest>) {
    return CheckSameCluster(request.cluster_id(), cluster_id);
  } else {
    return {};
  }
}

// The methods whose result depends on what the nodes have reported to this leader. Creations,
// resizes and forced recoveries do too, and wait in their handlers.
constexpr std::array kReportDependentMethodIds = {
    kListNodes.id, kDrainNode.id,      kRemoveNode.id, kReplaceDisk.id,
    kGetVolume.id, kCreateSnapshot.id, kCloneVolume.id};

// Responds with an error if it returns false. The caller repeats the request, so none takes effect
// after the caller has given up.
bool CheckNodeReports(Leader& leader, uint8_t method_id, const Responder& responder) {
  if (std::ranges::count(kReportDependentMethodIds, method_id) == 0) return true;
  const Status status = CheckNodesAreDiscovered(leader.GetContext());
  if (!status.ok()) responder.SendStatus(status);
  return status.ok();
}

// Responds with an error if it returns false.
template <typename Request>
bool CheckLeadership(Leader* leader, const Request& request, const Responder& responder) {
  if (leader == nullptr || !leader->GetContext().leadership.IsConfirmed()) {
    responder.SendStatus({StatusCode::kNotLeader, "not the leader, or etcd is unreachable"});
    return false;
  }
  const Status status = CheckRequestCluster(leader->GetContext(), request, responder.GetPeer());
  if (!status.ok()) responder.SendStatus(status);
  return status.ok();
}

Result<proto::VolumeRoutes> AddClusterId(const LeaderContext& context,
                                         Result<proto::VolumeRoutes> routes) {
  if (routes.ok()) routes->set_cluster_id(context.state.cluster.record.cluster_id());
  return routes;
}

Task<Result<proto::VolumeRoutes>> AddClusterIdWhenDone(const LeaderContext& context,
                                                       Task<Result<proto::VolumeRoutes>> routes) {
  co_return AddClusterId(context, co_await routes);
}

class Router {
 public:
  Router(Clock& clock, Rpc& rpc, const std::unique_ptr<Leader>& leader,
         NodeRequestObserver on_node_request, StandbyRouteFinder find_standby_routes)
      : clock_(clock),
        rpc_(rpc),
        leader_(leader),
        on_node_request_(std::move(on_node_request)),
        find_standby_routes_(std::move(find_standby_routes)),
        queries_(std::make_shared<SlicedQueue>(clock, kQueriesPerSlice, kMaxWaitingQueries)) {}

  // `handler` has the signature void(Leader&, Request, const Responder&).
  template <typename Request, typename Response, typename Handler>
  void ServeOnLeader(Method<Request, Response> method, const Handler& handler) {
    rpc_.Serve(method, [&leader = leader_, method, handler, on_node_request = on_node_request_](
                           Packet<Request>&& request, const Responder& responder) {
      if constexpr (std::is_same_v<Request, proto::RegisterRequest>) {
        const proto::DiskIdentity& identity = request.body.identity();
        const NodeId node = ComputeNodeId(identity.node_name());
        // Any other disk has begun with a heartbeat.
        if (identity.cluster_id() == 0 && CanActAsNode(responder.GetPeer(), node))
          on_node_request(node, 0);
      }
      if (CheckLeadership(leader.get(), request.body, responder) &&
          CheckNodeReports(*leader, method.id, responder)) {
        handler(*leader, std::move(request.body), responder);
      }
    });
  }

  // `handler` has the signature Result<Response>(LeaderContext&, const Request&, PeerIdentity).
  // When a rack or the leader is lost, thousands of clients poll for routes. They are answered in
  // slices, so that they do not delay the takeovers or the election that they wait for.
  template <typename Request, typename Response, typename Handler>
  void ServeQuery(Method<Request, Response> method, Handler handler) {
    const auto answer = [&leader = leader_, &clock = clock_, method, handler,
                         rates = response_rates_, find_standby_routes = find_standby_routes_](
                            const Request& request, const Responder& responder) {
      const PeerIdentity& peer = responder.GetPeer();
      if (const Status status = rates->CheckBucket(peer, method.id, clock.Now()); !status.ok())
        return responder.SendStatus(status);
      const auto respond = [&](Result<Response> result) {
        if constexpr (requires { result->ByteSizeLong(); }) {
          if (result.ok())
            rates->ChargeResponse(peer, method.id, result->ByteSizeLong(), clock.Now());
        }
        Respond(responder, std::move(result));
      };
      if constexpr (std::is_same_v<Request, proto::GetRoutesRequest>) {
        if (auto routes = find_standby_routes(request, peer)) return respond(*std::move(routes));
      }
      if (!CheckLeadership(leader.get(), request, responder) ||
          !CheckNodeReports(*leader, method.id, responder)) {
        return;
      }
      LeaderContext& context = leader->GetContext();
      if (context.state.cluster.record.is_partly_restored()) {
        responder.SendStatus(context.CheckCanChangeMetadata());
      } else if constexpr (std::is_same_v<Request, proto::GetRoutesRequest>) {
        respond(handler(context, leader->GetRestoreVerifier(), request, peer));
      } else {
        respond(handler(context, request, peer));
      }
    };
    rpc_.Serve(method,
               [answer, queries = queries_](Packet<Request>&& request, const Responder& responder) {
                 if (!queries->Add([answer, body = std::move(request.body), responder] {
                       answer(body, responder);
                     })) {
                   responder.SendStatus({StatusCode::kUnavailable, "too many queries are pending"});
                 }
               });
  }

  // `handler` has the signature Task<Result<Response>>(Leader&, Request, PeerIdentity).
  template <typename Request, typename Response, typename Handler>
  void ServeTask(Method<Request, Response> method, Handler handler) {
    ServeOnLeader(method, [handler, slot = pending_slot_](Leader& leader, Request&& request,
                                                          const Responder& responder) {
      if constexpr (std::is_same_v<Request, proto::RegisterRequest>) {
        leader.GetRevocationService().CollectList(
            responder.GetChannel(), request.identity().cluster_id(), request.revocation_digest());
      }
      if (static_cast<size_t>(slot.use_count()) > kMaxPendingRequests) {
        responder.SendStatus({StatusCode::kUnavailable, "too many requests are pending"});
        return;
      }
      if constexpr (ChangeRequest<Request>) {
        // A client of release 0.3.0 sends no ticket.
        if (request.has_ticket() && IsChange(request)) {
          const std::string subject = GetChangeSubject(leader.GetContext().state, request);
          return leader.AddRequest(leader.GetChangeLedger().ServeAttempt(
              request.ticket(), subject, responder,
              [&leader, handler, slot, request,
               peer = responder.GetPeer()](Semaphore::Permit lock) {
                return ExecuteInOrder<Request, Response>(leader, std::move(lock), handler, request,
                                                         peer, slot);
              }));
        }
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

  void ServeHeartbeats() {
    rpc_.Serve(kHeartbeat,
               [&leader = leader_, on_node_request = on_node_request_](
                   Packet<proto::HeartbeatRequest>&& request, const Responder& responder) {
                 if (CanActAsNode(responder.GetPeer(), {request.body.node_id()}))
                   on_node_request({request.body.node_id()}, request.body.cluster_id());
                 if (CheckLeadership(leader.get(), request.body, responder))
                   leader->ServeHeartbeat(std::move(request.body), responder);
               });
  }

  // A leader that cannot reach etcd still records a report: its term may continue afterwards.
  void ServeUseReports() {
    rpc_.Serve(kReportUse, [&leader = leader_, slot = pending_slot_](
                               Packet<proto::ReportUseRequest>&& request,
                               const Responder& responder) {
      Status status;
      if (leader &&
          CheckRequestCluster(leader->GetContext(), request.body, responder.GetPeer()).ok()) {
        status = ReportUse(leader->GetContext(), request.body, responder.GetPeer());
      }
      if (!CheckLeadership(leader.get(), request.body, responder)) return;
      if (!status.ok() || !kWriters.Contains(responder.GetPeer().role)) {
        return responder.SendStatus(status);
      }
      if (static_cast<size_t>(slot.use_count()) > kMaxPendingRequests) {
        return responder.SendStatus({StatusCode::kUnavailable, "too many requests are pending"});
      }
      leader->AddRequest(RespondLater<proto::ReportUseResponse>(
          responder, StoreUse(leader->GetContext(), std::move(request.body), responder.GetPeer()),
          slot));
    });
  }

 private:
  Clock& clock_;
  Rpc& rpc_;
  const std::unique_ptr<Leader>& leader_;
  NodeRequestObserver on_node_request_;
  StandbyRouteFinder find_standby_routes_;
  std::shared_ptr<SlicedQueue> queries_;
  // The responses to queries can be far larger than their requests.
  std::shared_ptr<ClientRateLimiter> response_rates_ = std::make_shared<ClientRateLimiter>();
  std::shared_ptr<int> pending_slot_ = std::make_shared<int>();
};

void ServeNodeMethods(Router& router) {
  router.ServeTask(kCheckNodeIsNotRunning,
                   [](Leader& leader, proto::RegisterRequest request, const auto& peer) {
                     return CheckNodeIsNotRunning(leader.GetContext(), leader.GetReportedHistory(),
                                                  std::move(request), peer);
                   });
  router.ServeTask(kCheckDiskReplacement,
                   [](Leader& leader, proto::DiskIdentity identity, const auto& peer) {
                     return CheckDiskReplacement(leader.GetContext(), leader.GetReportedHistory(),
                                                 std::move(identity), peer);
                   });
  router.ServeTask(kRegister, [](Leader& leader, proto::RegisterRequest request, const auto& peer) {
    return RegisterNode(leader.GetContext(), leader.GetRestoreVerifier(),
                        leader.GetReportedHistory(), std::move(request), peer);
  });
  router.ServeOnLeader(
      kReportExit, [](Leader& leader, const auto& report, const Responder& responder) {
        responder.SendStatus(HandleExitReport(leader.GetContext(), leader.GetReportedHistory(),
                                              report, responder.GetPeer()));
      });
  router.ServeOnLeader(kRelaySealedMessage,
                       [](Leader& leader, const auto& message, const Responder& responder) {
                         ServeSealedMessage(leader.GetContext(), message, responder);
                       });
  router.ServeQuery(kListNodes, [](LeaderContext& context, Empty, const auto&) {
    return ListNodes(context.state);
  });
  router.ServeChange(kDrainNode, DrainNode);
  router.ServeChange(kRemoveNode, RemoveNode);
  router.ServeChange(kReplaceDisk, ReplaceDisk);
}

void ServeVolumeMethods(Router& router) {
  router.ServeTask(kOpenVolume, [](Leader& leader, const auto& request, const auto& peer) {
    LeaderContext& context = leader.GetContext();
    // A killed command must not delete or recover what this writer stores.
    if (request.as_writer() && kWriters.Contains(peer.role) &&
        FindPermittedVolume(context.state, request.name(), peer).ok()) {
      const Status status =
          leader.GetChangeLedger().RecordChange(FormatSubject("volume", request.name()));
      if (!status.ok()) return MakeCompletedTask(Result<proto::VolumeRoutes>(status));
    }
    return AddClusterIdWhenDone(context,
                                OpenVolume(context, leader.GetRestoreVerifier(), request, peer));
  });
  router.ServeQuery(kGetRoutes, [](LeaderContext& context, RestoreVerifier& verifier,
                                   const auto& request, const auto& peer) {
    return AddClusterId(context, GetRoutes(context, verifier, request, peer));
  });
  router.ServeUseReports();
  router.ServeQuery(kPublishReaderState, [](LeaderContext& context, const auto&... arguments) {
    return context.reader_states.PublishState(context, arguments...);
  });
  router.ServeQuery(kListReaderStates, [](LeaderContext& context, const auto&... arguments) {
    return context.reader_states.ListStates(context, arguments...);
  });
  router.ServeTask(kForceRecovery, [](Leader& leader, const auto& request, const auto&) {
    return BlockWriterOpens(
        leader, request,
        ForceRecovery(leader.GetContext(), leader.GetRestoreVerifier(),
                      leader.GetSummaryPublisher(), request, RecoveryScope::kAllChunks));
  });
  router.ServeTask(kForceMerge, [](Leader& leader, const auto& request, const auto&) {
    return BlockWriterOpens(
        leader, request,
        ForceRecovery(leader.GetContext(), leader.GetRestoreVerifier(),
                      leader.GetSummaryPublisher(), request, RecoveryScope::kMergesOnly));
  });
  router.ServeChange(kCreateVolume, CreateVolume);
  router.ServeTask(kResizeVolume, [](Leader& leader, const auto& request, const auto&) {
    return ResizeVolume(leader.GetContext(), leader.GetRestoreVerifier(),
                        leader.GetSummaryPublisher(), request);
  });
  router.ServeChange(kLimitVolume, LimitVolume);
  router.ServeTask(kDeleteVolume, [](Leader& leader, const auto& request, const auto&) {
    return BlockWriterOpens(leader, request, leader.GetSnapshotService().DeleteVolume(request));
  });
  router.ServeQuery(kListVolumes, [](LeaderContext& context, Empty, const auto&) {
    return ListVolumes(context.state);
  });
  router.ServeQuery(kGetVolume, [](LeaderContext& context, const auto& request, const auto& peer) {
    Result<proto::VolumeInfo> info = DescribeVolume(context.state, request.name(), peer);
    if (!info.ok()) return info;
    const VolumeId id{info->volume().volume_id()};
    const auto users = context.volume_users.List(id, context.Now(), kMaxDescribedUsers);
    info->mutable_users()->Add(users.begin(), users.end());
    if (const size_t count = context.volume_users.CountUsers(id, context.Now());
        count > users.size()) {
      info->add_users(fmt::format("{} more handles", count - users.size()));
    }
    info->set_may_lack_users(!context.KnowsAllUsers(*context.state.FindVolume(id)));
    return info;
  });
}

void ServeSnapshotMethods(Router& router) {
  router.ServeTask(kCreateSnapshot, [](Leader& leader, const auto&... arguments) {
    return leader.GetSnapshotService().CreateSnapshot(arguments...);
  });
  router.ServeTask(kListSnapshots, [](Leader& leader, const auto&... arguments) {
    return leader.GetSnapshotService().ListSnapshots(arguments...);
  });
  router.ServeTask(kDeleteSnapshot, [](Leader& leader, const auto&... arguments) {
    return leader.GetSnapshotService().DeleteSnapshot(arguments...);
  });
  router.ServeTask(kCloneVolume, [](Leader& leader, const auto&... arguments) {
    return leader.GetCloneService().CloneVolume(arguments...);
  });
}

void BeginChange(Leader& leader, const proto::BeginChangeRequest& request,
                 const Responder& responder) {
  proto::BeginChangeResponse response;
  *response.mutable_ticket() = leader.GetChangeLedger().IssueTicket();
  const VolumeState* volume = leader.GetContext().state.FindVolumeByName(request.volume_name());
  if (volume != nullptr && CheckVolumeAccess(responder.GetPeer(), volume->GetId()).ok()) {
    response.set_volume_id(volume->GetId().value);
  }
  Respond<proto::BeginChangeResponse>(responder, std::move(response));
}

void ServeClusterMethods(Router& router) {
  router.ServeOnLeader(kBeginChange, &BeginChange);
  router.ServeTask(kGetClusterStatus,
                   [](Leader& leader, Empty, const auto&) { return leader.GetClusterStatus(); });
  router.ServeTask(kRevokeCredential, [](Leader& leader, const auto& request, const auto& peer) {
    return leader.GetRevocationService().RevokeCredential(request.credential_id(), peer);
  });
  router.ServeQuery(kListRevokedCredentials, [](LeaderContext& context, Empty, const auto&) {
    proto::RevokedCredentials revoked;
    *revoked.mutable_credential_ids() = context.state.revocations.record.credential_ids();
    return revoked;
  });
  router.ServeQuery(kGetDeletionSummary, [](LeaderContext& context, Empty, const auto&) {
    proto::ClusterSummary summary;
    CLEAT_CHECK(summary.ParseFromString(EncodeSummary(context.state)));
    return ExtractDeletions(summary);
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

void ServeControllerMethods(Clock& clock, Rpc& rpc, const std::unique_ptr<Leader>& leader,
                            NodeRequestObserver on_node_request,
                            StandbyRouteFinder find_standby_routes) {
  Router router(clock, rpc, leader, std::move(on_node_request), std::move(find_standby_routes));
  router.ServeHeartbeats();
  ServeNodeMethods(router);
  ServeVolumeMethods(router);
  ServeSnapshotMethods(router);
  ServeClusterMethods(router);
  rpc.SetDisconnectHandler([&leader](const Channel& channel) {
    if (leader && kChunkservers.Contains(channel.GetPeer().role)) leader->HandleDisconnect(channel);
  });
}

}  // namespace cleat
