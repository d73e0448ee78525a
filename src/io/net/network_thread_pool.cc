#include "io/net/network_thread_pool.h"

#include <algorithm>

namespace cleat {
namespace {

// More than a group commit of small writes.
constexpr uint64_t kMinHelperBytes = kMaxGroupCommitBytes + 3 * kBlockBytes;
// Less work costs the home loop no more than handing it over.
constexpr uint64_t kMinSaturatedHelperBytes = 32 * kKiB;
// A closed loop at depth 1 has payloads on fewer channels: its own, and two for each peer.
constexpr size_t kMinConcurrentChannelCount = 8;

double GetUtilization(Duration busy_time, Duration period) {
  return std::min(std::chrono::duration<double>(busy_time) / period, 1.0);
}

}  // namespace

NetworkThreadPool::NetworkThreadPool(EventLoop& home, std::vector<std::unique_ptr<EventLoop>> loops,
                                     const TransportLimits& limits)
    : home_(home),
      foreground_{ThreadBalancer(loops.size())},
      background_{ThreadBalancer(loops.size())},
      sample_timer_(home) {
  for (std::unique_ptr<EventLoop>& loop : loops) {
    threads_.push_back(std::make_unique<NetworkThread>(home, std::move(loop), limits));
  }
  home.SetHelperSelector([this](uint64_t byte_count) { return SelectHelper(byte_count); });
}

std::shared_ptr<OffloadedConnection> NetworkThreadPool::AddConnection(
    OffloadedConnection::Owner& owner, uint64_t& total_queued_bytes) {
  StartSampling();
  Group& group = owner.GetWorkClass() == WorkClass::kForeground ? foreground_ : background_;
  const size_t index = group.balancer.AssignThread();
  auto connection = std::make_shared<OffloadedConnection>(*threads_[GetThreadIndex(group, index)],
                                                          owner, total_queued_bytes);
  group.entries.push_back({connection, index});
  return connection;
}

size_t NetworkThreadPool::CountConnections() const {
  const auto is_running = [](const Entry& entry) { return entry.connection->IsRunning(); };
  return std::ranges::count_if(foreground_.entries, is_running) +
         std::ranges::count_if(background_.entries, is_running);
}

EventLoop* NetworkThreadPool::SelectHelper(uint64_t byte_count) {
  if (byte_count < (home_.IsSaturated() ? kMinSaturatedHelperBytes : kMinHelperBytes))
    return nullptr;
  helper_index_ = (helper_index_ + 1) % background_.balancer.GetActiveThreadCount();
  return &threads_[GetThreadIndex(background_, helper_index_)]->GetLoop();
}

void NetworkThreadPool::StartSamplePeriod() {
  sample_time_ = home_.Now();
  home_busy_time_ = home_.GetBusyTime();
  thread_busy_times_.clear();
  for (const auto& thread : threads_) thread_busy_times_.push_back(thread->GetLoop().GetBusyTime());
  active_channel_count_ = 0;
  sample_timer_.Start(kOffloadSamplePeriod, [this] { FinishSamplePeriod(); });
}

void NetworkThreadPool::FinishSamplePeriod() {
  const Duration period = home_.Now() - sample_time_;
  const std::vector<double> utilization_per_cost = SampleUsage(period);
  SaturationDetector::Sample home_sample{
      .home_utilization = GetUtilization(home_.GetBusyTime() - home_busy_time_, period),
      .is_hand_off_cheap =
          home_.IsPolling() && active_channel_count_ >= kMinConcurrentChannelCount};
  for (Group* group : {&foreground_, &background_}) {
    ThreadBalancer::Sample sample;
    sample.connections.reserve(group->entries.size());
    for (const Entry& entry : group->entries) {
      const double utilization = static_cast<double>(entry.usage.cost) *
                                 utilization_per_cost[GetThreadIndex(*group, entry.balancer_index)];
      sample.connections.push_back({entry.balancer_index, entry.usage.cost});
      sample.network_utilization += utilization;
      if (!entry.usage.has_bulk_frames) home_sample.offloaded_utilization += utilization;
    }
    RecallConnections(*group, group->balancer.AddSample(sample));
  }
  saturation_.AddSample(home_sample);
  home_.SetSaturated(saturation_.IsSaturated());
  home_.SetOverloaded(saturation_.IsOverloaded());
  if (!foreground_.entries.empty() || !background_.entries.empty() || home_.IsSaturated())
    StartSamplePeriod();
}

std::vector<double> NetworkThreadPool::SampleUsage(Duration period) {
  std::vector<double> thread_costs(threads_.size(), 1);
  for (Group* group : {&foreground_, &background_}) {
    std::erase_if(group->entries,
                  [](const Entry& entry) { return !entry.connection->IsRunning(); });
    for (Entry& entry : group->entries) {
      entry.usage = entry.connection->TakeUsage();
      thread_costs[GetThreadIndex(*group, entry.balancer_index)] +=
          static_cast<double>(entry.usage.cost);
    }
  }
  std::vector<double> utilization_per_cost(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    const Duration busy_time = threads_[index]->GetLoop().GetBusyTime() - thread_busy_times_[index];
    utilization_per_cost[index] = GetUtilization(busy_time, period) / thread_costs[index];
  }
  return utilization_per_cost;
}

// A recalled connection that is still needed is offloaded again, to the least loaded thread.
void NetworkThreadPool::RecallConnections(Group& group, std::optional<size_t> moved_index) {
  uint64_t recall_count = 0;
  for (size_t index = 0; index < group.entries.size(); ++index) {
    Entry& entry = group.entries[index];
    const bool is_needed =
        entry.usage.has_bulk_frames || (home_.IsSaturated() && entry.usage.cost > 0);
    entry.unneeded_period_count = is_needed ? 0 : entry.unneeded_period_count + 1;
    // An inbound connection learns its class from its first message.
    const bool has_changed_group = entry.usage.is_foreground != (&group == &foreground_);
    if (index == moved_index || has_changed_group ||
        (entry.unneeded_period_count >= kReturnPeriodCount && ++recall_count <= kItemsPerSlice)) {
      entry.connection->Recall();
    }
  }
}

}  // namespace cleat
