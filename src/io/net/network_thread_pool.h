#pragma once

#include <memory>
#include <vector>

#include "io/net/offload_policy.h"
#include "io/net/offloaded_connection.h"

namespace cleat {

// The network threads of one home loop. Measures their load, and recalls connections as
// offload_policy.h decides. Home loop only, destruction included.
class NetworkThreadPool {
 public:
  // `loops` is not empty.
  NetworkThreadPool(EventLoop& home, std::vector<std::unique_ptr<EventLoop>> loops,
                    const TransportLimits& limits);
  ~NetworkThreadPool() { home_.SetHelperSelector(nullptr); }

  // Call for each payload. An idle loop takes no samples. `counted_time` belongs to the payload's
  // channel, which counts once in each period.
  void RecordPayload(Instant& counted_time) {
    StartSampling();
    if (std::exchange(counted_time, sample_time_) != sample_time_) ++active_channel_count_;
  }
  // The caller starts the connection.
  std::shared_ptr<OffloadedConnection> AddConnection(OffloadedConnection::Owner& owner,
                                                     uint64_t& total_queued_bytes);
  size_t CountConnections() const;

 private:
  struct Entry {
    std::shared_ptr<OffloadedConnection> connection;
    size_t balancer_index = 0;  // Of its thread, as its group's balancer counts them.
    int unneeded_period_count = 0;
    OffloadedConnection::Usage usage;  // In the last period.
  };

  // Foreground connections take threads from the first on, and the others from the last. So a small
  // message shares no thread with bulk work until the two groups need more threads than there are.
  struct Group {
    ThreadBalancer balancer;
    std::vector<Entry> entries;
  };

  size_t GetThreadIndex(const Group& group, size_t balancer_index) const {
    return &group == &foreground_ ? balancer_index : threads_.size() - 1 - balancer_index;
  }
  EventLoop* SelectHelper(uint64_t byte_count);
  void StartSampling() {
    if (!sample_timer_.IsPending()) StartSamplePeriod();
  }
  void StartSamplePeriod();
  void FinishSamplePeriod();
  // Updates the entries' usage. Returns each thread's utilization for one unit of its cost.
  std::vector<double> SampleUsage(Duration period);
  void RecallConnections(Group& group, std::optional<size_t> moved_index);

  EventLoop& home_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
  SaturationDetector saturation_;
  Group foreground_;
  Group background_;
  size_t helper_index_ = 0;
  size_t active_channel_count_ = 0;  // In this period.
  // At the start of the period.
  Instant sample_time_;
  Duration home_busy_time_{};
  std::vector<Duration> thread_busy_times_;
  Timer sample_timer_;
};

}  // namespace cleat
