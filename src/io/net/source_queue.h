#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>

namespace cleat {

// A bounded queue that serves its sources in turn, and the items of each in order. No source can
// keep the others out. Not thread-safe.
template <typename Item>
class SourceQueue {
 public:
  explicit SourceQueue(size_t max_item_count) : max_item_count_(max_item_count) {}

  bool IsEmpty() const { return item_count_ == 0; }

  // If the queue is full, this drops the newest item of the source that has the most.
  void Push(const std::string& source, Item item) {
    std::deque<Item>& items = items_by_source_[source];
    if (items.empty()) turns_.push_back(source);
    items.push_back(std::move(item));
    if (++item_count_ <= max_item_count_) return;
    auto largest = std::ranges::max_element(items_by_source_, {},
                                            [](const auto& entry) { return entry.second.size(); });
    if (largest->second.size() == items.size()) largest = items_by_source_.find(source);
    largest->second.pop_back();
    --item_count_;
    if (!largest->second.empty()) return;
    std::erase(turns_, largest->first);
    items_by_source_.erase(largest);
  }

  // Requires !IsEmpty().
  Item Pop() {
    const auto entry = items_by_source_.find(turns_.front());
    turns_.pop_front();
    Item item = std::move(entry->second.front());
    entry->second.pop_front();
    --item_count_;
    if (entry->second.empty()) {
      items_by_source_.erase(entry);
    } else {
      turns_.push_back(entry->first);
    }
    return item;
  }

 private:
  size_t max_item_count_;
  size_t item_count_ = 0;
  std::map<std::string, std::deque<Item>> items_by_source_;  // None is empty.
  std::deque<std::string> turns_;
};

}  // namespace cleat
