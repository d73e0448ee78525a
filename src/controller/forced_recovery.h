#pragma once

#include "controller/leader_context.h"
#include "rpc/admin.pb.h"

namespace cleat {

// Serves kForceRecovery. The two lost members of a chunk are replaced at once by new replicas, and
// until the chunk serves, every recovery must merge the log of the remaining member.
Task<Result<proto::ForcedRecoveryPlan>> ForceRecovery(LeaderContext& context,
                                                      proto::ForceRecoveryRequest request);

}  // namespace cleat
