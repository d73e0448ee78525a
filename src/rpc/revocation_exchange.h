#pragma once

#include <memory>
#include <vector>

#include "base/synchronization.h"
#include "base/tuning.h"
#include "rpc/revocation.pb.h"
#include "rpc/rpc.h"

namespace cleat {

using RevocationMethod = Method<proto::RevocationQuery, proto::RevocationUpdate>;
// Every controller answers this, leader or not.
inline constexpr RevocationMethod kGetRevocations{
    102, {Role::kAdministrator, Role::kChunkserver, Role::kWriter, Role::kReader}};
// The controller sends this on the channel of a node's request.
inline constexpr RevocationMethod kGetNodeRevocations{103, kControllers};

// Answers `method` from the list of `rpc`.
void ServeRevocations(Rpc& rpc, RevocationMethod method);

// Adds the lists of all controllers to that of `rpc`, periodically. It does not rely on the leader,
// because a revoked controller may claim to lead, and omit its own ID. Not thread-safe.
class RevocationPoller {
 public:
  RevocationPoller(Clock& clock, Rpc& rpc,
                   const std::vector<std::shared_ptr<Channel>>& controllers);
  RevocationPoller(const RevocationPoller&) = delete;

  // Completes once a majority of the controllers has sent its list or every first call has ended,
  // and at the latest after `timeout` or one second.
  Task<> WaitForFirstLists(Duration timeout = kNoTimeout);

 private:
  Task<> PollController(std::shared_ptr<Channel> channel);
  Task<> WaitForMajority();

  Clock& clock_;
  Rpc& rpc_;
  const size_t controller_count_;
  size_t first_answer_count_ = 0;
  size_t first_failure_count_ = 0;
  Condition first_call_ended_;
  std::vector<Task<>> pollers_;
};

}  // namespace cleat
