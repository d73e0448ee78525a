#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/task_group.h"
#include "io/io_thread.h"
#include "io/net/handshake.h"
#include "io/net/name_resolver.h"

namespace cleat {

// Establishes outbound connections on a thread of its own, so that name lookups, file reads and the
// TLS handshake's public-key operations never delay the data path.
class Connector {
 public:
  using ResultHandler = Callback<void(Result<EstablishedSocket>)>;

  // `tls` is null in plaintext mode, and otherwise must outlive the connector.
  static Result<std::unique_ptr<Connector>> Start(TlsContext* tls, const TransportLimits& limits);
  // Cancels the attempts in progress without calling their handlers.
  ~Connector();

  // Makes one attempt, and returns its index. `handler` runs on the connector's thread.
  // Thread-safe.
  uint64_t Connect(Endpoint endpoint, Role expected_role, Duration connect_timeout,
                   ResultHandler handler);
  // Whether that attempt still waits for its turn. Thread-safe.
  bool IsAttemptQueued(uint64_t index) const { return index >= started_attempt_count_; }
  // Requires TLS. `handler` runs on the connector's thread. Thread-safe.
  void ReadOwnCredential(Callback<void(OwnCredential)> handler);

 private:
  using Addresses = NameResolver::Addresses;

  Connector(std::unique_ptr<EventLoop> loop, TlsContext* tls, const TransportLimits& limits)
      : loop_(std::move(loop)), tls_(tls), limits_(limits) {}

  Task<> RunAttempt(Endpoint endpoint, Role expected_role, Duration connect_timeout,
                    ResultHandler handler);
  Task<Result<EstablishedSocket>> Establish(const Endpoint& endpoint, Role expected_role,
                                            Duration connect_timeout);
  Task<Result<EstablishedSocket>> EstablishOnce(const Endpoint& endpoint, Role expected_role,
                                                Duration connect_timeout);
  Task<Addresses> Resolve(const std::string& address);

  const std::unique_ptr<EventLoop> loop_;
  TlsContext* const tls_;
  const TransportLimits limits_;
  NameResolver resolver_;
  Semaphore start_semaphore_{1};
  std::atomic<uint64_t> attempt_count_ = 0;
  std::atomic<uint64_t> started_attempt_count_ = 0;
  TaskGroup attempts_;
};

}  // namespace cleat
