#pragma once

#include "controller/leader_context.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/restore_verifier.h"

namespace cleat {

// Fails with kAlreadyExists if the node's registered process answers at another address.
Task<Result<Empty>> CheckNodeIsNotRunning(LeaderContext& context, ReportedHistory& history,
                                          proto::RegisterRequest request, PeerIdentity peer);

// See kCheckDiskReplacement.
Task<Result<Empty>> CheckDiskReplacement(LeaderContext& context, ReportedHistory& history,
                                         proto::DiskIdentity identity, PeerIdentity peer);

// Admits a chunkserver's new process, which releases the grants of the one before, or tells it to
// become a new disk if its directory was rolled back or is damaged (M2, M3). A disk that the node
// has had before keeps its ID if it passes the rollback checks. Fails with kNotFound for a
// directory that is not a known node's own, unless an operator has allowed a replacement.
Task<Result<proto::RegisterResponse>> RegisterNode(LeaderContext& context,
                                                   RestoreVerifier& verifier,
                                                   ReportedHistory& history,
                                                   proto::RegisterRequest request,
                                                   PeerIdentity peer);

}  // namespace cleat
