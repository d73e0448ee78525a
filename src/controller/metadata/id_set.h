#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>

#include "rpc/metadata.pb.h"

namespace cleat {

using IdRanges = google::protobuf::RepeatedPtrField<proto::IdRange>;

// A set of IDs, stored as disjoint ranges. Each `end` is exclusive.
class IdSet {
 public:
  IdSet() = default;
  explicit IdSet(const IdRanges& ranges) {
    for (const proto::IdRange& range : ranges) AddRange(range.begin(), range.end());
  }

  bool Contains(uint64_t id) const {
    const auto range = begins_by_end_.upper_bound(id);
    return range != begins_by_end_.end() && range->second <= id;
  }

  void AddRange(uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    auto range = begins_by_end_.lower_bound(begin);
    for (; range != begins_by_end_.end() && range->second <= end;
         range = begins_by_end_.erase(range)) {
      begin = std::min(begin, range->second);
      end = std::max(end, range->first);
    }
    begins_by_end_[end] = begin;
  }

  void RemoveRange(uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    AddRange(begin, end);
    const auto range = begins_by_end_.extract(begins_by_end_.upper_bound(begin));
    AddRange(range.mapped(), begin);
    AddRange(end, range.key());
  }

  void AddSet(const IdSet& other) {
    for (const auto& [end, begin] : other.begins_by_end_) AddRange(begin, end);
  }

  void RemoveSet(const IdSet& other) {
    for (const auto& [end, begin] : other.begins_by_end_) RemoveRange(begin, end);
  }

  IdRanges Encode() const {
    IdRanges ranges;
    for (const auto& [end, begin] : begins_by_end_) {
      proto::IdRange& range = *ranges.Add();
      range.set_begin(begin);
      range.set_end(end);
    }
    return ranges;
  }

  bool operator==(const IdSet&) const = default;

 private:
  absl::btree_map<uint64_t, uint64_t> begins_by_end_;
};

}  // namespace cleat
