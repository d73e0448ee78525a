#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "io/clock.h"
#include "nbd/socket_stream.h"

namespace cleat::nbd {

// Issues the unread requests of a connection whose client has hung up before any later write of
// another connection. They cannot be dropped instead, because NBD_CMD_DISC may follow them.
// If a TCP hangup may not be visible yet, the write proceeds and marks that connection as
// overtaken. Loop thread only.
class ConnectionOrder {
 public:
  struct Connection {
    SocketStream& stream;
    const Task<>& sender;  // Runs while replies are being sent.
    // Its client must prove that it exists before its next write is issued.
    bool is_overtaken = false;
    bool is_awaiting_acknowledgment = false;
  };

  explicit ConnectionOrder(Clock& clock) : clock_(clock) {}

  // Keep the result for as long as `connection` can issue requests.
  [[nodiscard]] auto Register(Connection& connection) {
    // The new client may be the successor of any of them.
    for (Connection* other : connections_) other->stream.SuspectHangup();
    const auto entry = connections_.insert(connections_.end(), &connection);
    return absl::Cleanup([this, entry] { connections_.erase(entry); });
  }
  // Await this right before issuing a write or discard that was received from `stream`.
  Task<> WaitForClosedConnections(const SocketStream& stream);
  // Call this when a write or discard from `stream` is issued.
  void MarkOvertakenConnections(const SocketStream& stream);

 private:
  // Returns a connection whose requests must precede those of `stream`, or null.
  const Connection* FindPredecessor(const SocketStream& stream) const;

  Clock& clock_;
  std::list<Connection*> connections_;  // Oldest first.
};

}  // namespace cleat::nbd
