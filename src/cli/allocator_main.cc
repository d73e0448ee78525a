// Puts the thread's free lists in front of mimalloc, which hands out all other free blocks of a
// size before the one that was freed last, so that most allocations missed the cache
// (journal/roofline.md). mimalloc provides the other forms, and may free these blocks.

#include <new>

#include "base/free_list.h"

// NOLINTBEGIN(misc-new-delete-overloads)
void* operator new(std::size_t size) { return cleat::AllocateFromFreeList(size); }

// Its blocks may reach the sized operator delete, so they need the size of their class too.
void* operator new(std::size_t size, const std::nothrow_t&) noexcept { return operator new(size); }

void operator delete(void* block, std::size_t size) noexcept {
  if (block != nullptr) cleat::ReturnToFreeList(block, size);
}
// NOLINTEND(misc-new-delete-overloads)
