#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>

#include "base/check.h"
#include "base/free_list.h"

namespace cleat {

// Items in flows that take turns, by deficit round robin. A flow that has work gets a share in
// proportion to its quantum. An idle flow earns no credit and is soon forgotten. An item's cost is
// charged after it is taken, so it may be a measured time. Not thread-safe.
template <typename Key, typename Item>
class FairQueue {
 public:
  bool IsEmpty() const { return item_count_ == 0; }

  // `quantum` is the cost that the flow may incur in each round, and is positive.
  void PushBack(Key key, int64_t quantum, Item item) {
    GetItems(key, quantum).push_back(std::move(item));
  }
  void PushFront(Key key, int64_t quantum, Item item) {
    GetItems(key, quantum).push_front(std::move(item));
  }

  // Returns the item that Pop would take. Requires !IsEmpty().
  Item& Peek() {
    CLEAT_CHECK(!IsEmpty());
    while (true) {
      auto& [key, flow] = *ring_.front();
      if (flow.credit > 0 && !flow.items.empty()) return flow.items.front();
      if (flow.credit > 0) {
        flows_.erase(Key(key));
      } else {
        flow.credit += flow.quantum;
        ring_.push_back(ring_.front());
      }
      ring_.pop_front();
    }
  }

  Item Pop() {
    Item item = std::move(Peek());
    ring_.front()->second.items.pop_front();
    --item_count_;
    return item;
  }

  // Charges the flow of the item that Pop has just returned. Only pushes may come in between.
  void Charge(int64_t cost) { ring_.front()->second.credit -= cost; }

 private:
  template <typename T>
  using Deque = std::deque<T, FreeListAllocator<T>>;

  struct Flow {
    int64_t quantum = 0;
    int64_t credit = 0;
    Deque<Item> items;
  };

  Deque<Item>& GetItems(Key key, int64_t quantum) {
    const auto [entry, is_new] = flows_.try_emplace(key, quantum, quantum);
    if (is_new) ring_.push_back(&*entry);
    ++item_count_;
    return entry->second.items;
  }

  // Never iterated.
  absl::node_hash_map<Key, Flow, absl::Hash<Key>, std::equal_to<Key>,
                      FreeListAllocator<std::pair<const Key, Flow>>>
      flows_;
  Deque<std::pair<const Key, Flow>*> ring_;  // The first flow has the turn.
  size_t item_count_ = 0;
};

}  // namespace cleat
