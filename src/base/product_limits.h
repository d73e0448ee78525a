#pragma once

#include <cstddef>

#include "base/units.h"

namespace cleat {

inline constexpr uint64_t kChunkBytes = 10 * kGiB;
inline constexpr uint64_t kMinVolumeBytes = 10 * kGiB;
inline constexpr uint64_t kMaxVolumeBytes = 40 * kTiB;
inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kQuorumSize = 2;
inline constexpr int kMaxSnapshotsPerVolume = 256;

// Largest read or write. A discard may cover a whole chunk.
inline constexpr uint64_t kMaxRequestBytes = 32 * kMiB;
// Larger payloads use the bulk lane, on the network and in the log.
inline constexpr uint64_t kMaxSmallPayloadBytes = 128 * kKiB;
// The most that a replica reads for one fetch or one step of a block copy.
inline constexpr uint32_t kMaxTransferBytes = 8 * kMiB;
// Longest `depends_on` list of a write (W1).
inline constexpr size_t kMaxDependencies = 32;
// Most writes that a client sends to one chunk after its oldest incomplete write to that chunk.
// This bounds the request table (W5).
inline constexpr size_t kMaxRequestSpan = 8192;

}  // namespace cleat
