#include "chunkserver/shard/volume_table.h"

#include <numeric>

namespace cleat {

std::vector<VolumeMetrics> VolumeTable::CollectMetrics(Instant now) {
  const bool rotates = now >= next_rotation_time_;
  if (rotates) next_rotation_time_ = now + kRecentWaitPeriod;
  std::vector<VolumeMetrics> metrics;
  for (const auto& [id, entry] : volumes_) {
    const std::shared_ptr<ShardVolume> volume = entry.lock();
    const auto& [client, primary] = volume->waits;
    if (volume->name.empty() && primary.request_count == 0) continue;
    const uint64_t wait_us = std::reduce(client.total_us.begin(), client.total_us.end()) +
                             std::reduce(primary.total_us.begin(), primary.total_us.end());
    if (rotates) volume->earlier_wait_us = {volume->earlier_wait_us[1], wait_us};
    metrics.push_back({id, volume->name, volume->waits, wait_us - volume->earlier_wait_us[0]});
  }
  return metrics;
}

}  // namespace cleat
