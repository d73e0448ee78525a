#include <fcntl.h>
#include <unistd.h>

#include "base/product_limits.h"
#include "io/unique_fd.h"
#include "load/front_end.h"

namespace cleat::bench {
namespace {

class FileFrontEnd final : public FrontEnd {
 public:
  // `files` has that of the log, and then one for each chunk.
  FileFrontEnd(std::vector<UniqueFd> files, CompletionHandler complete)
      : files_(std::move(files)), complete_(std::move(complete)) {}

  uint64_t GetSizeBytes() const override { return (files_.size() - 1) * kChunkBytes; }

  void StartRequest(const FrontEndRequest& request) override {
    complete_(request, Transfer(request));
  }

 private:
  Status Transfer(const FrontEndRequest& request) {
    const auto [volume_offset, length] = request.range;
    const bool is_log = request.request_class == RequestClass::kLog;
    const bool is_write = request.operation == Operation::kWrite;
    const int fd = files_[is_log ? 0 : 1 + volume_offset / kChunkBytes].get();
    const auto offset = static_cast<off_t>(volume_offset % kChunkBytes);
    const ssize_t size = is_write ? pwrite(fd, request.payload.data(), length, offset)
                                  : pread(fd, request.read_output, length, offset);
    if (size < 0) return Status::FromErrno(errno, is_write ? "pwrite" : "pread");
    if (std::cmp_less(size, length)) {
      return {StatusCode::kIoError, "transferred only {} bytes", size};
    }
    if (is_log && is_write && fdatasync(fd) != 0) return Status::FromErrno(errno, "fdatasync");
    return {};
  }

  std::vector<UniqueFd> files_;
  CompletionHandler complete_;
};

}  // namespace

Result<std::unique_ptr<FrontEnd>> OpenFiles(const std::filesystem::path& directory,
                                            uint64_t chunk_count,
                                            FrontEnd::CompletionHandler complete) {
  std::vector<UniqueFd> files;
  for (uint64_t index = 0; index <= chunk_count; ++index) {
    const auto path = directory / (index == 0 ? "log" : fmt::format("data-{}", index));
    files.emplace_back(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!files.back()) return Status::FromErrno(errno, "cannot open " + path.string());
  }
  return std::make_unique<FileFrontEnd>(std::move(files), std::move(complete));
}

}  // namespace cleat::bench
