#pragma once

// What a metadata restore needs to know of later forced recoveries and deletions, besides what the
// chunkservers report. The commands keep it beside the configuration file and in the credential
// directory, because a restore may find no node or controller that saw them. A failure to save or
// load it only prints a warning.

#include <string>
#include <vector>

#include "cli/admin_session.h"
#include "rpc/admin.pb.h"
#include "rpc/cluster_summary.pb.h"

namespace cleat {

using RecoveryList = google::protobuf::RepeatedPtrField<proto::RecoveredChunks>;

// Returns the forced recoveries that the summary of `plan` shows for its volume.
RecoveryList ListRecoveries(const proto::ForcedRecoveryPlan& plan);
// `summary` is that of a ForcedRecoveryPlan.
void SaveRecoverySummary(const GlobalOptions& global, const std::string& summary);
// Saves the summary of `plan` only if its volume has had a forced recovery.
void SaveEarlierRecovery(const GlobalOptions& global, const proto::ForcedRecoveryPlan& plan);
// Call after a volume's deletion.
void SaveDeletionSummary(const GlobalOptions& global);
// Returns the saved summaries, and each controller's latest of cluster `cluster_id`. Fails if a
// controller does not answer, unless `lost_addresses` has its address.
Result<std::vector<std::string>> CollectRecoverySummaries(
    const GlobalOptions& global, AdminSession& session, uint64_t cluster_id,
    const std::vector<std::string>& lost_addresses);

}  // namespace cleat
