#include "support/simulated_network.h"

#include "base/crc32c.h"
#include "support/simulated_stream.h"

namespace cleat {

// One end of one connection. The references between the objects end when it closes.
struct SimulatedNetwork::Socket : std::enable_shared_from_this<Socket> {
  explicit Socket(std::shared_ptr<NetworkPort> owner) : port(std::move(owner)) {}

  std::shared_ptr<NetworkPort> port;
  std::shared_ptr<Socket> peer;
  std::weak_ptr<SimulatedChannel> channel;
  std::shared_ptr<SimulatedChannel> inbound_channel;
  std::shared_ptr<SimulatedStream> stream;  // What this end sends, if threads have a SimulatedCpu.
  bool open = true;
  Duration last_arrival_time{};  // Covers what this end sent in order.
  uint64_t in_flight_bytes = 0;
  uint64_t received_bytes = 0;  // Of whole messages.
};

class SimulatedNetwork::SimulatedChannel final
    : public Channel,
      public std::enable_shared_from_this<SimulatedChannel> {
 public:
  SimulatedChannel(SimulatedNetwork& network, std::shared_ptr<NetworkPort> port)
      : network(network), port(std::move(port)) {}
  // NOLINTNEXTLINE(bugprone-exception-escape): an exception here should end the test.
  ~SimulatedChannel() override {
    if (IsConnected()) network.CloseSocket(*socket, /*notify_peer=*/true);
  }

  bool Send(Message message) override {
    CLEAT_CHECK(message.header.size() <= kMaxMessageHeaderBytes);
    CLEAT_CHECK(message.payload.size() <= kMaxMessagePayloadBytes);
    if (port->loop->IsStopped() || (!IsConnected() && !destination)) return false;
    if (GetQueuedBytes() > network.options_.max_queued_bytes) return false;
    if (IsConnected() || network.OpenConnection(*this)) {
      network.Send({socket, socket->peer, std::move(message)});
    }
    return true;
  }
  uint64_t GetQueuedBytes() const override {
    if (!IsConnected()) return 0;
    const uint64_t bytes = socket->in_flight_bytes;
    return bytes - std::min(bytes, network.options_.socket_buffer_bytes);
  }
  TransferCounters SampleTransfer() override {
    if (!IsConnected()) return {};
    return {socket->received_bytes, socket->peer->received_bytes, socket->in_flight_bytes};
  }
  const PeerIdentity& GetPeer() const override { return peer; }
  void Disconnect() override {
    if (!IsConnected()) return;
    network.CloseSocket(*socket, /*notify_peer=*/true);
    ReportDisconnect({}, Status(StatusCode::kUnavailable, "the connection was closed locally"));
  }

  bool IsConnected() const { return socket && socket->open; }
  void ReportDisconnect(Duration delay, Status reason) {
    // An inbound channel has no other owner by now.
    auto owner = destination ? nullptr : shared_from_this();
    port->loop->DispatchAfter(delay,
                              [weak_self = weak_from_this(), owner, reason = std::move(reason)] {
                                const auto self = weak_self.lock();
                                if (self && self->port->receiver)
                                  self->port->receiver->HandleDisconnect(*self, reason);
                              });
  }

  SimulatedNetwork& network;
  std::shared_ptr<NetworkPort> port;
  std::optional<Endpoint> destination;  // Absent for an inbound channel.
  Role expected_role = Role::kUnrestricted;
  PeerIdentity peer;
  std::shared_ptr<Socket> socket;
};

class SimulatedNetwork::PortNetwork final : public Network {
 public:
  PortNetwork(SimulatedNetwork& network, std::shared_ptr<NetworkPort> port)
      : network_(network), port_(std::move(port)) {}

  std::shared_ptr<Channel> Connect(const Endpoint& endpoint, Role expected_role) override {
    auto channel = std::make_shared<SimulatedChannel>(network_, port_);
    channel->destination = endpoint;
    channel->expected_role = expected_role;
    return channel;
  }
  void SetReceiver(MessageReceiver* receiver) override { port_->receiver = receiver; }

 private:
  SimulatedNetwork& network_;
  std::shared_ptr<NetworkPort> port_;
};

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

// NOLINTNEXTLINE(bugprone-exception-escape): an exception here should end the test.
SimulatedNetwork::~SimulatedNetwork() {
  while (!open_sockets_.empty()) CloseSocket(*open_sockets_.back(), /*notify_peer=*/false);
}

SimulatedNetwork::MachineLinks& SimulatedNetwork::GetLinks(const std::string& machine) {
  const Duration time_per_kib = options_.transfer_time_per_kib;
  return links_
      .try_emplace(machine, MachineLinks{{scheduler_, time_per_kib}, {scheduler_, time_per_kib}})
      .first->second;
}

void SimulatedNetwork::Partition(const std::string& from, const std::string& to,
                                 PartitionMode mode) {
  blocked_links_[{from, to}].mode = mode;
}

void SimulatedNetwork::HealPartition(const std::string& from, const std::string& to) {
  auto node = blocked_links_.extract({from, to});
  if (!node) return;
  for (Transmission& transmission : node.mapped().delayed) {
    Transmit(std::move(transmission), /*in_order=*/true);
  }
}

void SimulatedNetwork::HealAllPartitions() {
  while (!blocked_links_.empty()) {
    const Link link = blocked_links_.begin()->first;
    HealPartition(link.first, link.second);
  }
}

void SimulatedNetwork::ReleaseHeldMessages() {
  for (Transmission& transmission : std::exchange(held_, {})) {
    Transmit(std::move(transmission), /*in_order=*/true);
  }
}

std::unique_ptr<Network> SimulatedNetwork::AttachPort(std::shared_ptr<NetworkPort> port) {
  if (!port->endpoint.address.empty()) {
    const bool endpoint_is_free = !std::exchange(listeners_[port->endpoint], port);
    CLEAT_CHECK(endpoint_is_free);
  }
  return std::make_unique<PortNetwork>(*this, std::move(port));
}

void SimulatedNetwork::DetachPort(const NetworkPort& port, bool notify_peers) {
  if (notify_peers) {
    listeners_.erase(port.endpoint);
  } else {
    listeners_[port.endpoint] = nullptr;
  }
  for (const auto& socket : std::vector(open_sockets_)) {
    if (socket->port.get() == &port) CloseSocket(*socket, notify_peers);
  }
}

std::shared_ptr<SimulatedNetwork::Socket> SimulatedNetwork::CreateSocket(
    std::shared_ptr<NetworkPort> port) {
  return open_sockets_.emplace_back(std::make_shared<Socket>(std::move(port)));
}

bool SimulatedNetwork::OpenConnection(SimulatedChannel& channel) {
  const Duration round_trip = 2 * options_.latency.usual.max;
  const auto listener =
      listeners_.find({channel.destination->address, channel.destination->thread_index});
  if (listener == listeners_.end()) {
    channel.ReportDisconnect(round_trip, Status(StatusCode::kUnavailable, "connection refused"));
    return false;
  }
  const std::shared_ptr<NetworkPort>& server = listener->second;
  if (!server) return false;
  if (const Role role = server->identity.role;
      role != Role::kUnrestricted && role != channel.expected_role) {
    channel.ReportDisconnect(round_trip,
                             Status(StatusCode::kPermissionDenied, "the server has another role"));
    return false;
  }
  const auto inbound = std::make_shared<SimulatedChannel>(*this, server);
  inbound->peer = channel.port->identity;
  inbound->peer.cluster_id = channel.destination->cluster_id;
  inbound->socket = CreateSocket(server);
  inbound->socket->channel = inbound->socket->inbound_channel = inbound;
  channel.peer = server->identity;
  channel.socket = CreateSocket(channel.port);
  channel.socket->channel = channel.weak_from_this();
  channel.socket->peer = inbound->socket;
  inbound->socket->peer = channel.socket;
  if (server->loop->GetCpu() != nullptr) {
    CreateStream(*channel.socket);
    CreateStream(*inbound->socket);
  }
  return true;
}

void SimulatedNetwork::CreateStream(Socket& sender) {
  const auto make_end = [](const Socket& socket, SimulatedLink& link) {
    return SimulatedStream::End{socket.port->loop, link, socket.peer->port->identity.volume,
                                [weak_channel = socket.channel] {
                                  const auto channel = weak_channel.lock();
                                  return channel ? channel->GetWorkClass() : WorkClass::kForeground;
                                }};
  };
  const Socket& receiver = *sender.peer;
  sender.stream = std::make_shared<SimulatedStream>(
      scheduler_, next_stream_id_++, make_end(sender, GetLinks(sender.port->machine).egress),
      make_end(receiver, GetLinks(receiver.port->machine).ingress), options_.latency,
      options_.socket_buffer_bytes);
  if (options_.has_shared_link_queues) sender.stream->ShareLinkQueues();
}

void SimulatedNetwork::Send(Transmission transmission) {
  scheduler_.AddToTrace(ComputeCrc32c(transmission.message.header.view()));
  if (filter_) {
    const FilterAction action =
        filter_(*transmission.from->port, *transmission.to->port, transmission.message);
    if (action == FilterAction::kDrop) return;
    if (action != FilterAction::kDeliver) held_.push_back(transmission);
    if (action == FilterAction::kHold) return;
  }
  Random& random = scheduler_.GetRandom();
  if (random.DrawBool(options_.loss_probability)) return;
  if (random.DrawBool(options_.disconnect_probability)) {
    ResetSocket(transmission.from);
    return;
  }
  if (random.DrawBool(options_.duplicate_probability)) Transmit(transmission, /*in_order=*/false);
  Transmit(std::move(transmission), !random.DrawBool(options_.reorder_probability));
}

void SimulatedNetwork::Transmit(Transmission transmission, bool in_order) {
  Random& random = scheduler_.GetRandom();
  Socket& sender = *transmission.from;
  const uint64_t byte_count = transmission.GetSize();
  sender.in_flight_bytes += byte_count;
  if (sender.stream && in_order) {
    const bool is_bulk = transmission.message.payload.size() > kMaxSmallPayloadBytes;
    return sender.stream->SendMessage(byte_count, is_bulk,
                                      [this, transmission = std::move(transmission)]() mutable {
                                        Arrive(std::move(transmission));
                                      });
  }
  const Duration now = scheduler_.GetTime();
  Duration arrival_time = now + options_.latency.DrawLatency(random);
  for (const auto& [machine, latency] : options_.added_latencies) {
    if (machine == sender.port->machine || machine == transmission.to->port->machine) {
      arrival_time += latency.DrawLatency(random);
    }
  }
  if (in_order) {
    const auto size_kib = static_cast<int64_t>(byte_count / kKiB);
    arrival_time = sender.last_arrival_time = std::max(arrival_time, sender.last_arrival_time) +
                                              options_.transfer_time_per_kib * size_kib;
  } else {
    arrival_time += random.DrawLogUniformDuration(options_.reorder_delay);
  }
  scheduler_.Schedule(arrival_time - now, [this, transmission = std::move(transmission)]() mutable {
    Arrive(std::move(transmission));
  });
}

void SimulatedNetwork::Arrive(Transmission transmission) {
  const std::shared_ptr<NetworkPort> receiver = transmission.to->port;
  const auto link =
      blocked_links_.empty()
          ? blocked_links_.end()
          : blocked_links_.find({transmission.from->port->machine, receiver->machine});
  if (link == blocked_links_.end() && transmission.to->open) {
    receiver->loop->Dispatch([this, transmission = std::move(transmission)]() mutable {
      Deliver(std::move(transmission));
    });
    return;
  }
  transmission.from->in_flight_bytes -= transmission.GetSize();
  if (link == blocked_links_.end()) {
    const auto listener = listeners_.find(receiver->endpoint);
    if (listener == listeners_.end() || listener->second) ResetSocket(transmission.from);
  } else if (link->second.mode == PartitionMode::kDelay) {
    link->second.delayed.push_back(std::move(transmission));
  } else if (link->second.mode == PartitionMode::kDisconnect) {
    ResetSocket(transmission.from);
  }
}

void SimulatedNetwork::Deliver(Transmission transmission) {
  transmission.from->in_flight_bytes -= transmission.GetSize();
  if (!transmission.to->open) return;
  transmission.to->received_bytes += transmission.GetSize();
  if (transmission.is_close) {
    ResetSocket(transmission.to);
    return;
  }
  // A message of a crashed process may not have left its send queue.
  if (transmission.from->port->loop->IsStopped() && scheduler_.GetRandom().DrawBool()) return;
  if (MessageReceiver* receiver = transmission.to->port->receiver) {
    receiver->HandleMessage(transmission.to->channel.lock(), std::move(transmission.message));
  }
}

void SimulatedNetwork::CloseSocket(Socket& socket, bool notify_peer) {
  const std::shared_ptr<Socket> closed = socket.shared_from_this();
  closed->open = false;
  closed->stream = nullptr;
  std::erase(open_sockets_, closed);
  std::shared_ptr<Socket> peer = std::move(closed->peer);
  if (notify_peer && peer->open) {
    Transmit({.from = closed, .to = std::move(peer), .is_close = true}, /*in_order=*/true);
  }
  closed->inbound_channel = nullptr;
}

void SimulatedNetwork::ResetSocket(const std::shared_ptr<Socket>& socket) {
  if (!socket->open) return;
  socket->channel.lock()->ReportDisconnect({},
                                           Status(StatusCode::kUnavailable, "connection reset"));
  CloseSocket(*socket, /*notify_peer=*/true);
}

}  // namespace cleat
