#include "nbd/listening_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <thread>

#include "io/net/socket.h"
#include "nbd/socket_stream.h"

namespace cleat::nbd {
namespace {

constexpr size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;
// Unlike Cleat's own clients, an NBD client cannot resume a connection, so this is generous.
constexpr int kTcpUserTimeoutMs = 120'000;
constexpr int kMaxProbeCount = 20;
constexpr Duration kProbeInterval = 100ms;

SocketAddress MakeUnixAddress(const std::string& path) {
  SocketAddress address{.length = sizeof(sockaddr_un)};
  auto* unix_address = reinterpret_cast<sockaddr_un*>(address.get());
  unix_address->sun_family = AF_UNIX;
  path.copy(unix_address->sun_path, kMaxPathBytes);
  return address;
}

Result<UniqueFd> CreateUnixSocket() {
  UniqueFd fd(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Linux gives the socket file the mode of the socket.
  if (!fd || fchmod(fd.get(), S_IRUSR | S_IWUSR) != 0) return Status::FromErrno(errno, "socket");
  return fd;
}

ino_t GetInode(const std::string& path) {
  struct stat attributes = {};
  return lstat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

Status RemoveAbandonedSocket(const std::string& path) {
  struct stat attributes = {};
  if (lstat(path.c_str(), &attributes) != 0) {
    return errno == ENOENT ? Status() : Status::FromErrno(errno, path);
  }
  if (!S_ISSOCK(attributes.st_mode)) {
    return {StatusCode::kAlreadyExists, "{} exists and is not a socket", path};
  }
  // The kernel closes a killed process's socket only once it has cancelled its io_uring requests.
  const SocketAddress address = MakeUnixAddress(path);
  for (int probe_count = 1;; ++probe_count) {
    CLEAT_ASSIGN_OR_RETURN(const UniqueFd probe, CreateUnixSocket());
    if (connect(probe.get(), address.get(), address.length) != 0 && errno == ECONNREFUSED) break;
    if (probe_count == kMaxProbeCount) {
      return {StatusCode::kAlreadyExists, "socket {} is in use by another process", path};
    }
    std::this_thread::sleep_for(kProbeInterval);
  }
  return unlink(path.c_str()) == 0 ? Status() : Status::FromErrno(errno, "remove " + path);
}

}  // namespace

Result<std::unique_ptr<ListeningSocket>> ListeningSocket::PrepareUnix(
    const std::filesystem::path& path) {
  if (path.empty() || path.native().size() > kMaxPathBytes) {
    return Status(StatusCode::kInvalidArgument, "socket path \"{}\" must have 1 to {} bytes",
                  path.native(), kMaxPathBytes);
  }
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  if (access(directory.c_str(), W_OK | X_OK) != 0) {
    return Status::FromErrno(errno, "socket directory " + directory.native());
  }
  CLEAT_RETURN_IF_ERROR(RemoveAbandonedSocket(path));
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateUnixSocket());
  return std::make_unique<ListeningSocket>(std::move(fd), path, /*is_unix=*/true);
}

Result<std::unique_ptr<ListeningSocket>> ListeningSocket::PrepareTcp(const std::string& address) {
  CLEAT_ASSIGN_OR_RETURN(const auto addresses, ResolveAddress(address, NameLookup::kBlocking));
  SocketAddress local = addresses.front();
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateTcpSocket(local));
  const auto set_option = [&fd](int level, int name, int value) {
    return setsockopt(fd.get(), level, name, &value, sizeof(value)) == 0;
  };
  if (!set_option(SOL_SOCKET, SO_REUSEADDR, 1) ||
      !set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kTcpUserTimeoutMs) ||
      !set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveInterval / 1s) ||
      !set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveInterval / 1s) ||
      bind(fd.get(), local.get(), local.length) != 0 ||
      getsockname(fd.get(), local.get(), &local.length) != 0) {
    return Status::FromErrno(errno, "bind to " + address);
  }
  return std::make_unique<ListeningSocket>(std::move(fd), FormatAddress(local), /*is_unix=*/false);
}

ListeningSocket::~ListeningSocket() {
  if (file_inode_ != 0 && GetInode(address_) == file_inode_) unlink(address_.c_str());
}

Status ListeningSocket::Listen() {
  const SocketAddress unix_address = MakeUnixAddress(address_);
  if ((is_unix_ && bind(fd_.get(), unix_address.get(), unix_address.length) != 0) ||
      listen(fd_.get(), SOMAXCONN) != 0) {
    return Status::FromErrno(errno, "listen on " + address_);
  }
  if (is_unix_) file_inode_ = GetInode(address_);
  return {};
}

}  // namespace cleat::nbd
