#pragma once

// An image ID is the log's generation times 2^32, plus a counter with a pseudorandom start. A
// merged log (log_migration.h) keeps the IDs of its shards apart by the shard index in their top
// byte. The image file's name has the ID without it.

#include <cstdint>

namespace cleat {

inline constexpr int kImageShardShift = 56;
inline constexpr uint64_t kMaxMergeableGeneration = uint64_t{1} << (kImageShardShift - 33);

constexpr uint64_t MakeMergedImageId(uint64_t shard_index, uint64_t image_id) {
  return shard_index << kImageShardShift | image_id;
}

constexpr uint64_t GetImageShardIndex(uint64_t image_id) { return image_id >> kImageShardShift; }

constexpr uint64_t GetImageFileId(uint64_t image_id) {
  return image_id & ((uint64_t{1} << kImageShardShift) - 1);
}

// Before release 0.2.0 the counter started at zero, so all members could have one ID. This also
// holds for one pseudorandom start in 8,192.
constexpr bool IsSequentialImageId(uint64_t image_id) { return (image_id & UINT32_MAX) < 1 << 18; }

// Image IDs can repeat on other disks, so a table has an ID whose high half is random. It is not
// zero.
constexpr uint64_t MakeTableId(uint64_t image_id, uint64_t random_bits) {
  return (random_bits >> 32 | 1) << 32 | (image_id & UINT32_MAX);
}

}  // namespace cleat
