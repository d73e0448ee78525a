#pragma once

// Decides when a loop's connections move to its network threads, and to which. It has no I/O and
// reads no clock. The measurements behind it are in journal/network-threads.md. Each sample is of
// one kOffloadSamplePeriod, and utilizations are fractions of it.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace cleat {

class SaturationDetector {
 public:
  struct Sample {
    double home_utilization = 0;
    double offloaded_utilization = 0;  // Of the connections without bulk frames.
    // Whether a hand-off needs no wake-up, and requests are concurrent. It then costs less than the
    // queueing on a loop that is about half busy.
    bool is_hand_off_cheap = false;
  };

  void AddSample(const Sample& sample);
  // Whether every active connection should be offloaded, and not only those with bulk frames.
  bool IsSaturated() const { return is_saturated_; }
  bool IsOverloaded() const;

 private:
  bool is_saturated_ = false;
  int light_period_count_ = 0;
  double home_utilization_ = 0;  // A moving average.
};

// Spreads a group of connections over as few threads as it needs, from index 0 on.
class ThreadBalancer {
 public:
  struct ConnectionSample {
    size_t thread_index = 0;
    uint64_t cost = 0;
  };

  struct Sample {
    double network_utilization = 0;  // The sum over the connections.
    std::vector<ConnectionSample> connections;
  };

  explicit ThreadBalancer(size_t thread_count) : thread_costs_(thread_count) {}

  // Returns the index of a connection that should change its thread, if any.
  std::optional<size_t> AddSample(const Sample& sample);
  size_t GetActiveThreadCount() const { return active_thread_count_; }
  // Returns the index of the thread for one more connection.
  size_t AssignThread();

 private:
  void UpdateThreadCount(const Sample& sample);
  std::optional<size_t> SelectConnectionToMove(std::span<const ConnectionSample> connections);
  size_t FindLeastLoadedThread() const;

  int unbalanced_period_count_ = 0;
  size_t active_thread_count_ = 1;
  double network_utilization_ = 0;  // A moving average.
  // Of the last period.
  std::vector<uint64_t> thread_costs_;
  uint64_t mean_connection_cost_ = 0;
};

}  // namespace cleat
