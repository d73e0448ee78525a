#include "rpc/verify_findings.h"

#include <charconv>

#include "base/product_limits.h"

namespace cleat {

std::string ConvertToVolumeOffsets(ChunkId chunk, std::string text) {
  // Converts the number after `prefix`, if that is at `position`. Returns the position after it.
  const auto convert_number = [&](size_t position, std::string_view prefix) {
    if (text.compare(position, prefix.size(), prefix) != 0) return position;
    position += prefix.size();
    uint64_t offset = 0;
    const char* begin = text.data() + position;
    const char* end = std::from_chars(begin, text.data() + text.size(), offset).ptr;
    if (end == begin) return position;
    const std::string number = fmt::to_string(chunk.index * kChunkBytes + offset);
    text.replace(position, end - begin, number);
    return position + number.size();
  };
  const std::string subject = fmt::format("chunk {} ", chunk);
  for (size_t position = text.find(subject); position != std::string::npos;
       position = text.find(subject, position)) {
    position += subject.size();
    position = convert_number(position, "is damaged at offset ");
    position = convert_number(position, "differ at offset ");
    const size_t range_end = convert_number(position, "differ in bytes ");
    if (range_end != position) position = convert_number(range_end, " to ");
  }
  return text;
}

}  // namespace cleat
