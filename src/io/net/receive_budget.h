#pragma once

#include <cstdint>
#include <list>

#include "base/tuning.h"
#include "io/clock.h"

namespace cleat {

// Bounds the memory of the bulk frames that one loop is receiving. Requests are granted in FIFO
// order. While any waits, a holder that receives less than kMinProgressBytes in `progress_interval`
// is evicted. Those in the older half of the capacity need only advance, so that some complete even
// if all share a slow link. Not thread-safe.
class ReceiveBudget {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    // Must not call the budget inline.
    virtual void HandleGrant() = 0;
    // Repeated while any request waits, and precedes an eviction. Must not call the budget inline.
    virtual void HandleContention() {}
    // The grant is already released.
    virtual void HandleEviction() = 0;
    // The number of bytes received so far, which never decreases.
    virtual uint64_t GetReceivedBytes() const = 0;
  };

  ReceiveBudget(Clock& clock, uint64_t capacity_bytes, Duration progress_interval)
      : clock_(clock),
        capacity_bytes_(capacity_bytes),
        progress_interval_(progress_interval),
        progress_timer_(clock) {}

  // Returns whether the request is granted at once; otherwise HandleGrant follows. A client has at
  // most one request. One that exceeds the capacity takes the whole capacity.
  bool Acquire(Client& client, uint64_t byte_count);
  // Ends the client's request, granted or waiting. Does nothing if it has none.
  void Release(Client& client);

 private:
  struct Request {
    Client* client;
    uint64_t byte_count;
    // The holder's progress is measured from this time and this value of GetReceivedBytes.
    Instant sample_time;
    uint64_t sample_bytes = 0;
    bool is_notified = false;
  };

  bool GrantNextWaiter();
  void RestartSample(Request& request);
  void EvictSlowHolders();
  void NotifyClients();
  void ScheduleProgressCheck();

  Clock& clock_;
  const uint64_t capacity_bytes_;
  const Duration progress_interval_;
  uint64_t granted_bytes_ = 0;
  std::list<Request> holders_;
  std::list<Request> waiters_;
  Timer progress_timer_;
};

}  // namespace cleat
