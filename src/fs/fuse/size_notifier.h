#pragma once

#include <fuse_lowlevel.h>

#include <future>

#include "base/synchronization.h"
#include "fs/records.h"
#include "io/executor.h"

namespace cleat::cleatfs {

// Raises the file sizes that the kernel has cached. Loop thread only.
class SizeNotifier {
 public:
  SizeNotifier(fuse_session* session, Executor& executor)
      : session_(session), executor_(executor) {}

  // `last_byte` is the file's byte at `size_bytes - 1`.
  Task<> RaiseSize(InodeNumber number, uint64_t size_bytes, char last_byte);

 private:
  fuse_session* const session_;
  Executor& executor_;
  Semaphore thread_limit_{1};
  std::future<void> notification_;
};

}  // namespace cleat::cleatfs
