#include "store/retrying_disk.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"

namespace cleat {

class RetryingDisk::RetryingFile final : public File {
 public:
  RetryingFile(RetryingDisk& disk, std::shared_ptr<File> file)
      : disk_(disk), file_(std::move(file)) {}

  Task<Result<Buffer>> Read(ByteRange range) override {
    return disk_.retries_reads_ ? disk_.ReadWithRetries(file_, range) : file_->Read(range);
  }
  Task<Status> Write(uint64_t offset, std::vector<Buffer> buffers, Durability durability) override {
    return file_->Write(offset, std::move(buffers), durability);
  }
  Task<Result<Buffer>> ReadAndInspect(ByteRange range, BufferProcessor inspect) override {
    return disk_.retries_reads_ ? File::ReadAndInspect(range, std::move(inspect))
                                : file_->ReadAndInspect(range, std::move(inspect));
  }
  Task<Status> FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                            BufferProcessor fill) override {
    return file_->FillAndWrite(offset, std::move(buffer), durability, std::move(fill));
  }
  Task<Status> Sync() override { return file_->Sync(); }
  Task<Status> Allocate(ByteRange range) override { return file_->Allocate(range); }
  Task<Status> PunchHole(ByteRange range) override { return file_->PunchHole(range); }
  Task<Result<uint64_t>> GetSize() override { return file_->GetSize(); }

 private:
  RetryingDisk& disk_;
  std::shared_ptr<File> file_;
};

void RetryingDisk::SetRetriesReads(bool retries_reads) {
  retries_reads_ = retries_reads;
  retry_deadline_.reset();
}

Task<Result<std::shared_ptr<File>>> RetryingDisk::Open(std::string name, OpenMode mode) {
  return retries_reads_ ? OpenRetryingFile(std::move(name), mode)
                        : disk_.Open(std::move(name), mode);
}

Task<Result<std::shared_ptr<File>>> RetryingDisk::OpenRetryingFile(std::string name,
                                                                   OpenMode mode) {
  CLEAT_CO_ASSIGN_OR_RETURN(auto file, co_await disk_.Open(std::move(name), mode));
  co_return std::shared_ptr<File>(std::make_shared<RetryingFile>(*this, std::move(file)));
}

Task<Result<Buffer>> RetryingDisk::ReadWithRetries(std::shared_ptr<File> file, ByteRange range) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Buffer> bytes = co_await file->Read(range);
    if (bytes.status().code() != StatusCode::kIoError) co_return bytes;
    if (!retry_deadline_) {
      CLEAT_COVER("recovery_retried_read");
      spdlog::warn("a read has failed, and is repeated for {} s: {}", kReadErrorTimeout / 1s,
                   bytes.status());
      retry_deadline_ = clock_.Now() + kReadErrorTimeout;
    }
    if (clock_.Now() < *retry_deadline_) {
      co_await Sleep(clock_, kDiskRetryDelay);
    } else if (attempt_count >= kMaxFailedAttempts) {
      co_return bytes;
    }
  }
}

}  // namespace cleat
