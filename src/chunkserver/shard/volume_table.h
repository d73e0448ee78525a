#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "chunkserver/shard/volume_clients.h"
#include "chunkserver/shard/volume_limiter.h"
#include "chunkserver/shard_metrics.h"
#include "scheduling/priority_budget.h"

namespace cleat {

// What the replicas of one volume on one shard share.
struct ShardVolume {
  VolumeLimiter limiter;
  // A client applies the budget too, but a volume has several, and none is trusted. Requests do
  // not say whether they are serial, so writes have the sum of the client's two budgets.
  PriorityBudget priority{2 * kPriorityBudgetCost};
  std::string name;  // Empty until a grant names it.
  VolumeWaits waits;
  // The sum of all waits at the last two rotations, the older one first.
  std::array<uint64_t, 2> earlier_wait_us{};
  VolumeClients clients;
};

// The volumes that have a replica on a shard. It must outlive them.
class VolumeTable {
 public:
  // The last user removes the volume.
  size_t GetVolumeCount() const { return volumes_.size(); }
  std::shared_ptr<ShardVolume> GetVolume(VolumeId id) {
    std::weak_ptr<ShardVolume>& entry = volumes_[id];
    std::shared_ptr<ShardVolume> volume = entry.lock();
    if (!volume) {
      entry = volume = {new ShardVolume, [this, id](ShardVolume* unused) {
                          volumes_.erase(id);
                          delete unused;
                        }};
    }
    return volume;
  }

  // Lists the volumes that have had a primary here.
  std::vector<VolumeMetrics> CollectMetrics(Instant now);

 private:
  Instant next_rotation_time_ = Instant::min();
  absl::flat_hash_map<VolumeId, std::weak_ptr<ShardVolume>> volumes_;
};

}  // namespace cleat
