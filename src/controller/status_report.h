#pragma once

#include "controller/leader_context.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/restore_verifier.h"
#include "rpc/admin.pb.h"

namespace cleat {

// Its work is proportional to the number of nodes and volumes, not chunks.
proto::ClusterStatus BuildClusterStatus(const LeaderContext& context,
                                        const RestoreVerifier& verifier,
                                        const ReportedHistory& history);

}  // namespace cleat
