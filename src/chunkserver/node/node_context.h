#pragma once

#include <deque>

#include "chunkserver/node/shard_host.h"
#include "rpc/chunk_record.h"
#include "rpc/controller_client.h"
#include "rpc/heartbeat.pb.h"

namespace cleat {

// What the parts of a chunkserver's control thread share. It outlives them.
struct NodeContext {
  NodeContext(ChunkserverThread control, ChunkserverOptions node_options)
      : runtime(*control.runtime),
        disk(*control.disk),
        options(std::move(node_options)),
        id(ComputeNodeId(options.name)),
        process_token(runtime.random()),
        rpc(runtime),
        controllers(runtime, rpc, options.controller_addresses) {}

  Instant Now() const { return runtime.clock.Now(); }
  std::vector<uint64_t> GetPositions() const {
    std::vector<uint64_t> positions;
    positions.reserve(shards.size());
    for (const ShardHost& shard : shards) positions.push_back(shard.GetPosition());
    if (shards.size() == identity.shard_count()) return positions;
    std::vector<uint64_t> offsets = shards.front().GetPositionOffsets();
    offsets.resize(identity.shard_count());
    for (uint64_t& offset : offsets) offset += positions.front();
    return offsets;
  }

  Runtime& runtime;
  Disk& disk;
  const ChunkserverOptions options;
  const NodeId id;
  const uint64_t process_token;
  Rpc rpc;
  ControllerClient controllers;
  std::deque<ShardHost> shards;

  proto::DiskIdentity identity;             // Constant once the node has registered.
  uint64_t known_version = 0;               // The highest metadata version seen.
  uint64_t term = 0;                        // The highest seen.
  uint64_t applied_version = 0;             // The assignment version that every shard has applied.
  Instant last_paused_at = Instant::min();  // When the process last woke from a long pause.
  bool is_stopping_shards = false;          // Their reports may be empty from then on.
};

}  // namespace cleat
