#pragma once

#include <new>

#include "base/status.h"

namespace cleat {

// Returns the Status or Result of `function`, or kIoError if an allocation in it has failed.
template <typename Function>
auto CatchAllocationFailure(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return Status(StatusCode::kIoError, "out of memory");
  }
}

}  // namespace cleat
