#include "base/memory_reserve.h"

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <new>

#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kReserveBlockBytes = kMiB;

constinit std::array<std::atomic<void*>, 64> reserve_blocks{};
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

bool ReleaseReserveBlock() {
  for (std::atomic<void*>& slot : reserve_blocks) {
    if (void* block = slot.exchange(nullptr)) {
      ++missing_block_count;
      munmap(block, kReserveBlockBytes);
      return true;
    }
  }
  return false;
}

void HandleAllocationFailure() {
  if (pthread_getspecific(GetScopeKey()) != nullptr && ReleaseReserveBlock()) return;
  const std::new_handler handler = previous_new_handler;
  if (handler == nullptr) throw std::bad_alloc();
  handler();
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
    ReleaseReserveBlock();
  }
}

Status MemoryReserve::Refill() {
  if (missing_block_count == 0) return {};
  for (std::atomic<void*>& slot : reserve_blocks) {
    if (slot != nullptr) continue;
    void* block = MapReserveBlock();
    if (block == MAP_FAILED) return {StatusCode::kIoError, "out of memory"};
    if (void* other = slot.exchange(block)) {
      munmap(other, kReserveBlockBytes);
    } else {
      --missing_block_count;
    }
  }
  return {};
}

}  // namespace cleat
