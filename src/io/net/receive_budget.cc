#include "io/net/receive_budget.h"

#include <algorithm>

namespace cleat {

bool ReceiveBudget::Acquire(Client& client, uint64_t byte_count) {
  waiters_.push_back({.client = &client, .byte_count = std::min(byte_count, capacity_bytes_)});
  if (waiters_.size() == 1 && GrantNextWaiter()) return true;
  ScheduleProgressCheck();
  return false;
}

void ReceiveBudget::Release(Client& client) {
  if (const auto holder = std::ranges::find(holders_, &client, &Request::client);
      holder != holders_.end()) {
    granted_bytes_ -= holder->byte_count;
    holders_.erase(holder);
  } else {
    waiters_.remove_if([&](const Request& waiter) { return waiter.client == &client; });
  }
  while (GrantNextWaiter()) holders_.back().client->HandleGrant();
}

bool ReceiveBudget::GrantNextWaiter() {
  if (waiters_.empty() || granted_bytes_ + waiters_.front().byte_count > capacity_bytes_) {
    return false;
  }
  holders_.splice(holders_.end(), waiters_, waiters_.begin());
  granted_bytes_ += holders_.back().byte_count;
  RestartSample(holders_.back());
  return true;
}

void ReceiveBudget::RestartSample(Request& request) {
  request.sample_time = clock_.Now();
  request.sample_bytes = request.client->GetReceivedBytes();
}

void ReceiveBudget::EvictSlowHolders() {
  const Instant cutoff = clock_.Now() - progress_interval_;
  while (!waiters_.empty()) {
    // An eviction can change both lists, so each search starts again.
    const auto holder = std::ranges::find_if(holders_, [&](const Request& request) {
      return request.is_notified && request.sample_time <= cutoff;
    });
    if (holder == holders_.end()) {
      NotifyClients();
      return ScheduleProgressCheck();
    }
    Client& client = *holder->client;
    uint64_t older_bytes = holder->byte_count;
    for (auto older = holders_.begin(); older != holder; ++older) older_bytes += older->byte_count;
    const uint64_t min_bytes =
        older_bytes <= capacity_bytes_ / 2 ? kMinCallProgressBytes : kMinProgressBytes;
    if (client.GetReceivedBytes() - holder->sample_bytes >= min_bytes) {
      RestartSample(*holder);
    } else {
      Release(client);
      client.HandleEviction();
    }
  }
}

void ReceiveBudget::NotifyClients() {
  for (std::list<Request>* requests : {&holders_, &waiters_}) {
    for (Request& request : *requests) {
      request.is_notified = true;
      request.client->HandleContention();
    }
  }
}

void ReceiveBudget::ScheduleProgressCheck() {
  if (progress_timer_.IsPending()) return;
  progress_timer_.Start(progress_interval_ / 4, [this] { EvictSlowHolders(); });
}

}  // namespace cleat
