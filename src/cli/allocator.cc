#include "cli/allocator.h"

#include <mimalloc.h>

// Tests and sanitizer builds link this library without mimalloc.
#pragma weak mi_option_set_default

namespace cleat {
namespace {

constexpr long kDecommitDelayMs = 10000;

void SetOption(mi_option_t option, long value) {
  if (&mi_option_set_default != nullptr) mi_option_set_default(option, value);
}

}  // namespace

void DelayHeapDecommit() {
  SetOption(mi_option_decommit_delay, kDecommitDelayMs);
  SetOption(mi_option_segment_decommit_delay, kDecommitDelayMs);
}

void UseHugePagesForHeap() {
  SetOption(mi_option_large_os_pages, 1);
  SetOption(mi_option_eager_commit_delay, 0);  // Also for the first 32 MiB of each thread.
}

}  // namespace cleat
