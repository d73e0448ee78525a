#include "fs/recent_writes.h"

#include <algorithm>

#include "base/units.h"

namespace cleat::cleatfs {
namespace {

constexpr size_t kMaxWriteCount = 16;
constexpr uint64_t kMaxWriteBytes = 64 * kKiB;
constexpr uint64_t kComparisonBytes = 512;

}  // namespace

ByteRange RecentWrites::FindChangedRange(uint64_t offset, const Buffer& data) const {
  const auto is_unchanged = [&](uint64_t part_offset) {
    return HoldsBytes({part_offset, kComparisonBytes},
                      data.view().substr(part_offset - offset, kComparisonBytes));
  };
  uint64_t begin = offset;
  uint64_t end = offset + data.size();
  while (end - begin > kComparisonBytes && is_unchanged(begin)) begin += kComparisonBytes;
  while (end - begin > kComparisonBytes && is_unchanged(end - kComparisonBytes)) {
    end -= kComparisonBytes;
  }
  return ByteRange::FromBounds(begin, end);
}

void RecentWrites::RecordWrite(ByteRange range, const Buffer& data) {
  std::erase_if(writes_, [&](const Write& write) { return write.range.Overlaps(range); });
  if (data.empty() || data.size() > kMaxWriteBytes) return;
  if (writes_.size() == kMaxWriteCount) writes_.pop_front();
  writes_.push_back({range, data});
}

bool RecentWrites::HoldsBytes(ByteRange range, std::string_view bytes) const {
  return std::ranges::any_of(writes_, [&](const Write& write) {
    return write.range.Intersect(range) == range &&
           write.data.view().substr(range.offset - write.range.offset).starts_with(bytes);
  });
}

}  // namespace cleat::cleatfs
