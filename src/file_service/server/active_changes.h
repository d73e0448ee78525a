#pragma once

#include <poll.h>

#include <map>
#include <vector>

#include "base/synchronization.h"
#include "file_service/protocol.h"

namespace cleat::file_service {

// The changes of file contents that have no reply yet, by their channel's socket. Not thread-safe.
class ActiveChanges {
 public:
  // Returns the result of `change`, which must run to its end (L2). It may publish any file, so the
  // result also waits for the channels that ended before this call (L3).
  Task<Reply> TrackChange(int socket_fd, Task<Reply> change) {
    const bool has_other_channels = channels_.size() > channels_.count(socket_fd);
    const std::optional<Task<>> ended_channels =
        has_other_channels ? std::optional(WaitForEndedChannels()) : std::nullopt;
    ++channels_[socket_fd].change_count;
    const Reply reply = co_await change;
    if (const auto channel = channels_.find(socket_fd); --channel->second.change_count == 0) {
      channel->second.became_idle.NotifyAll();
      channels_.erase(channel);
    }
    if (ended_channels) co_await *ended_channels;
    co_return reply;
  }

  // Waits for those of the sockets that have ended, whether or not their channels have seen that.
  Task<> WaitForEndedChannels() {
    if (channels_.empty()) co_return;
    std::vector<pollfd> sockets;
    sockets.reserve(channels_.size());
    for (const auto& [socket_fd, channel] : channels_) sockets.push_back({socket_fd, POLLRDHUP});
    const bool has_failed = poll(sockets.data(), sockets.size(), /*timeout=*/0) < 0;
    std::vector<Task<>> waits;
    for (const pollfd& entry : sockets) {
      if (has_failed || entry.revents != 0) waits.push_back(channels_[entry.fd].became_idle.Wait());
    }
    for (const Task<>& wait : waits) co_await wait;
  }

 private:
  struct ChannelState {
    size_t change_count = 0;
    Condition became_idle;
  };

  std::map<int, ChannelState> channels_;
};

}  // namespace cleat::file_service
