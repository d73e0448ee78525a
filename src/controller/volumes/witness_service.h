#pragma once

// M5. Carries what a volume's writers and the leader know to the primaries whose merges need a
// witness.

#include "controller/leader_context.h"

namespace cleat {

bool IsAwaitedAsWitness(const NodeState& node);

// Returns the index of a lost member that may alone have had some acknowledged records, so that
// only a forced recovery ends the wait.
std::optional<uint8_t> FindLostRecordHolder(const ChunkState& chunk);
// Returns a member that reaches the awaited one, if the primary does not.
std::optional<uint8_t> FindMemberReachingWitness(const ChunkState& chunk);

// Bounds the work that a report causes. The functions below require that it has passed.
Status ValidateWitnessReports(const proto::ReportUseRequest& request);

// Records the witness requests in the last heartbeat of `node`, and answers those that it can.
void AnswerWitnessRequests(LeaderContext& context, const NodeState& node,
                           proto::HeartbeatResponse& response);

// Records the reports of an open writer, and returns those that it should send next.
proto::ReportUseResponse ExchangeWitnessReports(ClusterState& state, VolumeState& volume,
                                                const proto::ReportUseRequest& request);

// Adds the acknowledgments of a writer that closes to `volume`. Returns whether that has changed.
bool AddFinalAcknowledgments(proto::VolumeRecord& volume, const proto::ReportUseRequest& request);
// Stores the chunks' marker positions in `record`, for later leaders.
void AddMarkerPositions(const VolumeState& volume, proto::VolumeRecord& record);
// For a forced recovery, which gives up the records.
void ClearFinalAcknowledgments(proto::VolumeRecord& volume, uint64_t chunk_index);

// Returns the lines of `cleat status` for the merges that wait, each with its remedy.
std::vector<std::string> DescribeWitnessWaits(const ClusterState& state);

}  // namespace cleat
