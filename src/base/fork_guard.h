#pragma once

namespace cleat {

// While any exists, fork(2) waits. Keep one around calls that take a library's global locks, such
// as OpenSSL's, which a child would otherwise inherit locked. Guards may nest, and may wait for
// other threads' guards. Do not fork while holding one.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();

  // Call before work that takes many guards, and while holding none, so that fork does not starve.
  static void WaitForPendingFork();
  // For the exit of a process that destroys such a library. Waits for every guard, and makes later
  // ones wait for good.
  static void BlockUntilExit();
  static bool IsBlockedUntilExit();
};

}  // namespace cleat
