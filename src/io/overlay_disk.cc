#include "io/overlay_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <functional>
#include <map>

#include "io/unique_fd.h"

namespace cleat {
namespace {

namespace fs = std::filesystem;

// Like a real disk, completes after the call has returned.
template <typename T>
Task<T> CompleteLater(Clock& clock, T result) {
  co_await Sleep(clock, Duration());
  co_return std::move(result);
}

// Reads the original contents of one file, as File::Read does. It keeps no descriptor, because a
// directory may have more files than the process may open.
using OriginalReader = std::function<Task<Result<Buffer>>(ByteRange)>;

Buffer AllocateZeros(size_t size_bytes) {
  Buffer data = Buffer::AllocateAligned(size_bytes);
  std::memset(data.data(), 0, data.size());
  return data;
}

Result<Buffer> ReadFromPath(const fs::path& path, ByteRange range) {
  Buffer data = AllocateZeros(range.length);
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  for (size_t position = 0; position < data.size();) {
    const ssize_t count = !file ? -1
                                : pread(file.get(), data.data() + position, data.size() - position,
                                        static_cast<off_t>(range.offset + position));
    if (count < 0) return Status::FromErrno(errno, fmt::format("cannot read {}", path.string()));
    if (count == 0) break;
    position += count;
  }
  return data;
}

Task<Result<Buffer>> ReadFromDisk(Disk& disk, std::string name, ByteRange range) {
  CLEAT_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.Open(name, OpenMode::kExisting));
  co_return co_await file->Read(range);
}

class OverlayFile final : public File, public std::enable_shared_from_this<OverlayFile> {
 public:
  // `read_original` is null for a new file.
  OverlayFile(Clock& clock, OriginalReader read_original, uint64_t size_bytes)
      : clock_(clock), read_original_(std::move(read_original)), size_bytes_(size_bytes) {}

  Task<Result<Buffer>> Read(ByteRange range) override {
    const auto self = shared_from_this();  // The operation may outlive the caller's reference.
    Task<Result<Buffer>> read =
        read_original_ ? read_original_(range)
                       : CompleteLater<Result<Buffer>>(clock_, AllocateZeros(range.length));
    CLEAT_CO_ASSIGN_OR_RETURN(Buffer data, co_await read);
    ApplyChanges(range, data);
    co_return data;
  }

  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability) override {
    for (const Buffer& buffer : buffers) {
      for (size_t start = 0; start < buffer.size(); start += kBlockBytes, offset += kBlockBytes) {
        written_blocks_[offset] = Buffer::CopyFrom(buffer.view().substr(start, kBlockBytes));
      }
    }
    return Allocate({0, offset});
  }

  Task<Status> Sync() override { return CompleteLater(clock_, Status()); }

  Task<Status> Allocate(ByteRange range) override {
    size_bytes_ = std::max(size_bytes_, range.end());
    return Sync();
  }

  Task<Status> PunchHole(ByteRange range) override {
    written_blocks_.erase(written_blocks_.lower_bound(range.offset),
                          written_blocks_.lower_bound(range.end()));
    holes_.push_back(range);
    return Sync();
  }

  Task<Result<uint64_t>> GetSize() override {
    return CompleteLater<Result<uint64_t>>(clock_, size_bytes_);
  }

 private:
  void ApplyChanges(ByteRange range, const Buffer& data) const {
    for (const ByteRange hole : holes_) {
      const ByteRange part = hole.Intersect(range);
      if (!part.empty()) std::memset(data.data() + (part.offset - range.offset), 0, part.length);
    }
    for (auto block = written_blocks_.lower_bound(range.offset);
         block != written_blocks_.end() && block->first < range.end(); ++block) {
      std::memcpy(data.data() + (block->first - range.offset), block->second.data(), kBlockBytes);
    }
  }

  Clock& clock_;
  OriginalReader read_original_;
  uint64_t size_bytes_;
  std::vector<ByteRange> holes_;
  std::map<uint64_t, Buffer> written_blocks_;  // By offset. They hide the holes.
};

class OverlayDisk final : public Disk {
 public:
  explicit OverlayDisk(Clock& clock) : clock_(clock) {}

  void AddFile(const std::string& name, OriginalReader read_original, uint64_t size_bytes) {
    files_.try_emplace(name,
                       std::make_shared<OverlayFile>(clock_, std::move(read_original), size_bytes));
  }

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override {
    using FileResult = Result<std::shared_ptr<File>>;
    if (mode == OpenMode::kCreate) AddFile(name, {}, 0);
    const Status status = CheckExists(name);
    return CompleteLater(clock_, status.ok() ? FileResult(files_[name]) : FileResult(status));
  }

  Task<Status> Remove(std::string name) override {
    const Status status = CheckExists(name);
    files_.erase(name);
    return CompleteLater(clock_, status);
  }

  Task<Status> Rename(std::string name, std::string new_name) override {
    const Status status = CheckExists(name);
    if (auto node = files_.extract(name)) files_[new_name] = std::move(node.mapped());
    return CompleteLater(clock_, status);
  }

  Task<Status> SyncDirectory() override { return CompleteLater(clock_, Status()); }

  Task<Result<std::vector<std::string>>> ListFiles() override {
    std::vector<std::string> names;
    names.reserve(files_.size());
    for (const auto& [name, file] : files_) names.push_back(name);
    return CompleteLater<Result<std::vector<std::string>>>(clock_, std::move(names));
  }

  Result<FileAttributes> GetAttributes(const std::string& name) override {
    return Status(StatusCode::kInvalidArgument, "file {} of an overlay has no ID", name);
  }

  // Recovery must not depend on the free space of a disk that it does not write.
  Result<DiskSpace> GetSpace() override { return DiskSpace{kTiB, kTiB}; }
  Task<std::string> FindExhaustedResource(uint64_t) override { co_return std::string(); }

 private:
  Status CheckExists(const std::string& name) const {
    return files_.contains(name) ? Status() : Status(StatusCode::kNotFound, "no file {}", name);
  }

  Clock& clock_;
  std::map<std::string, std::shared_ptr<File>> files_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenOverlayDisk(Clock& clock, const fs::path& directory) {
  auto disk = std::make_unique<OverlayDisk>(clock);
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (!entry.is_regular_file()) continue;
      const auto read_original = [&clock, path = entry.path()](ByteRange range) {
        return CompleteLater(clock, ReadFromPath(path, range));
      };
      disk->AddFile(entry.path().filename(), read_original, entry.file_size());
    }
  } catch (const fs::filesystem_error& error) {
    return Status::FromErrno(error.code().value(),
                             fmt::format("cannot list {}", directory.string()));
  }
  return disk;
}

Task<Result<std::unique_ptr<Disk>>> OpenOverlayDisk(Clock& clock, Disk& base) {
  auto disk = std::make_unique<OverlayDisk>(clock);
  CLEAT_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await base.ListFiles());
  for (const std::string& name : names) {
    CLEAT_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, base.GetAttributes(name));
    const auto read_original = [&base, name](ByteRange range) {
      return ReadFromDisk(base, name, range);
    };
    disk->AddFile(name, read_original, attributes.size_bytes);
  }
  co_return std::unique_ptr<Disk>(std::move(disk));
}

}  // namespace cleat
