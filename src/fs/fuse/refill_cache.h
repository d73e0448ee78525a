#pragma once

#include <map>
#include <optional>

#include "fs/metadata.h"

namespace cleat::cleatfs {

// Copies of the pages that the kernel has read from a writer. A change of a file invalidates its
// pages. Not thread-safe.
class RefillCache {
 public:
  // `data` is the result of a read of `range`, which consists of pages. `attributes` are the file's
  // from before that read.
  void AddPages(InodeNumber number, const Attributes& attributes, ByteRange range,
                const Buffer& data);
  // Returns nothing unless it has every page of `range`, as of the current `attributes`.
  std::optional<Buffer> FindPages(InodeNumber number, const Attributes& attributes,
                                  ByteRange range) const;
  void RemoveAllPages() { pages_.clear(); }

 private:
  struct Page {
    int64_t change_time_ns = 0;
    Buffer data;  // Short at the end of the file.
  };

  std::map<std::pair<InodeNumber, uint64_t>, Page> pages_;  // By inode and offset.
};

}  // namespace cleat::cleatfs
