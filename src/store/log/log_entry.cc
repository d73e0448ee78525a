#include "store/log/log_entry.h"

#include <utility>

#include "base/check.h"

namespace cleat {

LogEntry::LogEntry(std::string_view descriptor, Buffer payload, BlockCrcs block_crcs)
    : payload_(std::move(payload)),
      block_crcs_(std::move(block_crcs)),
      payload_bytes_(static_cast<uint32_t>(payload_.size())),
      descriptor_(descriptor.begin(), descriptor.end()) {
  if (block_crcs_.empty()) ComputeBlockCrcs(payload_.view(), block_crcs_);
  CLEAT_CHECK(block_crcs_.size() * kBlockBytes == AlignUp(payload_bytes_, kBlockBytes));
}

bool LogEntry::IsCacheIntact(ByteRange range) const {
  for (size_t index = range.offset / kBlockBytes; index * kBlockBytes < range.end(); ++index) {
    const std::string_view block = payload_.view().substr(index * kBlockBytes, kBlockBytes);
    if (ComputeCrc32c(block) != block_crcs_[index]) return false;
  }
  return true;
}

}  // namespace cleat
