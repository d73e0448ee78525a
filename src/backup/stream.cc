#include "backup/stream.h"

#include <array>
#include <cerrno>

#include "base/crc32c.h"
#include "base/product_limits.h"
#include "rpc/chunk_record.h"

namespace cleat::backup {
namespace {

// A stream is a sequence of sections: an EncodedHeader, then EncodedRecords, each of type kData
// followed by its bytes. After each section comes the CRC32C of all sections so far, so none can be
// dropped, repeated or reordered. Integers are little-endian.

constexpr std::array<char, 8> kStreamMagic = {'C', 'L', 'E', 'A', 'T', 'S', 'N', 'P'};
constexpr uint64_t kStreamVersion = 1;

struct EncodedLabel {
  uint64_t identity = 0;
  std::array<char, 64> name{};  // Padded with zeros.
};

// Later versions keep its size and the first two fields.
struct EncodedHeader {
  std::array<char, 8> magic = kStreamMagic;
  uint64_t version = kStreamVersion;
  uint64_t size_bytes = 0;
  int64_t creation_time_seconds = 0;
  EncodedLabel snapshot;
  EncodedLabel base;
};

enum class RecordType : uint8_t { kData = 1, kHole = 2, kEnd = 3 };

struct EncodedRecord {
  RecordType type = RecordType::kEnd;
  std::array<char, 7> reserved{};
  ByteRange range;  // Zeros for kEnd.

  bool operator==(const EncodedRecord&) const = default;
};

EncodedLabel EncodeLabel(const SnapshotLabel& label) {
  EncodedLabel encoded{.identity = label.identity};
  CLEAT_CHECK(label.name.copy(encoded.name.data(), encoded.name.size()) == label.name.size());
  return encoded;
}

SnapshotLabel DecodeLabel(const EncodedLabel& encoded) {
  const std::string_view name(encoded.name.data(), encoded.name.size());
  return {std::string(name.substr(0, name.find_last_not_of('\0') + 1)), encoded.identity};
}

bool IsValidLabel(const SnapshotLabel& label) {
  return label.identity != 0 && ValidateName("snapshot", label.name).ok();
}

Status MakeWriteError() { return Status::FromErrno(errno, "cannot write the stream"); }
Status MakeReadError() { return Status::FromErrno(errno, "cannot read the stream"); }

}  // namespace

Status StreamWriter::WriteHeader(const StreamHeader& header) {
  return WriteSection(ViewBytes(EncodedHeader{.size_bytes = header.size_bytes,
                                              .creation_time_seconds = header.creation_time_seconds,
                                              .snapshot = EncodeLabel(header.snapshot),
                                              .base = EncodeLabel(header.base)}));
}

Status StreamWriter::WriteExtent(const Extent& extent) {
  CLEAT_CHECK(!extent.range.empty() && extent.range.offset >= extents_end_);
  extents_end_ = extent.range.end();
  const RecordType type = extent.IsHole() ? RecordType::kHole : RecordType::kData;
  CLEAT_RETURN_IF_ERROR(
      WriteSection(ViewBytes(EncodedRecord{.type = type, .range = extent.range})));
  if (extent.IsHole()) return {};
  CLEAT_CHECK(extent.data.size() == extent.range.length);
  CLEAT_CHECK(extent.data.size() <= kMaxExtentDataBytes);
  return WriteSection(extent.data.view());
}

Status StreamWriter::WriteEnd() {
  CLEAT_RETURN_IF_ERROR(WriteSection(ViewBytes(EncodedRecord())));
  return fflush(&file_) == 0 ? Status() : MakeWriteError();
}

Status StreamWriter::WriteSection(std::string_view bytes) {
  crc_ = ComputeCrc32c(bytes, crc_);
  for (const std::string_view part : {bytes, ViewBytes(crc_)}) {
    if (fwrite(part.data(), 1, part.size(), &file_) != part.size()) return MakeWriteError();
  }
  return {};
}

Result<StreamHeader> StreamReader::ReadHeader() {
  EncodedHeader encoded;
  // A short read leaves the rest of the default magic, so only wrong bytes fail this comparison.
  const Status status = ReadSection(&encoded, sizeof(encoded));
  if (encoded.magic != kStreamMagic) {
    return Status(StatusCode::kInvalidArgument,
                  "the input is not a stream from `cleat snapshot export`; if it is compressed or "
                  "encrypted, decode it first");
  }
  CLEAT_RETURN_IF_ERROR(status);
  if (encoded.version != kStreamVersion) {
    return Status(StatusCode::kUnsupportedVersion,
                  "the stream has version {}, and this release reads version {}", encoded.version,
                  kStreamVersion);
  }
  StreamHeader header{DecodeLabel(encoded.snapshot), DecodeLabel(encoded.base), encoded.size_bytes,
                      encoded.creation_time_seconds};
  if (header.size_bytes < kMinVolumeBytes || header.size_bytes > kMaxVolumeBytes ||
      !IsValidLabel(header.snapshot) ||
      !(IsValidLabel(header.base) || header.base == SnapshotLabel())) {
    return MakeDamageError("the header has an invalid size or snapshot");
  }
  remaining_range_ = {0, header.size_bytes};
  return header;
}

Result<std::optional<Extent>> StreamReader::ReadExtent() {
  EncodedRecord record;
  CLEAT_RETURN_IF_ERROR(ReadSection(&record, sizeof(record)));
  if (record == EncodedRecord()) {
    if (fgetc(&file_) != EOF) return MakeDamageError("bytes follow the end record");
    if (ferror(&file_)) return MakeReadError();
    return std::nullopt;
  }
  const ByteRange range = record.range;
  const bool has_data = record.type == RecordType::kData && range.length <= kMaxExtentDataBytes;
  if (!(has_data || record.type == RecordType::kHole) ||
      record.reserved != EncodedRecord().reserved || range.empty() ||
      range.offset < remaining_range_.offset || !range.FitsWithin(remaining_range_.end())) {
    return MakeDamageError("a record has an invalid type or range");
  }
  remaining_range_ = ByteRange::FromBounds(range.end(), remaining_range_.end());
  if (!has_data) return Extent{range};
  const Buffer data = Buffer::Allocate(range.length);
  CLEAT_RETURN_IF_ERROR(ReadSection(data.data(), data.size()));
  return Extent{range, data};
}

Status StreamReader::ReadBytes(void* target, size_t size) {
  const size_t read_size = fread(target, 1, size, &file_);
  file_offset_ += read_size;
  if (read_size == size) return {};
  if (ferror(&file_)) return MakeReadError();
  return {StatusCode::kCorruptData, "the stream is truncated after {} bytes", file_offset_};
}

Status StreamReader::ReadSection(void* target, size_t size) {
  uint32_t stored_crc = 0;
  CLEAT_RETURN_IF_ERROR(ReadBytes(target, size));
  CLEAT_RETURN_IF_ERROR(ReadBytes(&stored_crc, sizeof(stored_crc)));
  crc_ = ComputeCrc32c({static_cast<const char*>(target), size}, crc_);
  return crc_ == stored_crc ? Status() : MakeDamageError("a checksum does not match");
}

Status StreamReader::MakeDamageError(std::string_view cause) const {
  return {StatusCode::kCorruptData, "the stream is damaged before byte {}: {}", file_offset_ + 1,
          cause};
}

}  // namespace cleat::backup
