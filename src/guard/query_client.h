#pragma once

#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cerrno>

#include "guard/query.h"

namespace cleat::guard {

inline constexpr const char* kInactiveGuardMessage =
    "the guard is not active, or is of an earlier release; as root, run `systemctl "
    "reload-or-restart cleat-guard`, or `cleat-guard start` without systemd";

// Needs no privilege.
class QueryClient {
 public:
  QueryClient() = default;
  QueryClient(const QueryClient&) = delete;
  ~QueryClient() { close(descriptor_); }

  bool IsGuardActive() const { return SendQuery({}) == kWholeCallAnswer; }
  // False without the guard.
  bool IsCallSplit(const GuardQuery& request) const {
    return SendQuery(request) == kSplitCallAnswer;
  }

 private:
  int SendQuery(const GuardQuery& query) const {
    return ioctl(descriptor_, kGuardQueryCommand, &query) == 0 ? 0 : errno;
  }

  const int descriptor_ = eventfd(0, EFD_CLOEXEC);
};

}  // namespace cleat::guard
