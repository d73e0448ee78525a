#pragma once

#include <map>

#include "chunkserver/node/node_context.h"
#include "replication/lease.h"
#include "replication/peer_support.h"

namespace cleat {

// The machines that share a chunk with this one. It exchanges pings with each, to give and get
// support for leases (L4) and to witness their log positions (M3). Not thread-safe.
class PeerTable {
 public:
  using PingObserver = Callback<void(const std::shared_ptr<Channel>&)>;

  // `request_heartbeat` runs when there is a withdrawal that the controller should hear of.
  // `on_ping` gets the channel of each ping, also from a node that is not known yet.
  PeerTable(NodeContext& context, Callback<> request_heartbeat, PingObserver on_ping);

  // Adds or updates a peer. Returns whether a known peer has changed.
  bool Update(const proto::PeerInfo& info);
  // Counts the replicas that a node has of this node's chunks.
  void AddReferences(NodeId node, int count);
  void RemoveUnreferenced();
  // `replica.node` is this node or a peer.
  Member MakeMember(ChunkId chunk, const ReplicaRecord& replica) const;
  // One for each peer, without a `replica_id`.
  std::vector<Member> ListMembers() const;

  void AddWithdrawals(proto::HeartbeatRequest& request);
  // Takes an estimate of the controller's clock, on which all nodes schedule their pings. Those of
  // a node's peers then arrive together, and wake it once (journal/fleet-pings.md).
  void AlignPings(const ClockRateMonitor::Sample& sample);
  void ApplyReleases(const proto::HeartbeatResponse& response);
  // Whether support to or from a peer that is reachable waits for the controller's answer.
  bool IsAwaitingRelease() const;
  // For peers that wait for this node to apply an assignment version.
  void PingUnsupportivePeers();
  // Call after a timeout. On a path that drops large packets, in either direction, the padding then
  // blocks the later pings, and so ends the support.
  void SendPaddedPings();

 private:
  // The trailer is the sender's log positions.
  struct Ping {
    NodeId sender;
    DiskId disk;
    SupportPing support;
  };

  struct Peer {
    proto::PeerInfo info;
    PeerSupport support;
    std::shared_ptr<SupportExpiry> support_expiry;
    std::shared_ptr<Channel> channel;
    int reference_count = 0;
    DiskId seen_disk;
    uint64_t seen_boot_count = 0;
    std::vector<uint64_t> seen_positions;
  };

  void Tick();
  void ScheduleTick();
  Instant ComputeNextPingTime() const;
  bool IsLogActive() const;
  void SendPing(Peer& peer, size_t padding_bytes = 0);
  void HandlePing(const PeerIdentity& sender, const Packet<Ping>& ping);
  proto::PeerPositions GetPositions(const proto::PeerPositionsRequest& request) const;

  NodeContext& context_;
  Callback<> request_heartbeat_;
  PingObserver on_ping_;
  std::map<NodeId, Peer> peers_;
  const std::shared_ptr<const SupportExpiry> no_support_;
  Duration controller_clock_offset_{};
  Duration offset_uncertainty_ = 1h;
  uint64_t log_position_ = 0;
  Instant log_advanced_at_ = Instant::min();
  Instant next_ping_at_;
  Instant tick_due_at_;
  Timer timer_;
};

}  // namespace cleat
