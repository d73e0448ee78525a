#pragma once

#include <array>
#include <deque>

#include "io/net/source_queue.h"
#include "io/uring_thread.h"

namespace cleat {

// Runs a bounded number of steps of connection set-up, each of which waits for a peer that may
// never answer. Not thread-safe.
class PendingHandshakes {
 public:
  PendingHandshakes(Clock& clock, size_t max_count) : clock_(clock), max_count_(max_count) {}

  // At the limit, this cancels the oldest step once it has taken a second.
  Task<> WaitForSlot();
  // Returns whether a step of `source` may start ahead of the waiting ones: the source of the
  // oldest step has over a quarter of the slots, and over twice as many. At the limit, it loses
  // that step.
  bool TryPreempt(const std::string& source);
  void Add(Task<> task, std::string source = {}) {
    entries_.push_back({clock_.Now(), std::move(source), std::move(task)});
  }
  // As Add. At the limit, this cancels the oldest step at once.
  void AddOrEvict(Task<> task);

 private:
  struct Entry {
    Instant start_time;
    std::string source;
    Task<> task;
  };

  Clock& clock_;
  const size_t max_count_;
  std::deque<Entry> entries_;  // Oldest first.
};

// Logs at most one warning a second. Not thread-safe.
class WarningLimiter {
 public:
  explicit WarningLimiter(const Clock& clock) : clock_(clock) {}

  void LogWarning(const Status& status);
  void LogRefusal(const SocketAddress& peer, const Status& status);

 private:
  const Clock& clock_;
  Instant next_warning_time_;
};

// Authenticates accepted connections on one event loop, and passes each to the thread that it asks
// for. Servers and clients wait in separate queues, which it serves alternately: when a whole fleet
// reconnects, the chunkservers' leases do not wait for its clients. Anyone can claim to be a
// server, so the hosts in each queue take turns. Not thread-safe.
class HandshakeWorker {
 public:
  struct Request {
    UniqueFd fd;
    SocketAddress peer;
    Preamble preamble;
    Instant accepted_at;
  };

  HandshakeWorker(EventLoop& loop, std::vector<UringThread*> threads);

  // If the queue is full, the host with the most connections in it loses one.
  void Enqueue(Request request);

 private:
  Task<> StartHandshakes();
  void StartHandshake(Request request);
  Task<> AuthenticatePeer(Request request);

  EventLoop& loop_;
  const std::vector<UringThread*> threads_;
  const TransportLimits& limits_;
  std::vector<TlsContext*> tls_by_thread_;
  std::array<SourceQueue<Request>, 2> queues_{SourceQueue<Request>(kMaxQueuedConnections),
                                              SourceQueue<Request>(kMaxQueuedConnections)};
  WarningLimiter warnings_;
  PendingHandshakes handshakes_;
  Task<> starter_;
};

}  // namespace cleat
