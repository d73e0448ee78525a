#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace cleat {

// Decides when a loop's connections move to its network threads, and to which. It has no I/O and
// reads no clock. The measurements behind it are in journal/network-threads.md.
class OffloadPolicy {
 public:
  // One offloaded connection during one kOffloadSamplePeriod.
  struct ConnectionSample {
    size_t thread_index = 0;
    uint64_t cost = 0;
    bool has_bulk_frames = false;
  };

  // Utilizations are fractions of the period.
  struct Sample {
    double home_utilization = 0;
    double network_utilization = 0;  // The sum over the network threads.
    std::vector<ConnectionSample> connections;
  };

  explicit OffloadPolicy(size_t thread_count) : thread_costs_(thread_count) {}

  // Returns the index of a connection that should change its thread, if any.
  std::optional<size_t> AddSample(const Sample& sample);
  // Whether every active connection should be offloaded, and not only those with bulk frames.
  bool IsSaturated() const { return is_saturated_; }
  size_t GetActiveThreadCount() const { return active_thread_count_; }
  // Returns the index of the thread for one more connection.
  size_t AssignThread();

 private:
  void UpdateSaturation(const Sample& sample);
  void UpdateThreadCount(const Sample& sample);
  std::optional<size_t> SelectConnectionToMove(std::span<const ConnectionSample> connections);
  size_t FindLeastLoadedThread() const;

  bool is_saturated_ = false;
  int light_period_count_ = 0;
  int unbalanced_period_count_ = 0;
  size_t active_thread_count_ = 1;
  // Moving averages.
  double home_utilization_ = 0;
  double network_utilization_ = 0;
  // Of the last period.
  std::vector<uint64_t> thread_costs_;
  uint64_t mean_connection_cost_ = 0;
};

}  // namespace cleat
