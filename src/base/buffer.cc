#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/product_limits.h"
#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kMaxSizeClassBytes = 128 * kKiB;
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
  // An allocator with size classes, such as mimalloc, aligns whole blocks without any padding.
  // Under another, such as glibc's, a thread stops trying.
  thread_local int consecutive_miss_count = 0;
  if (consecutive_miss_count < kMaxAlignmentMisses && size > 0 && size <= kMaxSizeClassBytes &&
      size % kBlockBytes == 0) {
    auto exact = std::make_unique_for_overwrite<char[]>(size);
    if (reinterpret_cast<uintptr_t>(exact.get()) % kBlockBytes == 0) {
      consecutive_miss_count = 0;
      return {std::shared_ptr<char>(exact.release(), std::default_delete<char[]>()), size};
    }
    ++consecutive_miss_count;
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
