#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/free_list.h"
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

size_t GetPaddingBytes(const char* memory) {
  const auto address = reinterpret_cast<uintptr_t>(memory);
  return AlignUp(address, kBlockBytes) - address;
}

// Holds `size` bytes from the first multiple of kBlockBytes.
struct AlignedBlock {
  char* memory = nullptr;
  size_t size = 0;
};

// An allocator with size classes, such as mimalloc, aligns whole blocks without any padding. Under
// another, such as glibc's, a thread stops trying.
char* AllocateAlignedMemory(size_t size) {
  thread_local int consecutive_miss_count = 0;
  if (consecutive_miss_count < kMaxAlignmentMisses) {
    auto exact = std::make_unique_for_overwrite<char[]>(size);
    const bool is_aligned = GetPaddingBytes(exact.get()) == 0;
    consecutive_miss_count = is_aligned ? 0 : consecutive_miss_count + 1;
    if (is_aligned) return exact.release();
  }
  return new char[size + kBlockBytes - 1];
}

// The blocks that this thread released last, which are likely to be in its cache. mimalloc would
// first hand out all other free blocks of the size, and glibc would merge and split them. Trivially
// destructible, since buffers may be destroyed after the thread's destructors have run.
class RecentBlocks {
 public:
  static constexpr size_t kMaxCount = 16;

  char* TakeOrAllocate(size_t size) {
    for (size_t index = count_; index-- > 0;) {
      if (blocks_[index].size == size) return RemoveBlock(index);
    }
    return AllocateAlignedMemory(size);
  }

  void AddBlock(AlignedBlock block) {
    if (capacity_ == 0) return delete[] block.memory;
    if (count_ == capacity_) delete[] RemoveBlock(0);
    blocks_[count_++] = block;
  }

  void SetCapacity(size_t capacity) {
    capacity_ = capacity;
    while (count_ > capacity_) delete[] RemoveBlock(0);
  }

 private:
  char* RemoveBlock(size_t index) {
    char* memory = blocks_[index].memory;
    for (--count_; index < count_; ++index) blocks_[index] = blocks_[index + 1];
    return memory;
  }

  std::array<AlignedBlock, kMaxCount> blocks_{};  // Oldest first.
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

Buffer AllocateReusable(size_t size) {
  thread_local const RecentBlocksOwner owner;
  const AlignedBlock block{recent_blocks.TakeOrAllocate(size), size};
  const auto release = [block](char*) { recent_blocks.AddBlock(block); };
  return {{block.memory + GetPaddingBytes(block.memory), release, FreeListAllocator<char>()}, size};
}

}  // namespace

static_assert(std::endian::native == std::endian::little, "stored and wire structs are copied raw");

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size >= kMinLargeBlockBytes && size <= kLargeBlockBytes) return {AcquireLargeBlock(), size};
  auto memory = std::allocate_shared_for_overwrite<char[]>(FreeListAllocator<char>(), size);
  char* data = memory.get();
  return {std::shared_ptr<char>(std::move(memory), data), size};
}

Buffer Buffer::AllocateAligned(size_t size) {
  if (size > 0 && size <= kMaxSizeClassBytes && size % kBlockBytes == 0)
    return AllocateReusable(size);
  const Buffer memory = Allocate(size + kBlockBytes - 1);
  return memory.Slice(GetPaddingBytes(memory.data()), size);
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

}  // namespace cleat
