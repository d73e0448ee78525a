#pragma once

#include <array>
#include <memory>

#include "io/network.h"

namespace cleat {

// Each lane to a peer is its own connection, so a large message delays no small one.
enum class Lane : uint8_t { kSmall, kBulk, kBackground };

// `payload_bytes` is the larger of the request's payload and the response's.
constexpr Lane SelectLane(uint64_t payload_bytes) {
  return payload_bytes <= kMaxSmallPayloadBytes ? Lane::kSmall : Lane::kBulk;
}

// The lanes to one shard. Each connects on first use.
class Lanes {
 public:
  Lanes(Network& network, const Endpoint& endpoint) {
    for (auto& channel : channels_) channel = network.Connect(endpoint, Role::kChunkserver);
  }

  const std::shared_ptr<Channel>& GetChannel(Lane lane) const {
    return channels_[static_cast<size_t>(lane)];
  }

 private:
  std::array<std::shared_ptr<Channel>, 3> channels_;
};

}  // namespace cleat
