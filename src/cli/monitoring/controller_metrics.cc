#include <algorithm>
#include <map>

#include "cli/monitoring/daemon_metrics.h"
#include "cli/monitoring/metrics_endpoint.h"
#include "controller/metadata/node_slowness.h"

namespace cleat {
namespace {

void AddClusterMetrics(const proto::ClusterStatus& status, MetricSet& set) {
  set.AddGauge("cluster_healthy", "As in cleat status", status.healthy());
  set.AddGauge("cluster_volumes", "Volumes", status.volume_count());
  const uint64_t unhealthy_count = status.unavailable_chunk_count() +
                                   status.degraded_chunk_count() + status.damaged_chunk_count();
  for (const auto& [health, count] : {std::pair("healthy", status.chunk_count() - unhealthy_count),
                                      {"degraded", status.degraded_chunk_count()},
                                      {"damaged", status.damaged_chunk_count()},
                                      {"unavailable", status.unavailable_chunk_count()}}) {
    set.AddGauge("cluster_chunks", "Chunks by health", count, {{"health", health}});
  }
  set.AddGauge("cluster_copies", "Replicas that are being copied", status.moving_chunk_count());
  set.AddGauge("cluster_usable_racks", "Racks that can take replicas", status.live_rack_count());
  set.AddGauge("cluster_size_bytes", "Disk space of the live chunkservers", status.total_bytes());
  set.AddGauge("cluster_available_bytes", "Their free space", status.available_bytes());
  set.AddCounter("failovers_total", "Grants after a primary was lost or gave up",
                 status.failover_count());
  set.AddCounter("handovers_total", "Planned changes of primary", status.handover_count());
  set.AddCounter("heartbeats_total", "Heartbeats, which renew leases", status.heartbeat_count());
  set.AddCounter("metadata_transactions_total", "Transactions in etcd", status.transaction_count());
}

void AddNodeMetrics(const proto::NodeInfo& node, MetricSet& set) {
  const MetricSet::Labels labels = {{"node", node.name()}, {"rack", node.rack()}};
  // A node that is out of service by an operator's choice is not expected to be up.
  set.AddGauge("node_down", "Whether an active chunkserver is absent", node.state() == "down",
               labels);
  for (const char* state : {"slow", "full", "failed"}) {
    MetricSet::Labels fault_labels = labels;
    fault_labels.push_back({"fault", state});
    set.AddGauge("node_disk_fault", "Whether the chunkserver's disk has this fault",
                 node.disk_state() == state, std::move(fault_labels));
  }
  for (const std::string_view cause : kSlownessCauseNames) {
    MetricSet::Labels cause_labels = labels;
    cause_labels.push_back({"cause", std::string(cause)});
    set.AddGauge("node_slow",
                 "Whether the chunkserver is far slower than the others for this cause",
                 node.slowness_cause() == cause, std::move(cause_labels));
  }
  MetricSet::Labels resource_labels = labels;
  resource_labels.push_back({"resource", node.exhausted_resource()});
  set.AddGauge("node_resource_exhausted", "Whether the chunkserver lacks this resource",
               !node.exhausted_resource().empty(), std::move(resource_labels));
}

// The endpoint exports the process's other certificates.
void AddEtcdCertificateMetrics(const proto::ControllerState& state, MetricSet& set) {
  std::map<std::string, int64_t> earliest_times;
  for (const proto::CertificateExpiration& certificate : state.certificates()) {
    if (!certificate.kind().starts_with("etcd_")) continue;
    int64_t& time = earliest_times.try_emplace(certificate.kind(), INT64_MAX).first->second;
    time = std::min(time, certificate.unix_time_seconds());
  }
  for (const auto& [kind, time] : earliest_times)
    AddExpirationMetric(kind, std::chrono::sys_seconds(1s * time), set);
}

}  // namespace

ProcessSnapshot DescribeController(const ControllerMetrics& metrics) {
  ProcessSnapshot snapshot;
  if (!metrics.state.election_error().empty()) {
    snapshot.readiness = {StatusCode::kUnavailable, "{}", metrics.state.election_error()};
  }
  snapshot.metrics.AddGauge("controller_leader", "Whether this controller is the leader",
                            metrics.state.is_leader());
  snapshot.metrics.AddGauge("etcd_members_unavailable", "Members that this controller cannot use",
                            metrics.state.metadata_problems_size());
  AddEtcdCertificateMetrics(metrics.state, snapshot.metrics);
  snapshot.metrics.AddGauge("etcd_size_bytes", "The largest member's database",
                            metrics.state.metadata_size_bytes());
  snapshot.metrics.AddGauge("etcd_quota_bytes", "Its limit, or 0",
                            metrics.state.metadata_quota_bytes());
  snapshot.metrics.AddGauge("etcd_alarm", "Whether an alarm makes etcd refuse writes",
                            metrics.state.has_metadata_alarm());
  if (metrics.status) AddClusterMetrics(*metrics.status, snapshot.metrics);
  for (const proto::NodeInfo& node : metrics.nodes.nodes()) AddNodeMetrics(node, snapshot.metrics);
  return snapshot;
}

}  // namespace cleat
