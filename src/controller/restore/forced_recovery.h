#pragma once

#include "controller/leader_context.h"
#include "controller/restore/restore_verifier.h"
#include "controller/restore/summary_publisher.h"
#include "rpc/admin.pb.h"

namespace cleat {

enum class RecoveryScope : uint8_t { kAllChunks, kMergesOnly };

// Serves kForceRecovery. The two lost members of a chunk are replaced at once by new replicas, and
// until the chunk serves, every recovery must merge the log of the remaining member. A restored
// chunk that lacks replicas is recovered likewise, or created empty if no replica has data. One
// that has lost only one member keeps the other two, and stops waiting for the third log.
// With kMergesOnly, which serves kForceMerge, only such chunks are recovered.
Task<Result<proto::ForcedRecoveryPlan>> ForceRecovery(LeaderContext& context,
                                                      RestoreVerifier& verifier,
                                                      SummaryPublisher& summaries,
                                                      proto::ForceRecoveryRequest request,
                                                      RecoveryScope scope);

}  // namespace cleat
