#include "replication/record.h"

#include <bit>

#include "base/product_limits.h"

namespace cleat {
namespace {

constexpr size_t kBaseHeaderBytes = offsetof(RecordHeader, snapshot_id);
constexpr uint32_t kHasSnapshotId = 1 << 8;  // In the encoded type.

}  // namespace

RecordHeader MakeSnapshotMarker(ChunkId chunk, SnapshotId snapshot_id, SnapshotIdRange deleted) {
  return {.chunk = chunk,
          .request_id = deleted.last,
          .completed_below = deleted.first,
          .type = RecordType::kSnapshotMarker,
          .snapshot_id = snapshot_id};
}

RecordHeader MakeDescriptionMarker(ChunkId chunk, SnapshotId snapshot_id, SnapshotId described_id,
                                   SnapshotDescription description) {
  return {.chunk = chunk,
          .request_id = std::bit_cast<uint64_t>(description),
          .completed_below = described_id,
          .type = RecordType::kSnapshotDescription,
          .snapshot_id = snapshot_id};
}

char* EncodeRecordHeader(const RecordHeader& header, char* output) {
  std::memcpy(output, &header, kBaseHeaderBytes);
  if (header.snapshot_id == 0) return output + kBaseHeaderBytes;
  const uint32_t type = static_cast<uint32_t>(header.type) | kHasSnapshotId;
  std::memcpy(output + offsetof(RecordHeader, type), &type, sizeof(type));
  std::memcpy(output + kBaseHeaderBytes, &header.snapshot_id, sizeof(SnapshotId));
  return output + sizeof(header);
}

void AppendRecordHeader(const RecordHeader& header, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + header.GetEncodedBytes());
  EncodeRecordHeader(header, output.data() + offset);
}

std::optional<RecordHeader> ConsumeRecordHeader(std::string_view& bytes) {
  if (bytes.size() < kBaseHeaderBytes) return std::nullopt;
  RecordHeader header;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&header), kBaseHeaderBytes));
  const auto type = static_cast<uint32_t>(header.type);
  if ((type & kHasSnapshotId) == 0) return header;
  header.type = static_cast<RecordType>(type & ~kHasSnapshotId);
  header.snapshot_id = ConsumeStruct<SnapshotId>(bytes).value_or(0);
  if (header.snapshot_id == 0) return std::nullopt;
  return header;
}

Status ValidateRecordFormat(const Record& record) {
  const RecordHeader& header = record.header;
  const ByteRange range = header.range;
  if (header.type < RecordType::kWrite || header.type > RecordType::kSnapshotDescription) {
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
  const SnapshotIdRange deleted = header.GetDeletedSnapshots();
  if (header.snapshot_id > kMaxSnapshotId || deleted.last > header.snapshot_id ||
      deleted.first > deleted.last || (deleted.first == 0) != deleted.IsEmpty()) {
    return {StatusCode::kInvalidArgument, "snapshot ID {} is invalid with deleted IDs {} to {}",
            header.snapshot_id, deleted.first, deleted.last};
  }
  return {};
}

Status CheckPayloadCrc(uint32_t actual_crc, uint32_t expected_crc) {
  if (actual_crc == expected_crc) return {};
  return {StatusCode::kCorruptData, "the payload does not match its checksum"};
}

}  // namespace cleat
