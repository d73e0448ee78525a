#pragma once

#include <poll.h>

#include <map>
#include <vector>

#include "base/synchronization.h"
#include "file_service/protocol.h"

namespace cleat::file_service {

// A poll of one socket allocates nothing, and gives EINTR only if there is no event.
inline bool HasSocketEnded(int socket_fd) {
  pollfd entry{.fd = socket_fd, .events = POLLRDHUP};
  return poll(&entry, 1, /*timeout=*/0) > 0;
}

// The changes that have their position in the order and no reply yet, by their channel's socket.
// Not thread-safe.
class ActiveChanges {
 public:
  // Returns the result of `change`, which must run to its end (L2), and must not wait for a later
  // change.
  Task<Reply> TrackChange(int socket_fd, Task<Reply> change) {
    ++channels_[socket_fd].change_count;
    const Reply reply = co_await change;
    if (const auto channel = channels_.find(socket_fd); --channel->second.change_count == 0) {
      channel->second.became_idle.NotifyAll();
      channels_.erase(channel);
    }
    co_return reply;
  }

  // Waits for those of the sockets that have ended, whether or not their channels have seen that.
  // Such a channel starts no further request, so this waits only for earlier changes. The channel
  // of `own_socket_fd` may still be starting some, and is skipped.
  Task<> WaitForEndedChannels(int own_socket_fd) {
    if (channels_.size() == channels_.count(own_socket_fd)) co_return;
    std::vector<pollfd> sockets;
    sockets.reserve(channels_.size());
    for (const auto& [socket_fd, channel] : channels_) sockets.push_back({socket_fd, POLLRDHUP});
    const bool has_failed = poll(sockets.data(), sockets.size(), /*timeout=*/0) < 0;
    std::vector<Task<>> waits;
    for (const pollfd& entry : sockets) {
      if (entry.fd == own_socket_fd) continue;
      const bool has_ended = has_failed ? HasSocketEnded(entry.fd) : entry.revents != 0;
      if (has_ended) waits.push_back(channels_[entry.fd].became_idle.Wait());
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
