#include "chunkserver/shard/volume_clients.h"

#include "base/tuning.h"
#include "rpc/client_messages.h"

namespace cleat {
namespace {

// A writer and five readers, and the connections that their predecessors have left open.
constexpr size_t kMaxVolumeClientCount = 16;

Packet<RouteAnnouncement> EncodeRoute(ChunkId chunk, Epoch epoch, const Endpoint& primary) {
  return {.body = {chunk, epoch, primary.cluster_id, primary.thread_index},
          .trailer = Buffer::CopyFrom(primary.address)};
}

}  // namespace

Task<> VolumeClients::PrepareRoute(Rpc& rpc, ChunkId chunk, Epoch epoch,
                                   const Endpoint& primary) const {
  std::vector<Task<Result<Packet<Empty>>>> calls;
  for (const std::weak_ptr<Channel>& known : channels_) {
    if (std::shared_ptr<Channel> channel = known.lock()) {
      calls.push_back(rpc.Call(std::move(channel), kPrepareRoute,
                               EncodeRoute(chunk, epoch, primary), kLateReplyTime));
    }
  }
  for (const auto& call : calls) co_await call.WaitUntilDone();
}

void VolumeClients::AnnounceRoute(ChunkId chunk, Epoch epoch, const Endpoint& primary) const {
  for (const std::weak_ptr<Channel>& known : channels_) {
    if (const std::shared_ptr<Channel> channel = known.lock()) {
      SendNotification(*channel, kChangeRoute, EncodeRoute(chunk, epoch, primary));
    }
  }
}

void VolumeClients::InsertChannel(const std::shared_ptr<Channel>& channel) {
  std::erase_if(channels_, [](const auto& known) { return known.expired(); });
  if (channels_.size() == kMaxVolumeClientCount) channels_.erase(channels_.begin());
  channels_.push_back(channel);
}

}  // namespace cleat
