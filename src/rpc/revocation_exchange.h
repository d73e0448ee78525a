#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "rpc/cluster_selector.h"
#include "rpc/revocation.pb.h"
#include "rpc/rpc.h"

namespace cleat {

using RevocationMethod = Method<proto::RevocationQuery, proto::RevocationUpdate>;
// Every controller answers this, leader or not.
inline constexpr RevocationMethod kGetRevocations{
    102, {Role::kAdministrator, Role::kChunkserver, Role::kWriter, Role::kReader}};
// The controller sends this on the channel of a node's request.
inline constexpr RevocationMethod kGetNodeRevocations{103, kControllers};

// Answers `method` from the list of `rpc`.
void ServeRevocations(Rpc& rpc, RevocationMethod method,
                      const std::function<proto::ServedCluster()>& get_cluster = nullptr);

// Adds the lists of all controllers to that of `rpc`, periodically. It does not rely on the leader,
// because a revoked controller may claim to lead, and omit its own ID. The answers also name
// each controller's cluster. Not thread-safe.
class RevocationPoller {
 public:
  RevocationPoller(Clock& clock, Rpc& rpc, const std::vector<std::shared_ptr<Channel>>& controllers,
                   uint64_t pinned_cluster_id = 0);
  RevocationPoller(const RevocationPoller&) = delete;

  // Completes once a majority of the controllers has sent its list and agrees on the cluster, or
  // every first call has ended, and at the latest after `timeout` or one second.
  Task<> WaitForFirstLists(Duration timeout = kNoTimeout);
  // As ClusterSelector::CheckController, but asks the controller again unless it is known to serve
  // the selected cluster.
  Task<Status> CheckController(size_t index, Duration timeout);

  ClusterSelector& GetClusterSelector() { return selector_; }

 private:
  struct ControllerView {
    std::shared_ptr<Channel> channel;
    proto::RevocationQuery query;
  };

  Task<> PollController(size_t index);
  Task<Status> FetchUpdate(size_t index, Duration timeout);
  Task<> WaitForMajority();

  Clock& clock_;
  Rpc& rpc_;
  std::vector<ControllerView> controllers_;
  ClusterSelector selector_;
  size_t first_call_count_ = 0;  // Those that have ended.
  Condition first_call_ended_;
  std::vector<Task<>> pollers_;
};

}  // namespace cleat
