#pragma once

// Ordered containers for the requests in progress. An empty one holds no memory, and takes the node
// that its thread released last, which is probably still in the processor's cache.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/free_list.h"

namespace cleat {

template <typename Key, typename Value>
using PooledMap =
    absl::btree_map<Key, Value, std::less<Key>, FreeListAllocator<std::pair<const Key, Value>>>;

template <typename Key>
using PooledSet = absl::btree_set<Key, std::less<Key>, FreeListAllocator<Key>>;

}  // namespace cleat
