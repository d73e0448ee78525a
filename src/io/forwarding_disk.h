#pragma once

#include <string>
#include <utility>
#include <vector>

#include "io/disk.h"

namespace cleat {

// The base of a view of another disk. Every method but Open calls that disk's, unless overridden.
class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& disk) : disk_(disk) {}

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

 protected:
  Disk& disk_;
};

}  // namespace cleat
