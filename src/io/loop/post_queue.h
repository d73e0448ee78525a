#pragma once

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

#include "base/callback.h"
#include "base/free_list.h"

namespace cleat {

// Callbacks from any thread to one consumer. Lock-free.
class PostQueue {
 public:
  PostQueue() = default;
  PostQueue(const PostQueue&) = delete;
  ~PostQueue() {
    std::vector<Callback<>> callbacks;
    TakeAll(callbacks);
  }

  // These two are sequentially consistent.
  bool IsEmpty() const { return newest_.load() == nullptr; }
  // Returns whether the queue was empty.
  bool Push(Callback<> callback) {
    auto* node = new Node{.callback = std::move(callback)};
    Node* previous = nullptr;
    while (!newest_.compare_exchange_weak(previous, node)) node->previous = previous;
    return previous == nullptr;
  }

  // Fills the empty `callbacks`, in the order of the pushes.
  void TakeAll(std::vector<Callback<>>& callbacks) {
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      callbacks.push_back(std::move(node->callback));
      delete std::exchange(node, node->previous);
    }
    std::ranges::reverse(callbacks);
  }

 private:
  struct Node : FreeListAllocated {
    Callback<> callback;
    Node* previous = nullptr;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace cleat
