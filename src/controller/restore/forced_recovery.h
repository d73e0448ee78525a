#pragma once

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "rpc/admin.pb.h"

namespace cleat {

// Serves kForceRecovery. The two lost members of a chunk are replaced at once by new replicas, and
// until the chunk serves, every recovery must merge the log of the remaining member. A restored
// chunk that lacks replicas is recovered likewise, or created empty if no replica has data. One
// that has lost only one member keeps the other two, and stops waiting for the third log.
Task<Result<proto::ForcedRecoveryPlan>> ForceRecovery(LeaderContext& context,
                                                      RestoreVerifier& verifier,
                                                      proto::ForceRecoveryRequest request);

}  // namespace cleat
