#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/range_set.h"
#include "store/image/block_fragments.h"

namespace cleat {

// Receives the contents of a chunk.
class SalvageOutput {
 public:
  virtual ~SalvageOutput() = default;

  // Empty `data` stands for zeros.
  virtual Status WriteRange(ByteRange range, std::string_view data) const = 0;
  virtual Status WriteDamage(ByteRange range) const = 0;
  // Drops the data and the damage that a lower layer has in `range`.
  virtual Status ResetRange(ByteRange range) const = 0;
  virtual Status WriteFragments(const BlockFragments& fragments) const = 0;
};

// Resizes `block` to kBlockBytes, and returns whether it could read that much at `file_offset`.
using FileBlockReader = absl::FunctionRef<bool(uint64_t file_offset, std::string& block)>;

// Ranges of the chunk.
struct SalvagedLayer {
  RangeSet spans;      // Those of its table pages.
  RangeSet replaced;   // The part of `spans` that it does not inherit.
  RangeSet allocated;  // The part of `replaced` for which it holds blocks.
  Seq highest_seq = 0;
};

// Reads an image file whose log is lost, and passes all but its holes to `output`. The lower layers
// that have been passed to it already have `lower_spans`. Any other inherited block is damage.
Result<SalvagedLayer> SalvageImageBlocks(FileBlockReader read_block, uint64_t image_id,
                                         const RangeSet& lower_spans, const SalvageOutput& output);

}  // namespace cleat
