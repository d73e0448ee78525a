#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "io/event_loop.h"

namespace cleat {

struct InjectedDiskLatency {
  Duration base{};        // IoOptions::disk_latency.
  Duration bulk_write{};  // IoOptions::bulk_write_latency.
};

// A Disk for experiments, which only the injection settings select. It delays each operation. On
// tmpfs it also copies on the loop's thread, because the ring would hand each copy to a kernel
// worker thread, which no NVMe device needs (journal/disk-submission.md). Otherwise as
// OpenUringDisk.
Result<std::unique_ptr<Disk>> OpenEmulatedDisk(EventLoop& loop,
                                               const std::filesystem::path& directory,
                                               InjectedDiskLatency latency);

}  // namespace cleat
