#include "client/route_announcements.h"

#include "base/tuning.h"
#include "client/cluster_connections.h"

namespace cleat {

RouteAnnouncements::RouteAnnouncements(ClusterConnections& cluster) : cluster_(cluster) {
  cluster.GetRpc().Serve(kPrepareRoute,
                         [this](const Packet<RouteAnnouncement>& route, Responder responder) {
                           if (!handlers_.contains(route.body.chunk.volume))
                             return responder.SendStatus({});
                           preparations_.Add(PrepareRoute(GetPrimary(route), std::move(responder)));
                         });
  cluster.GetRpc().Listen(kChangeRoute,
                          [this](const auto&, const Packet<RouteAnnouncement>& route) {
                            for (auto [entry, end] = handlers_.equal_range(route.body.chunk.volume);
                                 entry != end; ++entry) {
                              entry->second(route.body, GetPrimary(route));
                            }
                          });
}

RouteAnnouncements::Subscription RouteAnnouncements::AddHandler(VolumeId volume, Handler handler) {
  const auto entry = handlers_.emplace(volume, std::move(handler));
  return {nullptr, [this, entry](void*) { handlers_.erase(entry); }};
}

std::shared_ptr<ShardConnection> RouteAnnouncements::GetPrimary(
    const Packet<RouteAnnouncement>& route) {
  return cluster_.GetShard(
      {std::string(route.trailer.view()), route.body.thread_index, route.body.cluster_id},
      /*is_relay=*/false);
}

Task<> RouteAnnouncements::PrepareRoute(std::shared_ptr<ShardConnection> primary,
                                        Responder responder) {
  co_await primary->GetMonitor(Lane::kForeground, /*is_read=*/false).PingServer();
  std::exchange(responder, {}).SendStatus({});
  co_await Sleep(cluster_.GetClock(), kQueuedCallTimeout);  // `primary` stays connected meanwhile.
}

}  // namespace cleat
