#include <fcntl.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>

#include "base/cores.h"
#include "io/uring_thread.h"

namespace cleat {
namespace {

constexpr Duration kAcceptRetryDelay = 10ms;
// At the handshake limit, one that has taken this long is dropped to admit a new connection.
constexpr Duration kContendedHandshakeTimeout = 1s;
constexpr Duration kWarningInterval = 1s;
// Beyond this, handshakes contend for the locks of OpenSSL 3.0 (journal/tls-cost.md).
constexpr size_t kMaxAcceptorCount = 4;
constexpr size_t kCoresPerAcceptor = 2;
constexpr size_t kMinHandshakesPerAcceptor = 128;

Result<UniqueFd> ListenOnAddress(const SocketAddress& local) {
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateTcpSocket(local));
  const int enabled = 1;
  if (setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(fd.get(), local.get(), local.length) != 0 || listen(fd.get(), SOMAXCONN) != 0) {
    return Status::FromErrno(errno, "listen on " + FormatAddress(local));
  }
  return fd;
}

// False for ::1 on a machine without IPv6, where "localhost" may still resolve to it.
bool IsLocalAddress(const SocketAddress& address) {
  const UniqueFd probe(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return probe && (bind(probe.get(), address.get(), address.length) == 0 || errno != EADDRNOTAVAIL);
}

Result<UniqueFd> CreateListeningSocket(const std::string& address) {
  CLEAT_ASSIGN_OR_RETURN(const auto addresses, ResolveAddress(address, NameLookup::kBlocking));
  const auto local = std::ranges::find_if(addresses, IsLocalAddress);
  return ListenOnAddress(local != addresses.end() ? *local : addresses.front());
}

uint16_t GetLocalPort(int fd) {
  SocketAddress address;
  CLEAT_CHECK(getsockname(fd, address.get(), &address.length) == 0);
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return ntohs(reinterpret_cast<const sockaddr_in*>(address.get())->sin_port);
}

// The usual soft limit, 1024, is below the connection limit.
void RaiseFileDescriptorLimit() {
  rlimit limit = {};
  CLEAT_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Accepts and authenticates on its own thread, so unauthenticated peers never reach the data path.
class Acceptor {
 public:
  Acceptor(std::unique_ptr<EventLoop> loop, UniqueFd fd, std::span<IoThread* const> threads,
           size_t max_handshake_count)
      : loop_(std::move(loop)), max_handshake_count_(max_handshake_count) {
    for (IoThread* thread : threads) {
      threads_.push_back(&dynamic_cast<UringThread&>(*thread));
      tls_by_thread_.push_back(threads_.back()->GetTlsContext());
      CLEAT_CHECK((tls_by_thread_.back() == nullptr) == (tls_by_thread_.front() == nullptr));
    }
    loop_->RunAndWait([&] { accept_task_ = AcceptConnections(std::move(fd)); });
  }

  Acceptor(const Acceptor&) = delete;
  ~Acceptor() {
    loop_->Stop([this] {
      accept_task_ = {};
      handshakes_.clear();
    });
  }

 private:
  struct Handshake {
    Instant start_time;
    Task<> task;
  };

  const TransportLimits& GetLimits() const { return threads_.front()->GetLimits(); }

  Task<> AcceptConnections(UniqueFd listening_fd) {
    AsyncSocket socket(*loop_, std::move(listening_fd));
    while (true) {
      SocketAddress peer;
      UniqueFd fd(accept4(socket.GetFd(), peer.get(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (fd) {
        while (!ReserveHandshakeSlot()) co_await Sleep(*loop_, kAcceptRetryDelay);
        handshakes_.push_back({loop_->Now(), AuthenticatePeer(std::move(fd), peer)});
        co_await Sleep(*loop_, 0ns);  // Lets the handshakes in progress continue.
      } else if (errno == EAGAIN) {
        co_await socket.WaitForEvent();
      } else {
        LogWarning(MakeSocketError(errno, "accept"));
        co_await Sleep(*loop_, kAcceptRetryDelay);
      }
    }
  }

  bool ReserveHandshakeSlot() {
    std::erase_if(handshakes_, [](const Handshake& handshake) { return handshake.task.IsDone(); });
    if (handshakes_.size() < max_handshake_count_) return true;
    if (loop_->Now() - handshakes_.front().start_time < kContendedHandshakeTimeout) return false;
    handshakes_.pop_front();
    return true;
  }

  Task<> AuthenticatePeer(UniqueFd fd, SocketAddress peer) {
    AsyncSocket socket(*loop_, std::move(fd));
    Result<EstablishedSocket> result =
        co_await CancelAfterTimeout(*loop_, RunServerHandshake(socket, tls_by_thread_),
                                    GetLimits().handshake_timeout, "the handshake");
    if (result.ok()) {
      UringThread& thread = *threads_[result->thread_index];
      thread.PostSocket(*std::move(result));
    } else if (result.status().code() != StatusCode::kUnavailable) {
      LogWarning(result.status().WithContext("refused a connection from " + FormatAddress(peer)));
    }
  }

  void LogWarning(const Status& status) {
    if (loop_->Now() < next_warning_time_) return;
    next_warning_time_ = loop_->Now() + kWarningInterval;
    spdlog::warn("{}", status);
  }

  const std::unique_ptr<EventLoop> loop_;
  const size_t max_handshake_count_;
  std::vector<UringThread*> threads_;
  std::vector<TlsContext*> tls_by_thread_;
  Instant next_warning_time_;
  std::deque<Handshake> handshakes_;  // Oldest first.
  Task<> accept_task_;
};

// Acceptors that share one socket. Each takes a connection in every iteration of its loop, so a
// busy one takes fewer.
class TcpListener final : public Listener {
 public:
  explicit TcpListener(UniqueFd fd) : fd_(std::move(fd)) {}

  Status StartAcceptors(std::span<IoThread* const> threads) {
    const size_t handshake_limit =
        dynamic_cast<UringThread&>(*threads.front()).GetLimits().max_pending_handshakes;
    const size_t count = std::clamp<size_t>(std::min(CountUsableCores() / kCoresPerAcceptor,
                                                     handshake_limit / kMinHandshakesPerAcceptor),
                                            1, kMaxAcceptorCount);
    while (acceptors_.size() < count) {
      UniqueFd duplicate(fcntl(fd_.get(), F_DUPFD_CLOEXEC, 0));
      if (!duplicate) return Status::FromErrno(errno, "duplicate the listening socket");
      CLEAT_ASSIGN_OR_RETURN(auto loop, EventLoop::Start("cleat-listen", /*poll_time=*/0ns));
      acceptors_.emplace_back(std::move(loop), std::move(duplicate), threads,
                              handshake_limit / count);
    }
    return {};
  }

  uint16_t GetPort() const override { return GetLocalPort(fd_.get()); }

 private:
  const UniqueFd fd_;
  std::deque<Acceptor> acceptors_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Start(const std::string& address,
                                                  std::span<IoThread* const> threads) {
  CLEAT_CHECK(!threads.empty());
  RaiseFileDescriptorLimit();
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateListeningSocket(address));
  auto listener = std::make_unique<TcpListener>(std::move(fd));
  CLEAT_RETURN_IF_ERROR(listener->StartAcceptors(threads));
  return listener;
}

}  // namespace cleat
