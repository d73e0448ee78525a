#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "base/product_limits.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kMaxSizeClassBytes = 256 * kKiB;
constexpr int kMaxAlignmentMisses = 64;

// glibc and mimalloc map a block of about this size anew each time, at a page fault per 4 KiB.
// journal/client-throughput.md has the measurements.
constexpr size_t kMinLargeBlockBytes = 16 * kMiB;
constexpr size_t kLargeBlockBytes = kMaxRequestBytes + 2 * kMiB;

// Shared by all threads. Never freed, so a process keeps at most this many.
constinit std::array<std::atomic<char*>, 4> spare_large_blocks{};

void ReleaseLargeBlock(char* block) {
  for (std::atomic<char*>& spare : spare_large_blocks) {
    if (char* expected = nullptr; spare.compare_exchange_strong(expected, block)) return;
  }
  delete[] block;
}

std::shared_ptr<char> AcquireLargeBlock() {
  for (std::atomic<char*>& spare : spare_large_blocks) {
    if (char* block = spare.exchange(nullptr)) return {block, ReleaseLargeBlock};
  }
  return {new char[kLargeBlockBytes], ReleaseLargeBlock};
}

// The aligned blocks that this thread released last, which are likely to be in its cache. mimalloc
// would first hand out all the other free blocks of the size class. Trivially destructible, since
// buffers may be destroyed after the thread's destructors have run.
class RecentBlocks {
 public:
  // Returns null if there is none of this size.
  char* TakeBlock(size_t size) {
    for (size_t index = count_; index-- > 0;) {
      if (blocks_[index].size() == size) return RemoveBlock(index);
    }
    return nullptr;
  }

  void AddBlock(std::span<char> block) {
    if (capacity_ == 0) return delete[] block.data();
    if (count_ == capacity_) delete[] RemoveBlock(0);
    blocks_[count_++] = block;
  }

  void SetCapacity(size_t capacity) {
    capacity_ = capacity;
    while (count_ > capacity_) delete[] RemoveBlock(0);
  }

  static constexpr size_t kMaxCount = 16;

 private:
  char* RemoveBlock(size_t index) {
    char* block = blocks_[index].data();
    for (--count_; index < count_; ++index) blocks_[index] = blocks_[index + 1];
    return block;
  }

  std::array<std::span<char>, kMaxCount> blocks_{};  // Oldest first.
  size_t count_ = 0;
  size_t capacity_ = 0;
};
thread_local constinit RecentBlocks recent_blocks;

struct RecentBlocksOwner {
  // Reuse would hide a use after free from AddressSanitizer.
  RecentBlocksOwner() {
    recent_blocks.SetCapacity(__has_feature(address_sanitizer) ? 0 : RecentBlocks::kMaxCount);
  }
  ~RecentBlocksOwner() { recent_blocks.SetCapacity(0); }
};

// An allocator with size classes, such as mimalloc, aligns whole blocks without any padding. Under
// another, such as glibc's, this returns null, and a thread soon stops trying.
char* AllocateExactBlocks(size_t size) {
  thread_local int consecutive_miss_count = 0;
  if (consecutive_miss_count >= kMaxAlignmentMisses) return nullptr;
  if (char* recent = recent_blocks.TakeBlock(size)) return recent;
  thread_local const RecentBlocksOwner owner;
  auto exact = std::make_unique_for_overwrite<char[]>(size);
  const bool is_aligned = reinterpret_cast<uintptr_t>(exact.get()) % kBlockBytes == 0;
  consecutive_miss_count = is_aligned ? 0 : consecutive_miss_count + 1;
  return is_aligned ? exact.release() : nullptr;
}

}  // namespace

static_assert(std::endian::native == std::endian::little, "stored and wire structs are copied raw");

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size >= kMinLargeBlockBytes && size <= kLargeBlockBytes) return {AcquireLargeBlock(), size};
  auto memory = std::make_shared_for_overwrite<char[]>(size);
  char* data = memory.get();
  return {std::shared_ptr<char>(std::move(memory), data), size};
}

Buffer Buffer::AllocateAligned(size_t size) {
  const bool has_size_class = size > 0 && size <= kMaxSizeClassBytes && size % kBlockBytes == 0;
  if (char* exact = has_size_class ? AllocateExactBlocks(size) : nullptr) {
    return {{exact, [size](char* block) { recent_blocks.AddBlock({block, size}); }}, size};
  }
  const Buffer memory = Allocate(size + kBlockBytes - 1);
  const auto address = reinterpret_cast<uintptr_t>(memory.data());
  return memory.Slice(AlignUp(address, kBlockBytes) - address, size);
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

}  // namespace cleat
