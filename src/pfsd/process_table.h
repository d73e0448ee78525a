#pragma once

// The mounts and descriptors of a process. Thread-safe.

#include "file_service/client/client_file.h"

namespace cleat::pfsd {

using file_service::Attachment;
using file_service::Errno;

struct Descriptor : file_service::ClientFile {
  using ClientFile::ClientFile;

  // Serializes the calls that use `position`. A child has a mutex of its own.
  std::unique_lock<std::mutex> LockPosition();
  uint64_t position = 0;

 private:
  std::mutex position_mutex_;
  uint64_t mutex_fork_generation_ = file_service::GetForkGeneration();
};

// Returns null if `volume_name` is not mounted.
std::shared_ptr<Attachment> FindMount(std::string_view volume_name);
// A null `attachment` unmounts. Returns the previous one.
std::shared_ptr<Attachment> ExchangeMount(const std::string& volume_name,
                                          std::shared_ptr<Attachment> attachment);

int AddDescriptor(const std::shared_ptr<Descriptor>& descriptor);
// These return null if `fd` is not open.
std::shared_ptr<Descriptor> FindDescriptor(int fd);
std::shared_ptr<Descriptor> RemoveDescriptor(int fd);

}  // namespace cleat::pfsd
