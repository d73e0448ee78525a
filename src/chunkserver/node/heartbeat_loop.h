#pragma once

#include "base/tuning.h"
#include "chunkserver/node/assignment_table.h"
#include "chunkserver/node/heartbeat_sender.h"
#include "chunkserver/node/peer_probe_service.h"
#include "chunkserver/node/report_builder.h"
#include "chunkserver/node/revocation_archive.h"
#include "chunkserver/node/startup_relay_channel.h"
#include "chunkserver/node/summary_archive.h"
#include "chunkserver/node/version_archive.h"
#include "replication/lease.h"

namespace cleat {

// Sends one heartbeat at a time to the controller leader, and applies each response to the shard.
// It waits for the shard, so the leases of a node with a stuck shard expire. Not thread-safe.
class HeartbeatLoop {
 public:
  HeartbeatLoop(NodeContext& context, RevocationArchive& revocations);

  // For a node that has registered. Returns only a fatal error. `on_ready` runs once the shard
  // has its first assignment.
  Task<Status> Run(Callback<> on_ready);
  // Sends the next heartbeat at once.
  void RequestHeartbeat();

  // Completes once the controller has moved the primaries that it can, or is unreachable.
  Task<> HandOverPrimaries();
  // Begins the handovers too. See HeartbeatResponse. Waits for an election in progress. Returns
  // zero if no leader answers.
  Task<uint64_t> CountDependentChunks();
  // Tells the controller that the shard is destroyed, and so has released every grant.
  // Completes once it has answered, or is unreachable.
  Task<> ReportStoppedShards(const Status& disk_failure);
  // The controller treats the disk as failed, until a call whose `hang` is a success.
  void ReportDiskHang(const Status& hang);

 private:
  // Completes when a new heartbeat is answered, or the controllers are unreachable.
  Task<> ExchangeHeartbeat();
  void AddStartupRelay(const std::shared_ptr<Channel>& peer);
  proto::HeartbeatRequest BuildRequest();
  Task<Status> HandleFailure(Status status);
  Task<Status> HandleResponse(proto::HeartbeatResponse response, Instant sent_at);
  Task<> MeasureRoundTrip(std::shared_ptr<Channel> controller);
  void UpdateTimeout(Duration round_trip);
  // See PeerProbeService.
  Instant FenceLease(uint64_t term);
  Task<Status> UpdateShard(AssignmentUpdate update);
  Task<> WaitForNextHeartbeat(Instant sent_at);
  bool IsControllerUnreachable() const;
  // Whether a stop should wait for an election.
  bool IsLeaderExpected() const;
  // Rewrites those files of the control thread that a start could not read.
  Task<> RunFileScrubs();
  Task<> ScrubIdentityFile();

  NodeContext& context_;
  RevocationArchive& revocations_;
  VersionArchive versions_{context_, [this] { RequestHeartbeat(); }};
  HeartbeatSender sender_{context_};
  PeerTable peers_;
  RecordArchive archive_;
  SummaryArchive summary_;
  AssignmentTable assignment_;
  ReportBuilder reports_;
  ClockRateMonitor clock_rate_;
  PeerProbeService probes_{context_, peers_, [this](uint64_t term) { return FenceLease(term); }};

  proto::NodeStats conditions_;  // Only the flags that this class sets.
  uint64_t sequence_ = 0;
  uint64_t answered_sequence_ = 0;
  uint64_t standby_sequence_ = 0;  // The last heartbeat that a standby refused.
  Instant answered_at_ = Instant::min();
  Instant term_changed_at_ = Instant::min();
  uint64_t timely_sequence_ = 0;  // See HeartbeatRequest.
  proto::HeartbeatRequest::ReportKind next_report_kind_ = proto::HeartbeatRequest::NONE;
  bool needs_whole_assignment_ = true;
  uint64_t dependent_chunk_count_ = 0;
  bool is_handover_finished_ = false;
  size_t failure_count_ = 0;  // Consecutive.
  Instant lease_expiry_ = Instant::min();
  uint64_t min_renewal_term_ = 0;  // For the heartbeats that are sent before `fence_expiry_`.
  Instant fence_expiry_ = Instant::min();
  Duration timeout_ = kHeartbeatTimeout;
  Duration interval_ = kMaxHeartbeatInterval;
  Instant next_periodic_at_;
  Promise<> heartbeat_requested_;
  Condition heartbeat_finished_;
  Task<> round_trip_probe_;
  std::shared_ptr<StartupRelayChannel> startup_relay_;  // Until the first assignment.
  TaskGroup relayed_calls_;
};

}  // namespace cleat
