#pragma once

#include <liburing.h>

namespace cleat {

// As io_uring_queue_init_params(3). From Linux 6.10 on, the queues are in anonymous memory, so that
// only the descriptor refers to the ring. A mapping would keep the ring, with its sockets and
// locks, for as long as any thread of a killed process is blocked on a disk.
int InitializeRing(unsigned entry_count, io_uring& ring, io_uring_params parameters);

}  // namespace cleat
