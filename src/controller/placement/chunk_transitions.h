#pragma once

// The changes that the leader makes to a chunk's record. Each requires that the chunk has no
// pending write, and is one compare-and-swap.

#include "controller/leader_context.h"
#include "controller/placement/placement.h"

namespace cleat {

// Stores a record with three empty replicas and a grant, for a new or an unverified chunk.
void CreateChunk(LeaderContext& context, ChunkState& chunk, const Copyset& copyset);
// X13. Stores a record with `members`, of which at least two are cloned, and a grant to one of
// those.
void CreateClonedChunk(LeaderContext& context, ChunkState& chunk,
                       const std::array<ReplicaRecord, kReplicaCount>& members);
// Grants the next epoch, which changes the membership if the learner is ready (M1). Returns false
// if no member could serve it.
bool GrantNextEpoch(LeaderContext& context, ChunkState& chunk);
// Makes the members the existing replica `source`, on the first node of `copyset`, and new replicas
// on the other two. Acknowledged writes that `source` lacks are lost.
void ReplaceLostMembers(LeaderContext& context, ChunkState& chunk, ReplicaId source,
                        const Copyset& copyset);

// Lets any member of a forced recovery be the primary, and fences every writer epoch so far.
void EndForcedRecovery(LeaderContext& context, ChunkState& chunk);
// For a chunk that serves: two members have now started from a merge of the required logs.
void ClearRequiredMembers(LeaderContext& context, ChunkState& chunk);
// A restored chunk no longer waits for its lost member `index`, which never counts again.
void AbandonMember(LeaderContext& context, ChunkState& chunk, uint8_t index);
// Fences every writer epoch allocated so far, through the start of a new epoch.
void FenceWriters(LeaderContext& context, ChunkState& chunk);
// Grants the next epoch in advance (L7), or else asks the primary to release its grant.
// `successor_index` may be the primary's own.
void RequestHandover(LeaderContext& context, ChunkState& chunk, uint8_t successor_index);
// L7. Does nothing while the predecessor may admit writes.
void ClearPredecessor(LeaderContext& context, ChunkState& chunk);

void AddLearner(LeaderContext& context, ChunkState& chunk, uint8_t replaced_index,
                const NodeState& target, bool is_balancing);
// Does nothing unless the member's node has reported its replica as lost.
void UnassignLostReplica(LeaderContext& context, ChunkState& chunk, uint8_t index);
void CancelLearner(LeaderContext& context, ChunkState& chunk);
// Requests the handover whose next epoch changes the membership. Returns false if the members that
// stay include no possible primary.
bool RequestPromotion(LeaderContext& context, ChunkState& chunk);
// Replaces the member by the learner, in the same epoch.
void StoreNextMembers(LeaderContext& context, ChunkState& chunk);

// Whether the chunk is serving, with no write, handover or membership change in progress.
bool IsSettled(const ChunkState& chunk);

}  // namespace cleat
