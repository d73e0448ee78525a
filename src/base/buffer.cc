#include "base/buffer.h"

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace cleat {
namespace {

constexpr size_t kMaxSizeClassBytes = 128 * kKiB;
constexpr int kMaxAlignmentMisses = 64;

}  // namespace

static_assert(std::endian::native == std::endian::little, "stored and wire structs are copied raw");

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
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
