#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "client/route_source.h"
#include "client/use_reporter.h"
#include "rpc/lanes.h"

namespace cleat {

// The lanes to one shard. The backlog and bulk lanes each have a limit on the payload bytes of
// their unanswered requests, which keeps the send queues of both ends below the size at which they
// drop messages.
class ShardConnection {
 public:
  ShardConnection(Network& network, Endpoint endpoint, bool is_relay)
      : endpoint_(std::move(endpoint)), lanes_(network, endpoint_, WorkClass::kBacklog) {
    if (is_relay) lanes_.AllowRelay();
  }

  const Endpoint& GetEndpoint() const { return endpoint_; }
  const std::shared_ptr<Channel>& GetChannel(Lane lane) const { return lanes_.GetChannel(lane); }
  // Permits are granted in order of the calls, for each lane.
  Task<Semaphore::Permit> AcquireWindow(Lane lane, uint64_t payload_bytes) {
    Semaphore& window = lane == Lane::kBulk ? bulk_window_ : backlog_window_;
    return window.Acquire(std::max(payload_bytes, kQueueEntryBytes));
  }

 private:
  Endpoint endpoint_;
  Lanes lanes_;
  Semaphore backlog_window_{kMaxQueueBytes / 4};
  Semaphore bulk_window_{kMaxQueueBytes};
};

// What the volumes of one Client share. Not thread-safe.
class ClusterConnections {
 public:
  ClusterConnections(Runtime& runtime, const std::vector<std::string>& controller_addresses)
      : runtime_(runtime), rpc_(runtime), route_source_(runtime, rpc_, controller_addresses) {}

  Clock& GetClock() { return runtime_.clock; }
  Executor& GetExecutor() { return runtime_.executor; }
  uint64_t GenerateId() { return runtime_.random(); }
  UseReporter& GetUseReporter() { return use_reporter_; }
  Rpc& GetRpc() { return rpc_; }
  RouteSource& GetRouteSource() { return route_source_; }

  // The last user closes the connection. A relay forwards requests to their chunks' primaries.
  std::shared_ptr<ShardConnection> GetShard(const Endpoint& endpoint, bool is_relay) {
    std::weak_ptr<ShardConnection>& cached = shards_[{endpoint, is_relay}];
    if (auto shard = cached.lock()) return shard;
    auto shard = std::make_shared<ShardConnection>(runtime_.network, endpoint, is_relay);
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
};

}  // namespace cleat
