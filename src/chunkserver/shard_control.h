#pragma once

// The interface between a chunkserver's control thread, which talks to the controller and to peer
// machines, and its shards. Values are copied between the threads, except SupportExpiry.

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/tuning.h"
#include "chunkserver/shard_metrics.h"
#include "io/network.h"
#include "replication/copy_rounds.h"
#include "replication/witness.h"
#include "rpc/heartbeat.pb.h"
#include "rpc/latency_report.pb.h"
#include "rpc/volume_limits.h"
#include "store/store.h"

namespace cleat {

// Until when one peer machine supports this machine's leases (L4), on this machine's clock.
// Written by the control thread and read by the shards.
using SupportExpiry = std::atomic<Instant>;

struct Member {
  ReplicaId replica_id;
  NodeId node;
  Endpoint endpoint;        // Addresses the shard that holds the replica.
  uint64_t boot_count = 0;  // Identifies the node's last process that the controller knows.
  std::shared_ptr<const SupportExpiry> support_expiry;  // Never null.
};

// The right of this process to be primary in the chunk's epoch.
struct Grant {
  std::vector<Member> members;   // The stored membership: kReplicaCount entries.
  std::vector<Member> learners;  // They follow the log and count towards no quorum.
  // If not empty, this epoch changes the membership (M1) to these members and learners, this
  // replica among them. The primary serves once a later assignment has the same epoch, them as
  // `members`, and no `next_members`.
  std::vector<Member> next_members;
  std::vector<ReplicaId> required_seals;  // Members that recovery's quorum must include (R1).
  // The other members are new, and no recovery can succeed without this replica's log (F1).
  bool is_forced_recovery = false;
  WriterEpoch min_writer_epoch = 0;  // Lower ones are fenced, whatever the log holds (F4).
  bool release_requested = false;    // Planned handover: finish writes in flight, then release.
  bool has_predecessor = false;      // L7. Recovery waits for the release of the previous epoch.
  VolumeLimits limits;
  std::string volume_name;  // For metrics. Empty if the controller has not sent it.
};

struct ChunkAssignment {
  ChunkId chunk;
  ReplicaId replica_id;
  // The assignment version that first listed `replica_id`. A shard that has durably applied that
  // version and lacks the replica has lost it, and must not create it again (M2). Zero for a
  // cloned replica, which it never creates (X13).
  uint64_t added_version = 0;
  WriterEpoch initial_writer_epoch = 0;  // See ChunkRecord.
  Epoch epoch = 0;
  // False for a learner, and for a promoted one or a member of a forced recovery until its node has
  // saved the new membership. So a write never depends on one that a metadata restore could miss.
  bool can_vote = true;
  std::optional<Grant> grant;
  std::optional<Endpoint> primary_endpoint;  // Set if another node is the primary.
  std::optional<Member> successor;  // L7. That primary, while it waits for this node's release.
};

struct ReplicaDeletion {
  ChunkId chunk;
  ReplicaId replica_id;
};

struct StableSnapshots {
  const SnapshotTable* table = nullptr;
  Seq stable_seq = 0;  // The records through it include `table`.
};

// A merge that waits for the member `absent_id` or for a WitnessReport (M5).
struct WitnessRequest {
  ReplicaId absent_id;
  bool lacks_acknowledged_records = false;  // According to a report.

  bool operator==(const WitnessRequest&) const = default;
};

struct WitnessResponse {
  ChunkId chunk;
  Epoch epoch = 0;
  WitnessReport report;
};

// One heartbeat reply, reduced to what the shard needs.
struct AssignmentUpdate {
  uint64_t version = 0;
  bool is_complete = false;  // If so, chunks that are not in `assigned` are unassigned.
  std::vector<ChunkAssignment> assigned;
  std::vector<ChunkId> unassigned;            // Their replicas stop answering, and keep their data.
  std::vector<ReplicaDeletion> deletions;     // Obeyed only for unassigned replicas.
  Instant lease_expiry;                       // Applies to every grant, less the drift margin (L2).
  uint32_t extra_copy_rate_percent = 0;       // Raises ShardOptions::copy_bytes_per_second.
  uint64_t restore_version = 0;               // See proto::ClusterRecord.
  std::vector<uint64_t> revoked_credentials;  // Those that no earlier update had.
  std::vector<ReplicaId> lost_replicas;       // The lost members of ShardReport::damaged_chunks.
  std::vector<ReplicaId> detached_replicas;   // Those of them whose disk may return.
  std::vector<WitnessResponse> witness_responses;
  std::vector<Member> peers;  // See LatencySampler::SetPeers.
};

enum class PrimaryPhase : uint8_t {
  kRecovering,
  kAwaitingMembers,  // Two of `next_members` have started: the controller may store them.
  kServing,
  kReleased,  // Final: this process accepts nothing more in the epoch.
};

struct InSyncReplica {
  ReplicaId replica_id;
  uint64_t boot_count = 0;  // Identifies the process that confirmed it.

  bool operator==(const InSyncReplica&) const = default;
};

struct PrimaryReport {
  ChunkId chunk;
  Epoch epoch = 0;
  PrimaryPhase phase = PrimaryPhase::kRecovering;
  std::vector<InSyncReplica> in_sync;  // Members and learners, the primary included.
  proto::DamageLevel damage_level = proto::NO_DAMAGE;
  uint64_t request_count = 0;  // Reads and writes since the grant.
  uint64_t request_bytes = 0;
  std::optional<WitnessRequest> witness_request;
};

enum class ReplicaCondition : uint8_t {
  kAssigned,
  kLost,        // Assigned, but absent from the disk or damaged beyond repair.
  kUnassigned,  // On the disk, but not assigned.
};

struct ReplicaReport {
  ChunkId chunk;
  ReplicaId replica_id;
  ReplicaCondition condition = ReplicaCondition::kAssigned;
  Epoch sealed_epoch = 0;
  uint64_t allocated_bytes = 0;
};

// A replica that is catching up by block copies.
struct CopyReport {
  ChunkId chunk;
  CopyRounds rounds;
  uint64_t next_offset = 0;  // kChunkBytes between rounds.
  bool is_rate_limited = false;
};

struct ShardReport {
  std::vector<PrimaryReport> primaries;
  std::vector<ReplicaReport> replicas;
  std::vector<CopyReport> copies;
  std::vector<ChunkId> damaged_chunks;  // Their assigned replicas have known damage.
  StoreStats store;
  proto::LatencyReport latencies;         // Since the previous report.
  bool has_unconfirmed_replicas = false;  // See LogTrust.
  bool is_low_on_space = false;
};

// What a shard tells the control thread. Called on the shard's thread.
struct ShardEvents {
  // A phase, an in-sync set or a replica's condition changed: send a heartbeat soon.
  Callback<> on_report_changed;
  // The disk failed. The shard has stopped answering.
  Callback<void(const Status&)> on_disk_failure;
};

struct ShardOptions {
  // The delay between two scrubs of what only a start reads. Each then ends within the interval.
  Duration GetDiskScrubDelay() const { return std::max<Duration>(scrub_interval / 2, 500ms); }

  uint64_t cluster_id = 0;
  uint64_t boot_count = 0;
  bool has_unconfirmed_replicas = false;  // The last process did not record a clean stop (M5).
  bool is_unconfirmed_copy = false;       // See DiskIdentity.
  // This shard's budget for receiving block copies. Copies that restore a write quorum ignore it.
  uint64_t copy_bytes_per_second = 512 * kMiB;
  uint32_t copy_step_bytes = kCopyStepBytes;  // The simulator lowers it for its small chunks.
  // Each chunk is scrubbed about this often, at no more than this rate for each shard.
  Duration scrub_interval = 24h * 7;
  uint64_t scrub_bytes_per_second = 32 * kMiB;
  // The wall clock, which schedules the scrubs. The simulator has none.
  std::chrono::system_clock::time_point (*get_wall_time)() = nullptr;
  // Only for the simulator, which offers floors sooner.
  Duration floor_delay = kFloorDelay;
  int max_rounds_without_floor = kMaxRoundsWithoutFloor;
  // Skips the backup's confirmation of each read (D2), which saves up to one network round trip.
  // Off, because a primary whose clock stops or runs slow could then return stale data. Turn it on
  // only if that round trip dominates reads and the machines are never suspended or migrated.
  // See journal/read-confirmation.md.
  bool read_on_lease_alone = false;
};

// A shard, as the control thread sees it. Create, call and destroy it on the shard's thread.
class ShardControl {
 public:
  // Serves on `runtime`'s network. It refuses everything until its first complete assignment.
  static std::unique_ptr<ShardControl> Create(Runtime& runtime, Store& store, ShardOptions options,
                                              ShardEvents events);
  virtual ~ShardControl() = default;

  // Applies revocations and then extends the lease, before it returns (L1). Creations and deletions
  // follow in the background. Updates must arrive in order. One whose version is below the store's
  // durable version fails with kConflict and has no effect.
  virtual Status ApplyAssignment(AssignmentUpdate update) = 0;
  // See StallDetectingDisk.
  virtual void SetDiskStalled(bool is_stalled) = 0;
  virtual ShardReport BuildReport() = 0;
  virtual ShardMetrics CollectMetrics() const = 0;
  // See Sequencer::MarkSnapshots. The table is null unless this shard serves `epoch` of the chunk.
  virtual StableSnapshots MarkSnapshots(ChunkId chunk, Epoch epoch,
                                        const SnapshotTable& target) = 0;
};

}  // namespace cleat
