#pragma once

#include <map>

#include "chunkserver/peer_messages.h"
#include "simulation/checks/verdict.h"

namespace cleat {

// Checks that two members without a floor have held the log through each offered floor (P1).
class FloorMonitor {
 public:
  explicit FloorMonitor(Verdict& verdict) : verdict_(verdict) {}

  void ObserveMessage(const Message& message);

 private:
  void CheckOffer(const ReplicaAddress& address, const Buffer& terms);

  Verdict& verdict_;
  // The longest prefix that a follower without a floor has reported.
  std::map<ChunkId, Seq> complete_seqs_;
};

}  // namespace cleat
