#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"
#include "io/disk/copy_thread.h"
#include "io/latency_changes.h"
#include "io/loop/event_loop.h"

namespace cleat {

struct InjectedDiskLatency {
  Duration base{};        // IoOptions::disk_latency.
  Duration bulk_write{};  // IoOptions::bulk_write_latency.
  std::shared_ptr<const LatencyChanges> changes = std::make_shared<LatencyChanges>();
};

// A Disk for experiments. It delays each operation by `latency`. On tmpfs it also copies on the
// loop's thread or on `copy_threads`, because the ring would wake a kernel worker thread for each
// copy, which no NVMe device needs (journal/disk-submission.md). Otherwise as OpenUringDisk.
Result<std::unique_ptr<Disk>> OpenEmulatedDisk(EventLoop& loop, CopyThreads& copy_threads,
                                               const std::filesystem::path& directory,
                                               const InjectedDiskLatency& latency,
                                               bool submits_directly);

}  // namespace cleat
