#include "store/log/run_encoding.h"

#include <algorithm>

#include "base/buffer.h"

namespace cleat {

void AppendVarint(uint64_t value, std::string& bytes) {
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  bytes += static_cast<char>(value);
}

std::optional<uint64_t> ConsumeVarint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const uint64_t byte = *ConsumeStruct<uint8_t>(bytes);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

// For each run of equal values: the value, and its length if that is not one. A varint has the
// value's low 32 bits and two flags: whether the length follows, and whether the high bits do.
void AppendRuns(std::span<const uint64_t> values, std::string& bytes) {
  for (size_t index = 0, end_index = 0; index < values.size(); index = end_index) {
    while (end_index < values.size() && values[end_index] == values[index]) ++end_index;
    const bool has_length = end_index - index > 1;
    const bool has_high_bits = values[index] > UINT32_MAX;
    AppendVarint(
        uint64_t{has_high_bits} << 33 | (values[index] & UINT32_MAX) << 1 | uint64_t{has_length},
        bytes);
    if (has_length) AppendVarint(end_index - index, bytes);
    if (has_high_bits) AppendVarint(values[index] >> 32, bytes);
  }
}

bool ConsumeRuns(std::string_view& bytes, std::span<uint64_t> values) {
  while (!values.empty()) {
    const std::optional<uint64_t> code = ConsumeVarint(bytes);
    if (!code) return false;
    const uint64_t length = *code % 2 == 0 ? 1 : ConsumeVarint(bytes).value_or(0);
    const std::optional<uint64_t> high_bits = *code >> 33 == 0 ? 0 : ConsumeVarint(bytes);
    if (!high_bits || length == 0 || length > values.size()) return false;
    std::ranges::fill(values.first(length), *high_bits << 32 | (*code >> 1 & UINT32_MAX));
    values = values.subspan(length);
  }
  return true;
}

}  // namespace cleat
