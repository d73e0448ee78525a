#include "store/log/overflow_file.h"

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "store/log/log_format.h"
#include "store/replica/chunk_view.h"

namespace cleat {
namespace {

// A step of recovery fetches one record of any size, or much less than that.
constexpr uint64_t kMaxFileBytes = 2 * kMaxRequestBytes;

// Followed by a RecordHeader and the payload of each record, and by zeros up to a block boundary.
struct FileHeader {
  uint32_t crc = 0;  // Covers the rest of the file.
  uint32_t version = kStoreFormatVersion;
  uint64_t record_count = 0;
};

Buffer EncodeFile(const std::vector<Record>& records) {
  uint64_t file_bytes = sizeof(FileHeader);
  for (const Record& record : records) {
    file_bytes += record.header.GetEncodedBytes() + record.payload.size();
  }
  CLEAT_CHECK(file_bytes <= kMaxFileBytes);
  Buffer contents = AllocateZeros(AlignUp(file_bytes, kBlockBytes));
  const FileHeader header{.record_count = records.size()};
  char* output = std::ranges::copy(ViewBytes(header), contents.data()).out;
  for (const Record& record : records) {
    output = EncodeRecordHeader(record.header, output);
    output = std::ranges::copy(record.payload.view(), output).out;
  }
  const uint32_t crc = ComputeCrc32c(contents.view().substr(sizeof(header.crc)));
  std::ranges::copy(ViewBytes(crc), contents.data());
  return contents;
}

// Returns nothing if the file fails its checksum.
std::optional<FileHeader> DecodeHeader(std::string_view contents) {
  const uint32_t crc = ComputeCrc32c(contents.substr(sizeof(FileHeader::crc)));
  const std::optional<FileHeader> header = ConsumeStruct<FileHeader>(contents);
  return header && header->crc == crc ? header : std::nullopt;
}

std::vector<OverflowFile::Entry> DecodeEntries(std::string_view contents) {
  const std::optional<FileHeader> header = DecodeHeader(contents);
  if (!header || header->version != kStoreFormatVersion) return {};
  std::string_view rest = contents.substr(sizeof(FileHeader));
  std::vector<OverflowFile::Entry> entries;
  while (entries.size() < header->record_count) {
    const std::optional<RecordHeader> record = ConsumeRecordHeader(rest);
    if (!record || record->GetPayloadBytes() > rest.size()) return {};
    entries.push_back({*record, contents.size() - rest.size()});
    rest.remove_prefix(record->GetPayloadBytes());
  }
  return entries;
}

Task<Status> WriteFile(Disk& disk, std::string name, Buffer contents) {
  const auto file = co_await disk.Open(std::move(name), OpenMode::kCreate);
  if (file.status().code() == StatusCode::kNoSpace) co_return file.status();
  if (!file.ok()) co_return Status(StatusCode::kUnavailable, "{}", file.status());
  CLEAT_CO_RETURN_IF_ERROR(co_await (*file)->Write(0, {contents}, Durability::kUnsynced));
  CLEAT_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  co_return co_await disk.SyncDirectory();
}

}  // namespace

Task<Result<std::shared_ptr<OverflowFile>>> OverflowFile::Create(Disk& disk, std::string name,
                                                                 std::vector<Record> records) {
  const Buffer contents = EncodeFile(std::exchange(records, {}));
  if (const Status status = co_await WriteFile(disk, name, contents); !status.ok()) {
    std::ignore = co_await disk.Remove(name);
    co_return status;
  }
  co_return std::make_shared<OverflowFile>(disk, std::move(name), contents.view());
}

Task<Result<std::shared_ptr<OverflowFile>>> OverflowFile::Open(Disk& disk, std::string name) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.Open(name, OpenMode::kExisting));
  CLEAT_CO_RETURN_IF_ERROR(co_await file->Sync());
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t file_bytes, co_await file->GetSize());
  const uint64_t length = AlignUp(std::clamp<uint64_t>(file_bytes, 1, kMaxFileBytes), kBlockBytes);
  Result<Buffer> read = co_await file->Read({0, length});
  // Zeros fail the checksum. The store keeps such a file for as long as a replica may need it.
  if (read.status().code() == StatusCode::kIoError) read = AllocateZeros(kBlockBytes);
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer contents, std::move(read));
  auto opened = std::make_shared<OverflowFile>(disk, name, contents.view());
  const auto header = opened->entries_.empty() ? DecodeHeader(contents.view()) : std::nullopt;
  if (!header || header->version == kStoreFormatVersion) co_return opened;
  co_return Status(StatusCode::kUnsupportedVersion,
                   "{}: overflow file version {} is not supported; this program reads version {}",
                   name, header->version, kStoreFormatVersion);
}

OverflowFile::OverflowFile(Disk& disk, std::string name, std::string_view contents)
    : disk_(disk), name_(std::move(name)), entries_(DecodeEntries(contents)) {
  for (size_t offset = 0; offset < contents.size(); offset += kBlockBytes) {
    block_crcs_.push_back(ComputeCrc32c(contents.substr(offset, kBlockBytes)));
  }
}

Task<Result<Buffer>> OverflowFile::Read(ByteRange range) {
  if (range.empty()) co_return Buffer();
  CLEAT_COVER("store_read_overflow_file");
  const auto file = co_await disk_.Open(name_, OpenMode::kExisting);
  if (!file.ok()) {
    const bool is_released = released_count_ == entries_.size();
    const bool is_transient = file.status().code() == StatusCode::kUnavailable;
    const StatusCode code = is_transient ? StatusCode::kUnavailable : StatusCode::kIoError;
    co_return Status(is_released ? StatusCode::kConflict : code, "{}", file.status());
  }
  const ByteRange blocks = WidenToBlocks(range);
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await (*file)->Read(blocks));
  for (uint64_t offset = blocks.offset; offset < blocks.end(); offset += kBlockBytes) {
    const std::string_view block = bytes.view().substr(offset - blocks.offset, kBlockBytes);
    if (ComputeCrc32c(block) == block_crcs_[offset / kBlockBytes]) continue;
    co_return Status(StatusCode::kCorruptData, "{} is damaged at offset {}", name_, offset);
  }
  co_return bytes.Slice(range.offset - blocks.offset, range.length);
}

Task<Status> OverflowFile::Verify() {
  co_return (co_await Read({0, block_crcs_.size() * kBlockBytes})).status();
}

void OverflowFile::Release() {
  // After a failure or a crash, the next recovery removes it.
  if (++released_count_ == entries_.size()) std::ignore = disk_.Remove(name_);
}

}  // namespace cleat
