#pragma once

// The steps of a direct handover (L7) that precede and follow the release.

#include "chunkserver/primary/replica_group.h"

namespace cleat {

// The outgoing primary of `epoch` serves meanwhile. Completes when `successor` and the clients have
// their connections or have timed out, and it is this chunk's turn on the shard.
Task<> PrepareHandover(const Replica& replica, Epoch epoch, Member successor);
// Call once `epoch` is released. Starts the successor's recovery, and sends the clients there.
void AnnounceRelease(const Replica& replica, Epoch epoch, const Member& successor);
// The successor's part of PrepareHandover.
Task<Result<Packet<Empty>>> OpenVoterLanes(const ShardContext& context, const ReplicaGroup& group);

}  // namespace cleat
