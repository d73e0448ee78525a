#include "file_service/server/file_server.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

namespace cleat::file_service {
namespace {

constexpr size_t kMaxChannelCount = 16384;
constexpr Duration kAcceptRetryInterval = 100ms;
constexpr Duration kWarningInterval = 1s;

// As of its connect(2).
std::optional<UserIdentity> GetPeerUser(int socket_fd) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(socket_fd, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  std::vector<uint32_t> gids;
  for (size = 0; getsockopt(socket_fd, SOL_SOCKET, SO_PEERGROUPS, gids.data(), &size) != 0;) {
    if (errno != ERANGE) return std::nullopt;
    gids.resize(size / sizeof(gid_t));
  }
  return UserIdentity{peer.uid, peer.gid, std::move(gids)};
}

// Sealed, so that the process cannot make the daemon fault by shrinking it. Sets `errno` on
// failure.
std::shared_ptr<ChannelMemory> CreateChannelMemory(UniqueFd& memory_fd) {
  memory_fd = UniqueFd(memfd_create("cleat-file-channel", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory_fd || ftruncate(memory_fd.get(), sizeof(ChannelMemory)) != 0 ||
      fcntl(memory_fd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return nullptr;
  }
  std::shared_ptr<ChannelMemory> memory = MapChannelMemory(memory_fd.get());
  if (memory)
    memory->rings.requests.needs_notification = memory->rings.replies.needs_notification = 1;
  return memory;
}

}  // namespace

FileServer::FileServer(IoThread& thread, cleatfs::Mount& mount, int listening_fd)
    : thread_(thread),
      service_{mount, thread.GetRuntime().executor},
      acceptor_(AcceptChannels(listening_fd)) {}

Task<> FileServer::DrainRequests() {
  acceptor_ = {};
  for (const int socket_fd : socket_fds_) shutdown(socket_fd, SHUT_RD);
  while (!socket_fds_.empty()) co_await socket_closed_.Wait();
}

Task<> FileServer::AcceptChannels(int listening_fd) {
  while (true) {
    co_await thread_.WaitForDescriptor(listening_fd, POLLIN);
    UniqueFd socket_fd(accept4(listening_fd, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket_fd) {
      channels_.Add(ServeSocket(std::move(socket_fd)));
    } else if (errno != EAGAIN) {
      LogWarning(Status::FromErrno(errno, "cannot accept a channel"));
      co_await Sleep(clock_, kAcceptRetryInterval);
    }
  }
}

Task<> FileServer::ServeSocket(UniqueFd socket_fd) {
  socket_fds_.insert(socket_fd.get());
  const Status status = co_await ServeChannel(socket_fd.get());
  if (!status.ok()) LogWarning(status.WithContext("closed a channel"));
  socket_fds_.erase(socket_fd.get());
  socket_closed_.NotifyAll();
}

Task<Status> FileServer::ServeChannel(int socket_fd) {
  const auto refuse_channel = [socket_fd](Errno error, std::string_view cause) {
    SendAttachReply(socket_fd, {.error = error}, /*memory_fd=*/-1);
    return Status::FromErrno(error, cause);
  };
  if (socket_fds_.size() > kMaxChannelCount) co_return refuse_channel(EUSERS, "channel limit");
  co_await thread_.WaitForDescriptor(socket_fd, POLLIN);
  AttachRequest request;
  const ssize_t size = recv(socket_fd, &request, sizeof(request), MSG_DONTWAIT);
  if (size <= 0) co_return Status();
  if (size != sizeof(request) || request.version != kProtocolVersion) {
    co_return refuse_channel(EPROTONOSUPPORT, "protocol version");
  }
  if (request.depth == 0 || request.depth > kMaxChannelDepth) {
    co_return refuse_channel(EINVAL, "channel depth");
  }
  std::optional<UserIdentity> user = GetPeerUser(socket_fd);
  if (!user) co_return refuse_channel(errno, "peer credentials");
  UniqueFd memory_fd;
  std::shared_ptr<ChannelMemory> memory = CreateChannelMemory(memory_fd);
  if (!memory) co_return refuse_channel(errno, "shared memory");
  SendAttachReply(socket_fd, {.daemon_id = daemon_id_}, std::exchange(memory_fd, {}).get());

  const auto entry = sessions_.try_emplace(request.session_id).first;
  if (!entry->second) entry->second = std::make_shared<Session>(service_, *std::move(user));
  const std::shared_ptr<Session> session = entry->second;
  const absl::Cleanup end_unused_session = [&] {
    if (session.use_count() == 2) sessions_.erase(entry);
  };
  ServerChannel channel(thread_, *session, socket_fd, std::move(memory), request.depth,
                        busy_channel_count_);
  co_return co_await channel.ServeRequests();
}

void FileServer::LogWarning(const Status& status) {
  if (clock_.Now() < next_warning_time_) return;
  next_warning_time_ = clock_.Now() + kWarningInterval;
  spdlog::warn("{}", status);
}

}  // namespace cleat::file_service
