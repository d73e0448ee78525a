#include "file_service/client/client_channel.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "io/loop/spin_wait.h"

namespace cleat::file_service {

Errno ClientChannel::Connect(const std::string& socket_path, const AttachRequest& request,
                             RandomId& daemon_id) {
  const int fd = socket_.GetFd();
  if (fd < 0) return errno;
  sockaddr_un address{.sun_family = AF_UNIX};
  if (socket_path.size() >= sizeof(address.sun_path)) return ENAMETOOLONG;
  socket_path.copy(address.sun_path, socket_path.size());
  if (TEMP_FAILURE_RETRY(connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof(address))) !=
      0) {
    return errno == ECONNREFUSED || errno == ENOENT ? kDisconnectedError : errno;
  }
  // A daemon that refuses the channel may close it before this, and has then sent the reason.
  if (send(fd, &request, sizeof(request), MSG_NOSIGNAL) < 0 && errno != EPIPE) return errno;
  AttachReply reply;
  UniqueFd memory_fd;
  if (const Errno error = ReceiveAttachReply(fd, reply, memory_fd)) return error;
  daemon_id = reply.daemon_id;
  depth_ = request.depth;
  memory_ = MapChannelMemory(memory_fd.get());
  return memory_ ? 0 : errno;
}

void ClientChannel::SendRequest(const Request& request) {
  if (memory_->rings.requests.PublishEntry(request_count_, depth_, request)) {
    SendNotification(socket_.GetFd());
  }
}

void ClientChannel::WaitForReply(Duration timeout) {
  if (HasReply() || is_disconnected_) return;
  if (timeout <= 0ns) return PollSocket(0ns);
  const TimePoint start_time = TimePoint::clock::now();
  if (memory_->rings.allows_polling != 0) SpinUntil([this] { return HasReply(); }, timeout);
  for (Duration remaining = timeout; !HasReply() && !is_disconnected_ && remaining > 0ns;) {
    RequestNotification();
    remaining = std::max(start_time + timeout - TimePoint::clock::now(), 0ns);
    if (!HasReply()) PollSocket(remaining);
  }
  RecordWaitTime(TimePoint::clock::now() - start_time);
}

void ClientChannel::PollSocket(Duration timeout) {
  pollfd entry{.fd = socket_.GetFd(), .events = POLLIN | POLLRDHUP};
  const timespec time{timeout / 1s, (timeout % 1s).count()};
  if (ppoll(&entry, 1, &time, nullptr) > 0 && entry.revents != POLLIN) is_disconnected_ = true;
}

std::optional<Reply> ClientChannel::TakeReply() {
  if (!HasReply()) {
    has_abandoned_requests_ = is_disconnected_;
    return std::nullopt;
  }
  return memory_->rings.replies.entries[reply_count_++ % depth_];
}

void ClientChannel::RequestNotification() {
  if (memory_->rings.replies.needs_notification.exchange(1) == 0) ++notification_count_;
  // The daemon may have published a reply before the exchange, and then sends no further byte.
  const size_t kept_count = HasReply() ? 1 : 0;
  for (char byte = 0;
       notification_count_ > kept_count && recv(socket_.GetFd(), &byte, 1, MSG_DONTWAIT) == 1;) {
    --notification_count_;
  }
}

}  // namespace cleat::file_service
