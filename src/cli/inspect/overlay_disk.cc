#include "cli/inspect/overlay_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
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

class OverlayFile final : public File {
 public:
  // `path` is empty for a new file.
  OverlayFile(Clock& clock, fs::path path, uint64_t size_bytes)
      : clock_(clock), path_(std::move(path)), size_bytes_(size_bytes) {}

  Task<Result<Buffer>> Read(ByteRange range) override {
    return CompleteLater(clock_, ReadNow(range));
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
  Result<Buffer> ReadNow(ByteRange range) const {
    Buffer data = Buffer::AllocateAligned(range.length);
    std::memset(data.data(), 0, data.size());
    if (!path_.empty()) CLEAT_RETURN_IF_ERROR(ReadOriginal(range.offset, data));
    for (const ByteRange hole : holes_) {
      const ByteRange part = hole.Intersect(range);
      if (!part.empty()) std::memset(data.data() + (part.offset - range.offset), 0, part.length);
    }
    for (auto block = written_blocks_.lower_bound(range.offset);
         block != written_blocks_.end() && block->first < range.end(); ++block) {
      std::memcpy(data.data() + (block->first - range.offset), block->second.data(), kBlockBytes);
    }
    return data;
  }

  // Keeps no descriptor, because a directory may have more files than the process may open.
  Status ReadOriginal(uint64_t offset, const Buffer& data) const {
    const UniqueFd file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    for (size_t position = 0; position < data.size();) {
      const ssize_t count = !file
                                ? -1
                                : pread(file.get(), data.data() + position, data.size() - position,
                                        static_cast<off_t>(offset + position));
      if (count < 0) return Status::FromErrno(errno, fmt::format("cannot read {}", path_.string()));
      if (count == 0) break;
      position += count;
    }
    return {};
  }

  Clock& clock_;
  fs::path path_;
  uint64_t size_bytes_;
  std::vector<ByteRange> holes_;
  std::map<uint64_t, Buffer> written_blocks_;  // By offset. They hide the holes.
};

class OverlayDisk final : public Disk {
 public:
  explicit OverlayDisk(Clock& clock) : clock_(clock) {}

  void AddFile(const std::string& name, const fs::path& path, uint64_t size_bytes) {
    files_.try_emplace(name, std::make_shared<OverlayFile>(clock_, path, size_bytes));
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
      if (entry.is_regular_file()) disk->AddFile(entry.path().filename(), entry, entry.file_size());
    }
  } catch (const fs::filesystem_error& error) {
    return Status::FromErrno(error.code().value(),
                             fmt::format("cannot list {}", directory.string()));
  }
  return disk;
}

}  // namespace cleat
