#include "io/net/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <charconv>
#include <cstring>

namespace cleat {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr auto kSocketOptions = std::to_array<SocketOption>({
    {IPPROTO_TCP, TCP_NODELAY, 1},
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 10},
    {IPPROTO_TCP, TCP_KEEPINTVL, 2},
});

// BBR paces a burst at the bandwidth that it measured, which on a mostly idle connection is far
// below the link's, and every 10 s it shrinks the window to four packets. Reno is the only
// algorithm that every process may select. Any other system default, such as DCTCP, stays.
Status ReplaceBbr(int fd) {
  constexpr std::string_view kReplacement = "reno";
  std::array<char, 16> name = {};
  socklen_t size = name.size() - 1;
  if (getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
      (!std::string_view(name.data()).starts_with("bbr") ||
       setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, kReplacement.data(), kReplacement.size()) ==
           0)) {
    return {};
  }
  return MakeSocketError(errno, "select the TCP congestion control algorithm");
}

bool IsPortNumber(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

Result<std::vector<SocketAddress>> ResolveAddress(const std::string& address, NameLookup lookup) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0 || !IsPortNumber(address.substr(colon + 1))) {
    return Status(StatusCode::kInvalidArgument,
                  "address \"{}\" is not HOST:PORT with a port from 0 to 65535", address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints = {
      .ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[colon + 1], &hints, &entries)) {
    return Status(StatusCode::kNotFound, "resolve host \"{}\": {}", host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back(SocketAddress{.length = entry->ai_addrlen});
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

std::string FormatAddress(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host = {};
  std::array<char, NI_MAXSERV> port = {};
  getnameinfo(address.get(), address.length, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.storage.ss_family == AF_INET6)
    return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

Result<UniqueFd> CreateTcpSocket(const SocketAddress& address, Duration send_timeout) {
  UniqueFd fd(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return MakeSocketError(errno, "socket");
  for (const auto& [level, name, value] : kSocketOptions) {
    if (setsockopt(fd.get(), level, name, &value, sizeof(value)) != 0) {
      return MakeSocketError(errno, fmt::format("set socket option {} of level {}", name, level));
    }
  }
  SetSendTimeout(fd.get(), send_timeout);
  CLEAT_RETURN_IF_ERROR(ReplaceBbr(fd.get()));
  return fd;
}

void SetSendTimeout(int fd, Duration timeout) {
  const auto timeout_ms = static_cast<unsigned>(timeout / 1ms);
  setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
}

void ApplySendWindow(int fd, SendWindow& window, Instant now) {
  // By default, net.core.wmem_max allows little more. The kernel sizes a larger buffer itself.
  constexpr uint64_t kMaxFixedBufferBytes = 400 * kKiB;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  const uint64_t previous_bytes = window.GetBytes();
  window.UpdateWindow({info.tcpi_bytes_acked, 1us * std::min(info.tcpi_min_rtt, info.tcpi_rtt),
                       1us * info.tcpi_rtt, info.tcpi_advmss},
                      now);
  if (window.GetBytes() == previous_bytes) return;
  if (window.GetBytes() > kMaxFixedBufferBytes) {
    const int lock_mask = 0;
    setsockopt(fd, SOL_SOCKET, SO_BUF_LOCK, &lock_mask, sizeof(lock_mask));
    return;
  }
  const auto half_bytes = static_cast<int>(window.GetBytes() / 2);  // The kernel doubles it.
  setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &half_bytes, sizeof(half_bytes));
}

TransferCounters ReadTransferCounters(int fd) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  unsigned unacknowledged_bytes = 0;
  if (getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      ioctl(fd, SIOCOUTQ, &unacknowledged_bytes) != 0) {
    return {};
  }
  return {info.tcpi_bytes_received, info.tcpi_bytes_acked, unacknowledged_bytes,
          info.tcpi_ca_state == TCP_CA_Loss && unacknowledged_bytes > 0};
}

Status MakeSocketError(int error_number, std::string_view operation) {
  return {StatusCode::kUnavailable, "{}", Status::FromErrno(error_number, operation)};
}

Status MakeEndOfStreamError() {
  return {StatusCode::kUnavailable, "the peer closed the connection"};
}

AsyncSocket::AsyncSocket(EventLoop& loop, UniqueFd fd) : fd_(std::move(fd)) {
  watcher_.emplace(loop, fd_.get(), POLLIN | POLLOUT, [this](uint32_t) { changed_.NotifyAll(); });
}

UniqueFd AsyncSocket::ReleaseFd() {
  watcher_.reset();
  return std::move(fd_);
}

Task<Status> AsyncSocket::Connect(SocketAddress address) {
  // A repeated call reports the outcome of the attempt in progress.
  while (connect(fd_.get(), address.get(), address.length) != 0 && errno != EISCONN) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return MakeSocketError(errno, "connect");
    co_await WaitForEvent();
  }
  co_return Status();
}

Task<Status> AsyncSocket::SendAll(std::string bytes) {
  while (!bytes.empty()) {
    if (const ssize_t size = send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); size >= 0) {
      bytes.erase(0, size);
    } else if (errno == EAGAIN) {
      co_await WaitForEvent();
    } else {
      co_return MakeSocketError(errno, "send");
    }
  }
  co_return Status();
}

Task<Result<std::string>> AsyncSocket::ReceiveExactly(size_t size) {
  std::string bytes(size, '\0');
  for (size_t offset = 0; offset < size;) {
    if (const ssize_t result = recv(fd_.get(), &bytes[offset], size - offset, 0); result > 0) {
      offset += result;
    } else if (result == 0) {
      co_return MakeEndOfStreamError();
    } else if (errno == EAGAIN) {
      co_await WaitForEvent();
    } else {
      co_return MakeSocketError(errno, "receive");
    }
  }
  co_return bytes;
}

}  // namespace cleat
