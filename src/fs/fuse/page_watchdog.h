#pragma once

// The kernel serves a cached page without a request, even if the mount's process is paused or dead.
// So another process, the watchdog, drops a writer's pages before its lease expires, and when the
// mount's process ends. journal/filesystem-lease.md has the kernel behavior that it relies on.

#include <string_view>

#include "base/status.h"
#include "base/units.h"
#include "fs/records.h"

namespace cleat::cleatfs {

// The subcommand of the running program that calls RunPageWatchdog.
inline constexpr std::string_view kPageWatchdogCommand = "mount-watchdog";
// The descriptors that the watchdog inherits: a socket to the mount, and a clone of its /dev/fuse.
inline constexpr int kWatchdogSocketFd = 0;
inline constexpr int kWatchdogDeviceFd = 1;

// From the mount to the watchdog, which sends only one byte when it is ready.
struct WatchdogMessage {
  Instant lease_expiry_time;
  InodeNumber inode = 0;  // Zero if the message only extends the lease.
  // The inode may have pages below this offset from now on. Zero if it is no longer open.
  uint64_t end_offset = 0;
};

// Returns after the mount has closed the socket, and its pages have been dropped.
Status RunPageWatchdog();

}  // namespace cleat::cleatfs
