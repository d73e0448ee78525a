#pragma once

// The files of a store in its data directory.

#include <cstdint>
#include <string>
#include <string_view>

namespace cleat {

// Of logs, images and overflow files.
inline constexpr std::string_view kStoreFilePrefix = "shard-";
inline constexpr std::string_view kImageSuffix = ".image";

std::string GetLogFileName(uint32_t shard_index);
// All images of a replica have the same `stem`.
std::string GetImageFileName(std::string_view stem, uint32_t layer_number);
// The largest size of an image, which is a sparse file.
uint64_t GetImageFileBytes();

}  // namespace cleat
