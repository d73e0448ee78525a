#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "chunkserver/shard/volume_limiter.h"
#include "chunkserver/shard/volume_window.h"

namespace cleat {

// What the replicas of one volume on one shard share.
struct ShardVolume {
  ShardVolume(Clock& clock, const ContentionMonitor& neighbors) : window(clock, neighbors) {}

  VolumeLimiter limiter;
  VolumeWindow window;
};

// The volumes that have a replica on a shard. It must outlive them.
class VolumeTable {
 public:
  VolumeTable(Clock& clock, const ContentionMonitor& neighbors)
      : clock_(clock), neighbors_(neighbors) {}

  // The last user removes the volume.
  std::shared_ptr<ShardVolume> GetVolume(VolumeId id) {
    std::weak_ptr<ShardVolume>& entry = volumes_[id];
    std::shared_ptr<ShardVolume> volume = entry.lock();
    if (!volume) {
      entry = volume = {new ShardVolume(clock_, neighbors_), [this, id](ShardVolume* unused) {
                          volumes_.erase(id);
                          delete unused;
                        }};
    }
    return volume;
  }

 private:
  Clock& clock_;
  const ContentionMonitor& neighbors_;
  absl::flat_hash_map<VolumeId, std::weak_ptr<ShardVolume>> volumes_;
};

}  // namespace cleat
