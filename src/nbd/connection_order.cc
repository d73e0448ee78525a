#include "nbd/connection_order.h"

#include <absl/container/inlined_vector.h>

namespace cleat::nbd {
namespace {

constexpr Duration kPredecessorPollInterval = 1ms;
// A half-closed client that reads no replies would otherwise block all writers forever.
constexpr Duration kBlockedSenderTimeout = 5s;

}  // namespace

Task<> ConnectionOrder::WaitForClosedConnections(const SocketStream& stream) {
  Instant blocked_since = clock_.Now();
  while (const Connection* predecessor = FindPredecessor(stream)) {
    if (!predecessor->sender.IsRunning() && !predecessor->is_awaiting_acknowledgment) {
      blocked_since = clock_.Now();
    }
    if (clock_.Now() - blocked_since >= kBlockedSenderTimeout) {
      predecessor->stream.Disconnect();
      blocked_since = clock_.Now();
    }
    co_await Sleep(clock_, kPredecessorPollInterval);
  }
}

void ConnectionOrder::MarkOvertakenConnections(const SocketStream& stream) {
  for (Connection* other : connections_) {
    if (&other->stream != &stream && other->stream.MayHaveHiddenHangup())
      other->is_overtaken = true;
  }
}

// Of two closed connections the older one goes first, so they never wait for each other.
const ConnectionOrder::Connection* ConnectionOrder::FindPredecessor(
    const SocketStream& stream) const {
  if (connections_.size() == 1) return nullptr;
  absl::InlinedVector<pollfd, 16> queries;
  for (const Connection* other : connections_) queries.push_back(other->stream.MakeHangupQuery());
  while (poll(queries.data(), queries.size(), 0) < 0) {
    CLEAT_CHECK(errno == ENOMEM || errno == EINTR);
  }
  auto query = queries.begin();
  for (const Connection* connection : connections_) {
    if (query++->revents != 0) return &connection->stream == &stream ? nullptr : connection;
  }
  return nullptr;
}

}  // namespace cleat::nbd
