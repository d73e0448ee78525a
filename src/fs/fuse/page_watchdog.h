#pragma once

// The kernel serves a cached page without a request, even if the mount's process is paused or dead.
// So another process, the watchdog, drops a writer's pages before its lease expires, and when the
// mount's process ends. journal/filesystem-lease.md has the kernel behavior that it relies on.

#include <string_view>

#include "base/byte_range.h"
#include "base/status.h"
#include "base/units.h"
#include "fs/records.h"

namespace cleat::cleatfs {

// The subcommand of the running program that calls RunPageWatchdog.
inline constexpr std::string_view kPageWatchdogCommand = "mount-watchdog";
// The descriptors that the watchdog inherits: a socket to the mount, and a clone of its /dev/fuse.
inline constexpr int kWatchdogSocketFd = 0;
inline constexpr int kWatchdogDeviceFd = 1;
// Pages are dropped when less of the lease remains.
inline constexpr Duration kMinLeaseForPages = 60ms;
// A read that took longer than the lease has this long to use its pages.
inline constexpr Duration kMinPageLifetime = 2ms;

// From the mount to the watchdog, which sends one byte when it is ready, and one after each kDrop.
struct WatchdogMessage {
  enum class Kind : uint64_t {
    kOpen,        // The inode is open.
    kRelease,     // It no longer is.
    kPages,       // It may have pages in `range`. Also extends the lease.
    kPagesToEnd,  // As kPages, and it may also have pages before `range`.
    kLease,       // Only extends the lease.
    kDrop,        // Its pages in `range` have been overwritten.
    kFailure,     // The mount fails every further call.
  };

  Kind kind = Kind::kLease;
  InodeNumber inode = 0;
  ByteRange range;
  Instant lease_expiry_time;
};

// Returns after the mount has closed the socket, and its pages have been dropped.
Status RunPageWatchdog();

}  // namespace cleat::cleatfs
