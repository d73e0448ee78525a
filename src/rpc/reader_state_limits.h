#pragma once

#include "base/units.h"

namespace cleat {

// A reader repeats an unchanged state at this interval. See reader_state.proto.
inline constexpr Duration kReaderStateInterval = 5s;
inline constexpr Duration kReaderStateLifetime = 30s;
inline constexpr size_t kMaxReaderStateBytes = 64 * kKiB;
inline constexpr size_t kMaxReaderStatesPerVolume = 64;

}  // namespace cleat
