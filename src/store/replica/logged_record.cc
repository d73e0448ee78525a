#include "store/replica/logged_record.h"

namespace cleat {

std::shared_ptr<LogEntry> MakeRecordEntry(uint64_t image_id, Record& record) {
  const auto descriptor = EncodeDescriptor(RecordDescriptor{image_id, record.header});
  static_assert(sizeof(descriptor.bytes) <= LogEntry::kMaxInlineDescriptorBytes);
  auto entry = std::make_shared<LogEntry>(descriptor.view(), std::move(record.payload),
                                          std::move(record.block_crcs));
  // A small payload is in the processor's cache when it is logged, but not at its checkpoint.
  const ByteRange range = record.header.range;
  if (range.length <= kMaxSmallPayloadBytes && range == WidenToBlocks(range)) {
    entry->RequestImageChecksums(range.offset);
  }
  return entry;
}

}  // namespace cleat
