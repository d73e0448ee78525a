#pragma once

#include <cstddef>
#include <cstdint>

#include "base/product_limits.h"

namespace cleat {

// What flow control knows of a client's request.
struct RequestShape {
  // Small and bulk reads and writes each have their own queue.
  static constexpr size_t kClassCount = 4;

  uint64_t payload_bytes = 0;  // The larger of the request's payload and the response's.
  bool is_read = false;

  size_t GetClassIndex() const {
    return (is_read ? 2 : 0) + (payload_bytes > kMaxSmallPayloadBytes ? 1 : 0);
  }
};

}  // namespace cleat
