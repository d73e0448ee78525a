#pragma once

// Compact encodings of integers, for the descriptors of log entries.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace cleat {

void AppendVarint(uint64_t value, std::string& bytes);
std::optional<uint64_t> ConsumeVarint(std::string_view& bytes);

void AppendRuns(std::span<const uint64_t> values, std::string& bytes);
// Fills all of `values`. Returns false if `bytes` is malformed.
bool ConsumeRuns(std::string_view& bytes, std::span<uint64_t> values);

}  // namespace cleat
