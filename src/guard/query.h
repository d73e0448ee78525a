#pragma once

// A mount's questions to the guard, each an ioctl(2). The guard answers by failing the call with
// one of the errors below. Also included by hooks.bpf.c.

#include <linux/errno.h>
#include <linux/ioctl.h>
#include <linux/types.h>

// Describes a FUSE_READ or FUSE_WRITE.
struct GuardQuery {
  __u64 inode_number;
  __u64 offset;
  __u64 length;
  __u32 device_major;
  __u32 device_minor;
  __u32 is_write;
  __u32 uses_page_cache;
};

enum {
  kMaxAtomicPageBytes = 16 << 10,
  kMaxAtomicReadBytes = 512 << 10,
  // By default, a request holds this many parts of memory pages. A short buffer takes one or two.
  kMinRequestPageCount = 256,
  kMaxUnsplitBufferCount = (kMinRequestPageCount - kMaxAtomicReadBytes / 4096) / 2,
};

enum {
  // A mount that needs other hooks must use another number, so that it notices earlier ones. Later
  // hooks must still answer this one, or running mounts stop.
  kGuardQueryCommand = _IOW('C', 0xE1, struct GuardQuery),  // For any descriptor.
  kWholeCallAnswer = ECHRNG,
  kSplitCallAnswer = ELNRNG,  // The request is the first part of a call that must be atomic.
};

enum {
  // For a descriptor of a thread's directory in /proc.
  kRingQueryCommand = _IO('C', 0xE2),
  kNoRingAnswer = EL2NSYNC,
  kRingAnswer = EL3HLT,  // The thread has used io_uring since its last execve(2).
};
