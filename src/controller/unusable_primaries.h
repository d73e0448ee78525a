#pragma once

// What the leader does when a client gets no answer from a serving primary. A writer's report moves
// the primary to a member that the writer has not reported. Readers move nothing. They, and a
// writer that has no such member left, use a backup as a relay.

#include "controller/leader_context.h"

namespace cleat {

// The chunk is serving. Its next review moves the primary, if a better member exists.
void MarkPrimaryUnusable(LeaderContext& context, ChunkState& chunk);
// Whether the chunk is serving, and no handover is due or in progress.
bool IsPrimaryStaying(const ChunkState& chunk);
// Call periodically.
void ExpireUnusableMembers(LeaderContext& context);
// Returns a warning that describes the marked chunks, or an empty string.
std::string DescribeUnusableMembers(const LeaderContext& context);

}  // namespace cleat
