#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "base/task_group.h"
#include "controller/etcd/gateway_codec.h"
#include "controller/etcd/http_client.h"
#include "io/clock.h"

namespace cleat {

// Probes every etcd member, and sends requests to the best one: the leader if it responds. A paused
// member so loses its traffic without a request having to time out. A member that has left the
// others for an etcd cluster of its own is not used. Not thread-safe.
class MemberRouter {
 public:
  // A request that was sent under an earlier route may never be answered.
  struct Route {
    size_t member_index = 0;
    uint64_t raft_term = 0;

    bool operator==(const Route&) const = default;
  };

  explicit MemberRouter(Clock& clock) : clock_(clock) {}

  // Call once. There is no route until it has succeeded.
  Status Start(Executor& executor, const std::vector<std::string>& addresses,
               const std::optional<TlsFiles>& tls);

  // Absent while no member responds and has a leader.
  const std::optional<Route>& GetRoute() const { return route_; }
  // Returns each usable member in turn, for reads that any member can serve. Requires a route.
  Route SelectReadRoute();
  // SelectReadRoute avoids the route's member for a while. One whose disk hangs answers its probes.
  void ReportStalledRead(const Route& route);
  bool IsUsable(const Route& route) const;
  // Fails if a response's `cluster_id` is of another etcd cluster: its member may have been
  // replaced since its last probe.
  Status CheckClusterId(uint64_t cluster_id) const;
  // Says why there is no route.
  Status DescribeOutage() const;
  // See MetadataStore.
  std::vector<std::string> ListProblems() const;
  CertificateList ListCertificates(const std::string& client_name) const;
  // The index and the latest status of each member that responds and has a leader.
  std::vector<std::pair<size_t, EtcdMemberStatus>> ListMemberStatuses() const;

  std::unique_ptr<HttpExchange> Post(const Route& route, std::string_view path, std::string body);
  // Excludes the route's member until its next successful probe.
  void ReportFailure(const Route& route, const Status& status);
  // Completes when an exchange makes progress or the route changes, and at least every 100 ms.
  Task<> WaitForEvent() { return event_.Wait(); }

 private:
  struct Member {
    std::string address;
    Result<EtcdMemberStatus> status = Status(StatusCode::kUnavailable, "no response yet");
    std::optional<HttpCertificates> certificates;
    uint64_t cluster_id = 0;  // In its latest response, however old. Zero before the first.
    bool is_probed = false;
    Instant read_stalled_at = Instant::min();
  };

  Task<> ProbeMember(size_t index);
  Task<> ProbeCertificates(size_t index);
  Task<> NotifyPeriodically();
  void UpdateMember(size_t index, Result<EtcdMemberStatus> status);
  void SelectCluster();
  // Fails if the member is down, has no leader, or belongs to another etcd cluster.
  Status CheckMember(const Member& member) const;
  bool IsUsable(const Member& member) const;
  void SelectRoute();

  Clock& clock_;
  std::vector<Member> members_;
  uint64_t cluster_id_ = 0;  // The one that most members report. Zero until that is known.
  std::optional<Route> route_;
  size_t read_member_index_ = 0;
  uint64_t failed_term_ = 0;  // The last term whose leader failed a probe or a request.
  Instant leader_failure_time_;
  std::optional<std::chrono::sys_seconds> client_expiration_time_;  // The last probe read it.
  Condition event_;
  std::unique_ptr<HttpClient> http_;
  TaskGroup tasks_;
};

}  // namespace cleat
