#include "io/net/connector.h"

#include "base/fork_guard.h"
#include "base/memory_reserve.h"
#include "base/tuning.h"

namespace cleat {

Result<std::unique_ptr<Connector>> Connector::Start(TlsContext* tls,
                                                    const TransportLimits& limits) {
  CLEAT_ASSIGN_OR_RETURN(auto loop, EventLoop::Start("cleat-connect", /*poll_time=*/0ns));
  loop->RunAndWait([&] { loop->GuardAgainstFork(); });
  return std::unique_ptr<Connector>(new Connector(std::move(loop), tls, limits));
}

Connector::~Connector() {
  const ForkGuard fork_guard;  // OpenSSL also takes its locks when a thread exits.
  loop_->Stop([this] { attempts_.CancelAll(); });
}

uint64_t Connector::Connect(Endpoint endpoint, Role expected_role, Duration connect_timeout,
                            ResultHandler handler) {
  loop_->Post([this, endpoint = std::move(endpoint), expected_role, connect_timeout,
               handler = std::move(handler)]() mutable {
    attempts_.Add(
        RunAttempt(std::move(endpoint), expected_role, connect_timeout, std::move(handler)));
  });
  return attempt_count_++;
}

void Connector::ReadOwnCredential(Callback<void(OwnCredential)> handler) {
  loop_->Post(
      [this, handler = std::move(handler)]() mutable { handler(tls_->ReadOwnCredential()); });
}

Task<> Connector::RunAttempt(Endpoint endpoint, Role expected_role, Duration connect_timeout,
                             ResultHandler handler) {
  {
    // One attempt starts in each iteration. A burst that shared the CPU would time out as a whole.
    const Semaphore::Permit permit = co_await start_semaphore_.Acquire();
    co_await Sleep(*loop_, 0ns);
    ++started_attempt_count_;
  }
  handler(co_await CancelAfterTimeout(*loop_, Establish(endpoint, expected_role, connect_timeout),
                                      limits_.handshake_timeout, "the handshake"));
}

Task<Result<EstablishedSocket>> Connector::Establish(const Endpoint& endpoint, Role expected_role,
                                                     Duration connect_timeout) {
  MemoryReserve::EnsureHeadroom();
  Result<EstablishedSocket> socket =
      co_await EstablishOnce(endpoint, expected_role, connect_timeout);
  // A refusal fails requests for good, and no checksum covers it, so it counts only if it repeats.
  const StatusCode code = socket.status().code();
  const bool is_refused =
      code == StatusCode::kUnsupportedVersion || code == StatusCode::kPermissionDenied;
  if (!is_refused) co_return socket;
  co_return co_await EstablishOnce(endpoint, expected_role, connect_timeout);
}

Task<Result<EstablishedSocket>> Connector::EstablishOnce(const Endpoint& endpoint,
                                                         Role expected_role,
                                                         Duration connect_timeout) {
  const Addresses addresses = co_await Resolve(endpoint.address);
  if (!addresses.ok()) co_return Status(StatusCode::kUnavailable, "{}", addresses.status());
  Status status;
  for (const SocketAddress& address : *addresses) {
    Result<UniqueFd> fd = CreateTcpSocket(address, limits_.send_timeout);
    status = fd.status();
    if (!status.ok()) continue;
    AsyncSocket socket(*loop_, *std::move(fd));
    const Task<Status> connection = socket.Connect(address);
    if (co_await WaitWithTimeout(*loop_, connection, connect_timeout)) {
      status = co_await connection;
    } else {
      // This code makes the caller double `connect_timeout`.
      status = {StatusCode::kTimeout, "connect timed out after {} ms", connect_timeout / 1ms};
    }
    if (!status.ok()) continue;
    co_return co_await RunClientHandshake(socket, tls_, endpoint, expected_role, limits_.is_server);
  }
  co_return status;
}

Task<Connector::Addresses> Connector::Resolve(const std::string& address) {
  for (;;) {
    if (std::optional<Addresses> addresses = resolver_.PollAddresses(address))
      co_return *std::move(addresses);
    co_await Sleep(*loop_, kConditionPollInterval);
  }
}

}  // namespace cleat
