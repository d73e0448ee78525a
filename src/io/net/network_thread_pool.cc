#include "io/net/network_thread_pool.h"

#include <algorithm>

namespace cleat {
namespace {

// More than a group commit of small writes.
constexpr uint64_t kMinHelperBytes = kMaxGroupCommitBytes + 3 * kBlockBytes;
// Less work costs the home loop no more than handing it over.
constexpr uint64_t kMinSaturatedHelperBytes = 32 * kKiB;

}  // namespace

NetworkThreadPool::NetworkThreadPool(EventLoop& home, std::vector<std::unique_ptr<EventLoop>> loops,
                                     const TransportLimits& limits)
    : home_(home), policy_(loops.size()), sample_timer_(home) {
  for (std::unique_ptr<EventLoop>& loop : loops) {
    threads_.push_back(std::make_unique<NetworkThread>(home, std::move(loop), limits));
  }
  home.SetHelperSelector([this](uint64_t byte_count) { return SelectHelper(byte_count); });
}

std::shared_ptr<OffloadedConnection> NetworkThreadPool::AddConnection(
    OffloadedConnection::Owner& owner, uint64_t& total_queued_bytes) {
  StartSampling();
  const size_t index = policy_.AssignThread();
  auto connection =
      std::make_shared<OffloadedConnection>(*threads_[index], owner, total_queued_bytes);
  entries_.push_back({connection, index});
  return connection;
}

size_t NetworkThreadPool::CountConnections() const {
  return std::ranges::count_if(entries_,
                               [](const Entry& entry) { return entry.connection->IsRunning(); });
}

EventLoop* NetworkThreadPool::SelectHelper(uint64_t byte_count) {
  if (byte_count < (IsSaturated() ? kMinSaturatedHelperBytes : kMinHelperBytes)) return nullptr;
  helper_index_ = (helper_index_ + 1) % policy_.GetActiveThreadCount();
  return &threads_[helper_index_]->GetLoop();
}

Duration NetworkThreadPool::GetNetworkBusyTime() const {
  Duration total{};
  for (const auto& thread : threads_) total += thread->GetLoop().GetBusyTime();
  return total;
}

void NetworkThreadPool::StartSamplePeriod() {
  sample_time_ = home_.Now();
  home_busy_time_ = home_.GetBusyTime();
  network_busy_time_ = GetNetworkBusyTime();
  sample_timer_.Start(kOffloadSamplePeriod, [this] { FinishSamplePeriod(); });
}

void NetworkThreadPool::FinishSamplePeriod() {
  std::erase_if(entries_, [](const Entry& entry) { return !entry.connection->IsRunning(); });
  const std::chrono::duration<double> period = home_.Now() - sample_time_;
  OffloadPolicy::Sample sample{
      .home_utilization = std::min((home_.GetBusyTime() - home_busy_time_) / period, 1.0),
      .network_utilization = (GetNetworkBusyTime() - network_busy_time_) / period};
  sample.connections.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    const OffloadedConnection::Usage usage = entry.connection->TakeUsage();
    sample.connections.push_back({entry.thread_index, usage.cost, usage.has_bulk_frames});
  }
  const std::optional<size_t> moved_index = policy_.AddSample(sample);

  // A recalled connection that is still needed is offloaded again, to the least loaded thread.
  uint64_t recall_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const OffloadPolicy::ConnectionSample& usage = sample.connections[index];
    const bool is_needed = usage.has_bulk_frames || (IsSaturated() && usage.cost > 0);
    entry.unneeded_period_count = is_needed ? 0 : entry.unneeded_period_count + 1;
    if (index == moved_index ||
        (entry.unneeded_period_count >= kReturnPeriodCount && ++recall_count <= kItemsPerSlice)) {
      entry.connection->Recall();
    }
  }
  if (!entries_.empty() || IsSaturated()) StartSamplePeriod();
}

}  // namespace cleat
