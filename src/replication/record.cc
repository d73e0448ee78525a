#include "replication/record.h"

#include "base/product_limits.h"

namespace cleat {

Status ValidateRecordFormat(const Record& record) {
  const RecordHeader& header = record.header;
  const ByteRange range = header.range;
  if (header.type < RecordType::kWrite || header.type > RecordType::kNoop) {
    return {StatusCode::kInvalidArgument, "unknown record type {}",
            static_cast<uint32_t>(header.type)};
  }
  if (!range.FitsWithin(kChunkBytes)) {
    return {StatusCode::kOutOfRange, "offset {} and length {} exceed the chunk size {}",
            range.offset, range.length, kChunkBytes};
  }
  const bool has_range = header.type == RecordType::kWrite || header.type == RecordType::kDiscard;
  if (has_range == range.empty() || record.payload.size() != header.GetPayloadBytes()) {
    return {StatusCode::kInvalidArgument, "length {} is invalid with a payload of {} bytes",
            range.length, record.payload.size()};
  }
  if (record.payload.size() > kMaxRequestBytes) {
    return {StatusCode::kTooLarge, "length {} exceeds the request limit {}", range.length,
            kMaxRequestBytes};
  }
  return {};
}

Status CheckPayloadCrc(uint32_t actual_crc, uint32_t expected_crc) {
  if (actual_crc == expected_crc) return {};
  return {StatusCode::kCorruptData, "the payload does not match its checksum"};
}

}  // namespace cleat
