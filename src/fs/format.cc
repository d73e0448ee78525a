#include "fs/format.h"

#include "base/crc32c.h"

namespace cleat::cleatfs {
namespace {

uint32_t ComputeSuperblockCrc(Superblock superblock) {
  superblock.crc = 0;
  return ComputeCrc32c(ViewBytes(superblock));
}

}  // namespace

Buffer EncodeSuperblock(Superblock superblock) {
  superblock.crc = ComputeSuperblockCrc(superblock);
  return Buffer::CopyFrom(ViewBytes(superblock));
}

Result<Superblock> DecodeSuperblock(std::string_view bytes) {
  const std::optional<Superblock> superblock = ConsumeStruct<Superblock>(bytes);
  if (!superblock || superblock->magic != Superblock().magic) {
    return Status(StatusCode::kNotFound, "no file system found; `cleat mkfs` creates one");
  }
  if (superblock->version != kFormatVersion) {
    return Status(StatusCode::kUnsupportedVersion,
                  "the file system has format version {}; this program supports version {}",
                  superblock->version, kFormatVersion);
  }
  if (superblock->crc != ComputeSuperblockCrc(*superblock)) {
    return Status(StatusCode::kCorruptData, "the superblock fails its checksum");
  }
  if (superblock->region_bytes < kMinRegionBytes || superblock->region_bytes > kMaxRegionBytes) {
    return Status(StatusCode::kCorruptData, "the superblock has region_bytes {}; expected {} to {}",
                  superblock->region_bytes, kMinRegionBytes, kMaxRegionBytes);
  }
  return *superblock;
}

void JournalPosition::Advance(uint64_t payload_bytes) {
  ++sequence;
  used_bytes += sizeof(EntryHeader) + payload_bytes;
}

uint32_t ComputeEntryCrc(const EntryHeader& header, std::string_view payload) {
  return ComputeCrc32c(payload, ComputeCrc32c(ViewBytes(header).substr(sizeof(header.crc))));
}

std::string EncodeEntry(const JournalPosition& position, EntryKind kind, std::string_view payload) {
  EntryHeader header{.kind = kind,
                     .payload_bytes = payload.size(),
                     .file_system_id = position.superblock.file_system_id,
                     .generation = position.superblock.generation,
                     .sequence = position.sequence};
  header.crc = ComputeEntryCrc(header, payload);
  std::string entry(ViewBytes(header));
  entry += payload;
  return entry;
}

Buffer EncodeAppend(JournalPosition& position, std::string_view records) {
  CLEAT_CHECK(position.CanAppend(records.size()));
  std::string bytes = EncodeEntry(position, EntryKind::kRecords, records);
  position.Advance(records.size());
  bytes += EncodeEntry(position, EntryKind::kEnd, {});
  return Buffer::CopyFrom(bytes);
}

}  // namespace cleat::cleatfs
