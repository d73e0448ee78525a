#pragma once

// Memory for small objects that one thread creates and destroys at a high rate, such as coroutine
// frames. libcleat runs under the application's allocator, and glibc's caches only seven blocks of
// a size for each thread. A block may be freed on any thread.

#include <cstddef>

namespace cleat {

void* AllocateFromFreeList(size_t size);
// `size` is the one passed to AllocateFromFreeList.
void ReturnToFreeList(void* block, size_t size);

// A base class for such objects, or for the promise type of such a coroutine.
struct FreeListAllocated {
  static void* operator new(size_t size) { return AllocateFromFreeList(size); }
  static void operator delete(void* block, size_t size) { ReturnToFreeList(block, size); }
};

template <typename T>
struct FreeListAllocator {
  using value_type = T;

  FreeListAllocator() = default;
  template <typename Other>
  explicit FreeListAllocator(const FreeListAllocator<Other>&) {}

  // NOLINTBEGIN(readability-identifier-naming,bugprone-*): standard names, and T may be a pointer.
  T* allocate(size_t count) { return static_cast<T*>(AllocateFromFreeList(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { ReturnToFreeList(block, count * sizeof(T)); }
  // NOLINTEND(readability-identifier-naming,bugprone-*)
  bool operator==(const FreeListAllocator&) const = default;
};

}  // namespace cleat
