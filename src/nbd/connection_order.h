#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "io/clock.h"
#include "nbd/socket_stream.h"

namespace cleat::nbd {

// Issues the unread requests of a connection whose client has hung up before any later write of
// another connection. They cannot be dropped instead, because NBD_CMD_DISC may follow them.
// Loop thread only.
class ConnectionOrder {
 public:
  struct Connection {
    SocketStream& stream;
    const Task<>& sender;  // Runs while replies are being sent.
  };

  explicit ConnectionOrder(Clock& clock) : clock_(clock) {}

  // Keep the result for as long as `connection` can issue requests.
  [[nodiscard]] auto Register(Connection connection) {
    const auto entry = connections_.insert(connections_.end(), connection);
    return absl::Cleanup([this, entry] { connections_.erase(entry); });
  }
  // Await this right before issuing a write or discard that was received from `stream`.
  Task<> WaitForClosedConnections(const SocketStream& stream);

 private:
  // Returns a connection whose requests must precede those of `stream`, or null.
  const Connection* FindPredecessor(const SocketStream& stream) const;

  Clock& clock_;
  std::list<Connection> connections_;  // Oldest first.
};

}  // namespace cleat::nbd
