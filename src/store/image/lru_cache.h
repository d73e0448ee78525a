#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <utility>

#include "base/tuning.h"

namespace cleat {

// A least-recently-used cache. A value that is referenced elsewhere is pinned: it is not evicted,
// even if the cache then exceeds its capacity. Not thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  size_t GetEntryCount() const { return entries_.size(); }

  // Returns null if there is none.
  std::shared_ptr<Value> Find(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, found->second);
    return found->second->second;
  }

  // Replaces any value under `key`.
  void Insert(const Key& key, std::shared_ptr<Value> value) {
    Erase(key);
    for (size_t step = 0; step < kMaxEvictionSteps && entries_.size() >= capacity_; ++step) {
      const Key oldest = entries_.front().first;
      if (!EraseUnlessPinned(oldest)) entries_.splice(entries_.end(), entries_, entries_.begin());
    }
    index_[key] = entries_.emplace(entries_.end(), key, std::move(value));
  }

  // Evicts until `entry_count` values, or only pinned ones, are left.
  void ShrinkTo(size_t entry_count) {
    for (auto entry = entries_.begin(); entry != entries_.end() && entries_.size() > entry_count;) {
      const Key key = (entry++)->first;
      EraseUnlessPinned(key);
    }
  }

  void Erase(const Key& key) {
    if (const auto node = index_.extract(key)) entries_.erase(node.mapped());
  }

  bool EraseUnlessPinned(const Key& key) {
    const auto found = index_.find(key);
    if (found != index_.end() && found->second->second.use_count() > 1) return false;
    Erase(key);
    return true;
  }

 private:
  using Entries = std::list<std::pair<Key, std::shared_ptr<Value>>>;

  size_t capacity_;
  Entries entries_;  // Least recently used first.
  absl::flat_hash_map<Key, typename Entries::iterator> index_;
};

}  // namespace cleat
