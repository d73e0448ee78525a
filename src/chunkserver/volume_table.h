#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "chunkserver/volume_limiter.h"
#include "chunkserver/volume_window.h"

namespace cleat {

// What the replicas of one volume on one shard share.
struct ShardVolume {
  explicit ShardVolume(Clock& clock) : window(clock) {}

  VolumeLimiter limiter;
  VolumeWindow window;
};

// The volumes that have a replica on a shard. It must outlive them.
class VolumeTable {
 public:
  explicit VolumeTable(Clock& clock) : clock_(clock) {}

  // The last user removes the volume.
  std::shared_ptr<ShardVolume> GetVolume(VolumeId id) {
    std::weak_ptr<ShardVolume>& entry = volumes_[id];
    std::shared_ptr<ShardVolume> volume = entry.lock();
    if (!volume) {
      entry = volume = {new ShardVolume(clock_), [this, id](ShardVolume* unused) {
                          volumes_.erase(id);
                          delete unused;
                        }};
    }
    return volume;
  }

 private:
  Clock& clock_;
  absl::flat_hash_map<VolumeId, std::weak_ptr<ShardVolume>> volumes_;
};

}  // namespace cleat
