#include "store/store_files.h"

#include "store/image/block_table.h"

namespace cleat {

std::string GetLogFileName(uint32_t shard_index) {
  return fmt::format("{}{}.log", kStoreFilePrefix, shard_index);
}

uint64_t GetImageFileBytes() { return kImageFileBytes; }

}  // namespace cleat
