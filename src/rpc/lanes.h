#pragma once

#include <array>
#include <memory>

#include "io/network.h"

namespace cleat {

// Each lane to a peer is its own connection, so no message waits behind those of another lane.
enum class Lane : uint8_t {
  kForeground,
  kBacklog,  // Small requests beyond their volume's PriorityBudget, and their records.
  kBulk,
  kRepair,
};

// `payload_bytes` is the larger of the request's payload and the response's.
constexpr Lane SelectLane(uint64_t payload_bytes, bool is_foreground) {
  if (payload_bytes > kMaxSmallPayloadBytes) return Lane::kBulk;
  return is_foreground ? Lane::kForeground : Lane::kBacklog;
}

// The lanes to one shard. Each connects on first use.
class Lanes {
 public:
  // `work_class` is that of the backlog and bulk lanes.
  Lanes(Network& network, const Endpoint& endpoint, WorkClass work_class) {
    for (auto& channel : channels_) channel = network.Connect(endpoint, Role::kChunkserver);
    GetChannel(Lane::kBacklog)->SetWorkClass(work_class);
    GetChannel(Lane::kBulk)->SetWorkClass(work_class);
    GetChannel(Lane::kRepair)->SetWorkClass(WorkClass::kRepair);
  }

  const std::shared_ptr<Channel>& GetChannel(Lane lane) const {
    return channels_[static_cast<size_t>(lane)];
  }

 private:
  std::array<std::shared_ptr<Channel>, 4> channels_;
};

}  // namespace cleat
