#pragma once

#include <vector>

#include "fs/records.h"

namespace cleat::cleatfs {

// Recognizes sequential reads, of any callers, and decides how far to read ahead. Not thread-safe.
class ScanDetector {
 public:
  explicit ScanDetector(uint64_t max_window_bytes) : max_window_bytes_(max_window_bytes) {}

  // Returns the next part of the file to prefetch, which may be empty or past its end.
  ByteRange RecordRead(InodeNumber number, ByteRange range);

 private:
  struct Scan {
    InodeNumber number = 0;
    uint64_t read_end = 0;
    uint64_t prefetch_end = 0;
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
  };

  const uint64_t max_window_bytes_;
  std::vector<Scan> scans_;  // Most recently used first.
};

}  // namespace cleat::cleatfs
