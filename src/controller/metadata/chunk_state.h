#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "controller/metadata/node_state.h"

namespace cleat {

enum class ChunkHealth : uint8_t {
  kHealthy,
  kDegraded,     // Serving, with a member that is not in sync or awaits a repair.
  kDamaged,      // Serving, with bytes that have no good copy.
  kUnavailable,  // No primary is serving.
  kQuorumLost,   // Fewer than two members still have their replicas.
  kUnverified,   // Restored from a backup, and not yet matched with its replicas.
};
inline constexpr size_t kChunkHealthCount = 6;

// What a chunk adds to the PlannedUsage of its nodes.
struct ChunkPlan {
  std::array<NodeState*, kReplicaCount> members{};
  NodeState* primary = nullptr;
  NodeState* copy_source = nullptr;
  NodeState* copy_target = nullptr;
  int64_t copy_cost = 0;
  int64_t copy_bytes = 0;
};

// A copy that makes no progress for this long, without a known cause, has stalled.
inline constexpr Duration kStalledCopyTimeout = 60s;

// See LagMonitor.
struct ChunkLag {
  struct Progress {
    uint64_t next_offset = 0;  // As in the replica's last CopyReport.
    Instant advanced_at;
    Instant blocked_at;        // When another cause than the replica last kept it from advancing.
    Duration idle_duration{};  // Since the later of the two.
  };

  struct Learner {
    ReplicaId id;
    Progress progress;
    // When its node was first seen not to work, since its last progress.
    std::optional<Instant> failure_time;
    // When it was first seen in sync on a node that may lack space for it.
    std::optional<Instant> in_sync_time;
    bool is_stalled = false;  // The copy holds no slots.
  };

  ReplicaId member_id;  // A member that is not in sync, if any.
  Instant member_deadline;
  bool is_member_overdue = false;  // It has not been in sync for the rebuild delay.
  Progress member_progress;
  Learner learner;
};

// A merge that needs a witness (M5). It lasts, across epochs, until the chunk serves.
struct WitnessWait {
  struct WriterReport {
    proto::WitnessReport report;
    bool has_fenced = false;  // The earlier writers' records precede its acknowledged ones.
  };

  Instant started_at;
  ReplicaId absent_id;
  bool lacks_acknowledged_records = false;  // The other two members do.
  bool has_timed_out = false;  // The absent member is lost, and some writer has not answered.
  // Since when only writers whose opens have not completed are awaited.
  std::optional<Instant> opening_writer_wait_time;
  absl::btree_map<uint64_t, WriterReport> reports_by_handle_id;
};

// The records of `epoch` through `seq` were stable when a chunk reported its snapshot markers.
struct MarkerPosition {
  Epoch epoch = 0;
  Seq seq = 0;
};

// The leader's view of one chunk.
struct ChunkState {
  ChunkRecord record;
  Revision revision = 0;  // Zero until the record is first stored.
  std::array<NodeState*, kReplicaSlotCount> nodes{};
  ChunkPlan plan;
  std::unique_ptr<ChunkLag> lag;  // Null if no replica lags.
  std::unique_ptr<WitnessWait> witness_wait;
  MarkerPosition marker_position;  // The last that was reported to this leader.

  // From the primary's reports. `in_sync_boot_counts` outlives the epoch, as a hint.
  std::array<uint64_t, kReplicaSlotCount> in_sync_boot_counts{};
  uint64_t allocated_bytes = 0;
  proto::PrimaryReport::Phase phase = proto::PrimaryReport::RECOVERING;
  proto::DamageLevel damage_level = proto::NO_DAMAGE;
  bool is_previous_epoch_released = false;
  bool is_granted_in_advance = false;  // L7. Until the first review of the stored grant.
  // By member index: the primaries that the writer has recently been unable to use.
  uint8_t unusable_member_mask = 0;
  Instant marked_unusable_at;  // Of the last of them.
  // The primary of the previous epoch, if it released that and the present one has not served.
  uint8_t failed_primary_index = kNoIndex;
  // The last primary that released its epoch without a request, as after a stall.
  uint8_t stalled_primary_index = kNoIndex;
  Instant primary_stalled_at;

  Instant handover_deadline = Instant::min();  // See UpdateReportedHealth.
  ChunkHealth health = ChunkHealth::kUnavailable;
  bool has_pending_write = false;
  bool is_queued_for_review = false;
  bool is_deferred = false;

  bool IsStored() const { return revision != 0; }
  bool IsAssignedTo(const NodeState& node) const {
    return record.FindAssignedIndex(node.id, node.GetDisk()).has_value();
  }
  NodeState* GetPredecessor() const {
    return record.HasPredecessor() ? nodes[record.GetPredecessorIndex()] : nullptr;
  }
  NodeState* GetPrimary() const {
    return record.primary_index == kNoIndex ? nullptr : nodes[record.primary_index];
  }
};

struct VolumeState {
  proto::VolumeRecord record;
  Revision revision = 0;
  std::deque<ChunkState> chunks;  // A deque, so that growth moves none.
  uint64_t limits_version = 0;    // At least that of the last change of its limits.
  uint64_t stored_chunk_count = 0;
  std::array<uint64_t, kChunkHealthCount> health_counts{};
  absl::btree_map<NodeId, int64_t> primary_counts;  // As planned.
  uint64_t pending_chunk_write_count = 0;
  bool has_pending_write = false;
  bool is_being_deleted = false;
  uint64_t announced_size_bytes = 0;  // That of a resize that waits for nodes to save it.
  uint32_t pending_resize_count = 0;
  bool is_created_in_term = false;  // No earlier leader can have opened it.

  VolumeId GetId() const { return {record.volume_id()}; }
  int64_t CountPrimaries(NodeId node) const {
    const auto entry = primary_counts.find(node);
    return entry == primary_counts.end() ? 0 : entry->second;
  }
  bool HasVerifiedChunk() const {
    return std::ranges::any_of(chunks,
                               [](const ChunkState& chunk) { return !chunk.record.is_unverified; });
  }
};

constexpr uint64_t GetChunkCount(uint64_t size_bytes) {
  return (size_bytes + kChunkBytes - 1) / kChunkBytes;
}

}  // namespace cleat
