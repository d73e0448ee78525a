#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <memory>
#include <optional>

#include "base/tuning.h"
#include "controller/metadata/metadata_store.h"
#include "controller/metadata/node_slowness.h"
#include "io/network.h"
#include "rpc/chunk_record.h"
#include "rpc/heartbeat.pb.h"
#include "rpc/metadata.pb.h"

namespace cleat {

struct ChunkState;

// Lower values are repaired first: the chunk has fewer copies.
enum class RepairUrgency : uint8_t { kCopyDestroyed, kCopyAbsent, kCopyMisplaced };
inline constexpr size_t kRepairUrgencyCount = 3;

enum class ReportTurn : uint8_t { kNone, kWaiting, kAdmitted };

// What a node's current process has told this leader.
struct NodeSession {
  std::shared_ptr<Channel> channel;
  uint64_t sequence = 0;
  // The first response since the last one that is known to have arrived in time.
  uint64_t first_unconfirmed_sequence = 0;
  Instant first_unconfirmed_at;
  uint64_t reported_version = 0;           // The assignment version that its last report reflects.
  uint64_t disk_replacement_sequence = 0;  // `sequence` at the last ReplaceDisk.
  uint64_t declared_lost_sequence = 0;     // `sequence` when it was last declared lost.
  bool has_complete_report = false;
  bool was_up = false;
  // A client has reported one of its chunks as stalled, or the leader has had to call it as a
  // primary, and a peer has relayed each heartbeat since.
  bool has_stalled_chunk = false;
  bool is_relayed_by_peer = false;       // Its last heartbeat was.
  bool is_notified = false;              // It was asked for a heartbeat that has not arrived yet.
  std::optional<bool> is_reachable;      // By other nodes. See PeerProber.
  bool needs_probe = false;              // A client has had no answer from it.
  Instant answered_at = Instant::min();  // Its last answer in QueryPeerPositions.
  Instant probed_at = Instant::min();
  proto::NodeStats stats;
  int64_t allocated_bytes_at_stats = 0;    // The node's usage when `stats` arrived.
  absl::btree_set<NodeId> withdrawn_from;  // Peers whose support from this node has expired (L4).
  Instant withdrawals_changed_at;
  absl::btree_set<ReplicaId> lost_replicas;
  absl::btree_map<ChunkId, ReplicaId> unassigned_replicas;
  bool is_replica_list_truncated = false;
  // The last records of the `unassigned_replicas` that have not served since the restore. One that
  // the node lacks has only the replica's sealed epoch.
  absl::btree_map<ChunkId, ChunkRecord> records_before_restore;

  // Whether `unassigned_replicas` would have `chunk`. A truncated list has the lowest chunks.
  bool CoversChunk(ChunkId chunk) const {
    return !is_replica_list_truncated ||
           unassigned_replicas.lower_bound(chunk) != unassigned_replicas.end();
  }
};

// The chunks whose assignment to a node changed after `start_version`.
struct AssignmentLog {
  uint64_t version = 0;  // The version of the last change that the node must learn of.
  uint64_t start_version = 0;
  absl::btree_map<ChunkId, uint64_t> change_versions;
};

// A node's share of the chunks once pending transactions, copies and handovers have completed.
struct PlannedUsage {
  int64_t replica_count = 0;
  int64_t primary_count = 0;
  int64_t allocated_bytes = 0;
  int64_t incoming_copy_count = 0;
  int64_t incoming_copy_cost = 0;
  int64_t incoming_copy_bytes = 0;  // Including those that have arrived.
  int64_t outgoing_copy_cost = 0;
  // The number of chunks shared with each pair of other nodes, lower ID first.
  absl::btree_map<std::pair<NodeId, NodeId>, const int64_t*> copysets;
};

// The leader's view of one chunkserver. It exists for as long as the leader does.
struct NodeState {
  NodeId id;
  proto::NodeRecord record;
  Revision revision = 0;
  uint32_t rack_index = 0;
  bool is_being_replaced = false;  // The registration of its next process is being stored.

  // From the stored chunk records, whichever disk they name.
  absl::btree_map<ChunkId, ChunkState*> chunks;
  absl::btree_map<NodeId, int64_t> peers;  // With the number of distinct node sets that have both.
  int64_t assigned_chunk_count = 0;        // Those of `chunks` that name its current disk.
  uint64_t last_chunk_version = 0;         // At least that of each of `chunks`.
  AssignmentLog assignment_log;
  PlannedUsage usage;
  // Chunks of this primary that wait for a learner.
  std::array<absl::btree_set<ChunkId>, kRepairUrgencyCount> repair_queues;

  NodeSession session;
  ReportTurn report_turn = ReportTurn::kNone;
  std::vector<uint64_t> positions;         // The highest seen for the current disk (M3).
  Instant registered_at = Instant::min();  // With this leader.
  Instant positions_stored_at = Instant::min();
  Instant last_heartbeat_at;
  Instant lease_expiry;
  bool is_lease_expired = false;
  // Takeovers of its chunks that are being stored. Until they are, nothing extends its lease.
  uint32_t pending_takeover_count = 0;

  bool is_up = false;
  Instant liveness_changed_at;
  bool is_absent = false;                 // Down for longer than the rebuild delay.
  Instant rack_down_at = Instant::min();  // When its whole rack was last seen down.
  bool has_damaged_store = false;         // Its process waits for permission to erase the store.
  Instant damaged_store_reported_at = Instant::min();
  std::string erasure_obstacle;                     // Why it does not get that permission.
  Instant directory_refused_at = Instant::min();    // See IsOwnDirectory.
  Instant cluster_unconfirmed_at = Instant::min();  // See kCheckDiskReplacement.
  Instant disk_reset_at = Instant::min();           // When its directory was told to take a new ID.
  // The last process other than NodeRecord::reset_process_token that has asked to register, with
  // the boot count that shows it to be alive.
  std::pair<uint64_t, uint64_t> challenged_boot;
  // Replicas from before a restore that a chunk's members have explained, which later members may
  // not, and those that a forced recovery has surveyed and not chosen.
  absl::btree_set<ReplicaId> superseded_replicas;
  // Copies to it that failed or stalled, since its last successful one.
  uint32_t unreachable_learner_count = 0;
  // Set once `is_clock_rate_wrong` has lasted long enough to show that the leader is not at fault.
  bool has_wrong_clock = false;
  Instant clock_agreed_at;
  bool is_slow = false;  // See SlowNodeDetector.
  NodeSlowness slowness;
  LatencySamples latency_samples;
  bool is_queued_for_review = false;

  DiskId GetDisk() const { return {record.disk_id()}; }
  bool HasWithdrawnFrom(const NodeState& peer) const {
    return session.withdrawn_from.contains(peer.id);
  }
  // The rack of a node that has not registered since a restore may be unknown.
  bool SharesRackWith(const NodeState& other) const {
    return rack_index == other.rack_index && !record.rack().empty();
  }
  bool IsUnreachable() const { return !session.is_reachable.value_or(true); }
  bool HasFailedDisk() const { return !session.stats.disk_failure().empty(); }
  bool IsFull() const { return session.stats.is_low_on_space(); }
  bool IsActive() const { return record.state() == proto::NodeRecord::ACTIVE; }
  bool IsRemoved() const { return record.state() == proto::NodeRecord::REMOVED; }
  bool IsBeingRemoved() const { return record.state() == proto::NodeRecord::REMOVING; }
  bool HasRunningShards() const {
    return is_up && !session.stats.has_stopped_shards() && !HasFailedDisk();
  }
  // Whether it also completes its disk operations.
  bool IsWorking() const {
    return HasRunningShards() && session.stats.log_write_latency_us() < kDiskStallTimeout / 1us;
  }
};

}  // namespace cleat
