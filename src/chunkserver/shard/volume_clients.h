#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "rpc/rpc.h"

namespace cleat {

// The clients that have sent a volume's requests to this shard, which it tells of new primaries.
// A client that misses an announcement asks the controller.
class VolumeClients {
 public:
  // Call for each request that has passed the access check.
  void AddChannel(const std::shared_ptr<Channel>& channel) {
    const auto is_same = [&](const std::weak_ptr<Channel>& known) {
      return !known.owner_before(channel) && !channel.owner_before(known);
    };
    if (channel->GetWorkClass() == WorkClass::kForeground &&
        std::ranges::none_of(channels_, is_same)) {
      InsertChannel(channel);
    }
  }

  // Completes when the clients have connected to `primary`, or after a timeout.
  Task<> PrepareRoute(Rpc& rpc, ChunkId chunk, Epoch epoch, const Endpoint& primary) const;
  void AnnounceRoute(ChunkId chunk, Epoch epoch, const Endpoint& primary) const;

 private:
  void InsertChannel(const std::shared_ptr<Channel>& channel);

  std::vector<std::weak_ptr<Channel>> channels_;
};

}  // namespace cleat
