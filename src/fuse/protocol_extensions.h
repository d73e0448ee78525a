#pragma once

// The parts of the FUSE protocol that libfuse 3.14 lacks. They are added to its replies.

#include <fuse_lowlevel.h>

#include "base/status.h"

namespace cleat::cleatfs {

struct OpenExtensions {
  // Overwrites then share the inode's lock. Ignored before Linux 6.2.
  bool has_parallel_writes = false;
  int backing_id = 0;  // Selects passthrough, unless it is 0.
};

// Answers FUSE_INIT, which the kernel queues during the mount. A kernel without passthrough ignores
// `enables_passthrough`.
Status ProcessInitRequest(fuse_session* session, bool enables_passthrough);
// As fuse_reply_create, or as fuse_reply_open if `entry` is null. Requires ProcessInitRequest.
int SendOpenReply(fuse_req_t request, const fuse_entry_param* entry, const fuse_file_info& file,
                  OpenExtensions extensions);

}  // namespace cleat::cleatfs
