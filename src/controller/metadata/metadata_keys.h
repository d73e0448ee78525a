#pragma once

// The layout of the metadata store. In key order, each record follows those that it refers to.

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/ids.h"
#include "controller/metadata/metadata_store.h"

namespace cleat {

// A leader reads every earlier version, and stores this one when its term begins.
inline constexpr uint32_t kMetadataFormatVersion = 3;

inline constexpr std::string_view kClusterKey = "cluster";
inline constexpr std::string_view kLeaderKey = "leader";
inline constexpr std::string_view kNodeKeyPrefix = "node/";
inline constexpr std::string_view kRevocationKey = "revoked";
inline constexpr std::string_view kSummaryKeyPrefix = "summary/";
inline constexpr std::string_view kVolumeKeyPrefix = "volume/";
inline constexpr std::string_view kChunkKeyPrefix = "volume_chunk/";
// Every key is in [kFirstKey, kEndKey).
inline constexpr std::string_view kFirstKey = "a";
inline constexpr std::string_view kEndKey = "z";

inline std::string MakeNodeKey(NodeId node) {
  return fmt::format("{}{:016x}", kNodeKeyPrefix, node.value);
}

inline std::string MakeSummaryKey(size_t part_index) {
  return fmt::format("{}{:08x}", kSummaryKeyPrefix, part_index);
}

inline std::string MakeVolumeKey(VolumeId volume) {
  return fmt::format("{}{:016x}", kVolumeKeyPrefix, volume.value);
}

inline std::string MakeChunkKey(ChunkId chunk) {
  return fmt::format("{}{:016x}/{:04x}", kChunkKeyPrefix, chunk.volume.value, chunk.index);
}

inline std::vector<DeleteRange> MakeVolumeKeyRanges(VolumeId volume) {
  const VolumeId next{volume.value + 1};
  return {{MakeVolumeKey(volume), MakeVolumeKey(next)},
          {MakeChunkKey({volume}), MakeChunkKey({next})}};
}

// Reads one key linearizably. An absent key has `mod_revision` zero. Fails with kOutOfRange if the
// store is behind `known_revision`, which it had before the call: it has then been replaced.
inline Task<Result<KeyValue>> ReadKey(MetadataStore& store, std::string key,
                                      Revision known_revision = 0) {
  CLEAT_CO_ASSIGN_OR_RETURN(RangePage page,
                            co_await store.ReadRange({.begin = key, .end = key + '\0'}));
  if (page.revision < known_revision) {
    co_return Status(StatusCode::kOutOfRange, "etcd went back from revision {} to {}",
                     known_revision, page.revision);
  }
  co_return page.entries.empty() ? KeyValue{.key = key} : std::move(page.entries.front());
}

}  // namespace cleat
