#include "chunkserver/node/resource_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/tuning.h"
#include "store/store_files.h"

namespace cleat {

void ResourceMonitor::StartProbe() {
  if (!probe_.IsRunning()) probe_ = RunProbe();
}

Task<> ResourceMonitor::RunProbe() {
  std::string resource = co_await disk_.FindExhaustedResource(GetImageFileBytes());
  failure_count_ = resource.empty() ? 0 : std::min(failure_count_ + 1, kMaxFailedAttempts);
  // A report starts moving replicas, which a momentary lack does not justify.
  if (failure_count_ < kMaxFailedAttempts) resource.clear();
  if (resource == exhausted_resource_) co_return;
  if (resource.empty()) {
    spdlog::info("files can be created again");
  } else {
    spdlog::error("cannot create files for lack of {}", resource);
  }
  exhausted_resource_ = std::move(resource);
}

}  // namespace cleat
