#include "base/free_list.h"

#include <array>
#include <new>
#include <utility>

#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kGranuleBytes = 16;
constexpr size_t kClassCount = 96;
// Reuse would hide a use after free from AddressSanitizer.
constexpr size_t kMaxBytesPerClass = __has_feature(address_sanitizer) ? 0 : 48 * kKiB;

struct FreeBlock {
  FreeBlock* next;
};

struct FreeList {
  FreeBlock* head = nullptr;
  size_t available_bytes = 0;  // Further bytes that it may take.
};

// Trivially destructible, since blocks may be freed after the thread's destructors have run.
thread_local constinit std::array<FreeList, kClassCount> free_lists;
thread_local constinit bool is_initialized = false;

struct FreeListOwner {
  FreeListOwner() {
    for (FreeList& list : free_lists) list.available_bytes = kMaxBytesPerClass;
  }
  ~FreeListOwner() {
    for (auto& [head, available_bytes] : free_lists) {
      available_bytes = 0;
      while (head != nullptr) ::operator delete(std::exchange(head, head->next));
    }
  }
};

// Size zero has no class.
size_t GetClassIndex(size_t size) { return (size - 1) / kGranuleBytes; }
size_t GetClassBytes(size_t index) { return (index + 1) * kGranuleBytes; }

[[gnu::noinline]] void* AllocateNewBlock(size_t size) {
  if (!std::exchange(is_initialized, true)) thread_local const FreeListOwner owner;
  const size_t index = GetClassIndex(size);
  return ::operator new(index < kClassCount && kMaxBytesPerClass > 0 ? GetClassBytes(index) : size);
}

}  // namespace

void* AllocateFromFreeList(size_t size) {
  const size_t index = GetClassIndex(size);
  if (index >= kClassCount || free_lists[index].head == nullptr) return AllocateNewBlock(size);
  FreeList& list = free_lists[index];
  list.available_bytes += GetClassBytes(index);
  FreeBlock* block = std::exchange(list.head, list.head->next);
  __builtin_prefetch(list.head);
  return block;
}

void ReturnToFreeList(void* block, size_t size) {
  const size_t index = GetClassIndex(size);
  if (index >= kClassCount || free_lists[index].available_bytes < GetClassBytes(index)) {
    return ::operator delete(block);
  }
  FreeList& list = free_lists[index];
  list.available_bytes -= GetClassBytes(index);
  list.head = new (block) FreeBlock{list.head};
}

}  // namespace cleat
