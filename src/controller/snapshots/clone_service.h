#pragma once

#include <deque>

#include "base/task_group.h"
#include "controller/leader_context.h"
#include "rpc/admin.pb.h"

namespace cleat {

// The leader's handler of kCloneVolume. Not thread-safe.
class CloneService {
 public:
  explicit CloneService(LeaderContext& context) : context_(context) {}

  // Call periodically. Continues the creations of an earlier leader.
  void ResumeCreations();

  Task<Result<proto::VolumeSummary>> CloneVolume(proto::CloneVolumeRequest request,
                                                 PeerIdentity peer);

 private:
  struct Failure {
    uint64_t request_token = 0;
    Status status;
  };

  // Returns the ID of the requested clone, which may be unfinished.
  Task<Result<VolumeId>> StoreClone(const proto::CloneVolumeRequest& request,
                                    const PeerIdentity& peer);
  // Completes the clone, or deletes it.
  Task<> RunCreation(VolumeState& volume);
  // Fails if the creation with `request_token` has recently failed.
  Status CheckNoFailure(uint64_t request_token) const;

  LeaderContext& context_;
  std::deque<Failure> failures_;  // So that a retry does not begin again.
  TaskGroup creations_;
};

}  // namespace cleat
