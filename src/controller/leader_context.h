#pragma once

#include "controller/controller_options.h"
#include "controller/metadata/metadata_writer.h"
#include "controller/nodes/report_scheduler.h"
#include "controller/placement/epoch_log.h"
#include "controller/volumes/reader_state_table.h"
#include "controller/volumes/volume_users.h"
#include "rpc/rpc.h"

namespace cleat {

inline constexpr std::string_view kFrozenMessage =
    "the metadata is older than what the chunkservers have seen, or is partly restored; run "
    "`cleat metadata restore --overwrite` with the latest backup";

struct VolumeCreation;

// What the parts of a leader share. It outlives them.
struct LeaderContext {
  Runtime& runtime;
  Rpc& rpc;
  MetadataStore& store;
  const ControllerOptions& options;
  Leadership& leadership;
  ClusterState& state;
  TransactionQueue& transactions;
  MetadataWriter& writer;

  ReportScheduler reports{state};
  EpochLog epoch_log{};
  VolumeUsers volume_users{};
  ReaderStateTable reader_states{};
  std::deque<std::shared_ptr<VolumeCreation>> waiting_creations{};
  // The chunks with an `unusable_member_mask`, in order of the time at which that is cleared.
  std::deque<std::pair<Instant, ChunkId>> unusable_member_expiries{};
  uint64_t term = 0;  // The version of this leader's first transaction.
  Instant elected_at;
  // Every lease that an earlier leader renewed has expired by then (L3).
  Instant inherited_lease_expiry;
  bool follows_short_term = false;  // See ClusterRecord::is_term_recent.
  // The metadata is out of date or is being restored: only a restore may change it.
  bool is_frozen = false;
  uint32_t extra_copy_rate_percent = 0;  // See HeartbeatResponse.
  uint64_t heartbeat_count = 0;
  uint64_t grant_count = 0;
  uint64_t failover_count = 0;  // Grants after a primary was lost or gave up.
  uint64_t handover_count = 0;  // Planned ones.

  Instant Now() const { return runtime.clock.Now(); }
  bool CanChangeMetadata() const { return !is_frozen && leadership.IsConfirmed(); }
  Status CheckCanChangeMetadata() const {
    if (is_frozen) return {StatusCode::kUnavailable, "{}", kFrozenMessage};
    return leadership.IsConfirmed() ? Status() : Status(StatusCode::kNotLeader);
  }
  // Whether each running handle of `volume` has had time to report to this leader.
  bool KnowsAllUsers(const VolumeState& volume) const {
    return volume.is_created_in_term || Now() >= elected_at + VolumeUsers::kDiscoveryDelay;
  }
  // Never zero.
  uint64_t GenerateId() const { return runtime.random() | 1; }
};

}  // namespace cleat
