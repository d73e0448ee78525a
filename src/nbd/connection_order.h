#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/byte_range.h"
#include "base/range_set.h"
#include "io/clock.h"
#include "nbd/socket_stream.h"

namespace cleat::nbd {

// Keeps a write that a client sent before it ended from overwriting a later write of another
// connection. NBD has no client identity, so there are four rules:
//  1. A write waits for the unread requests of connections that hung up earlier. They cannot be
//     dropped, because NBD_CMD_DISC may follow them. It also waits for silent TCP peers.
//  2. A connection that delays a write for kPredecessorTimeout is superseded: it may no longer
//     overwrite what other connections write.
//  3. A TCP hangup can be delayed behind data. So a TCP connection overwrites another's write only
//     if its peer has acknowledged a byte that was sent after that write.
//  4. A paused client cannot be told from an idle one. So a connection never overwrites what a
//     client with a later first write has written, unless that client has ended without having
//     read an acknowledgment.
// "Write" includes discards. Loop thread only.
class ConnectionOrder {
 public:
  static constexpr Duration kPredecessorTimeout = 5s;

  // A write of another connection.
  struct ForeignWrite {
    ByteRange range;
    int64_t sent_bytes = 0;  // On this connection, when that write was issued.
    Instant issue_time;
    std::weak_ptr<void> token;  // Expires when that write has a result.
  };

  struct Connection {
    // Returns the latest write that overlaps `range`, and that the peer is not known to outlive.
    std::optional<ForeignWrite> FindConflict(ByteRange range);
    void AddForeignWrite(ByteRange range, Instant now, std::weak_ptr<void> token);

    SocketStream& stream;
    const Task<>& sender;  // Runs while replies are being sent.
    ClientIdentity client;
    uint64_t client_epoch = 0;  // Higher for a later client. Zero until the client has written.
    // These include all that later clients have written: the latest one, and the others.
    RangeSet latest_client_ranges;
    RangeSet successor_ranges;
    bool is_receiving = true;
    bool has_written = false;
    bool is_superseded = false;
    uint64_t hangup_rank = UINT64_MAX;         // Lower for an earlier hangup.
    std::vector<ForeignWrite> foreign_writes;  // Oldest first.
  };

  explicit ConnectionOrder(Clock& clock) : clock_(clock) {}

  // Keep the result for as long as `connection` can issue writes.
  [[nodiscard]] auto Register(Connection& connection) {
    if (connection.client.InheritsEpochOf(latest_client_)) {
      connection.client_epoch = latest_client_epoch_;
    }
    const auto entry = connections_.insert(connections_.end(), &connection);
    return absl::Cleanup([this, entry] { connections_.erase(entry); });
  }
  // Await this right before a write of `writer` to `range` takes its position in the WriteOrder.
  // Keep the token until the write has a result.
  Task<std::shared_ptr<void>> WaitForPredecessors(Connection& writer, ByteRange range);
  // Applies rule 4. Call it right before the write is issued to the volume.
  Status AdmitWrite(Connection& writer, ByteRange range);
  bool HasUnconfirmedTakeover(const Connection& connection) const {
    return !is_takeover_confirmed_ && connection.client_epoch == latest_client_epoch_;
  }
  // Call it once the client of `connection` may have read the acknowledgment of a write.
  void ConfirmTakeover(const Connection& connection) {
    if (HasUnconfirmedTakeover(connection)) is_takeover_confirmed_ = true;
  }
  // Ranks the hangups that have occurred. Call it before the server itself shuts sockets down.
  void PollHangups();

 private:
  // Returns a connection for which `writer` must wait, or null.
  Connection* FindPredecessor(const Connection& writer, Instant arrival_time);

  bool IsTakeoverVoid() const;
  void BeginTakeover(const ClientIdentity& client);

  Clock& clock_;
  std::list<Connection*> connections_;  // Oldest first.
  uint64_t hangup_count_ = 0;
  ClientIdentity latest_client_;
  uint64_t latest_client_epoch_ = 0;
  bool is_takeover_confirmed_ = true;  // Also if the latest client has no predecessor.
};

}  // namespace cleat::nbd
