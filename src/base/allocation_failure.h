#pragma once

#include <new>

#include "base/memory_reserve.h"
#include "base/status.h"

namespace cleat {

// Returns the Status or Result of `function`, or kIoError if an allocation in it has failed.
template <typename Function>
auto CatchAllocationFailure(Function function) -> decltype(function()) {
  const MemoryReserve::Scope reserve;
  try {
    const MemoryReserve::Scope no_reserve(/*may_use_reserve=*/false);
    return function();
  } catch (const std::bad_alloc&) {
    return Status(StatusCode::kIoError, "out of memory");
  }
}

}  // namespace cleat
