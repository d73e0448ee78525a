#pragma once

#include <string>

#include "base/tuning.h"
#include "io/disk.h"

namespace cleat {

// Detects the lack of any resource that a new image needs, by creating a file like one. So it
// covers limits that no counter shows, and also works on a node that has no replica left.
class ResourceMonitor {
 public:
  explicit ResourceMonitor(Disk& disk) : disk_(disk) {}

  // Starts a probe unless one is in progress. Never waits, because the disk may hang.
  void StartProbe();
  // Empty unless the latest probes have all failed.
  const std::string& GetExhaustedResource() const { return exhausted_resource_; }

 private:
  Task<> RunProbe();

  Disk& disk_;
  int failure_count_ = kMaxFailedAttempts - 1;  // Consecutive. A lack at start-up counts at once.
  std::string exhausted_resource_;
  Task<> probe_;
};

}  // namespace cleat
