#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "client/route_announcements.h"
#include "client/route_source.h"
#include "client/use_reporter.h"
#include "rpc/request_lanes.h"
#include "scheduling/cost_model.h"

namespace cleat {

// The lanes to one shard.
class ShardConnection {
 public:
  ShardConnection(Runtime& runtime, Rpc& rpc, Endpoint endpoint, bool is_relay)
      : endpoint_(std::move(endpoint)), lanes_(runtime, rpc, endpoint_, is_relay) {}

  const Endpoint& GetEndpoint() const { return endpoint_; }
  CallMonitor& GetMonitor(Lane lane, bool is_read) { return lanes_.GetMonitor(lane, is_read); }
  // Limits the payload bytes that each flow has in transit, which keeps the send queues of both
  // ends below the size at which they drop messages. Permits are granted in order of the calls.
  Task<Semaphore::Permit> AcquireWindow(RequestShape shape) {
    return windows_[shape.GetFlowIndex()].Acquire(std::max(shape.payload_bytes, kQueueEntryBytes));
  }

 private:
  Endpoint endpoint_;
  RequestLanes lanes_;
  std::array<Semaphore, RequestShape::kFlowCount> windows_{
      Semaphore(kMaxQueueBytes / 4), Semaphore(kMaxQueueBytes), Semaphore(kMaxQueueBytes / 4),
      Semaphore(kMaxQueueBytes)};
};

// What the volumes of one Client share. Not thread-safe.
class ClusterConnections {
 public:
  ClusterConnections(Runtime& runtime, const std::vector<std::string>& controller_addresses,
                     uint64_t cluster_id = 0)
      : runtime_(runtime),
        rpc_(runtime),
        route_source_(runtime, rpc_, controller_addresses, cluster_id) {}

  Clock& GetClock() { return runtime_.clock; }
  Executor& GetExecutor() { return runtime_.executor; }
  uint64_t GenerateId() { return runtime_.random(); }
  UseReporter& GetUseReporter() { return use_reporter_; }
  Rpc& GetRpc() { return rpc_; }
  RouteSource& GetRouteSource() { return route_source_; }
  RouteAnnouncements& GetRouteAnnouncements() { return route_announcements_; }

  // The last user closes the connection. A relay forwards requests to their chunks' primaries.
  std::shared_ptr<ShardConnection> GetShard(const Endpoint& endpoint, bool is_relay) {
    std::weak_ptr<ShardConnection>& cached = shards_[{endpoint, is_relay}];
    if (auto shard = cached.lock()) return shard;
    auto shard = std::make_shared<ShardConnection>(runtime_, rpc_, endpoint, is_relay);
    cached = shard;
    std::erase_if(shards_, [](const auto& entry) { return entry.second.expired(); });
    return shard;
  }

 private:
  Runtime& runtime_;
  Rpc rpc_;
  RouteSource route_source_;
  UseReporter use_reporter_{runtime_, rpc_, route_source_};
  std::map<std::pair<Endpoint, bool>, std::weak_ptr<ShardConnection>> shards_;
  RouteAnnouncements route_announcements_{*this};
};

}  // namespace cleat
