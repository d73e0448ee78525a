#pragma once

#include <memory>
#include <vector>

#include "rpc/leader_relay.pb.h"
#include "rpc/rpc.h"

namespace cleat {

// Every controller answers this, leader or not.
inline constexpr Method<Empty, proto::LeaderAccess> kGetLeaderAccess{
    76,
    {Role::kAdministrator, Role::kController, Role::kChunkserver, Role::kWriter, Role::kReader}};

// Lets one standby relay this process's requests for as long as the leader answers that standby,
// and does not answer this process. That standby then appears to lead. Not thread-safe.
class RelaySelector {
 public:
  // `controllers` must outlive this object.
  RelaySelector(Clock& clock, Rpc& rpc, const std::vector<std::shared_ptr<Channel>>& controllers)
      : clock_(clock), rpc_(rpc), controllers_(controllers) {}
  RelaySelector(const RelaySelector&) = delete;

  // Call with the status of each call to a controller.
  void HandleCallStatus(const Status& status);

 private:
  Task<> ProbeWhileRelaying();
  // Returns null if the leader answers, or if no standby can relay.
  Task<const Channel*> FindRelay();

  Clock& clock_;
  Rpc& rpc_;
  const std::vector<std::shared_ptr<Channel>>& controllers_;
  Task<> prober_;
};

}  // namespace cleat
