#pragma once

#include "cli/monitoring/volume_monitor.h"
#include "client/client.h"

namespace cleat {

// Opens one volume repeatedly. Once an open has succeeded, no later one reaches another volume of
// that name, so a command fences only the volume that it has read. For the I/O thread.
class PinnedVolumeOpener {
 public:
  PinnedVolumeOpener(Client& client, VolumeMonitor& monitor, std::string name, VolumeId id = {})
      : client_(client), monitor_(monitor), name_(std::move(name)), id_(id) {}

  Task<Result<std::unique_ptr<Volume>>> OpenVolume(AccessMode mode) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        auto volume, co_await client_.OpenVolume(name_, mode, kDefaultRequestTimeout, {id_}));
    id_ = volume->GetId();
    co_return monitor_.Attach(std::move(volume));
  }

 private:
  Client& client_;
  VolumeMonitor& monitor_;
  std::string name_;
  VolumeId id_;
};

}  // namespace cleat
