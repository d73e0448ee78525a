#pragma once

#include <cstdint>

namespace cleat {

// Whether a replica can testify that it has never acknowledged a record which its log lacks (M5).
enum class LogTrust : uint8_t {
  kConfirmed,  // It has caught up with a primary since its process started.
  kRestarted,  // It can, unless the disk was rolled back and no check has shown that.
  kCopied,     // It cannot: the data directory is a copy, which may be from any earlier time.
};

}  // namespace cleat
