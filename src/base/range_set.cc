#include "base/range_set.h"

#include <algorithm>

namespace cleat {

ByteRange EncloseRanges(ByteRange first, ByteRange second) {
  if (first.empty() || second.empty()) return first.empty() ? second : first;
  return ByteRange::FromBounds(std::min(first.offset, second.offset),
                               std::max(first.end(), second.end()));
}

bool RangeSet::Contains(ByteRange range) const {
  const auto found = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  return range.empty() || (found != ranges_.end() && found->Intersect(range) == range);
}

bool RangeSet::Overlaps(ByteRange range) const {
  const auto found = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  return found != ranges_.end() && found->Overlaps(range);
}

void RangeSet::Insert(ByteRange range) {
  if (range.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.offset, {}, &ByteRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end(), {}, &ByteRange::offset);
  if (first != last) {
    range = ByteRange::FromBounds(std::min(range.offset, first->offset),
                                  std::max(range.end(), std::prev(last)->end()));
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::Erase(ByteRange range) {
  const auto first = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end(), {}, &ByteRange::offset);
  if (range.empty() || first >= last) return;
  const ByteRange head = ByteRange::FromBounds(first->offset, range.offset);
  const ByteRange tail = ByteRange::FromBounds(range.end(), std::prev(last)->end());
  ranges_.erase(first, last);
  Insert(head);
  Insert(tail);
}

void RangeSet::Coarsen(size_t max_range_count) {
  if (ranges_.size() <= max_range_count) return;
  std::vector<ByteRange> gaps;
  gaps.reserve(ranges_.size() - 1);
  for (size_t index = 1; index < ranges_.size(); ++index) {
    gaps.push_back(ByteRange::FromBounds(ranges_[index - 1].end(), ranges_[index].offset));
  }
  std::ranges::sort(gaps, std::greater(), &ByteRange::length);
  ranges_ = {ByteRange::FromBounds(ranges_.front().offset, ranges_.back().end())};
  for (size_t index = 0; index + 1 < max_range_count; ++index) Erase(gaps[index]);
}

}  // namespace cleat
