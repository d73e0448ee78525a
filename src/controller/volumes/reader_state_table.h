#pragma once

#include <map>

#include "base/ids.h"
#include "base/status.h"
#include "rpc/reader_state_methods.h"

namespace cleat {

struct LeaderContext;

// The leader's side of rpc/reader_state.proto. Not thread-safe.
class ReaderStateTable {
 public:
  Result<Empty> PublishState(const LeaderContext& context,
                             const proto::PublishReaderStateRequest& request,
                             const PeerIdentity& peer);
  Result<proto::ReaderStateList> ListStates(const LeaderContext& context,
                                            const proto::ListReaderStatesRequest& request,
                                            const PeerIdentity& peer);

 private:
  struct Entry {
    std::string state;
    Instant expiry_time;
  };

  void DropExpiredStates(Instant now);

  std::map<VolumeId, std::map<uint64_t, Entry>> entries_;  // By volume and handle ID.
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace cleat
