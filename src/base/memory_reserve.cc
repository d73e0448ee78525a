#include "base/memory_reserve.h"

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <new>
#include <thread>

#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kMappedBlockCount = 64;
constexpr size_t kHeapBlockCount = 64;
constexpr size_t kReserveBlockBytes = kMiB;
// Below the size that `malloc` maps separately.
constexpr size_t kHeapBlockBytes = 64 * kKiB;
constexpr Duration kAllocationRetryDelay = 1ms;

// The mappings are first. Other processes can take those once they are released, whereas the heap
// blocks after them stay in this one.
constinit std::array<std::atomic<void*>, kMappedBlockCount + kHeapBlockCount> reserve_blocks{};
constinit std::atomic<int> missing_block_count = 0;
constinit std::atomic<bool> is_reserve_enabled = false;
constinit std::atomic<std::new_handler> previous_new_handler = nullptr;

// Not `thread_local`, whose first use in a thread can allocate.
pthread_key_t GetScopeKey() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    const int error = pthread_key_create(&key, nullptr);
    CLEAT_CHECK(error == 0);
    return key;
  }();
  return kKey;
}

void* MapReserveBlock() {
  return mmap(nullptr, kReserveBlockBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1,
              0);
}

// Returns null on failure.
void* AllocateReserveBlock(size_t index) {
  if (index >= kMappedBlockCount) return std::malloc(kHeapBlockBytes);
  void* block = MapReserveBlock();
  return block == MAP_FAILED ? nullptr : block;
}

void FreeReserveBlock(size_t index, void* block) {
  if (index >= kMappedBlockCount) return std::free(block);
  munmap(block, kReserveBlockBytes);
}

bool ReleaseReserveBlock(size_t end_index = reserve_blocks.size()) {
  for (size_t index = 0; index < end_index; ++index) {
    if (void* block = reserve_blocks[index].exchange(nullptr)) {
      ++missing_block_count;
      FreeReserveBlock(index, block);
      return true;
    }
  }
  return false;
}

void HandleAllocationFailure() {
  const bool may_use_reserve = pthread_getspecific(GetScopeKey()) != nullptr;
  if (may_use_reserve && ReleaseReserveBlock()) return;
  if (const std::new_handler handler = previous_new_handler) return handler();
  if (!may_use_reserve) throw std::bad_alloc();
  std::this_thread::sleep_for(kAllocationRetryDelay);
}

}  // namespace

MemoryReserve::Scope::Scope(bool may_use_reserve)
    : outer_scope_(pthread_getspecific(GetScopeKey())) {
  pthread_setspecific(GetScopeKey(), may_use_reserve ? this : nullptr);
}

MemoryReserve::Scope::~Scope() { pthread_setspecific(GetScopeKey(), outer_scope_); }

void MemoryReserve::Enable() {
  if (is_reserve_enabled.exchange(true)) return;
  GetScopeKey();
  previous_new_handler = std::set_new_handler(HandleAllocationFailure);
  missing_block_count = reserve_blocks.size();
}

void MemoryReserve::EnsureHeadroom() {
  if (!is_reserve_enabled) return;
  if (void* block = MapReserveBlock(); block != MAP_FAILED) {
    munmap(block, kReserveBlockBytes);
  } else {
    ReleaseReserveBlock(kMappedBlockCount);
  }
}

void MemoryReserve::RetryAllocation(absl::FunctionRef<bool()> try_allocate) {
  while (!try_allocate()) {
    CLEAT_CHECK(is_reserve_enabled);
    if (!ReleaseReserveBlock()) std::this_thread::sleep_for(kAllocationRetryDelay);
  }
}

Status MemoryReserve::Refill() {
  if (missing_block_count == 0) return {};
  for (size_t index = 0; index < reserve_blocks.size(); ++index) {
    std::atomic<void*>& slot = reserve_blocks[index];
    if (slot != nullptr) continue;
    void* block = AllocateReserveBlock(index);
    if (block == nullptr) return {StatusCode::kIoError, "out of memory"};
    if (void* other = slot.exchange(block)) {
      FreeReserveBlock(index, other);
    } else {
      --missing_block_count;
    }
  }
  return {};
}

}  // namespace cleat
