#pragma once

#include "client/cluster_connections.h"
#include "client/volume.h"

namespace cleat {

// An open volume's side of rpc/reader_state.proto. Not thread-safe.
class ReaderStateClient {
 public:
  ReaderStateClient(ClusterConnections& cluster, const proto::VolumeRoutes& routes)
      : cluster_(cluster), volume_id_(routes.volume_id()), cluster_id_(routes.cluster_id()) {}

  // As the Volume's.
  Task<Status> PublishState(std::string state);
  Task<Result<ReaderStateList>> ListStates();

 private:
  // Tries each controller once.
  template <typename Request, typename Response>
  Task<Result<Response>> CallLeader(Method<Request, Response> method, Request request);

  ClusterConnections& cluster_;
  const uint64_t volume_id_;
  const uint64_t cluster_id_;
  uint64_t handle_id_ = 0;
  size_t leader_index_ = cluster_.GetRouteSource().GetLeaderIndex();
};

}  // namespace cleat
