#pragma once

// Experiment: one lease renewal for each chunk, instead of one for each machine.

#include "base/ids.h"
#include "rpc/wire.h"

namespace cleat {

struct ChunkRenewalRequest {
  ChunkId chunk;
  Epoch epoch = 0;
  NodeId node;
  uint64_t boot_count = 0;
};

inline constexpr Method<ChunkRenewalRequest, Empty> kRenewChunk{59, kChunkservers};

}  // namespace cleat
