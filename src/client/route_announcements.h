#pragma once

#include <map>
#include <memory>

#include "base/task_group.h"
#include "rpc/client_messages.h"
#include "rpc/rpc.h"

namespace cleat {

class ClusterConnections;
class ShardConnection;

// Receives the new primaries that shards announce, so that a handover needs no call to the
// controller and no handshake. Not thread-safe.
class RouteAnnouncements {
 public:
  using Handler = Callback<void(const RouteAnnouncement&, std::shared_ptr<ShardConnection>)>;
  // Removes its handler when it is destroyed. It must not outlive this object.
  using Subscription = std::shared_ptr<void>;

  explicit RouteAnnouncements(ClusterConnections& cluster);

  Subscription AddHandler(VolumeId volume, Handler handler);

 private:
  std::shared_ptr<ShardConnection> GetPrimary(const Packet<RouteAnnouncement>& route);
  Task<> PrepareRoute(std::shared_ptr<ShardConnection> primary, Responder responder);

  ClusterConnections& cluster_;
  std::multimap<VolumeId, Handler> handlers_;
  TaskGroup preparations_;
};

}  // namespace cleat
