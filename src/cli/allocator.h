#pragma once

// Settings of mimalloc, measured in journal/roofline.md. The MIMALLOC_* environment variables take
// precedence. Under another allocator these functions do nothing.

namespace cleat {

// By default free pages are returned after 25 ms, so that every write faults in its payload again.
void DelayHeapDecommit();

// Threads that start later get a heap in huge pages, which is never returned. It draws on the
// machine's reserved huge pages first, so it is not for programs that run beside a database.
void UseHugePagesForHeap();

}  // namespace cleat
