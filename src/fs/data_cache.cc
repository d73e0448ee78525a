#include "fs/data_cache.h"

#include "base/units.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxStoredTransferBytes = 64 * kKiB;
constexpr uint64_t kPartOverheadBytes = 320;

}  // namespace

bool DataCache::ShouldStore(ByteRange range) const {
  return range.length <= std::min(kMaxStoredTransferBytes, capacity_bytes_);
}

std::vector<DataCache::Part> DataCache::FindParts(ByteRange range) {
  std::vector<Part> result;
  auto entry = parts_by_end_.upper_bound(range.offset);
  for (uint64_t offset = range.offset; offset < range.end(); offset = entry++->first) {
    if (entry == parts_by_end_.end() || entry->second->range.offset > offset) return {};
    result.push_back({range.Intersect(entry->second->range), entry->second->segment});
    parts_.splice(parts_.end(), parts_, entry->second);
  }
  return result;
}

std::shared_ptr<DataCache::Segment> DataCache::AddSegment(ByteRange range) {
  DropRange(range);
  const auto segment = std::make_shared<Segment>(range);
  InsertPart(parts_.end(), {range, segment});
  EvictExcess();
  return segment;
}

bool DataCache::DropRange(ByteRange range) {
  for (bool has_dropped = false;; has_dropped = true) {
    const auto entry = parts_by_end_.upper_bound(range.offset);
    if (entry == parts_by_end_.end() || !entry->second->range.Overlaps(range)) {
      EvictExcess();
      return has_dropped;
    }
    const auto part = entry->second;
    parts_by_end_.erase(entry);
    for (const ByteRange& rest : {ByteRange::FromBounds(part->range.offset, range.offset),
                                  ByteRange::FromBounds(range.end(), part->range.end())}) {
      if (!rest.empty()) InsertPart(part, {rest, part->segment});
    }
    ErasePart(part);
  }
}

// Data that has not been read, such as a commit log, is not stored.
void DataCache::RecordWrite(ByteRange range, const Buffer& data) {
  if (DropRange(range) && !data.empty() && ShouldStore(range)) {
    AddSegment(range)->data = Buffer::CopyFrom(data.view());
  }
}

// A segment takes its whole length while any of its parts remains.
void DataCache::InsertPart(PartList::iterator position, Part part) {
  used_bytes_ += kPartOverheadBytes;
  if (part.segment->part_count++ == 0) used_bytes_ += part.segment->range.length;
  const uint64_t end = part.range.end();
  CLEAT_CHECK(parts_by_end_.emplace(end, parts_.insert(position, std::move(part))).second);
}

void DataCache::ErasePart(PartList::iterator part) {
  used_bytes_ -= kPartOverheadBytes;
  if (--part->segment->part_count == 0) used_bytes_ -= part->segment->range.length;
  parts_.erase(part);
}

void DataCache::EvictExcess() {
  while (used_bytes_ > capacity_bytes_) {
    parts_by_end_.erase(parts_.front().range.end());
    ErasePart(parts_.begin());
  }
}

}  // namespace cleat::cleatfs
