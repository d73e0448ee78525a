#pragma once

// What the leader does when a client gets no answer from a serving primary. A writer's report moves
// the primary to a member that the writer has not reported. A reader's does so only if the
// nodes confirm a fault. Otherwise the client uses a backup as a relay.

#include "controller/leader_context.h"

namespace cleat {

// The chunk is serving. Its next review moves the primary, if a better member exists.
void MarkPrimaryUnusable(LeaderContext& context, ChunkState& chunk);
// Whether the other nodes cannot use the serving primary either, or one member reaches only its
// successor. Has the primary probed, so a later call may return true.
bool ConfirmPrimaryFault(const ChunkState& chunk);
// Whether the backup at `index` reaches the primary. The leader itself need not hear it.
bool CanRelayRequests(const ChunkState& chunk, uint8_t index);
// Whether the chunk is serving, and no handover is due or in progress.
bool IsPrimaryStaying(const ChunkState& chunk);
// Whether an unusable primary still serves, as it does while many handovers are queued.
bool IsHandoverOverdue(const ChunkState& chunk, Instant now);
// Call periodically.
void ExpireUnusableMembers(LeaderContext& context);
// Returns a warning that describes the marked chunks, or an empty string.
std::string DescribeUnusableMembers(const LeaderContext& context);

}  // namespace cleat
