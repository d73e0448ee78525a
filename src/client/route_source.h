#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/controller_client.h"
#include "rpc/relay_selector.h"
#include "rpc/revocation_exchange.h"
#include "rpc/routing.pb.h"
#include "rpc/rpc.h"

namespace cleat {

// Calls the controller leader for routes. Unlike ControllerClient it calls all controllers in
// parallel once the presumed leader fails or is slow, so a paused controller costs only 50 ms.
// Calls are repeated until a leader answers or `timeout` elapses. Not thread-safe.
class RouteSource {
 public:
  RouteSource(Runtime& runtime, Rpc& rpc, const std::vector<std::string>& addresses,
              uint64_t cluster_id);

  // Fails with kPermissionDenied if every controller's handshake is rejected. From the first call
  // on, the revocation list is kept current. All opens that succeed are in one cluster.
  Task<Result<proto::VolumeRoutes>> OpenVolume(proto::OpenVolumeRequest request, Duration timeout);
  Task<Result<proto::VolumeRoutes>> GetRoutes(proto::GetRoutesRequest request, Duration timeout);

  size_t GetControllerCount() const { return channels_.size(); }
  // The controller that last answered as the leader.
  size_t GetLeaderIndex() const { return leader_index_; }
  const std::shared_ptr<Channel>& GetChannel(size_t index) const { return channels_[index]; }
  // Requires that an open has succeeded.
  uint64_t GetClusterId() { return revocations_->GetClusterSelector().GetPinnedClusterId(); }
  RelaySelector& GetRelaySelector() { return relay_selector_; }
  // For other requests to the leader of the cluster that the opens use.
  ControllerClient& GetControllerClient();

 private:
  struct LeaderCall;
  using Sender = Callback<Task<Result<Packet<proto::VolumeRoutes>>>(const std::shared_ptr<Channel>&,
                                                                    Duration)>;

  enum class CallKind : uint8_t { kOpen, kRefresh };

  Task<Result<proto::VolumeRoutes>> CallLeader(CallKind kind, Sender send, Duration timeout);
  Task<Result<Packet<proto::VolumeRoutes>>> CallController(LeaderCall& call,
                                                           size_t controller_index,
                                                           Duration timeout);
  Task<> CallRepeatedly(LeaderCall& call, size_t controller_index);

  Runtime& runtime_;
  Clock& clock_;
  Rpc& rpc_;
  const std::vector<std::string> addresses_;
  const uint64_t configured_cluster_id_;
  std::vector<std::shared_ptr<Channel>> channels_;
  size_t leader_index_ = 0;
  std::optional<RevocationPoller> revocations_;
  RelaySelector relay_selector_{clock_, rpc_, channels_};
  std::optional<ControllerClient> controller_client_;
};

}  // namespace cleat
