#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "base/synchronization.h"
#include "fs/file_system.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// Identifies one open(2) of a file.
using FileHandle = uint64_t;

// Detects sequential reads and fetches the bytes that follow them. Only a writer can use it,
// because it must be told of every change. Not thread-safe.
class ReadAhead {
 public:
  using ReadFunction = std::function<Task<ReadResult>(InodeNumber, ByteRange)>;

  // Bounds how long an abandoned stream holds memory.
  static constexpr Duration kMaxAge = 1s;

  ReadAhead(Clock& clock, ReadFunction read) : clock_(clock), read_(std::move(read)) {}
  ReadAhead(const ReadAhead&) = delete;

  // As `read`, for a file that has `size_bytes`.
  Task<ReadResult> Read(FileHandle handle, InodeNumber number, ByteRange range,
                        uint64_t size_bytes);
  void RemoveStream(FileHandle handle);
  // Call when bytes of a file change or are truncated.
  void Invalidate(InodeNumber number, ByteRange range);

 private:
  struct Segment {
    ByteRange range;
    Instant start_time;
    std::optional<ReadResult> result;
    Condition completed;
    Task<> fetch;
  };
  // Adjacent, in order. A read keeps those that it waits for.
  using Segments = std::deque<std::shared_ptr<Segment>>;

  // The latest reads of one handle, each of which started where the previous one ended.
  struct Stream {
    FileHandle handle = 0;
    InodeNumber number = 0;
    uint64_t start_offset = 0;
    uint64_t next_offset = 0;
    uint64_t last_read_bytes = 0;
    Segments segments;  // If any, the first contains `next_offset`.

    uint64_t GetFetchedEnd() const {
      return segments.empty() ? next_offset : segments.back()->range.end();
    }
  };

  // Returns the stream that a read at `offset` continues, or a new one.
  Stream& SelectStream(FileHandle handle, InodeNumber number, uint64_t offset);
  // Starts segments until they reach `end`, the end of the file or the memory limit.
  void StartSegments(Stream& stream, uint64_t end, uint64_t segment_bytes, uint64_t size_bytes);
  uint64_t CountFetchedBytes() const;
  Task<> FetchSegment(InodeNumber number, Segment& segment);
  Task<ReadResult> ReadFromSegments(InodeNumber number, ByteRange range, Segments segments);

  Clock& clock_;
  ReadFunction read_;
  std::list<Stream> streams_;  // The most recently used is first.
};

}  // namespace cleat::cleatfs
