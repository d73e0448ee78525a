#include "controller/placement/chunk_rules.h"

#include <tuple>

#include "base/test_hooks.h"
#include "controller/nodes/disk_history.h"
#include "replication/peer_support.h"

namespace cleat {
namespace {

constexpr int kUnusableImpairment = 3;
constexpr int kFullImpairment = 4;
constexpr int kStoppingImpairment = 6;  // Above a member that is both full and unusable.

template <typename Predicate>
size_t CountMembers(Predicate predicate) {
  size_t count = 0;
  for (uint8_t index = 0; index < kReplicaCount; ++index) count += predicate(index) ? 1 : 0;
  return count;
}

// Returns the member with the lowest rank among those that are eligible.
template <typename Predicate, typename Ranker>
std::optional<uint8_t> SelectMember(Predicate is_eligible, Ranker get_rank) {
  std::optional<uint8_t> best;
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (is_eligible(index) && (!best || get_rank(index) < get_rank(*best))) best = index;
  }
  return best;
}

GrantStatus GetLeaseStatus(const ChunkState& chunk, const NodeState& holder) {
  const size_t withdrawal_count =
      CountMembers([&](uint8_t index) { return chunk.nodes[index]->HasWithdrawnFrom(holder); });
  const size_t required_count =
      CLEAT_MUTATION("takeover_after_one_withdrawal") ? 1 : kReplicaCount - 1;
  return holder.is_lease_expired || withdrawal_count >= required_count ? GrantStatus::kRevocable
                                                                       : GrantStatus::kHeld;
}

bool CanHoldGrant(const NodeState& node) {
  return node.HasRunningShards() && !node.is_lease_expired && !node.is_being_replaced &&
         !node.session.stats.is_stopping() && !node.session.stats.is_clock_rate_wrong();
}

// A member that the controller cannot reach still counts if the candidate hears it.
bool HasQuorum(const ChunkState& chunk, uint8_t candidate_index, Instant now) {
  const NodeState& candidate = *chunk.nodes[candidate_index];
  const bool has_reported_silent_peers = now - candidate.liveness_changed_at > 3 * kSupportDuration;
  return CountMembers([&](uint8_t index) {
           const NodeState& node = *chunk.nodes[index];
           if (index == candidate_index || !IsReplicaIntact(chunk, index)) return false;
           if (node.is_up) return node.HasRunningShards() && CanCommunicate(candidate, node);
           return has_reported_silent_peers && !candidate.HasWithdrawnFrom(node);
         }) > 0;
}

// The chunk does not count against the node that it is already planned on.
int64_t CountOtherPrimaries(const ChunkState& chunk, const NodeState& node) {
  return node.usage.primary_count - (chunk.plan.primary == &node ? 1 : 0);
}

bool IsUnusableForClients(const ChunkState& chunk, uint8_t index) {
  if (chunk.unusable_member_mask == 0) return false;
  // With one failed link, only under the third member can both backups be relays.
  for (uint8_t third = 0; third < kReplicaCount; ++third) {
    const NodeState& first = *chunk.nodes[(third + 1) % kReplicaCount];
    const NodeState& second = *chunk.nodes[(third + 2) % kReplicaCount];
    if (!CanCommunicate(first, second) && IsReplicaOnline(chunk, third) &&
        CanCommunicate(first, *chunk.nodes[third]) && CanCommunicate(second, *chunk.nodes[third])) {
      return index != third;
    }
  }
  // A client that has reported all three members has a fault of its own.
  return (chunk.unusable_member_mask >> index & 1) != 0 &&
         chunk.unusable_member_mask != (1U << kReplicaCount) - 1;
}

// As GetImpairment, for one chunk. The writer reaches an unusable primary through a relay, whereas
// a full one refuses every write once its log is full.
int GetMemberImpairment(const ChunkState& chunk, uint8_t index) {
  const int impairment = GetImpairment(*chunk.nodes[index]);
  return IsUnusableForClients(chunk, index) ? std::max(impairment + 1, kUnusableImpairment)
                                            : impairment;
}

// Its node may never be down for long, as in a crash loop. A member that catches up is usable.
bool IsMemberUnusable(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  const NodeState* primary = chunk.GetPrimary();
  return chunk.lag && chunk.lag->is_member_overdue &&
         chunk.lag->member_id == chunk.record.replicas[index].id &&
         (!node.IsWorking() || (primary != nullptr && !CanCommunicate(*primary, node)) ||
          chunk.lag->member_progress.idle_duration >= kStalledCopyTimeout);
}

// A rollback takes a restart, and a restore discards the log positions that would show one.
bool MayBeRolledBackSinceBackup(const NodeState& node) {
  return node.record.boot_count() > 1 &&
         node.record.process_token() != node.record.backup_process_token();
}

// Whether the two other members are known to have every acknowledged write between them.
bool CanMergeWithout(const ChunkState& chunk, uint8_t lost_index) {
  return CountMembers([&](uint8_t index) {
           return index != lost_index && IsReplicaOnline(chunk, index) &&
                  !MayBeRolledBackSinceBackup(*chunk.nodes[index]);
         }) == kQuorumSize;
}

}  // namespace

bool IsReplicaIntact(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  const ReplicaRecord& replica = chunk.record.replicas[index];
  return replica.disk == node.GetDisk() && !node.session.lost_replicas.contains(replica.id);
}

bool IsReplicaOnline(const ChunkState& chunk, uint8_t index) {
  return chunk.nodes[index]->HasRunningShards() && IsReplicaIntact(chunk, index);
}

bool IsReplicaInSync(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  return chunk.phase == proto::PrimaryReport::SERVING && IsReplicaOnline(chunk, index) &&
         chunk.in_sync_boot_counts[index] == node.record.boot_count() &&
         CanCommunicate(*chunk.GetPrimary(), node);
}

bool HasSavedLearner(const ChunkState& chunk, uint8_t index) {
  return chunk.nodes[index]->session.stats.saved_records_version() >=
         chunk.record.replicas[kLearnerIndex].added_version;
}

bool IsDeclaredLost(const NodeState& node) {
  return (node.record.is_declared_lost() || node.IsRemoved()) && !node.HasRunningShards();
}

bool IsMemberLost(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  return !IsReplicaIntact(chunk, index) || node.has_damaged_store || IsDeclaredLost(node);
}

uint8_t GetRequiredMemberMask(const ChunkState& chunk) {
  const ChunkRecord& record = chunk.record;
  uint8_t mask = 0;
  if (record.IsForcedRecovery()) {
    mask = ChunkRecord::kForcedRecoveryBit | 1U << record.GetSurvivorIndex();
  }
  if (record.required_member_mask == mask) return mask;  // No restore requires further members.
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if (!IsMemberLost(chunk, index) ||
        (record.IsRequiredMember(index) && !CanMergeWithout(chunk, index))) {
      mask |= 1U << index;
    }
  }
  return mask;
}

std::optional<uint8_t> FindLostRequiredMember(const ChunkState& chunk) {
  if (chunk.record.is_unverified || ComputeHealth(chunk) != ChunkHealth::kUnverified ||
      GetGrantStatus(chunk) == GrantStatus::kHeld ||
      CountMembers([&](uint8_t index) { return IsReplicaOnline(chunk, index); }) < kQuorumSize) {
    return std::nullopt;
  }
  const uint8_t mask = GetRequiredMemberMask(chunk);
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if ((mask >> index & 1) != 0 && IsMemberLost(chunk, index)) return index;
  }
  return std::nullopt;
}

const NodeState* FindAwaitedMember(const ChunkState& chunk) {
  const uint8_t mask = GetRequiredMemberMask(chunk);
  for (uint8_t index = 0; index < kReplicaCount; ++index) {
    if ((mask >> index & 1) != 0 && !IsReplicaOnline(chunk, index)) return chunk.nodes[index];
  }
  return nullptr;
}

bool CanCommunicate(const NodeState& first, const NodeState& second) {
  return !first.HasWithdrawnFrom(second) && !second.HasWithdrawnFrom(first);
}

bool IsOtherMemberCatchingUp(const ChunkState& chunk, const NodeState& node) {
  if (chunk.GetPrimary() == nullptr || chunk.damage_level >= proto::UNEXAMINED_DAMAGE ||
      chunk.nodes[kLearnerIndex] == &node ||
      CountMembers([&](uint8_t index) { return IsReplicaOnline(chunk, index); }) < kReplicaCount) {
    return false;
  }
  return CountMembers([&](uint8_t index) {
           const NodeState& member = *chunk.nodes[index];
           return &member != &node &&
                  chunk.in_sync_boot_counts[index] != member.record.boot_count() &&
                  member.IsWorking() && !member.IsFull() && !member.session.stats.is_stopping() &&
                  !member.HasWithdrawnFrom(*chunk.GetPrimary());
         }) > 0;
}

GrantStatus GetGrantStatus(const ChunkState& chunk) {
  const NodeState* primary = chunk.GetPrimary();
  if (primary == nullptr || primary->record.boot_count() != chunk.record.primary_boot_count ||
      chunk.phase == proto::PrimaryReport::RELEASED ||
      primary->session.stats.has_stopped_shards()) {
    return GrantStatus::kEnded;
  }
  return GetLeaseStatus(chunk, *primary);
}

GrantStatus GetPredecessorStatus(const ChunkState& chunk) {
  const NodeState* predecessor = chunk.GetPredecessor();
  // A later process of its node reports the release, unless it runs on another disk.
  if (predecessor == nullptr || chunk.is_previous_epoch_released ||
      chunk.record.replicas[chunk.record.GetPredecessorIndex()].disk != predecessor->GetDisk() ||
      predecessor->session.stats.has_stopped_shards() ||
      chunk.phase == proto::PrimaryReport::AWAITING_MEMBERS ||
      chunk.phase == proto::PrimaryReport::SERVING) {
    return GrantStatus::kEnded;
  }
  return GetLeaseStatus(chunk, *predecessor);
}

bool IsServing(const ChunkState& chunk) {
  return chunk.phase == proto::PrimaryReport::SERVING &&
         GetGrantStatus(chunk) == GrantStatus::kHeld && chunk.GetPrimary()->is_up &&
         CountMembers([&](uint8_t index) {
           return IsReplicaIntact(chunk, index) &&
                  !chunk.GetPrimary()->HasWithdrawnFrom(*chunk.nodes[index]);
         }) >= kQuorumSize;
}

ChunkHealth ComputeHealth(const ChunkState& chunk) {
  if (chunk.record.is_unverified) return ChunkHealth::kUnverified;
  if (!chunk.IsStored()) return ChunkHealth::kUnavailable;
  if (!IsServing(chunk)) {
    // A chunk that has not served since a restore or a forced recovery waits for no lost member.
    const auto is_lost = [&](uint8_t index) {
      return chunk.record.required_member_mask != 0 ? IsMemberLost(chunk, index)
                                                    : !IsReplicaIntact(chunk, index);
    };
    if (CountMembers(is_lost) >= kQuorumSize ||
        (chunk.record.IsForcedRecovery() && is_lost(chunk.record.GetSurvivorIndex()))) {
      return ChunkHealth::kQuorumLost;
    }
    return chunk.record.required_member_mask != 0 ? ChunkHealth::kUnverified
                                                  : ChunkHealth::kUnavailable;
  }
  if (chunk.damage_level == proto::UNREPAIRABLE_DAMAGE) return ChunkHealth::kDamaged;
  if (chunk.damage_level != proto::NO_DAMAGE) return ChunkHealth::kDegraded;
  // M5. After a crash of a node that is still marked as a copy, no writer is a witness.
  const size_t in_sync_count = CountMembers([&](uint8_t index) {
    return IsReplicaInSync(chunk, index) &&
           !chunk.nodes[index]->session.stats.is_unconfirmed_copy();
  });
  return in_sync_count == kReplicaCount ? ChunkHealth::kHealthy : ChunkHealth::kDegraded;
}

std::optional<uint8_t> SelectPrimary(const ChunkState& chunk, Instant now, uint8_t excluded_index) {
  const ChunkRecord& record = chunk.record;
  const bool is_deposing = GetGrantStatus(chunk) == GrantStatus::kRevocable;
  return SelectMember(
      [&](uint8_t index) {
        if (record.IsForcedRecovery() && index != record.GetSurvivorIndex()) return false;  // F1
        return index != excluded_index && !(is_deposing && index == record.primary_index) &&
               IsReplicaIntact(chunk, index) && CanHoldGrant(*chunk.nodes[index]) &&
               HasQuorum(chunk, index, now);
      },
      [&](uint8_t index) {
        const NodeState& node = *chunk.nodes[index];
        const bool has_given_up =
            index == record.primary_index && chunk.phase == proto::PrimaryReport::RELEASED;
        return std::tuple(index != record.successor_index, has_given_up,
                          chunk.in_sync_boot_counts[index] == 0, GetMemberImpairment(chunk, index),
                          CountOtherPrimaries(chunk, node));
      });
}

bool IsPrimaryIsolated(const ChunkState& chunk) {
  const NodeState& primary = *chunk.GetPrimary();
  const auto is_cut_off = [&](uint8_t index) {
    return primary.HasWithdrawnFrom(*chunk.nodes[index]);
  };
  return primary.is_up && CountMembers(is_cut_off) == kReplicaCount - 1 &&
         CountMembers([&](uint8_t index) { return !chunk.nodes[index]->is_up; }) == 1;
}

bool CanSucceedPrimary(const ChunkState& chunk, uint8_t index) {
  return index != chunk.record.primary_index && IsReplicaInSync(chunk, index) &&
         CanHoldGrant(*chunk.nodes[index]);
}

std::optional<uint8_t> SelectSuccessor(const ChunkState& chunk) {
  return SelectMember([&](uint8_t index) { return CanSucceedPrimary(chunk, index); },
                      [&](uint8_t index) {
                        const NodeState& node = *chunk.nodes[index];
                        return std::pair(GetMemberImpairment(chunk, index),
                                         node.usage.primary_count);
                      });
}

std::optional<uint8_t> SelectEvacuationTarget(const ChunkState& chunk) {
  const int impairment = GetMemberImpairment(chunk, chunk.record.primary_index);
  if (impairment == 0) return std::nullopt;
  const std::optional<uint8_t> successor = SelectSuccessor(chunk);
  if (successor && GetMemberImpairment(chunk, *successor) < impairment) return successor;
  return std::nullopt;
}

std::optional<uint8_t> SelectSuccessorReaching(const ChunkState& chunk, const NodeState& node) {
  const int impairment = GetMemberImpairment(chunk, chunk.record.primary_index);
  // Each such handover then adds to the nodes that the primary reaches, so they cannot alternate.
  const auto keeps_links = [&](const NodeState& successor) {
    return std::ranges::all_of(chunk.nodes, [&](const NodeState* other) {
      return other == nullptr || !other->is_up || !CanCommunicate(*chunk.GetPrimary(), *other) ||
             CanCommunicate(successor, *other);
    });
  };
  return SelectMember(
      [&](uint8_t index) {
        return CanSucceedPrimary(chunk, index) && CanCommunicate(*chunk.nodes[index], node) &&
               GetMemberImpairment(chunk, index) <= impairment && keeps_links(*chunk.nodes[index]);
      },
      [&](uint8_t index) { return chunk.nodes[index]->usage.primary_count; });
}

int GetImpairment(const NodeState& node) {
  if (node.session.stats.is_stopping() || node.has_wrong_clock || node.HasFailedDisk())
    return kStoppingImpairment;
  if (node.IsFull()) return kFullImpairment;
  if (node.is_slow || node.session.is_relayed_by_peer) return 2;
  return node.IsActive() ? 0 : 1;
}

bool MayMemberReturn(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  const proto::DiskRecord* disk = FindFormerDisk(node, chunk.record.replicas[index].disk);
  return node.IsActive() && disk != nullptr && !disk->is_erased();
}

bool MustKeepMember(const ChunkState& chunk, uint8_t index) {
  if (chunk.damage_level < proto::UNEXAMINED_DAMAGE) return false;
  const NodeState& node = *chunk.nodes[index];
  // Only a member that is in sync is asked for its copy (V1).
  return MayMemberReturn(chunk, index) ||
         (node.IsActive() && !node.HasFailedDisk() && !IsMemberLost(chunk, index) &&
          !IsReplicaInSync(chunk, index));
}

std::optional<RepairUrgency> GetRepairUrgency(const ChunkState& chunk, uint8_t index) {
  const NodeState& node = *chunk.nodes[index];
  if (MustKeepMember(chunk, index)) return std::nullopt;
  if (!IsReplicaIntact(chunk, index) || node.HasFailedDisk()) return RepairUrgency::kCopyDestroyed;
  if (!node.is_up && (node.is_absent || !node.IsActive())) return RepairUrgency::kCopyAbsent;
  if (IsMemberUnusable(chunk, index)) return RepairUrgency::kCopyAbsent;
  // The size omits what is only in the logs.
  if (!node.IsActive() ||
      (node.IsFull() && (chunk.allocated_bytes > 0 || !IsReplicaInSync(chunk, index)))) {
    return RepairUrgency::kCopyMisplaced;
  }
  // After a restore, a node with replicas may register on another rack.
  const auto shares_rack = [&](uint8_t other) {
    return other != index && node.SharesRackWith(*chunk.nodes[other]);
  };
  if (CountMembers(shares_rack) > 0) return RepairUrgency::kCopyMisplaced;
  return std::nullopt;
}

// A move must not replace one of the only two members that have the latest writes. But a member
// that lags for lack of space would block the repair of the third for good, and so its own move.
bool AreOtherMembersReady(const ChunkState& chunk, uint8_t replaced_index) {
  const bool adds_current_copy = !IsReplicaInSync(chunk, replaced_index);
  return CountMembers([&](uint8_t index) {
           return index != replaced_index && (IsReplicaInSync(chunk, index) ||
                                              (adds_current_copy && IsReplicaOnline(chunk, index) &&
                                               chunk.nodes[index]->IsFull()));
         }) == kQuorumSize;
}

bool HasCurrentQuorum(const ChunkState& chunk) {
  return ComputeHealth(chunk) <= ChunkHealth::kDegraded && chunk.damage_level == proto::NO_DAMAGE &&
         CountMembers([&](uint8_t index) { return IsReplicaInSync(chunk, index); }) >= kQuorumSize;
}

std::optional<RepairNeed> FindRepairNeed(const ChunkState& chunk, uint8_t first_index) {
  std::optional<RepairNeed> need;
  for (uint8_t index = first_index; index < kReplicaCount; ++index) {
    const std::optional<RepairUrgency> urgency = GetRepairUrgency(chunk, index);
    if (urgency && (!need || *urgency < need->urgency) && AreOtherMembersReady(chunk, index)) {
      need = {index, *urgency};
    }
  }
  return need;
}

}  // namespace cleat
