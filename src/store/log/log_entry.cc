#include "store/log/log_entry.h"

#include <utility>

#include "base/check.h"
#include "store/image/block_table.h"

namespace cleat {

LogEntry::LogEntry(std::string_view descriptor, Buffer payload, BlockCrcs block_crcs)
    : payload_(std::move(payload)),
      block_crcs_(std::move(block_crcs)),
      payload_bytes_(static_cast<uint32_t>(payload_.size())),
      descriptor_(descriptor.begin(), descriptor.end()) {
  if (block_crcs_.empty()) ComputeBlockCrcs(payload_.view(), block_crcs_);
  CLEAT_CHECK(block_crcs_.size() * kBlockBytes == AlignUp(payload_bytes_, kBlockBytes));
}

void LogEntry::ComputeImageChecksums() {
  image_checksums_ = block_crcs_;
  for (uint64_t offset = 0; uint32_t& checksum : image_checksums_) {
    const std::string_view block = payload_.view().substr(offset, kBlockBytes);
    checksum = BlockChecksum::Compute(block, checksum, chunk_offset_ + offset).value;
    offset += kBlockBytes;
  }
}

bool LogEntry::IsCacheIntact(ByteRange range) const {
  for (size_t index = range.offset / kBlockBytes; index * kBlockBytes < range.end(); ++index) {
    const std::string_view block = payload_.view().substr(index * kBlockBytes, kBlockBytes);
    if (ComputeCrc32c(block) != block_crcs_[index]) return false;
  }
  return true;
}

}  // namespace cleat
