#include "controller/placement/epoch_log.h"

#include <spdlog/spdlog.h>

#include "controller/placement/chunk_rules.h"

namespace cleat {
namespace {

constexpr Duration kEpochLogInterval = 1s;

std::string_view DescribeEpochCause(const ChunkState& chunk, const ChunkRecord& next_record) {
  const NodeState& primary = *chunk.GetPrimary();
  const GrantStatus status = GetGrantStatus(chunk);
  if (status == GrantStatus::kRevocable) {
    return primary.is_lease_expired ? "its lease has expired" : "both backups withdrew support";
  }
  if (status == GrantStatus::kEnded && chunk.record.successor_index == kNoIndex) {
    return chunk.phase == proto::PrimaryReport::RELEASED ? "it released its epoch (see its log)"
                                                         : "its process has ended";
  }
  if (primary.session.stats.is_stopping()) return "it is stopping";
  if (primary.has_wrong_clock) return "its clock rate is wrong";
  if (primary.HasFailedDisk()) return "its disk has failed";
  if (primary.IsFull()) return "its disk is full";
  if (chunk.unusable_member_mask != 0) return "a client got no answer";
  if (primary.is_slow) return "it is slow";
  if (primary.session.is_relayed_by_peer) return "it reaches no controller";
  if (!primary.IsActive()) return "it is being drained";
  if (next_record.learner_phase != chunk.record.learner_phase) return "a member is replaced";
  const bool has_failed_link = std::ranges::any_of(chunk.nodes, [&](const NodeState* node) {
    return node != nullptr && !CanCommunicate(primary, *node);
  });
  return has_failed_link ? "it does not reach a member" : "primaries are rebalanced";
}

}  // namespace

void EpochLog::LogEpoch(const ChunkState& chunk, const ChunkRecord& next_record, Instant now) {
  const NodeState* primary = chunk.GetPrimary();
  if (primary == nullptr) return;
  const std::string_view cause = DescribeEpochCause(chunk, next_record);
  Instant& next_log_time = next_log_times_.try_emplace({primary->id, cause}, now).first->second;
  if (now < next_log_time) return;
  next_log_time = now + kEpochLogInterval;
  spdlog::info("chunk {}: granting epoch {} to node {} after node {}: {}", next_record.chunk,
               next_record.epoch, chunk.nodes[next_record.primary_index]->record.name(),
               primary->record.name(), cause);
}

}  // namespace cleat
