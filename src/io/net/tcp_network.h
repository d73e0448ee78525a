#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "io/io_thread.h"
#include "io/net/connection.h"
#include "io/net/connector.h"
#include "io/net/network_thread_pool.h"

namespace cleat {

// The production Network of one event loop. Loop thread only, destruction included. Its channels
// must be released before it is destroyed.
class TcpNetwork final : public Network {
 public:
  // `tls` is null in plaintext mode, and otherwise must outlive the network. `network_loops`
  // become its network threads.
  TcpNetwork(EventLoop& loop, std::vector<std::unique_ptr<EventLoop>> network_loops,
             TlsContext* tls, const IoOptions& options);
  ~TcpNetwork() override;

  std::shared_ptr<Channel> Connect(const Endpoint& endpoint, Role expected_role) override;
  void SetReceiver(MessageReceiver* receiver) override { receiver_ = receiver; }
  void DisconnectCredential(uint64_t credential_id) override;
  std::optional<OwnCredential> PollOwnCredential() override;

  // Creates an inbound channel. At the connection limit, the credential with the most connections
  // loses one: this socket, if no other has more.
  void AdoptSocket(EstablishedSocket socket);
  size_t CountOffloadedConnections() const { return pool_ ? pool_->CountConnections() : 0; }
  // Starts the connector's thread on first use.
  Result<Connector*> GetConnector();

 private:
  class TcpChannel;
  class InboundChannel;
  class OutboundChannel;

  // Closes a connection of the credential that has the most, if that is at least two more than
  // `credential_id` has.
  void EvictConnectionFor(uint64_t credential_id);

  TlsContext* const tls_;
  const TransportLimits limits_;
  const Duration injected_latency_;
  std::shared_ptr<const LatencyChanges> latency_changes_;
  ConnectionResources resources_;
  const std::unique_ptr<NetworkThreadPool> pool_;  // Null without network threads.
  MessageReceiver* receiver_ = nullptr;
  std::unique_ptr<Connector> connector_;
  absl::flat_hash_set<TcpChannel*> channels_;
  uint64_t inbound_queued_bytes_ = 0;
  uint64_t outbound_queued_bytes_ = 0;
  absl::flat_hash_set<std::shared_ptr<Channel>> inbound_channels_;  // The open ones.
  absl::flat_hash_map<uint64_t, absl::flat_hash_set<Channel*>> inbound_by_credential_;
  Instant next_limit_warning_time_;
  const std::shared_ptr<OwnCredential> own_credential_;  // Null in plaintext mode.
  Instant next_credential_read_time_;
};

}  // namespace cleat
