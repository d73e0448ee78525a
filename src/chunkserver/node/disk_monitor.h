#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "io/clock.h"
#include "io/disk.h"

namespace cleat {

inline constexpr std::string_view kIdentityFileName = "identity";

// Detects the faults of a data directory that no write reveals: files that were deleted by another
// process, whose open descriptors still accept writes, and a disk that fails every read.
class DiskMonitor {
 public:
  // `clock` and `disk` belong to the thread that calls the methods.
  DiskMonitor(Clock& clock, Disk& disk);
  ~DiskMonitor();

  // Returns a view of `disk`, for the thread of `disk`. The stores must create and remove files
  // only through such a view. It is valid for the lifetime of the monitor.
  Disk& TrackDisk(Disk& disk);
  // Call once, before any store is opened.
  Task<Status> TrackExistingFiles();
  // Call after the identity file is written. Completes with kNotFound if a file was deleted, with
  // kCorruptData if the identity file was truncated, and with kIoError if the disk is unreadable.
  Task<Status> WaitForFailure();

 private:
  class TrackedDisk;

  // The store files that must exist. Thread-safe.
  class FileRegistry {
   public:
    void Insert(const std::string& name);
    void Erase(const std::string& name);
    bool Contains(const std::string& name) const;
    // Returns a share of the names. Successive calls rotate through all of them.
    std::vector<std::string> SelectNextNames();

   private:
    mutable std::mutex mutex_;
    std::set<std::string> names_;
    std::string last_selected_name_;
  };

  Task<Status> CheckIdentityFile();
  Task<Status> CheckStoreFile(std::string name);

  Clock& clock_;
  Disk& disk_;
  FileRegistry registry_;
  std::vector<std::unique_ptr<TrackedDisk>> tracked_disks_;
  int read_failure_count_ = 0;  // Consecutive.
};

}  // namespace cleat
