#pragma once

#include "controller/leader_context.h"

namespace cleat {

// Keeps the fields of the cluster record current that tell the standbys where the leader is, and
// how many nodes it serves. It never completes.
Task<> AdvertiseLeader(LeaderContext& context);

}  // namespace cleat
