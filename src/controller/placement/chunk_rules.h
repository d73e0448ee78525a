#pragma once

// What the leader concludes about one chunk from its record and its nodes' reports. Pure functions.
// `index` selects a slot of the record that is in use.

#include <optional>

#include "controller/metadata/chunk_state.h"

namespace cleat {

enum class GrantStatus : uint8_t {
  kEnded,      // There is none, or its process has released it or is gone.
  kRevocable,  // Its lease has expired, or both backups have withdrawn their support (L4).
  kHeld,
};

struct RepairNeed {
  uint8_t index = 0;
  RepairUrgency urgency = RepairUrgency::kCopyDestroyed;
};

// Whether the replica still exists, as far as is known.
bool IsReplicaIntact(const ChunkState& chunk, uint8_t index);
// Whether the replica is intact and its node's shards are running.
bool IsReplicaOnline(const ChunkState& chunk, uint8_t index);
// Whether the serving primary reaches the replica's current process, and reports it in sync.
bool IsReplicaInSync(const ChunkState& chunk, uint8_t index);
// Whether the replica's node has saved the record that names the chunk's learner.
bool HasSavedLearner(const ChunkState& chunk, uint8_t index);

bool CanCommunicate(const NodeState& first, const NodeState& second);
// Whether all members run, and one on another node than `node` is catching up. If `node` stopped,
// the chunk would be left with at most one current copy.
bool IsOtherMemberCatchingUp(const ChunkState& chunk, const NodeState& node);

// The node does not run, and an administrator has removed it while it did not, or its removal is
// complete. A node that stops during a planned removal is only absent.
bool IsDeclaredLost(const NodeState& node);
// The member's replica or store is destroyed, or its node is declared lost.
bool IsMemberLost(const ChunkState& chunk, uint8_t index);
// Returns the next grant's ChunkRecord::required_member_mask. If the chunk has not served since a
// restore, it has every member. A lost one is left out only after a forced recovery, or if neither
// of the others has restarted since the backup.
uint8_t GetRequiredMemberMask(const ChunkState& chunk);
// Returns the lost member of a restored chunk that waits for nothing else.
std::optional<uint8_t> FindLostRequiredMember(const ChunkState& chunk);
// Returns an offline member that the next recovery needs, or null.
const NodeState* FindAwaitedMember(const ChunkState& chunk);

GrantStatus GetGrantStatus(const ChunkState& chunk);
// The same for the previous epoch's grant, which outlasts the next one in a direct handover (L7).
GrantStatus GetPredecessorStatus(const ChunkState& chunk);
bool IsServing(const ChunkState& chunk);
ChunkHealth ComputeHealth(const ChunkState& chunk);

// Returns the member that should get the next epoch, or nothing if no quorum could serve it.
std::optional<uint8_t> SelectPrimary(const ChunkState& chunk, Instant now,
                                     uint8_t excluded_index = kNoIndex);
// Whether the primary reports that it reaches neither backup, and one of them cannot confirm that.
bool IsPrimaryIsolated(const ChunkState& chunk);
// Whether a planned handover to this member would be immediate.
bool CanSucceedPrimary(const ChunkState& chunk, uint8_t index);
// Returns the best member for which CanSucceedPrimary holds.
std::optional<uint8_t> SelectSuccessor(const ChunkState& chunk);
// Returns a successor if it is less impaired than the primary.
std::optional<uint8_t> SelectEvacuationTarget(const ChunkState& chunk);
// Returns a successor that is no more impaired, and reaches `node` and all that the primary does.
std::optional<uint8_t> SelectSuccessorReaching(const ChunkState& chunk, const NodeState& node);
// Zero for a node without faults. Primaries move to nodes with lower values.
int GetImpairment(const NodeState& node);

std::optional<RepairUrgency> GetRepairUrgency(const ChunkState& chunk, uint8_t index);
// Whether the member's node runs on another disk, as it does before its own is mounted, and no
// operator has drained or removed the node.
bool MayMemberReturn(const ChunkState& chunk, uint8_t index);
// Whether such a member, or one that is down or lags, may hold the only good copy of a block, and
// so must not be replaced (V3).
bool MustKeepMember(const ChunkState& chunk, uint8_t index);
// Whether the other members allow a learner to replace this one.
bool AreOtherMembersReady(const ChunkState& chunk, uint8_t replaced_index);
// Whether two members are in sync, and no block is known to lack a good copy.
bool HasCurrentQuorum(const ChunkState& chunk);
// Returns the member that most urgently needs to be replaced.
// Members before `first_index` are skipped.
std::optional<RepairNeed> FindRepairNeed(const ChunkState& chunk, uint8_t first_index = 0);

}  // namespace cleat
