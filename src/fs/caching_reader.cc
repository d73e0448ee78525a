#include "fs/caching_reader.h"

#include <absl/cleanup/cleanup.h>

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxReadAheadBytes = 2 * kMiB;
constexpr uint64_t kMaxPrefetchingBytes = 16 * kMiB;
constexpr uint64_t kMaxSegmentBytes = 256 * kKiB;

bool IsLoading(const DataCache::Part& part) { return part.segment->data.empty(); }

Buffer GetPartData(const DataCache::Part& part) {
  return part.segment->data.Slice(part.range.offset - part.segment->range.offset,
                                  part.range.length);
}

}  // namespace

CachingReader::CachingReader(Volume& volume, WriteQueue& queue, DataCache& cache, CacheLease& lease)
    : volume_(volume),
      queue_(queue),
      cache_(cache),
      lease_(lease),
      scans_(std::min(kMaxReadAheadBytes, cache.GetCapacityBytes() / 4)) {}

Task<Result<Buffer>> CachingReader::ReadVolume(ByteRange range) {
  if (Buffer data = co_await ReadCache(range); !data.empty()) {
    CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForRange(range));
    // A read does not wait for a renewal, whose chunk may be unavailable.
    lease_.RenewIfDue();
    if (lease_.GetRemainingTime() > Duration()) co_return data;
  }
  const Task<Result<Buffer>> read =
      cache_.ShouldStore(range) ? LoadSegment(range) : ReadUncached(range);
  co_return co_await read;
}

// All parts are taken at one instant, so no write lies between them.
Task<Buffer> CachingReader::ReadCache(ByteRange range) {
  std::vector<DataCache::Part> parts = cache_.FindParts(range);
  for (size_t wait_count = parts.size(); std::ranges::any_of(parts, IsLoading); --wait_count) {
    if (wait_count == 0) co_return Buffer();
    co_await std::ranges::find_if(parts, IsLoading)->segment->load_ended.Wait();
    parts = cache_.FindParts(range);
  }
  if (parts.empty()) co_return Buffer();
  if (parts.size() == 1) co_return GetPartData(parts.front());
  Buffer data = Buffer::Allocate(range.length);
  for (const DataCache::Part& part : parts) {
    std::ranges::copy(GetPartData(part).view(), data.data() + (part.range.offset - range.offset));
  }
  co_return data;
}

Task<Result<Buffer>> CachingReader::ReadUncached(ByteRange range) {
  CLEAT_CO_RETURN_IF_ERROR(co_await queue_.WaitForRange(range));
  Result<Buffer> data = co_await volume_.Read(range, kNoTimeout);
  if (data.status().code() == StatusCode::kFenced) queue_.RecordFailure(data.status());
  co_return data;
}

// The segment precedes the read, so that each concurrent write removes its range from it.
Task<Result<Buffer>> CachingReader::LoadSegment(ByteRange range) {
  const std::shared_ptr<DataCache::Segment> segment = cache_.AddSegment(range);
  const absl::Cleanup end_load = [&] {
    if (segment->data.empty()) cache_.DropRange(range);
    segment->load_ended.NotifyAll();
  };
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer data, co_await ReadUncached(range));
  // A short payload may be a slice of a much larger receive buffer.
  segment->data = cache_.ShouldStore(range) ? Buffer::CopyFrom(data.view()) : data;
  co_return data;
}

void CachingReader::ReadAhead(InodeNumber number, const Inode& inode, ByteRange file_range) {
  const ByteRange window =
      scans_.RecordRead(number, file_range).Intersect({0, inode.attributes.size_bytes});
  if (window.empty()) return;
  for (const Extent& extent : inode.extents.FindExtents(window)) {
    const ByteRange range = extent.volume_range;
    for (uint64_t offset = range.offset; offset < range.end();) {
      if (prefetching_bytes_ >= kMaxPrefetchingBytes) return;
      const ByteRange segment =
          ByteRange::FromBounds(offset, std::min({range.end(), offset + kMaxSegmentBytes,
                                                  (offset / kChunkBytes + 1) * kChunkBytes}));
      if (cache_.FindParts(segment).empty()) prefetches_.Add(PrefetchSegment(segment));
      offset = segment.end();
    }
  }
}

// After an error, the caller's own read decides.
Task<> CachingReader::PrefetchSegment(ByteRange range) {
  prefetching_bytes_ += range.length;
  std::ignore = co_await LoadSegment(range);
  prefetching_bytes_ -= range.length;
}

}  // namespace cleat::cleatfs
