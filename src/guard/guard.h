#pragma once

// Attaches the hooks of hooks.bpf.c to the running kernel. They are pinned in the BPF file system,
// so they need no process, and last until StopGuard or a reboot. Each function needs root.

#include "base/status.h"

namespace cleat::guard {

// Replaces the hooks of an earlier call, with no interval between the two.
Status StartGuard();
// Fails if a process sees a mount, which may need the guard.
Status CheckNoMountExists();
Status StopGuard();
Status CheckGuardIsActive();

}  // namespace cleat::guard
