#include "store/replica/logged_record.h"

namespace cleat {
namespace {

BlockCrcs ComputeImageChecksums(const LogEntry& entry, uint64_t chunk_offset) {
  BlockCrcs checksums = entry.GetBlockCrcs();
  for (uint64_t offset = 0; uint32_t& checksum : checksums) {
    const std::string_view block = entry.GetCachedPayload().view().substr(offset, kBlockBytes);
    checksum = BlockChecksum::Compute(block, checksum, chunk_offset + offset).value;
    offset += kBlockBytes;
  }
  return checksums;
}

}  // namespace

std::shared_ptr<LogEntry> MakeRecordEntry(uint64_t image_id, Record& record) {
  const auto descriptor = EncodeDescriptor(RecordDescriptor{image_id, record.header});
  static_assert(sizeof(descriptor.bytes) <= LogEntry::kMaxInlineDescriptorBytes);
  auto entry = std::make_shared<LogEntry>(descriptor.view(), std::move(record.payload),
                                          std::move(record.block_crcs));
  // A small payload is in the processor's cache now, and will not be at its checkpoint.
  const ByteRange range = record.header.range;
  if (range.length <= kMaxSmallPayloadBytes && range == WidenToBlocks(range)) {
    entry->SetImageChecksums(ComputeImageChecksums(*entry, range.offset));
  }
  return entry;
}

}  // namespace cleat
