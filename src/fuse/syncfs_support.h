#pragma once

// The kernel passes sync(2) and syncfs(2) only to a FUSE mount that names a block device, and only
// since Linux 6.18. See journal/filesystem-syncfs.md.

#include <filesystem>
#include <string>

#include "io/io_thread.h"
#include "io/unique_fd.h"

namespace cleat::cleatfs {

// A block device that holds no data. The kernel frees it when it is neither open nor mounted.
struct PlaceholderDevice {
  UniqueFd descriptor;
  std::string path;
};

// Needs root and that kernel. losetup(8) shows `label`.
Result<PlaceholderDevice> CreatePlaceholderDevice(const std::string& label);

// Loop thread only. Calls syncfs(2) on `directory` in a child process.
Task<Status> RunSyncfs(IoThread& thread, std::filesystem::path directory);

}  // namespace cleat::cleatfs
