#pragma once

// Snapshot streams in memory.

#include <vector>

#include "backup/stream.h"

namespace cleat::backup {

struct StreamContents {
  StreamHeader header;
  std::vector<Extent> extents;
};

inline std::string EncodeStream(const StreamContents& contents) {
  char* data = nullptr;
  size_t size = 0;
  FILE* const file = open_memstream(&data, &size);
  StreamWriter writer(*file);
  CLEAT_CHECK(writer.WriteHeader(contents.header).ok());
  for (const Extent& extent : contents.extents) CLEAT_CHECK(writer.WriteExtent(extent).ok());
  CLEAT_CHECK(writer.WriteEnd().ok() && fclose(file) == 0);
  const std::unique_ptr<char, decltype(&free)> owner(data, &free);
  return {data, size};
}

// After an error, `contents` has what preceded it.
inline Status DecodeStream(std::string bytes, StreamContents& contents) {
  const std::unique_ptr<FILE, decltype(&fclose)> file(fmemopen(bytes.data(), bytes.size(), "r"),
                                                      &fclose);
  StreamReader reader(*file);
  CLEAT_ASSIGN_OR_RETURN(contents.header, reader.ReadHeader());
  for (;;) {
    CLEAT_ASSIGN_OR_RETURN(const std::optional<Extent> extent, reader.ReadExtent());
    if (!extent) return {};
    contents.extents.push_back(*extent);
  }
}

}  // namespace cleat::backup
