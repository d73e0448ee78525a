#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/disk.h"

namespace cleat {

// A view of a disk that detects operations which do not complete. It must outlive its files. Not
// thread-safe.
class StallDetectingDisk final : public Disk {
 public:
  explicit StallDetectingDisk(Disk& disk) : disk_(disk) {}

  // Call once in each `interval`. Returns whether an operation has been in progress for
  // kDiskStallTimeout. It counts the calls, so a pause of the process is no stall.
  bool DetectStall(Duration interval);

  Task<Result<std::shared_ptr<File>>> Open(std::string name, OpenMode mode) override;
  // Nothing waits for a removal, which may take long.
  Task<Status> Remove(std::string name) override { return disk_.Remove(std::move(name)); }
  Task<Status> Rename(std::string name, std::string new_name) override {
    return Track(disk_.Rename(std::move(name), std::move(new_name)));
  }
  Task<Status> SyncDirectory() override { return Track(disk_.SyncDirectory()); }
  Task<Result<std::vector<std::string>>> ListFiles() override { return disk_.ListFiles(); }
  Result<FileAttributes> GetAttributes(const std::string& name) override {
    return disk_.GetAttributes(name);
  }
  Result<DiskSpace> GetSpace() override { return disk_.GetSpace(); }
  Task<std::string> FindExhaustedResource(uint64_t file_bytes) override {
    return disk_.FindExhaustedResource(file_bytes);
  }

 private:
  class TrackedFile;

  template <typename T>
  Task<T> Track(Task<T> operation) {
    const std::shared_ptr<void> token = token_;
    co_return co_await operation;
  }

  Disk& disk_;
  // The operations that start in one interval share a token.
  std::shared_ptr<void> token_ = std::make_shared<char>();
  std::deque<std::weak_ptr<void>> earlier_tokens_;  // Oldest first.
};

}  // namespace cleat
