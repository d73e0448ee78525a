#include "base/free_list.h"

#include <array>
#include <new>
#include <utility>

#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kGranuleBytes = 32;
constexpr size_t kClassCount = 48;
// Reuse would hide a use after free from AddressSanitizer.
constexpr size_t kMaxCachedBytes = __has_feature(address_sanitizer) ? 0 : kMiB;

struct FreeBlock {
  FreeBlock* next;
};

// Trivially destructible, since tasks may be destroyed after the thread's destructors have run.
struct FreeLists {
  std::array<FreeBlock*, kClassCount> heads{};
  size_t available_bytes = 0;  // Further bytes that the lists may take.
  bool is_initialized = false;
};
thread_local constinit FreeLists free_lists;

struct FreeListOwner {
  ~FreeListOwner() {
    free_lists.available_bytes = 0;
    for (FreeBlock*& head : free_lists.heads) {
      while (head != nullptr) operator delete(std::exchange(head, head->next));
    }
  }
};

size_t GetClassIndex(size_t size) { return (size + kGranuleBytes - 1) / kGranuleBytes; }

}  // namespace

void* AllocateFromFreeList(size_t size) {
  const size_t index = GetClassIndex(size);
  if (index >= kClassCount || kMaxCachedBytes == 0) return operator new(size);
  FreeLists& lists = free_lists;
  if (FreeBlock*& head = lists.heads[index]; head != nullptr) {
    lists.available_bytes += index * kGranuleBytes;
    return std::exchange(head, head->next);
  }
  if (!std::exchange(lists.is_initialized, true)) {
    thread_local const FreeListOwner owner;
    lists.available_bytes = kMaxCachedBytes;
  }
  return operator new(index * kGranuleBytes);
}

void ReturnToFreeList(void* block, size_t size) {
  const size_t index = GetClassIndex(size);
  FreeLists& lists = free_lists;
  if (index == 0 || index >= kClassCount || lists.available_bytes < index * kGranuleBytes) {
    return operator delete(block);
  }
  lists.available_bytes -= index * kGranuleBytes;
  lists.heads[index] = new (block) FreeBlock{lists.heads[index]};
}

}  // namespace cleat
