#include "nbd/server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>

#include "io/net/handshake.h"
#include "nbd/transmission.h"
#include "rpc/access.h"

namespace cleat::nbd {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kRevocationCheckInterval = 2s;

}  // namespace

Server::Server(IoThread& thread, Volume& volume, int listening_fd, ServerOptions options)
    : thread_(thread),
      clock_(thread.GetRuntime().clock),
      volume_(volume),
      options_(std::move(options)),
      acceptor_(AcceptConnections(listening_fd)) {}

Task<> Server::Drain(Duration timeout) {
  acceptor_ = {};
  const Instant deadline = clock_.Now() + timeout;
  connection_order_.PollHangups();
  for (Session& session : sessions_) {
    if (session.task.IsRunning()) session.stream->StopReceiving();
  }
  for (const Session& session : sessions_) {
    co_await WaitWithTimeout(clock_, session.task, std::max(deadline - clock_.Now(), 0ns));
  }
}

Task<> Server::AcceptConnections(int listening_fd) {
  while (true) {
    co_await thread_.WaitForDescriptor(listening_fd, POLLIN);
    UniqueFd fd(accept4(listening_fd, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!fd) {
      if (errno == EAGAIN) continue;
      LogWarning(MakeSocketError(errno, "accept"));
      co_await Sleep(clock_, kAcceptRetryDelay);
    } else if (ReserveSession()) {
      Session& session = sessions_.emplace_back();
      session.stream.emplace(thread_, std::move(fd));
      session.task = Serve(session);
    } else {
      LogWarning(Status(StatusCode::kUnavailable, "refused a connection: the limit is {}",
                        options_.max_connections));
    }
  }
}

bool Server::ReserveSession() {
  std::erase_if(sessions_, [](const Session& session) { return session.task.IsDone(); });
  if (sessions_.size() < options_.max_connections) return true;
  const auto oldest = std::ranges::find(sessions_, false, &Session::is_negotiated);
  if (oldest == sessions_.end()) return false;
  sessions_.erase(oldest);
  return true;
}

Task<> Server::Serve(Session& session) {
  const Result<ExportInfo> export_info = co_await CancelAfterTimeout(
      clock_, Negotiate(session), options_.handshake_timeout, "the handshake");
  Status status = export_info.status();
  if (status.ok()) {
    session.is_negotiated = true;
    Transmission transmission(
        thread_.GetRuntime(), *session.stream, volume_, write_order_, connection_order_,
        session.client, *export_info,
        [this](const Status& failure) { LogWarning(failure.WithContext("a request failed")); });
    status = co_await transmission.Run();
  }
  if (session.is_negotiated || status.code() == StatusCode::kCancelled) {
    co_await session.stream->ShutDownTls();
  }
  session.credential_monitor = {};
  session.stream.reset();
  // Clients routinely disconnect without NBD_CMD_DISC, which is kUnavailable.
  if (!status.ok() && status.code() != StatusCode::kCancelled &&
      status.code() != StatusCode::kUnavailable) {
    LogWarning(status.WithContext("closed a connection"));
  }
}

Task<Result<ExportInfo>> Server::Negotiate(Session& session) {
  SocketStream& stream = *session.stream;
  Negotiation negotiation({}, /*requires_tls=*/options_.tls != nullptr);
  if (!options_.tls) negotiation.SetExport(*co_await GetExportFor({.role = Role::kUnrestricted}));
  CLEAT_CO_RETURN_IF_ERROR(co_await stream.SendBytes(Negotiation::MakeGreeting()));
  uint64_t credential_id = 0;
  while (true) {
    std::string input(negotiation.GetExpectedBytes(), '\0');
    CLEAT_CO_RETURN_IF_ERROR(co_await stream.Receive(input));
    CLEAT_CO_ASSIGN_OR_RETURN(Negotiation::Step step, negotiation.Consume(input));
    // After the last reply, a client may pass its socket to the kernel and exit.
    if (step.action == Negotiation::Action::kStartTransmission &&
        !negotiation.GetExport().read_only) {
      session.client = co_await stream.IdentifyPeer(options_.handshake_timeout / 2);
      session.client.credential_id = credential_id;
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await stream.SendBytes(std::move(step.reply)));
    if (step.action == Negotiation::Action::kStartTransmission) co_return negotiation.GetExport();
    if (step.action == Negotiation::Action::kClose) co_return Status(StatusCode::kCancelled);
    if (step.action == Negotiation::Action::kStartTls) {
      CLEAT_CO_ASSIGN_OR_RETURN(const SessionCredentials credentials,
                                co_await stream.StartTls(*options_.tls));
      CLEAT_CO_ASSIGN_OR_RETURN(ExportInfo export_info, co_await GetExportFor(credentials.client));
      CLEAT_CO_RETURN_IF_ERROR(co_await CheckRevocations(credentials, options_.handshake_timeout));
      credential_id = credentials.client.credential_id;
      session.credential_monitor = DisconnectWhenInvalid(stream, credentials);
      negotiation.SetExport(std::move(export_info));
    }
  }
}

Task<Status> Server::CheckRevocations(SessionCredentials credentials, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(
      co_await options_.check_credential(credentials.client.credential_id, timeout));
  co_return co_await options_.check_credential(credentials.server_credential_id, timeout);
}

// An established connection outlasts a controller outage.
Task<Status> Server::WaitForRevocation(SessionCredentials credentials) {
  Status status;
  while (status.code() != StatusCode::kPermissionDenied) {
    co_await Sleep(clock_, kRevocationCheckInterval);
    status = co_await CheckRevocations(credentials, kRevocationCheckInterval);
  }
  co_return status;
}

// An NBD client verifies the server's certificate only in the handshake, so this covers both.
Task<> Server::DisconnectWhenInvalid(SocketStream& stream, SessionCredentials credentials) {
  Task<Status> revocation = WaitForRevocation(credentials);
  const bool is_revoked = co_await WaitWithTimeout(
      clock_, revocation, GetTimeUntilExpired(credentials.expiration_time));
  const Status cause =
      is_revoked ? revocation.TakeResult()
                 : Status(StatusCode::kPermissionDenied,
                          "a certificate of the client, the server or an authority has expired");
  LogWarning(cause.WithContext("closed a connection"));
  stream.Disconnect();
}

Task<Result<ExportInfo>> Server::GetExportFor(PeerIdentity peer) {
  if (!kReaders.Contains(peer.role)) {
    co_return Status(StatusCode::kPermissionDenied,
                     "the credential is not an administrator's, a writer's or a reader's");
  }
  CLEAT_CO_RETURN_IF_ERROR(CheckSameCluster(peer.cluster_id, options_.cluster_id));
  CLEAT_CO_RETURN_IF_ERROR(CheckVolumeAccess(peer, volume_.GetId()));
  // Without a controller, a new connection gets the cause before its handshake times out.
  const Duration timeout = std::min(kSizeRefreshTimeout, options_.handshake_timeout * 4 / 5);
  const Status status =
      (co_await volume_.RefreshSize(timeout)).WithContext("cannot confirm the volume's size");
  if (!status.ok()) LogWarning(status);
  // A fenced server answers each request with EPERM, which tells a client not to retry.
  const bool is_available = status.ok() || status.code() == StatusCode::kFenced;
  co_return ExportInfo{.name = options_.export_name,
                       .size_bytes = volume_.GetSizeBytes(),
                       .read_only = volume_.GetWriterEpoch() == 0 || !kWriters.Contains(peer.role),
                       .max_payload_bytes = AlignDown(volume_.GetMaxWriteBytes(), kBlockBytes),
                       .unavailability_cause = is_available ? "" : std::string(status.message())};
}

void Server::LogWarning(const Status& status) {
  if (clock_.Now() < next_warning_time_) return;
  next_warning_time_ = clock_.Now() + kWarningInterval;
  spdlog::warn("{}", status);
}

}  // namespace cleat::nbd
