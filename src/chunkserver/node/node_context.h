#pragma once

#include "chunkserver/node/shard_host.h"
#include "rpc/chunk_record.h"
#include "rpc/controller_client.h"
#include "rpc/heartbeat.pb.h"

namespace cleat {

// The metadata versions between the store's last assignment version and the floor of a restore. The
// store had created no replica that they added, which its later versions no longer show (M2).
struct VersionGap {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.

  bool operator==(const VersionGap&) const = default;
};

// What the parts of a chunkserver's control thread share. It outlives them.
struct NodeContext {
  NodeContext(ChunkserverThread control, ChunkserverThread shard_thread,
              ChunkserverOptions node_options, ShardEvents shard_events)
      : runtime(*control.runtime),
        disk(*control.disk),
        options(std::move(node_options)),
        id(ComputeNodeId(options.name)),
        process_token(runtime.random()),
        rpc(runtime),
        controllers(runtime, rpc, options.controller_addresses),
        shard(runtime, shard_thread, options.store, std::move(shard_events)) {}

  Instant Now() const { return runtime.clock.Now(); }
  // One for each log that the directory was formatted with (M3).
  std::vector<uint64_t> GetPositions() const {
    std::vector<uint64_t> positions = shard.GetPositionOffsets();
    positions.resize(identity.shard_count());
    const uint64_t log_position = shard.GetPosition();
    for (uint64_t& position : positions) position += log_position;
    return positions;
  }

  Runtime& runtime;
  Disk& disk;
  const ChunkserverOptions options;
  const NodeId id;
  const uint64_t process_token;
  Rpc rpc;
  ControllerClient controllers;
  ShardHost shard;

  proto::DiskIdentity identity;             // After the registration, only ConfirmCopy changes it.
  uint64_t known_version = 0;               // The highest metadata version seen.
  std::vector<VersionGap> version_gaps{};   // Of the last restores, the oldest first.
  uint64_t term = 0;                        // The highest seen.
  uint64_t applied_version = 0;             // The assignment version that the shard has applied.
  Instant last_paused_at = Instant::min();  // When the process last woke from a long pause.
  bool has_copy_mark = false;               // The identity file has `is_unconfirmed_copy`.
  bool is_stopping_shards = false;          // Its reports may be empty from then on.
};

}  // namespace cleat
