#pragma once

#include "client/volume.h"
#include "fs/format.h"

namespace cleat::cleatfs {

struct FormatOptions {
  uint64_t file_system_id = 0;
  uint32_t root_uid = 0;
  uint32_t root_gid = 0;
  uint64_t region_bytes = kMaxRegionBytes;
};

// Discards the whole volume, which is open for writing, and creates an empty file system.
Task<Status> FormatVolume(Volume& volume, FormatOptions options);

struct CheckReport {
  uint64_t directory_count = 0;
  uint64_t file_count = 0;    // Counts every other type.
  uint64_t orphan_count = 0;  // Inodes without a name: in use, or deleted by the next writer.
  uint64_t extent_count = 0;
  uint64_t allocated_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t metadata_bytes = 0;
  uint64_t max_metadata_bytes = 0;
};

// Verifies the superblock, the journal, the directory tree and the extents. It only reads, and is
// correct while a writer runs.
Task<Result<CheckReport>> CheckVolume(Volume& volume);

}  // namespace cleat::cleatfs
