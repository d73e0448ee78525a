#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/callback.h"
#include "io/clock.h"
#include "io/disk.h"

namespace cleat {

inline constexpr std::string_view kIdentityFileName = "identity";
// A disk that leaves one small read unanswered for this long has its replicas rebuilt.
inline constexpr Duration kDiskHangTimeout = 20s;

// Detects the faults of a data directory that no write reveals: files that another process has
// deleted, replaced or truncated, whose open descriptors still accept writes, and a disk that fails
// every read or answers none.
class DiskMonitor {
 public:
  // `clock` and `disk` belong to the thread that calls the methods.
  DiskMonitor(Clock& clock, Disk& disk);
  ~DiskMonitor();

  // Returns a view of `disk`, for the thread of `clock` and `disk`. The stores must create and
  // remove files only through such a view. It is valid for the lifetime of the monitor. Its durable
  // writes and syncs fail if the file has lost its name, and durable writes also if the file has
  // shrunk. While the disk is unreadable, the view's reads, durable writes and syncs wait as on a
  // hung disk. So no write is acknowledged, and no block is taken for a bad sector.
  Disk& TrackDisk(Clock& clock, Disk& disk);
  // Call once, before any store is opened.
  Task<Status> TrackExistingFiles();
  // Call after the identity file is written. Completes with kNotFound if a file was deleted or
  // replaced, and with kCorruptData if one was truncated.
  // `on_hang_changed` gets an error when the disk has hung or is unreadable, and success when it
  // answers again.
  Task<Status> WaitForFailure(Callback<void(const Status&)> on_hang_changed);

 private:
  class TrackedDisk;
  class TrackedFile;

  // The store files that must exist. Thread-safe.
  class FileRegistry {
   public:
    void Insert(const std::string& name);
    void Erase(const std::string& name);
    bool Contains(const std::string& name) const;
    // Returns a share of the names. Successive calls rotate through all of them.
    std::vector<std::string> SelectNextNames();
    // Fails with kNotFound if `name` is registered, and is not the file that it was at the first
    // call. Otherwise returns the file's size, if the disk tells it.
    Result<std::optional<uint64_t>> VerifyFile(Disk& disk, const std::string& name);
    // Keeps the first.
    void SetFailure(const Status& failure);
    Status GetFailure() const;
    bool IsUnreadable() const { return is_unreadable_; }
    // Returns the previous value.
    bool SetUnreadable(bool is_unreadable) { return is_unreadable_.exchange(is_unreadable); }

   private:
    mutable std::mutex mutex_;
    std::map<std::string, uint64_t> file_ids_;  // Zero until VerifyFile.
    Status failure_;
    std::atomic<bool> is_unreadable_ = false;
    std::string last_selected_name_;
  };

  Task<Status> WaitForCheck(Task<Status> check);
  Task<Status> CheckIdentityFile();
  Task<Status> CheckStoreFile(std::string name);

  Clock& clock_;
  Disk& disk_;
  FileRegistry registry_;
  std::vector<std::unique_ptr<TrackedDisk>> tracked_disks_;
  Callback<void(const Status&)> on_hang_changed_;
  std::shared_ptr<File> identity_file_;  // From the last open that succeeded.
  int read_failure_count_ = 0;           // Consecutive.
};

}  // namespace cleat
