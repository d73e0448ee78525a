#pragma once

// The stream of `cleat snapshot export`: a header, extents in increasing order, and an end record.
// stream.cc has the byte layout.

#include <cstdint>
#include <cstdio>
#include <optional>
#include <string>

#include "backup/extent.h"
#include "base/status.h"

namespace cleat::backup {

// Identifies a snapshot's contents in every cluster that has imported them.
struct SnapshotLabel {
  std::string name;
  uint64_t identity = 0;

  bool operator==(const SnapshotLabel&) const = default;
};

struct StreamHeader {
  bool IsIncremental() const { return base.identity != 0; }

  SnapshotLabel snapshot;
  SnapshotLabel base;  // Empty in a full stream.
  uint64_t size_bytes = 0;
  int64_t creation_time_seconds = 0;

  bool operator==(const StreamHeader&) const = default;
};

// Call the methods in their order here. They block.
class StreamWriter {
 public:
  explicit StreamWriter(FILE& file) : file_(file) {}

  Status WriteHeader(const StreamHeader& header);
  Status WriteExtent(const Extent& extent);
  // Also flushes the file.
  Status WriteEnd();

 private:
  Status WriteSection(std::string_view bytes);

  FILE& file_;
  uint32_t crc_ = 0;
  uint64_t extents_end_ = 0;
};

// Returns only bytes that match their checksum. Its methods block.
class StreamReader {
 public:
  explicit StreamReader(FILE& file) : file_(file) {}

  Result<StreamHeader> ReadHeader();
  // Returns nothing at the end of a complete stream.
  Result<std::optional<Extent>> ReadExtent();

 private:
  Status ReadBytes(void* target, size_t size);
  Status ReadSection(void* target, size_t size);
  Status MakeDamageError(std::string_view cause) const;

  FILE& file_;
  uint64_t file_offset_ = 0;
  uint32_t crc_ = 0;
  ByteRange remaining_range_;  // The part of the volume after the last extent.
};

}  // namespace cleat::backup
