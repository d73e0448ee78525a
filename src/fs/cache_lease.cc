#include "fs/cache_lease.h"

namespace cleat::cleatfs {
namespace {

// The holder's clock may be 5% slow, and its successor's 5% fast.
constexpr Duration kHeldLeaseDuration = kCacheLeaseDuration * 9 / 10;

}  // namespace

CacheLease::CacheLease(FileSystem& file_system, Clock& clock)
    : file_system_(file_system),
      clock_(clock),
      expiry_time_(clock.Now()),
      renewal_([this] { return Renew(); }) {}

Task<Errno> CacheLease::Confirm() {
  if (GetRemainingTime() > Duration()) {
    RenewIfDue();
    co_return 0;
  }
  // A renewal that starts after this call suffices, even if it takes longer than the lease.
  co_return (co_await renewal_.Call()).ok() ? 0 : EIO;
}

void CacheLease::RenewIfDue() {
  if (GetRemainingTime() < kHeldLeaseDuration / 2 && !early_renewal_.IsRunning()) {
    early_renewal_ = renewal_.Call();
  }
}

Task<Status> CacheLease::Renew() {
  const Instant start_time = clock_.Now();
  CLEAT_CO_RETURN_IF_ERROR(co_await file_system_.CheckNotFenced());
  expiry_time_ = start_time + kHeldLeaseDuration;
  co_return Status();
}

}  // namespace cleat::cleatfs
