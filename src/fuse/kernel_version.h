#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace cleat::cleatfs {

// Only for what a mount cannot probe.
inline bool IsKernelAtLeast(const char* version) {
  utsname system = {};
  return uname(&system) == 0 && strverscmp(&system.release[0], version) >= 0;
}

}  // namespace cleat::cleatfs
