#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "io/clock.h"
#include "io/forwarding_disk.h"

namespace cleat {

// A view of a disk that can repeat failed reads. Recovery decides once what each block of the log
// holds, so it must not take a passing error for a bad sector. It outlives its files.
class RetryingDisk final : public ForwardingDisk {
 public:
  RetryingDisk(Clock& clock, Disk& disk) : ForwardingDisk(disk), clock_(clock) {}

  // While it is set, a read fails with kIoError only after kMaxFailedAttempts, and no sooner than
  // kReadErrorTimeout after the first error of any read.
  void SetRetriesReads(bool retries_reads);

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override;

 private:
  class RetryingFile;

  Task<Result<std::shared_ptr<File>>> OpenRetryingFile(std::string name, OpenMode mode);
  Task<Result<Buffer>> ReadWithRetries(std::shared_ptr<File> file, ByteRange range);

  Clock& clock_;
  bool retries_reads_ = false;
  std::optional<Instant> retry_deadline_;
};

}  // namespace cleat
