#pragma once

// Some kernels do not advance the offset of an io_uring call on a file with FOPEN_DIRECT_IO. They
// then repeat the bytes of a short read, and keep the file position. A mount tests its kernel on a
// file that exists only for that. See journal/filesystem-strict-mount.md.

#include <filesystem>
#include <optional>
#include <string>

#include "io/io_thread.h"

namespace cleat::cleatfs {

struct IoUringSupport {
  // The calls whose offset the kernel advances.
  bool without_direct_flag = false;
  bool with_direct_flag = false;
  // Whether FUSE_POLL precedes a transfer in the submitting thread. Not so on Linux 6.1.
  bool polls_before_transfer = false;
};

// Loop thread only. Reads the file in a child process, and reports no support if that fails.
Task<IoUringSupport> ProbeIoUring(IoThread& thread, std::filesystem::path mount_point);

// The file that the probe reads. Its one byte says whether io_uring has polled before the read.
class ProbeFile {
 public:
  // Returns the body of the reply, if the FUSE `request` is for this file and needs one.
  std::optional<std::string> AnswerRequest(std::string_view request);

 private:
  bool has_polled_ = false;
};

}  // namespace cleat::cleatfs
