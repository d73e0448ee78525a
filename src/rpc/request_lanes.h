#pragma once

#include <deque>

#include "rpc/call_monitor.h"
#include "rpc/lanes.h"

namespace cleat {

// The lanes that carry the requests of clients to one shard. Each connects on first use.
class RequestLanes {
 public:
  RequestLanes(Runtime& runtime, Rpc& rpc, const Endpoint& endpoint, bool allows_relay) {
    for (size_t index = 0; index <= kBulkReadIndex; ++index) {
      auto channel = runtime.network.Connect(endpoint, Role::kChunkserver);
      if (index != static_cast<size_t>(Lane::kForeground))
        channel->SetWorkClass(WorkClass::kBacklog);
      if (allows_relay) channel->AllowRelay();
      monitors_.emplace_back(rpc, runtime.clock, std::move(channel));
    }
  }

  // `lane` is a result of SelectLane.
  CallMonitor& GetMonitor(Lane lane, bool is_read) {
    return monitors_[lane == Lane::kBulk && is_read ? kBulkReadIndex : static_cast<size_t>(lane)];
  }

 private:
  // A server does not read a connection while it sends a large response. On a slow link, a write
  // would find the TCP window closed for so long that the connection ends.
  static constexpr size_t kBulkReadIndex = static_cast<size_t>(Lane::kBulk) + 1;

  std::deque<CallMonitor> monitors_;
};

}  // namespace cleat
