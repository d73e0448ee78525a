#pragma once

#include <memory>
#include <vector>

#include "cli/daemon/daemon_config.h"
#include "io/unique_fd.h"

namespace cleat {

// What one disk's node runs on: the directory's lock, a control thread, a shard's thread and a
// listener. It shares none of them, so a disk that blocks its threads delays no other.
class DiskThreads {
 public:
  // Blocks for as long as the disk does. So does the destructor.
  static Result<std::unique_ptr<DiskThreads>> Start(const ChunkserverConfig& config,
                                                    const DiskConfig& disk);
  ~DiskThreads();

  IoThread& GetControlThread() const { return *threads_.front(); }
  uint64_t GetDeviceId() const { return device_id_; }
  // Returns whether the configured path no longer leads to the locked directory, as after a mount.
  // Blocks for as long as the disk does.
  bool IsDirectoryReplaced() const;
  // Control thread only.
  Result<std::unique_ptr<Chunkserver>> CreateChunkserver(ChunkserverOptions options,
                                                         ChunkserverEvents events) const;

 private:
  Status AddThread(const std::string& name, const IoOptions& options,
                   const std::filesystem::path& directory);

  std::filesystem::path lock_path_;
  UniqueFd lock_;
  uint64_t device_id_ = 0;
  std::vector<std::unique_ptr<IoThread>> threads_;
  std::vector<std::unique_ptr<Disk>> disks_;  // Each thread's handle on the directory.
  std::unique_ptr<Listener> listener_;
};

}  // namespace cleat
