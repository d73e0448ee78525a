#include "cli/allocator.h"

#include <mimalloc.h>

// Tests and sanitizer builds link this library without mimalloc.
#pragma weak mi_option_set_default

namespace cleat {

void DelayHeapDecommit() {
  constexpr long kDecommitDelayMs = 10000;
  if (&mi_option_set_default == nullptr) return;
  mi_option_set_default(mi_option_decommit_delay, kDecommitDelayMs);
  mi_option_set_default(mi_option_segment_decommit_delay, kDecommitDelayMs);
}

}  // namespace cleat
