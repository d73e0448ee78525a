#include "fs/size_refresher.h"

#include <spdlog/spdlog.h>

namespace cleat::cleatfs {
namespace {

// Six mounts then take half of a credential's rate.
constexpr Duration kSizeRequestInterval = 50ms;
constexpr Duration kSizeRequestBurst = 20 * kSizeRequestInterval;

}  // namespace

Task<> SizeRefresher::RefreshUnlessThrottled() {
  if (full_time_ > clock_.Now() + kSizeRequestBurst) co_return;
  std::ignore = co_await RequestSize(kSizeRefreshTimeout);
}

Task<Status> SizeRefresher::RefreshAfterDelay() {
  if (const Instant limit = clock_.Now() + kSizeRequestBurst; full_time_ > limit) {
    co_await Sleep(clock_, full_time_ - limit);
  }
  co_return co_await RequestSize(kNoTimeout);
}

Task<Status> SizeRefresher::RequestSize(Duration timeout) {
  full_time_ = std::max(full_time_, clock_.Now()) + kSizeRequestInterval;
  const Status status = co_await volume_.RefreshSize(timeout);
  if (!status.ok()) spdlog::warn("cannot refresh the volume's size: {}", status);
  co_return status;
}

}  // namespace cleat::cleatfs
