#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/clock.h"
#include "io/disk.h"

namespace cleat {

// A view of a disk that can repeat failed reads. Recovery decides once what each block of the log
// holds, so it must not take a passing error for a bad sector. It outlives its files.
class RetryingDisk final : public Disk {
 public:
  RetryingDisk(Clock& clock, Disk& disk) : clock_(clock), disk_(disk) {}

  // While it is set, a read fails with kIoError only after kMaxFailedAttempts, and no sooner than
  // kReadErrorTimeout after the first error of any read.
  void SetRetriesReads(bool retries_reads);

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override;
  Task<Status> Remove(std::string name) override { return disk_.Remove(std::move(name)); }
  Task<Status> Rename(std::string name, std::string new_name) override {
    return disk_.Rename(std::move(name), std::move(new_name));
  }
  Task<Status> SyncDirectory() override { return disk_.SyncDirectory(); }
  Task<Result<std::vector<std::string>>> ListFiles() override { return disk_.ListFiles(); }
  Result<FileAttributes> GetAttributes(const std::string& name) override {
    return disk_.GetAttributes(name);
  }
  Result<DiskSpace> GetSpace() override { return disk_.GetSpace(); }
  Task<std::string> FindExhaustedResource(uint64_t file_bytes) override {
    return disk_.FindExhaustedResource(file_bytes);
  }

 private:
  class RetryingFile;

  Task<Result<std::shared_ptr<File>>> OpenRetryingFile(std::string name, OpenMode mode);
  Task<Result<Buffer>> ReadWithRetries(std::shared_ptr<File> file, ByteRange range);

  Clock& clock_;
  Disk& disk_;
  bool retries_reads_ = false;
  std::optional<Instant> retry_deadline_;
};

}  // namespace cleat
