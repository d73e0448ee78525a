#include "chunkserver/node/checked_file.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMaxFileBytes = 64 * kMiB;

struct FileHeader {
  uint32_t crc = 0;  // Covers the rest of the header and the contents.
  uint32_t format_version = kFormatVersion;
  uint64_t content_bytes = 0;
};

uint32_t ComputeChecksum(const FileHeader& header, std::string_view contents) {
  return ComputeCrc32c(contents, ComputeCrc32c(ViewBytes(header).substr(sizeof(header.crc))));
}

Result<std::string> Decode(std::string_view bytes) {
  if (bytes.find_first_not_of('\0') == std::string_view::npos) {
    return Status(StatusCode::kNotFound, "it is empty");
  }
  const std::optional<FileHeader> header = ConsumeStruct<FileHeader>(bytes);
  if (!header || header->content_bytes > bytes.size() ||
      header->crc != ComputeChecksum(*header, bytes.substr(0, header->content_bytes))) {
    return Status(StatusCode::kCorruptData, "it fails its checksum");
  }
  if (header->format_version != kFormatVersion) {
    return Status(StatusCode::kUnsupportedVersion, "it has format version {}, not {}",
                  header->format_version, kFormatVersion);
  }
  return std::string(bytes.substr(0, header->content_bytes));
}

}  // namespace

Task<Result<std::string>> ReadCheckedFile(Disk& disk, std::string name) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.Open(name, OpenMode::kExisting));
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  const uint64_t length = AlignUp(std::clamp<uint64_t>(size, 1, kMaxFileBytes), kBlockBytes);
  CLEAT_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->Read({0, length}));
  Result<std::string> contents = Decode(bytes.view());
  CLEAT_CO_RETURN_IF_ERROR(contents.status().WithContext(fmt::format("file \"{}\"", name)));
  co_return contents;
}

Task<bool> IsCheckedFileLost(Disk& disk, std::string name) {
  const StatusCode code = (co_await ReadCheckedFile(disk, std::move(name))).status().code();
  co_return code == StatusCode::kCorruptData || code == StatusCode::kIoError ||
      code == StatusCode::kNotFound;
}

Task<Status> OverwriteCheckedFile(Disk& disk, std::string name, std::string contents,
                                  OpenMode mode) {
  FileHeader header{.content_bytes = contents.size()};
  header.crc = ComputeChecksum(header, contents);
  const Buffer buffer =
      Buffer::AllocateAligned(AlignUp(sizeof(header) + contents.size(), kBlockBytes));
  char* end =
      std::ranges::copy(contents, std::ranges::copy(ViewBytes(header), buffer.data()).out).out;
  std::fill(end, buffer.data() + buffer.size(), 0);
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.Open(name, mode));
  std::vector<Buffer> buffers = {buffer};
  CLEAT_CO_RETURN_IF_ERROR(co_await file->Write(0, std::move(buffers), Durability::kUnsynced));
  CLEAT_CO_RETURN_IF_ERROR(co_await file->Sync());
  co_return co_await disk.SyncDirectory();
}

}  // namespace cleat
