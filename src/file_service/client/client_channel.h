#pragma once

#include <optional>
#include <span>

#include "file_service/channel_setup.h"
#include "file_service/client/fork_safety.h"

namespace cleat::file_service {

// A process's end of one pair of rings. One thread at a time may send, and one may receive.
class ClientChannel {
 public:
  // Call once, and use no other method after a failure. Sets `daemon_id`.
  Errno Connect(const std::string& socket_path, const AttachRequest& request, RandomId& daemon_id);

  // Whether this is a child's copy, which it may only destroy.
  bool IsInherited() const { return socket_.GetFd() < 0; }
  bool IsDisconnected() const { return is_disconnected_; }
  int GetSocketFd() const { return socket_.GetFd(); }
  std::span<char> GetData() const { return memory_->data; }

  // Requires fewer outstanding requests than the depth.
  void SendRequest(const Request& request);

  // Returns when there is a reply, the daemon has ended, or `timeout` has elapsed.
  void WaitForReply(Duration timeout);
  // Once it has found no reply on a disconnected channel, it never returns one.
  std::optional<Reply> TakeReply();
  // Until the next TakeReply, makes the socket readable exactly if there is a reply.
  void RequestNotification();

 private:
  using TimePoint = std::chrono::steady_clock::time_point;

  bool HasReply() const {
    return !has_abandoned_requests_ && memory_->rings.replies.entry_count != reply_count_;
  }
  void PollSocket(Duration timeout);

  ProcessSocket socket_;
  std::shared_ptr<ChannelMemory> memory_;
  uint32_t depth_ = 0;
  std::atomic<bool> is_disconnected_ = false;
  bool has_abandoned_requests_ = false;
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
  size_t notification_count_ = 0;  // Bytes that the daemon has sent, or is about to send.
};

}  // namespace cleat::file_service
