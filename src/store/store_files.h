#pragma once

// The files of a store in its data directory.

#include <cstdint>
#include <string>
#include <string_view>

namespace cleat {

// Of logs, images and overflow files.
inline constexpr std::string_view kStoreFilePrefix = "shard-";

std::string GetLogFileName(uint32_t shard_index);
// The size of every image, which is a sparse file.
uint64_t GetImageFileBytes();

}  // namespace cleat
