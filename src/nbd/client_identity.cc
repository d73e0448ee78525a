#include "nbd/client_identity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "base/thread.h"
#include "io/net/socket.h"

namespace cleat::nbd {
namespace {

constexpr Duration kSearchPollInterval = 1ms;
constexpr uint32_t kForkedWithoutExecFlag = 0x40;  // PF_FORKNOEXEC.

struct ProcessStatus {
  std::string name;
  pid_t parent_pid = 0;
  uint32_t flags = 0;
};

// The format is "PID (NAME) STATE PPID PGRP SESSION TTY TPGID FLAGS ...", as in proc(5).
std::optional<ProcessStatus> ReadProcessStatus(pid_t pid) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  const size_t name_begin = text.find('(');
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos || name_begin > name_end) return std::nullopt;
  ProcessStatus status{.name = text.substr(name_begin, name_end - name_begin)};
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  if (fields.size() < 7 || !absl::SimpleAtoi(fields[1], &status.parent_pid) ||
      !absl::SimpleAtoi(fields[6], &status.flags)) {
    return std::nullopt;
  }
  return status;
}

// A program that has become a daemon is forked too, but has a parent with another name.
ClientIdentity IdentifyProcess(std::string host, pid_t pid) {
  const auto status = ReadProcessStatus(pid);
  if (!status) return {std::move(host)};  // A hidden process may be any client's worker.
  if ((status->flags & kForkedWithoutExecFlag) != 0) {
    const auto parent = ReadProcessStatus(status->parent_pid);
    if (parent && parent->name == status->name) {
      return {std::move(host), status->parent_pid, /*is_worker=*/true};
    }
  }
  return {std::move(host), pid};
}

void CopyEndpoint(const SocketAddress& address, __be16& port, void* host) {
  if (address.storage.ss_family == AF_INET) {
    const auto* endpoint = reinterpret_cast<const sockaddr_in*>(address.get());
    port = endpoint->sin_port;
    std::memcpy(host, &endpoint->sin_addr, sizeof(endpoint->sin_addr));
  } else {
    const auto* endpoint = reinterpret_cast<const sockaddr_in6*>(address.get());
    port = endpoint->sin6_port;
    std::memcpy(host, &endpoint->sin6_addr, sizeof(endpoint->sin6_addr));
  }
}

// Returns the inode of the other end of the TCP socket `fd`, or 0 if that is not in this network
// namespace. See sock_diag(7). The kernel answers before `send` returns.
uint32_t FindPeerInode(int fd) {
  SocketAddress local;
  SocketAddress peer;
  if (getsockname(fd, local.get(), &local.length) != 0 ||
      getpeername(fd, peer.get(), &peer.length) != 0) {
    return 0;
  }
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{.header = {sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
            .body = {.sdiag_family = static_cast<uint8_t>(peer.storage.ss_family),
                     .sdiag_protocol = IPPROTO_TCP,
                     .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  CopyEndpoint(peer, request.body.id.idiag_sport, &request.body.id.idiag_src);
  CopyEndpoint(local, request.body.id.idiag_dport, &request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  const UniqueFd netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool is_found =
      netlink && send(netlink.get(), &request, sizeof(request), 0) == sizeof(request) &&
      recv(netlink.get(), &response, sizeof(response), MSG_DONTWAIT) == sizeof(response) &&
      response.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && response.body.idiag_state != TCP_LISTEN;
  return is_found ? response.body.idiag_inode : 0;
}

using DirectoryIterator = std::filesystem::directory_iterator;

bool HasSocket(pid_t pid, uint32_t inode) {
  const std::string target = fmt::format("socket:[{}]", inode);
  std::error_code error;
  for (DirectoryIterator fd(fmt::format("/proc/{}/fd", pid), error); fd != DirectoryIterator();
       fd.increment(error)) {
    if (std::filesystem::read_symlink(fd->path(), error) == target) return true;
  }
  return false;
}

// Returns 0 if no process whose descriptors are visible has the socket, or after `timeout`.
pid_t FindSocketOwner(uint32_t inode, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<pid_t> pids;
  std::error_code error;
  for (DirectoryIterator entry("/proc", error); entry != DirectoryIterator();
       entry.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(entry->path().filename().native(), &pid))
      pids.push_back(pid);
  }
  std::ranges::sort(pids, std::greater());  // A client that connects is usually new.
  for (const pid_t pid : pids) {
    if (std::chrono::steady_clock::now() >= deadline) break;
    if (!HasSocket(pid, inode)) continue;
    // Another thread of the client may just have forked.
    const auto status = ReadProcessStatus(pid);
    return status && HasSocket(status->parent_pid, inode) ? status->parent_pid : pid;
  }
  return 0;
}

}  // namespace

Task<ClientIdentity> IdentifyClient(Clock& clock, int fd, std::string host, Duration timeout) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) peer.pid = 0;
  const uint32_t inode = host.empty() ? 0 : FindPeerInode(fd);
  if (peer.pid == 0 && inode == 0) co_return ClientIdentity{std::move(host)};

  struct Search {
    ClientIdentity identity;
    std::atomic<bool> is_done = false;
  };
  const auto search = std::make_shared<Search>();
  Result<std::thread> thread = StartThread([search, host, inode, timeout, pid = peer.pid] {
    search->identity = IdentifyProcess(host, pid != 0 ? pid : FindSocketOwner(inode, timeout));
    search->is_done = true;
  });
  if (!thread.ok()) co_return ClientIdentity{std::move(host)};
  thread->detach();
  while (!search->is_done) co_await Sleep(clock, kSearchPollInterval);
  co_return search->identity;
}

}  // namespace cleat::nbd
