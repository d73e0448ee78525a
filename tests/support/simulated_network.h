#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "io/network.h"
#include "support/scheduler.h"
#include "support/simulated_link.h"
#include "support/simulated_loop.h"

namespace cleat {

// The defaults lose nothing and keep each connection in order.
struct NetworkOptions {
  LatencyModel latency = {.usual = {20us, 100us}};
  // By machine, for each message to or from it. Ignored with Simulation::LimitCapacity.
  std::map<std::string, LatencyModel> added_latencies;
  // Of each connection, or with Simulation::LimitCapacity initially of each link.
  Duration transfer_time_per_kib = 400ns;
  double loss_probability = 0;        // Without a disconnect hint.
  double disconnect_probability = 0;  // The message is lost, and both ends get a hint.
  double duplicate_probability = 0;
  double reorder_probability = 0;
  DurationRange reorder_delay = {10us, 50ms};  // Also the delay of a duplicate.
  uint64_t socket_buffer_bytes = 256 * kKiB;   // In flight and not counted by GetQueuedBytes.
  uint64_t max_queued_bytes = 128 * kMiB;
  // With Simulation::LimitCapacity: each link is one FIFO queue, as in a switch, and new
  // connections use a SendWindow.
  bool has_shared_link_queues = false;
};

enum class PartitionMode : uint8_t {
  kDrop,        // Messages are lost silently.
  kDisconnect,  // Messages are lost, and the sender gets a disconnect hint.
  kDelay,       // Messages arrive after the partition ends, as TCP retransmits them.
};

// One thread's attachment to the network.
struct NetworkPort {
  std::string machine;
  Endpoint endpoint;
  PeerIdentity identity;
  std::shared_ptr<SimulatedLoop> loop;
  MessageReceiver* receiver = nullptr;
};

enum class FilterAction : uint8_t {
  kDeliver,
  kDrop,
  kHold,
  kDeliverAndHold,  // The held message is a duplicate.
};

// Sees each message as it is sent. It must not crash a process; it may schedule that.
using MessageFilter =
    Callback<FilterAction(const NetworkPort& from, const NetworkPort& to, const Message& message)>;

// The network between all simulated machines. Not thread-safe.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler);
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  ~SimulatedNetwork();

  struct MachineLinks {
    SimulatedLink egress;
    SimulatedLink ingress;
  };

  NetworkOptions& GetOptions() { return options_; }
  // They carry traffic only with Simulation::LimitCapacity.
  MachineLinks& GetLinks(const std::string& machine);

  // Blocks one direction between two machines.
  void Partition(const std::string& from, const std::string& to,
                 PartitionMode mode = PartitionMode::kDrop);
  void HealPartition(const std::string& from, const std::string& to);
  void HealAllPartitions();

  // Null removes the filter. Held messages stay held.
  void SetFilter(MessageFilter filter) { filter_ = std::move(filter); }
  size_t GetHeldMessageCount() const { return held_.size(); }
  // Sends the held messages, in order, without filtering them again.
  void ReleaseHeldMessages();

  // For SimulatedProcess. A port with an empty address accepts no connection.
  std::unique_ptr<Network> AttachPort(std::shared_ptr<NetworkPort> port);
  // Closes the port's connections. Without `notify_peers`, as after a power loss, neither they nor
  // new connections get a hint until the endpoint is attached again.
  void DetachPort(const NetworkPort& port, bool notify_peers);

 private:
  class PortNetwork;
  class SimulatedChannel;
  struct Socket;
  using Link = std::pair<std::string, std::string>;

  // A message, or the end of a connection if `is_close`.
  struct Transmission {
    std::shared_ptr<Socket> from;
    std::shared_ptr<Socket> to;
    Message message;
    bool is_close = false;

    uint64_t GetSize() const { return message.header.size() + message.payload.size(); }
  };

  struct BlockedLink {
    PartitionMode mode = PartitionMode::kDrop;
    std::vector<Transmission> delayed;
  };

  std::shared_ptr<Socket> CreateSocket(std::shared_ptr<NetworkPort> port);
  bool OpenConnection(SimulatedChannel& channel);
  void CreateStream(Socket& sender);
  void Send(Transmission transmission);
  void Transmit(Transmission transmission, bool in_order);
  void Arrive(Transmission transmission);
  void Deliver(Transmission transmission);
  void CloseSocket(Socket& socket, bool notify_peer);
  void ResetSocket(const std::shared_ptr<Socket>& socket);

  Scheduler& scheduler_;
  NetworkOptions options_;
  MessageFilter filter_;
  std::map<Endpoint, std::shared_ptr<NetworkPort>> listeners_;  // Null after a power loss.
  std::map<Link, BlockedLink> blocked_links_;
  std::map<std::string, MachineLinks> links_;
  uint64_t next_stream_id_ = 0;
  std::vector<Transmission> held_;
  std::vector<std::shared_ptr<Socket>> open_sockets_;
};

}  // namespace cleat
