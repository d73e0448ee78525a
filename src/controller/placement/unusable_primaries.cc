#include "controller/placement/unusable_primaries.h"

#include <fmt/ranges.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "controller/placement/chunk_rules.h"

namespace cleat {

void MarkPrimaryUnusable(LeaderContext& context, ChunkState& chunk) {
  const unsigned bit = 1U << chunk.record.primary_index;
  // Without a backup in sync, the stall is the quorum's and not the primary's.
  if ((chunk.unusable_member_mask & bit) != 0 || !SelectSuccessor(chunk)) return;
  CLEAT_COVER("primary_marked_unusable");
  if (chunk.unusable_member_mask == 0) {
    context.unusable_member_expiries.emplace_back(context.Now() + kUnusableMemberDuration,
                                                  chunk.record.chunk);
  }
  chunk.unusable_member_mask |= bit;
  chunk.marked_unusable_at = context.Now();
  context.state.QueueForReview(chunk);
}

bool ConfirmPrimaryFault(const ChunkState& chunk) {
  NodeState& primary = *chunk.GetPrimary();
  primary.session.needs_probe = true;
  const std::optional<uint8_t> successor_index = SelectSuccessor(chunk);
  if (!successor_index) return false;
  const NodeState& successor = *chunk.nodes[*successor_index];
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeState& member = *chunk.nodes[index];
    if (primary.HasWithdrawnFrom(member) && CanCommunicate(successor, member)) return true;
  }
  return primary.IsUnreachable();
}

bool CanRelayRequests(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  const NodeState& primary = *chunk.GetPrimary();
  if (&node == &primary) return false;
  if (node.is_up) return IsReplicaOnline(chunk, index) && CanCommunicate(primary, node);
  return IsReplicaIntact(chunk, index) && !primary.HasWithdrawnFrom(node);
}

bool IsPrimaryStaying(const ChunkState& chunk) {
  return IsServing(chunk) && !chunk.has_pending_write && chunk.record.successor_index == kNoIndex &&
         !SelectEvacuationTarget(chunk);
}

bool IsHandoverOverdue(const ChunkState& chunk, Instant now) {
  return (chunk.unusable_member_mask >> chunk.record.primary_index & 1) != 0 &&
         now >= chunk.marked_unusable_at + kUnusableServerTimeout;
}

void ExpireUnusableMembers(LeaderContext& context) {
  auto& expiries = context.unusable_member_expiries;
  for (; !expiries.empty() && expiries.front().first <= context.Now(); expiries.pop_front()) {
    if (ChunkState* chunk = context.state.FindChunk(expiries.front().second)) {
      chunk->unusable_member_mask = 0;
      context.state.QueueForReview(*chunk);
    }
  }
}

std::string DescribeUnusableMembers(const LeaderContext& context) {
  const auto& expiries = context.unusable_member_expiries;
  const ChunkState* chunk =
      expiries.empty() ? nullptr : context.state.FindChunk(expiries.back().second);
  if (chunk == nullptr) return {};
  std::vector<std::string_view> node_names;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if ((chunk->unusable_member_mask >> index & 1) == 0) continue;
    node_names.push_back(chunk->nodes[index]->record.name());
  }
  const ChunkId id = chunk->record.chunk;
  return fmt::format(
      "clients got no answer from the primaries of {} chunks in the last {}s, most recently for "
      "chunk {} of {} from node {}; check the network between them",
      expiries.size(), kUnusableMemberDuration / 1s, id.index,
      context.state.FindVolume(id.volume)->record.name(), fmt::join(node_names, " and node "));
}

}  // namespace cleat
