#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "client/volume.h"
#include "nbd/connection_order.h"
#include "nbd/negotiation.h"
#include "nbd/socket_stream.h"
#include "nbd/write_order.h"

namespace cleat::nbd {

struct ServerOptions {
  std::string export_name;
  uint64_t cluster_id = 0;  // The volume's.
  // If set, a client must start TLS and prove a credential for the volume.
  std::shared_ptr<TlsContext> tls;
  // Required with `tls`. Fails with kPermissionDenied if the credential with this ID is revoked.
  std::function<Task<Status>(uint64_t, Duration timeout)> check_credential;
  Duration handshake_timeout = 10s;
  // At the limit, a new connection replaces the oldest one that is still in its handshake.
  uint32_t max_connections = 128;
};

// Serves one volume to NBD clients, on the volume's own event loop. Loop thread only.
class Server {
 public:
  // `volume` and `listening_fd` must outlive the server.
  Server(IoThread& thread, Volume& volume, int listening_fd, ServerOptions options);
  Server(const Server&) = delete;

  // Stops accepting connections and requests. Completes once the requests in progress are answered,
  // or after `timeout`.
  Task<> Drain(Duration timeout);

 private:
  struct Session {
    std::optional<SocketStream> stream;  // Empty once `task` is done.
    bool is_negotiated = false;
    ClientIdentity client;
    Task<> credential_monitor;
    Task<> task;
  };

  Task<> AcceptConnections(int listening_fd);
  bool ReserveSession();
  Task<> Serve(Session& session);
  // Returns kCancelled if the client ends the handshake.
  Task<Result<ExportInfo>> Negotiate(Session& session);
  Task<Status> CheckRevocations(SessionCredentials credentials, Duration timeout);
  Task<Status> WaitForRevocation(SessionCredentials credentials);
  Task<> DisconnectWhenInvalid(SocketStream& stream, SessionCredentials credentials);
  Task<Result<ExportInfo>> GetExportFor(PeerIdentity peer);
  void LogWarning(const Status& status);

  IoThread& thread_;
  Clock& clock_;
  Volume& volume_;
  const ServerOptions options_;
  WriteOrder write_order_;
  ConnectionOrder connection_order_{clock_};
  Instant next_warning_time_;
  std::list<Session> sessions_;  // Oldest first.
  Task<> acceptor_;
};

}  // namespace cleat::nbd
