#include "io/net/name_resolver.h"

#include <chrono>
#include <mutex>
#include <thread>

#include "base/thread.h"
#include "base/tuning.h"

namespace cleat {
namespace {

using LookupClock = std::chrono::steady_clock;

}  // namespace

struct NameResolver::Entry {
  // Requires `mutex`.
  void StoreResult(Addresses result) {
    next_lookup_time =
        LookupClock::now() + (result.ok() ? kStateRefreshInterval : kSharedRetryDelay);
    if (result.ok() || !addresses || !addresses->ok()) addresses = std::move(result);
  }

  std::mutex mutex;
  std::optional<Addresses> addresses;
  LookupClock::time_point next_lookup_time;  // The maximum while a lookup is in progress.
};

std::optional<NameResolver::Addresses> NameResolver::PollAddresses(const std::string& address) {
  Addresses numeric = ResolveAddress(address, NameLookup::kNumericOnly);
  if (numeric.status().code() != StatusCode::kNotFound) return numeric;
  std::shared_ptr<Entry>& entry = entries_[address];
  if (!entry) entry = std::make_shared<Entry>();
  const std::lock_guard lock(entry->mutex);
  if (LookupClock::now() < entry->next_lookup_time) return entry->addresses;
  entry->next_lookup_time = LookupClock::time_point::max();
  Result<std::thread> thread = StartThread([entry, address] {
    Addresses result = ResolveAddress(address, NameLookup::kBlocking);
    const std::lock_guard result_lock(entry->mutex);
    entry->StoreResult(std::move(result));
  });
  if (thread.ok()) {
    thread->detach();
  } else if (!entry->addresses || !entry->addresses->ok()) {
    entry->StoreResult(ResolveAddress(address, NameLookup::kBlocking));
  } else {
    entry->StoreResult(thread.status().WithContext("name lookup"));
  }
  return entry->addresses;
}

}  // namespace cleat
