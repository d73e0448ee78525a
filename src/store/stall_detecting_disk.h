#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "base/units.h"
#include "io/forwarding_disk.h"

namespace cleat {

// A view of a disk that detects operations which do not complete. It must outlive its files. Not
// thread-safe.
class StallDetectingDisk final : public ForwardingDisk {
 public:
  explicit StallDetectingDisk(Disk& disk) : ForwardingDisk(disk) {}

  // Call once in each `interval`. Returns whether an operation has been in progress for
  // kDiskStallTimeout. It counts the calls, so a pause of the process is no stall.
  bool DetectStall(Duration interval);
  // Returns the number of operations that have completed since the previous call.
  uint64_t TakeCompletionCount() { return std::exchange(completion_count_, 0); }

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override;
  // Remove is not tracked: nothing waits for it, and it may take long.
  Task<Status> Rename(std::string name, std::string new_name) override {
    return Track(disk_.Rename(std::move(name), std::move(new_name)));
  }
  Task<Status> SyncDirectory() override { return Track(disk_.SyncDirectory()); }

 private:
  class TrackedFile;

  template <typename T>
  Task<T> Track(Task<T> operation) {
    const std::shared_ptr<void> token = token_;
    T result = co_await operation;
    ++completion_count_;
    co_return result;
  }

  // The operations that start in one interval share a token.
  std::shared_ptr<void> token_ = std::make_shared<char>();
  std::deque<std::weak_ptr<void>> earlier_tokens_;  // Oldest first.
  uint64_t completion_count_ = 0;
};

}  // namespace cleat
