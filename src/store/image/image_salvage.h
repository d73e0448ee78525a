#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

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

// Reads an image file whose log is lost, and passes all but its holes to `output`. The lower
// layers of the replica have been passed to it already.
Status SalvageImageBlocks(FileBlockReader read_block, uint64_t image_id, bool has_lower_layer,
                          const SalvageOutput& output);

}  // namespace cleat
