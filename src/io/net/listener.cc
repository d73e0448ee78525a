#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <thread>

#include "base/cores.h"
#include "base/files.h"
#include "base/tuning.h"
#include "io/net/handshake_worker.h"

namespace cleat {
namespace {

constexpr int kMaxBindAttempts = kBindTimeout / kListenerRetryDelay;
// The kernel keeps a connection that has sent nothing out of the accept queue for this long.
constexpr int kDeferAcceptSeconds = 3;

// The kernel destroys a killed process's io_uring in the background, and its pending poll keeps the
// listening socket open until then. Returns false, with errno set, on failure.
bool BindWithRetries(int fd, const SocketAddress& local) {
  for (int attempt_count = 1; bind(fd, local.get(), local.length) != 0; ++attempt_count) {
    if (errno != EADDRINUSE || attempt_count == kMaxBindAttempts) return false;
    std::this_thread::sleep_for(kListenerRetryDelay);
  }
  return true;
}

Result<UniqueFd> ListenOnAddress(const SocketAddress& local) {
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateTcpSocket(local));
  const int enabled = 1;
  if (setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      setsockopt(fd.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferAcceptSeconds, sizeof(int)) != 0 ||
      !BindWithRetries(fd.get(), local) || listen(fd.get(), SOMAXCONN) != 0) {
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

// Accepts connections and reads their preambles. Not thread-safe.
class Acceptor {
 public:
  Acceptor(EventLoop& loop, UniqueFd fd, const TransportLimits& limits,
           Callback<void(HandshakeWorker::Request)> on_accepted)
      : loop_(loop),
        timeout_(limits.handshake_timeout),
        on_accepted_(std::move(on_accepted)),
        warnings_(loop),
        preambles_(loop, limits.max_pending_handshakes),
        runner_(AcceptConnections(std::move(fd))) {}

 private:
  Task<> AcceptConnections(UniqueFd listening_fd) {
    AsyncSocket socket(loop_, std::move(listening_fd));
    for (size_t accepted_count = 0;;) {
      SocketAddress peer;
      UniqueFd fd(accept4(socket.GetFd(), peer.get(), &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (fd) {
        // A preamble follows the connection at once. Waiting for a slot would delay it behind
        // every silent connection.
        preambles_.AddOrEvict(ReadPreamble(std::move(fd), peer));
        if (++accepted_count % kItemsPerSlice == 0) co_await Sleep(loop_, 0ns);
      } else if (errno == EAGAIN) {
        co_await socket.WaitForEvent();
      } else {
        warnings_.LogWarning(MakeSocketError(errno, "accept"));
        co_await Sleep(loop_, kListenerRetryDelay);
      }
    }
  }

  Task<> ReadPreamble(UniqueFd fd, SocketAddress peer) {
    const Instant accepted_at = loop_.Now();
    AsyncSocket socket(loop_, std::move(fd));
    const Result<Preamble> preamble =
        co_await CancelAfterTimeout(loop_, ReceivePreamble(socket), timeout_, "the handshake");
    if (preamble.ok()) {
      on_accepted_({socket.ReleaseFd(), peer, *preamble, accepted_at});
    } else {
      warnings_.LogRefusal(peer, preamble.status());
    }
  }

  EventLoop& loop_;
  const Duration timeout_;
  Callback<void(HandshakeWorker::Request)> on_accepted_;
  WarningLimiter warnings_;
  PendingHandshakes preambles_;
  Task<> runner_;
};

// Accepts and authenticates on threads of its own, so unauthenticated peers never reach the data
// path. The first one accepts. It also authenticates if it is the only one.
class TcpListener final : public Listener {
 public:
  TcpListener(std::vector<std::unique_ptr<EventLoop>> loops, UniqueFd fd,
              const std::vector<UringThread*>& threads)
      : loops_(std::move(loops)), port_(GetLocalPort(fd.get())) {
    for (const auto& loop : loops_) {
      workers_.push_back(std::make_unique<HandshakeWorker>(*loop, threads));
    }
    loops_.front()->RunAndWait([&] {
      acceptor_.emplace(*loops_.front(), std::move(fd), threads.front()->GetLimits(),
                        [this](HandshakeWorker::Request request) { Dispatch(std::move(request)); });
    });
  }

  ~TcpListener() override {
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_[index]->Stop([this, index] {
        if (index == 0) acceptor_.reset();
        workers_[index].reset();
      });
    }
  }

  uint16_t GetPort() const override { return port_; }

 private:
  void Dispatch(HandshakeWorker::Request request) {
    const size_t index = loops_.size() == 1 ? 0 : 1 + dispatch_count_++ % (loops_.size() - 1);
    loops_[index]->Post([&worker = *workers_[index], request = std::move(request)]() mutable {
      worker.Enqueue(std::move(request));
    });
  }

  const std::vector<std::unique_ptr<EventLoop>> loops_;
  const uint16_t port_;
  std::vector<std::unique_ptr<HandshakeWorker>> workers_;
  size_t dispatch_count_ = 0;
  std::optional<Acceptor> acceptor_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Start(const std::string& address,
                                                  std::span<IoThread* const> threads) {
  CLEAT_CHECK(!threads.empty());
  RaiseDescriptorLimit();  // The usual soft limit, 1024, is below the connection limit.
  CLEAT_ASSIGN_OR_RETURN(UniqueFd fd, CreateListeningSocket(address));
  std::vector<UringThread*> targets;
  for (IoThread* thread : threads) targets.push_back(&dynamic_cast<UringThread&>(*thread));
  SetSendTimeout(fd.get(), targets.front()->GetLimits().send_timeout);
  std::vector<std::unique_ptr<EventLoop>> loops;
  while (loops.size() < std::clamp(CountUsableCores() / 2, 1U, kMaxListenerThreadCount)) {
    CLEAT_ASSIGN_OR_RETURN(auto loop, EventLoop::Start("cleat-listen", /*poll_time=*/0ns));
    loops.push_back(std::move(loop));
  }
  return std::make_unique<TcpListener>(std::move(loops), std::move(fd), targets);
}

}  // namespace cleat
