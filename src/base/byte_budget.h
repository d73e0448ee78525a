#pragma once

#include <cstdint>
#include <memory>

#include "base/tuning.h"

namespace cleat {

// Bounds the memory of a queue that refuses rather than waits. Not thread-safe.
class ByteBudget {
  struct Releaser {
    Releaser() : bytes(0) {}
    explicit Releaser(uint64_t reserved_bytes) : bytes(reserved_bytes) {}
    uint64_t bytes;
    void operator()(ByteBudget* budget) const { budget->used_bytes_ -= bytes; }
  };

 public:
  // Returns its bytes when it is destroyed. Must not outlive the budget.
  using Reservation = std::unique_ptr<ByteBudget, Releaser>;

  explicit ByteBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ByteBudget(const ByteBudget&) = delete;

  // Reserves for one entry and its payload. Returns null if they do not fit.
  Reservation TryReserve(uint64_t payload_bytes) {
    const uint64_t bytes = payload_bytes + kQueueEntryBytes;
    if (used_bytes_ + bytes > capacity_bytes_) return nullptr;
    used_bytes_ += bytes;
    return {this, Releaser{bytes}};
  }

 private:
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
};

}  // namespace cleat
