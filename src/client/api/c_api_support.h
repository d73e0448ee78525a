#pragma once

// What the C API's calls on volumes and on files share.

#include <string_view>

#include "base/units.h"

namespace cleat {

// Sets this thread's result of cleat_get_error_message.
void SetErrorMessage(std::string_view message);

inline Duration ToDuration(int64_t timeout_us) {
  if (timeout_us < 0 || timeout_us >= kNoTimeout / 1us) return kNoTimeout;
  return std::chrono::microseconds(timeout_us);
}

}  // namespace cleat
