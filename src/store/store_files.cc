#include "store/store_files.h"

#include "store/image/block_table.h"

namespace cleat {

std::string GetLogFileName(uint32_t shard_index) {
  return fmt::format("{}{}.log", kStoreFilePrefix, shard_index);
}

std::string GetImageFileName(std::string_view stem, uint32_t layer_number) {
  if (layer_number == 0) return fmt::format("{}{}", stem, kImageSuffix);
  return fmt::format("{}.{}{}", stem, layer_number, kImageSuffix);
}

uint64_t GetImageFileBytes() { return GetSummaryOffset(2); }

}  // namespace cleat
