#include "fs/fuse/refill_cache.h"

#include <unistd.h>

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kMaxCachedBytes = 64 * kMiB;

}  // namespace

void RefillCache::AddPages(InodeNumber number, const Attributes& attributes, ByteRange range,
                           const Buffer& data) {
  const uint64_t page_bytes = getpagesize();
  if (pages_.size() * page_bytes >= kMaxCachedBytes) RemoveAllPages();
  for (uint64_t offset = 0; offset < range.length; offset += page_bytes) {
    const ByteRange part = ByteRange{offset, page_bytes}.Intersect({0, data.size()});
    pages_[{number, range.offset + offset}] = {
        attributes.change_time_ns, part.empty() ? Buffer() : data.Slice(part.offset, part.length)};
  }
}

std::optional<Buffer> RefillCache::FindPages(InodeNumber number, const Attributes& attributes,
                                             ByteRange range) const {
  std::string data;
  for (uint64_t offset = range.offset; offset < range.end(); offset += getpagesize()) {
    const auto page = pages_.find({number, offset});
    if (page == pages_.end() || page->second.change_time_ns != attributes.change_time_ns) {
      return std::nullopt;
    }
    data += page->second.data.view();
  }
  return Buffer::CopyFrom(data);
}

}  // namespace cleat::cleatfs
