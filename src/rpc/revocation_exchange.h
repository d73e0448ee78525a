#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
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
// because a revoked controller may claim to lead, and omit its own ID. For the same reason it
// compares their clusters. Not thread-safe.
class RevocationPoller {
 public:
  RevocationPoller(Clock& clock, Rpc& rpc,
                   const std::vector<std::shared_ptr<Channel>>& controllers);
  RevocationPoller(const RevocationPoller&) = delete;

  // Completes once a majority of the controllers has sent its list and agrees on the cluster, or
  // every first call has ended, and at the latest after `timeout` or one second.
  Task<> WaitForFirstLists(Duration timeout = kNoTimeout);
  // Fails with kUnavailable if this controller serves another cluster than the pinned one. Without
  // one, it fails if another cluster has had volumes while its own has not, or else has more
  // controllers. Two that have had volumes and have as many controllers both fail.
  Status CompareClusters(size_t index) const;
  // As CompareClusters, but first asks the controller if its cluster is unknown. Fails only with a
  // retryable error.
  Task<Status> CheckController(size_t index, Duration timeout);

  // Zero if there is none. A cluster that has had volumes is pinned once a majority of the
  // controllers serves it.
  uint64_t GetPinnedClusterId() const { return is_pinning_enabled_ ? pinned_cluster_id_ : 0; }
  // Has no effect if a cluster is pinned.
  void PinCluster(uint64_t cluster_id) {
    if (pinned_cluster_id_ == 0) pinned_cluster_id_ = cluster_id;
  }
  // For a restore, which can change the ID of the cluster.
  void DisablePinning() { is_pinning_enabled_ = false; }

 private:
  struct ControllerView {
    std::shared_ptr<Channel> channel;
    proto::RevocationQuery query;
    proto::ServedCluster cluster;     // From the last call.
    bool is_earlier_release = false;  // It names no cluster.
  };

  Task<> PollController(size_t index);
  Task<Status> FetchUpdate(size_t index, Duration timeout);
  Task<> WaitForMajority();
  bool HasMajority() const;
  // Orders the clusters by which is more likely to be meant.
  std::pair<bool, size_t> GetClusterRank(uint64_t cluster_id) const;

  Clock& clock_;
  Rpc& rpc_;
  std::vector<ControllerView> controllers_;
  uint64_t pinned_cluster_id_ = 0;
  bool is_pinning_enabled_ = true;
  size_t first_call_count_ = 0;  // Those that have ended.
  Condition first_call_ended_;
  std::vector<Task<>> pollers_;
};

}  // namespace cleat
