#pragma once

// Exports of data that is no consistent state of a chunk, but may be the last copy of some writes.
// Each writes a new sparse file that has the bytes of `ranges` at their offsets in the chunk, other
// than those that it adds to `damage`.

#include <filesystem>
#include <map>
#include <vector>

#include "base/range_set.h"
#include "io/runtime.h"
#include "store/image/block_fragments.h"
#include "store/stored_replica.h"

namespace cleat {

// The layers of one replica.
struct ImageFiles {
  uint64_t image_id = 0;
  std::map<uint64_t, std::filesystem::path> paths;  // By layer number.
};

// Writes the blocks of the image files, without the store's log. Blocks meanwhile. Returns the
// numbers of the layers with blocks that a later layer hides.
Result<std::vector<uint64_t>> SalvageImage(const ImageFiles& images,
                                           const std::vector<ByteRange>& ranges,
                                           const std::filesystem::path& path, RangeSet& damage);
// The same for one layer. Whatever a lower layer may have counts as damage.
Status SalvageLayer(const ImageFiles& images, uint64_t layer_number,
                    const std::vector<ByteRange>& ranges, const std::filesystem::path& path,
                    RangeSet& damage);

// Returns the intact bytes of a damaged block of the replica's image.
Task<BlockFragments> SalvageFragments(Runtime& runtime, StoredReplica& replica, uint64_t offset);

// Writes the image of a replica whose block copy is unfinished, and then its logged records.
Task<Status> SalvageReplica(Runtime& runtime, StoredReplica& replica, std::vector<ByteRange> ranges,
                            std::filesystem::path path, RangeSet& damage);

}  // namespace cleat
