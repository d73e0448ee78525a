#include "fs/read_ahead.h"

namespace cleat::cleatfs {
namespace {

constexpr size_t kMaxStreamCount = 64;
constexpr uint64_t kMaxFetchedBytes = 64 * kMiB;
// A stream fetches this many times what it has read, which bounds the waste when it ends.
constexpr uint64_t kWindowGrowthFactor = 4;
constexpr uint64_t kMaxWindowBytes = 4 * kMiB;
constexpr uint64_t kSegmentsPerWindow = 8;

}  // namespace

Task<ReadResult> ReadAhead::Read(FileHandle handle, InodeNumber number, ByteRange range,
                                 uint64_t size_bytes) {
  const ByteRange file_range = range.Intersect({0, size_bytes});
  if (file_range.empty()) return read_(number, range);
  Stream& stream = SelectStream(handle, number, range.offset);
  const uint64_t window_bytes =
      std::min(kWindowGrowthFactor * (range.offset - stream.start_offset), kMaxWindowBytes);
  // The kernel splits a large read, and the shorter rest of one is no sign of a scan.
  const bool is_shorter = range.length < std::exchange(stream.last_read_bytes, range.length);
  if (window_bytes > 0 && !(is_shorter && stream.segments.empty())) {
    StartSegments(stream, file_range.end() + window_bytes, window_bytes / kSegmentsPerWindow,
                  size_bytes);
  }
  const bool is_fetched = stream.GetFetchedEnd() >= file_range.end();
  Task<ReadResult> result;
  if (is_fetched) {
    const auto end = std::ranges::find_if(stream.segments, [&](const auto& segment) {
      return segment->range.offset >= file_range.end();
    });
    result = ReadFromSegments(number, file_range, {stream.segments.begin(), end});
  } else {
    result = read_(number, range);
  }
  stream.next_offset = file_range.end();
  while (!stream.segments.empty() && stream.segments.front()->range.end() <= stream.next_offset) {
    stream.segments.pop_front();
  }
  return result;
}

void ReadAhead::RemoveStream(FileHandle handle) {
  streams_.remove_if([&](const Stream& stream) { return stream.handle == handle; });
}

void ReadAhead::Invalidate(InodeNumber number, ByteRange range) {
  streams_.remove_if([&](const Stream& stream) {
    return stream.number == number &&
           range.Overlaps(ByteRange::FromBounds(stream.next_offset, stream.GetFetchedEnd()));
  });
}

ReadAhead::Stream& ReadAhead::SelectStream(FileHandle handle, InodeNumber number, uint64_t offset) {
  const Instant expiry_time = clock_.Now() - kMaxAge;
  streams_.remove_if([&](const Stream& stream) {
    if (stream.handle == handle && stream.next_offset != offset) return true;
    return !stream.segments.empty() && stream.segments.front()->start_time <= expiry_time;
  });
  const auto found = std::ranges::find(streams_, handle, &Stream::handle);
  if (found != streams_.end()) {
    streams_.splice(streams_.begin(), streams_, found);
    return streams_.front();
  }
  if (streams_.size() == kMaxStreamCount) streams_.pop_back();
  return streams_.emplace_front(handle, number, offset, offset);
}

void ReadAhead::StartSegments(Stream& stream, uint64_t end, uint64_t segment_bytes,
                              uint64_t size_bytes) {
  while (stream.GetFetchedEnd() < std::min(end, size_bytes) &&
         CountFetchedBytes() < kMaxFetchedBytes) {
    const uint64_t offset = stream.GetFetchedEnd();
    // Aligned, so that no page comes from two volume reads.
    const uint64_t segment_end = AlignUp(offset + segment_bytes + 1, kExtentAlignmentBytes);
    Segment& segment = *stream.segments.emplace_back(std::make_shared<Segment>(
        ByteRange::FromBounds(offset, std::min(segment_end, size_bytes)), clock_.Now()));
    segment.fetch = FetchSegment(stream.number, segment);
  }
}

uint64_t ReadAhead::CountFetchedBytes() const {
  uint64_t fetched_bytes = 0;
  for (const Stream& stream : streams_) {
    if (stream.segments.empty()) continue;
    fetched_bytes += stream.GetFetchedEnd() - stream.segments.front()->range.offset;
  }
  return fetched_bytes;
}

Task<> ReadAhead::FetchSegment(InodeNumber number, Segment& segment) {
  segment.result = co_await read_(number, segment.range);
  segment.completed.NotifyAll();
}

Task<ReadResult> ReadAhead::ReadFromSegments(InodeNumber number, ByteRange range,
                                             Segments segments) {
  // Fails if the writer has been fenced since the segments were fetched.
  if (const Errno error = (co_await read_(number, {range.offset, 1})).error) co_return {error};
  const Buffer data = segments.size() == 1 ? Buffer() : Buffer::Allocate(range.length);
  for (const std::shared_ptr<Segment>& segment : segments) {
    while (!segment->result) co_await segment->completed.Wait();
    // The segment failed or was truncated, perhaps only outside `range`.
    if (segment->result->data.size() != segment->range.length) {
      co_return co_await read_(number, range);
    }
    const ByteRange part = range.Intersect(segment->range);
    Buffer bytes = segment->result->data.Slice(part.offset - segment->range.offset, part.length);
    if (segments.size() == 1) co_return {.data = std::move(bytes)};
    std::ranges::copy(bytes.view(), data.data() + (part.offset - range.offset));
  }
  co_return {.data = data};
}

}  // namespace cleat::cleatfs
