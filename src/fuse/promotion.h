#pragma once

#include <sys/ioctl.h>

#include <array>
#include <filesystem>

#include "base/status.h"

namespace cleat::cleatfs {

struct PromotionReply {
  uint64_t writer_epoch = 0;
  uint64_t status_code = 0;
  std::array<char, 2032> message = {};  // Ends with a null byte.
};

// On the root directory of a mount.
inline constexpr unsigned kPromoteIoctl = _IOR('C', 0xE1, PromotionReply);

// Has the process that serves `directory` promote its mount, and returns the writer epoch.
Result<uint64_t> RequestPromotion(const std::filesystem::path& directory);

}  // namespace cleat::cleatfs
