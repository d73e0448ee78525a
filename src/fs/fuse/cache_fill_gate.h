#pragma once

#include <sys/types.h>

#include "fs/file_system.h"
#include "io/clock.h"

namespace cleat::cleatfs {

// A read whose result the kernel would keep in its page cache.
struct CacheFill {
  pid_t thread_id = 0;  // It waits for the reply.
  int open_flags = 0;
  int current_flags = 0;  // fcntl(2) may have changed them.
  bool allows_shared_mapping = false;
};

// The kernel serves sendfile and splice from cached pages without asking the mount, which cannot
// invalidate them in time. So only private mappings, which promise no coherence, may load pages.
// See journal/filesystem-kernel-cache.md.
class CacheFillGate {
 public:
  explicit CacheFillGate(Clock& clock) : clock_(clock) {}

  // Returns 0 or EINVAL. The request does not name its cause, so this examines the thread's system
  // call, which needs ptrace(2) access to it.
  Task<Errno> AdmitFill(CacheFill fill);

 private:
  void WarnOfRefusedMapping(const Status& reason);

  Clock& clock_;
  Instant next_warning_time_;
};

}  // namespace cleat::cleatfs
