#pragma once

#include <sys/types.h>

#include "io/clock.h"

namespace cleat::cleatfs {

// Why a thread made the kernel fill its page cache. The FUSE request does not say.
enum class FillCause : uint8_t {
  kPageFault,  // An access to a mapping, directly or within a system call.
  kRead,       // read(2) and its variants.
  kOther,      // sendfile, splice, copy_file_range, prefetching, and io_uring's workers.
};

// Examines the system call of `thread_id`, which must be waiting for the reply to the request.
// Needs ptrace(2) access to the thread.
Task<Result<FillCause>> FindFillCause(Clock& clock, pid_t thread_id);

}  // namespace cleat::cleatfs
