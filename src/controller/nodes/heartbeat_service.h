#pragma once

#include "controller/leader_context.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/restore_verifier.h"
#include "controller/restore/summary_publisher.h"

namespace cleat {

inline constexpr std::string_view kUnsupportedChunkserverMessage =
    "the controllers refuse a chunkserver of release 0.2.0; upgrade it to 0.3.0 or later";

// Takes in a node's report, renews its leases (L1) and returns the changes to its assignment. It
// writes nothing to the metadata store, and its work is proportional to what changed.
// Fails with kCancelled for a duplicate or late heartbeat, which must get no response.
Result<proto::HeartbeatResponse> HandleHeartbeat(LeaderContext& context, RestoreVerifier& verifier,
                                                 ReportedHistory& history,
                                                 SummaryPublisher& summaries,
                                                 const proto::HeartbeatRequest& request,
                                                 const std::shared_ptr<Channel>& channel);

// Ends every grant of the process that `report` names (L6).
Status HandleExitReport(LeaderContext& context, ReportedHistory& history,
                        const proto::ExitReport& report, const PeerIdentity& peer);

// Checks the credential and the cluster of a chunkserver's request. If the node has seen a version
// that this leader lacks, the metadata store was rolled back: this freezes the metadata. `disk` is
// that of a node which has not registered yet.
Status CheckNodeRequest(LeaderContext& context, ReportedHistory& history, const PeerIdentity& peer,
                        NodeId node, uint64_t cluster_id, uint64_t known_version, DiskId disk = {});

}  // namespace cleat
