#pragma once

#include <memory>
#include <vector>

#include "io/net/offload_policy.h"
#include "io/net/offloaded_connection.h"

namespace cleat {

// The network threads of one home loop. Measures their load, and recalls connections as the
// OffloadPolicy decides. Home loop only, destruction included.
class NetworkThreadPool {
 public:
  // `loops` is not empty.
  NetworkThreadPool(EventLoop& home, std::vector<std::unique_ptr<EventLoop>> loops,
                    const TransportLimits& limits);
  ~NetworkThreadPool() { home_.SetHelperSelector(nullptr); }

  // Call for each payload. An idle loop takes no samples.
  void StartSampling() {
    if (!sample_timer_.IsPending()) StartSamplePeriod();
  }
  bool IsSaturated() const { return policy_.IsSaturated(); }
  // The caller starts the connection.
  std::shared_ptr<OffloadedConnection> AddConnection(OffloadedConnection::Owner& owner,
                                                     uint64_t& total_queued_bytes);
  size_t CountConnections() const;

 private:
  struct Entry {
    std::shared_ptr<OffloadedConnection> connection;
    size_t thread_index = 0;
    int unneeded_period_count = 0;
  };

  EventLoop* SelectHelper(uint64_t byte_count);
  Duration GetNetworkBusyTime() const;
  void StartSamplePeriod();
  void FinishSamplePeriod();

  EventLoop& home_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
  OffloadPolicy policy_;
  std::vector<Entry> entries_;
  size_t helper_index_ = 0;
  // At the start of the period.
  Instant sample_time_;
  Duration home_busy_time_{};
  Duration network_busy_time_{};
  Timer sample_timer_;
};

}  // namespace cleat
