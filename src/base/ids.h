#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace cleat {

// A 64-bit identifier that does not convert to identifiers of other kinds. Zero means none.
template <typename Tag>
struct Id {
  uint64_t value = 0;

  explicit operator bool() const { return value != 0; }
  auto operator<=>(const Id&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Id id) {
    return Hash::combine(std::move(hash), id.value);
  }
};

// Never reused.
using VolumeId = Id<struct VolumeTag>;
// One disk of a chunkserver, for as long as it keeps its name (rpc/node_name.h).
using NodeId = Id<struct NodeTag>;
// The contents of a data directory. An empty or rolled-back disk gets a new one (M2).
using DiskId = Id<struct DiskTag>;
// One membership of one chunk. A machine that leaves a chunk and rejoins it gets a new one.
using ReplicaId = Id<struct ReplicaTag>;

using Epoch = uint64_t;        // The first grant of a chunk has epoch 1.
using Seq = uint64_t;          // The first record of a chunk has seq 1.
using WriterEpoch = uint64_t;  // The first writer of a volume has writer epoch 1.

// No primary has this epoch of a clone. Its first replicas begin as if they had started it (X13).
inline constexpr Epoch kCloneEpoch = 1;
using RequestId = uint64_t;   // The first request of a writer has ID 1.
using SnapshotId = uint64_t;  // Rises with each snapshot of a volume. Zero precedes the first.

struct ChunkId {
  VolumeId volume;
  uint64_t index = 0;

  auto operator<=>(const ChunkId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, ChunkId id) {
    return Hash::combine(std::move(hash), id.volume, id.index);
  }
};

// Returns the shard that holds `chunk` on a chunkserver of release 0.1.0. Later ones have one.
constexpr uint32_t GetShardIndex(ChunkId chunk, uint32_t shard_count) {
  return static_cast<uint32_t>((chunk.volume.value + chunk.index) % shard_count);
}

}  // namespace cleat

template <typename Tag>
struct fmt::formatter<cleat::Id<Tag>> : fmt::formatter<uint64_t> {
  auto format(cleat::Id<Tag> id, fmt::format_context& context) const {
    return fmt::formatter<uint64_t>::format(id.value, context);
  }
};

template <>
struct fmt::formatter<cleat::ChunkId> : fmt::formatter<std::string_view> {
  auto format(cleat::ChunkId id, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{}.{}", id.volume, id.index);
  }
};
