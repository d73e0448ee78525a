#pragma once

namespace cleat {

// By default mimalloc returns free pages after 25 ms, so that every write faults in its payload
// again (journal/roofline.md). The MIMALLOC_* environment variables take precedence. Under another
// allocator this does nothing.
void DelayHeapDecommit();

}  // namespace cleat
