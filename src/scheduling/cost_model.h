#pragma once

#include <cstddef>
#include <cstdint>

#include "base/tuning.h"

namespace cleat {

// Returns the work of one request or disk operation, in bytes of payload that take as long.
constexpr uint64_t GetCost(uint64_t payload_bytes) { return payload_bytes + kRequestOverheadCost; }

// What the scheduler knows of a client's request.
struct RequestShape {
  // Small and bulk reads and writes are separate flows, so that none waits behind another.
  static constexpr size_t kFlowCount = 4;

  uint64_t payload_bytes = 0;  // The larger of the request's payload and the response's.
  bool is_read = false;
  bool is_serial = false;  // See WriteOptions.

  bool IsBulk() const { return payload_bytes > kMaxSmallPayloadBytes; }
  size_t GetFlowIndex() const { return (is_read ? 2 : 0) + (IsBulk() ? 1 : 0); }
};

}  // namespace cleat
