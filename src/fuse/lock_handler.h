#pragma once

#include "fuse/request_context.h"

namespace cleat::cleatfs {

// Answers lock requests. The kernel's own locks would be granted on a reader and on a fenced
// writer, where they exclude nobody on the writer's mount. Loop thread only.
class LockHandler {
 public:
  explicit LockHandler(RequestContext& context) : context_(context) {}

  Task<Errno> TestLock(fuse_req_t request, FileLock lock);
  Task<Errno> SetLock(fuse_req_t request, FileLock lock, bool may_wait);

 private:
  Task<Errno> WaitForLock(fuse_req_t request, FileLock lock);

  RequestContext& context_;
  TaskGroup waits_;
};

}  // namespace cleat::cleatfs
