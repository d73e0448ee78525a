#pragma once

#include "fs/cache_lease.h"
#include "fs/scan_detector.h"
#include "fs/write_queue.h"

namespace cleat::cleatfs {

// The writer's reads of file data: from the cache under the lease (F1), or from the volume. Not
// thread-safe.
class CachingReader {
 public:
  CachingReader(Volume& volume, WriteQueue& queue, DataCache& cache, CacheLease& lease);

  // Waits for the earlier writes that overlap `range`.
  Task<Result<Buffer>> ReadVolume(ByteRange range);
  // Call for each read of a file.
  void ReadAhead(InodeNumber number, const Inode& inode, ByteRange file_range);

 private:
  // Returns an empty buffer if the cache cannot answer.
  Task<Buffer> ReadCache(ByteRange range);
  Task<Result<Buffer>> ReadUncached(ByteRange range);
  Task<Result<Buffer>> LoadSegment(ByteRange range);
  Task<> PrefetchSegment(ByteRange range);

  Volume& volume_;
  WriteQueue& queue_;
  DataCache& cache_;
  CacheLease& lease_;
  ScanDetector scans_;
  uint64_t prefetching_bytes_ = 0;
  TaskGroup prefetches_;
};

}  // namespace cleat::cleatfs
