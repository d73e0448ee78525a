#include "store/replica/extent_map.h"

#include <algorithm>

namespace cleat {
namespace {

// Includes the reference count, which std::make_shared puts before the object.
template <typename T>
void PrefetchShared(const T* object) {
  constexpr ptrdiff_t kCacheLineBytes = 64;
  constexpr ptrdiff_t kControlBlockBytes = 16;
  const char* end = reinterpret_cast<const char*>(object + 1);
  const char* line = reinterpret_cast<const char*>(object) - kControlBlockBytes;
  for (; end - line > kCacheLineBytes; line += kCacheLineBytes) __builtin_prefetch(line);
  __builtin_prefetch(line);
  __builtin_prefetch(end - 1);
}

}  // namespace

void PrefetchRecords(const RecordList& records) {
  for (const LoggedRecord* record : records) PrefetchShared(record);
  for (const LoggedRecord* record : records) {
    if (record->entry) PrefetchShared(record->entry.get());
  }
}

void ExtentMap::PrefetchAfter(uint64_t offset) const {
  RecordList records;
  for (auto next = extents_.upper_bound(offset);
       next != extents_.end() && records.size() < kPrefetchedRecordCount; ++next) {
    records.push_back(next->second.record.get());
  }
  PrefetchRecords(records);
}

void ExtentMap::Insert(const Extent& extent) {
  const uint64_t end = extent.range.end();
  for (uint64_t offset = extent.range.offset; offset < end;) {
    const auto next = extents_.upper_bound(offset);
    const bool overlaps = next != extents_.end() && next->second.range.offset < end;
    if (overlaps && next->second.GetSeq() < extent.GetSeq()) {
      const Extent older = next->second;
      if (older.range.end() > end) {
        next->second.range = ByteRange::FromBounds(end, older.range.end());
      } else {
        extents_.erase(next);
      }
      const ByteRange before = ByteRange::FromBounds(older.range.offset, offset);
      if (!before.empty()) extents_.emplace(offset, Extent{before, older.record});
      continue;
    }
    const ByteRange gap = ByteRange::FromBounds(offset, overlaps ? next->second.range.offset : end);
    offset = overlaps ? next->first : end;
    if (!gap.empty()) extents_.emplace_hint(next, gap.end(), Extent{gap, extent.record});
  }
}

void ExtentMap::Erase(const LoggedRecord& record) {
  const ByteRange range = record.header.range;
  auto next = extents_.upper_bound(range.offset);
  while (next != extents_.end() && next->first <= range.end()) {
    next = next->second.record.get() == &record ? extents_.erase(next) : std::next(next);
  }
}

void ExtentMap::EraseFirst(size_t extent_count) {
  const auto count = static_cast<ptrdiff_t>(std::min(extent_count, extents_.size()));
  extents_.erase(extents_.begin(), std::next(extents_.begin(), count));
}

const Extent* ExtentMap::FindNext(uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  return next == extents_.end() ? nullptr : &next->second;
}

Extents ExtentMap::FindAll(ByteRange range) const {
  Extents found;
  for (auto next = extents_.upper_bound(range.offset);
       next != extents_.end() && next->second.range.Overlaps(range); ++next) {
    found.push_back({next->second.range.Intersect(range), next->second.record});
  }
  return found;
}

}  // namespace cleat
