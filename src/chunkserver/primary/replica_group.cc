#include "chunkserver/primary/replica_group.h"

#include <algorithm>

namespace cleat {
namespace {

const Member* FindMember(const std::vector<Member>& members, ReplicaId replica_id) {
  const auto member = std::ranges::find(members, replica_id, &Member::replica_id);
  return member == members.end() ? nullptr : &*member;
}

}  // namespace

ReplicaGroup::ReplicaGroup(Replica& replica, Epoch epoch, const Grant& grant)
    : replica_(replica), epoch_(epoch) {
  for (const Member& member : grant.next_members.empty() ? grant.members : grant.next_members) {
    AddLink(member);
  }
  CLEAT_CHECK(links_.size() == kReplicaCount - 1);
  for (const Link& voter : links_) {
    if (FindMember(grant.members, voter->GetMember().replica_id) == nullptr) {
      joining_voter_ = voter.get();
    }
  }
  Update(grant);
}

void ReplicaGroup::Update(const Grant& grant) {
  for (size_t index = links_.size(); index-- > 0;) {
    const ReplicaId id = links_[index]->GetMember().replica_id;
    const Member* member = FindMember(grant.members, id);
    if (member == nullptr) member = FindMember(grant.next_members, id);
    if (member == nullptr) member = FindMember(grant.learners, id);
    if (member != nullptr) {
      links_[index]->UpdateMember(*member);
    } else if (index >= GetVoters().size()) {
      links_.erase(links_.begin() + static_cast<ptrdiff_t>(index));
    }
  }
  for (const Member& learner : grant.learners) AddLink(learner);
  if (IsStoredIn(grant)) joining_voter_ = nullptr;
}

bool ReplicaGroup::IsStoredIn(const Grant& grant) const {
  return grant.next_members.empty() && FindMember(grant.members, replica_.GetId()) != nullptr &&
         std::ranges::all_of(GetVoters(), [&](const Link& voter) {
           return FindMember(grant.members, voter->GetMember().replica_id) != nullptr;
         });
}

std::optional<size_t> ReplicaGroup::FindLink(ReplicaId replica_id) const {
  for (size_t index = 0; index < links_.size(); ++index) {
    if (links_[index]->GetMember().replica_id == replica_id) return index;
  }
  return std::nullopt;
}

bool ReplicaGroup::IsSupported(Instant now) const {
  return std::ranges::any_of(GetVoters(), [&](const Link& voter) {
    return now < voter->GetMember().support_expiry->load() && !IsJoining(*voter);
  });
}

size_t ReplicaGroup::CountSupportingVoters(Instant now) const {
  return std::ranges::count_if(GetVoters(), [&](const Link& voter) {
    return now < voter->GetMember().support_expiry->load();
  });
}

bool ReplicaGroup::HasResponsiveVoter(Instant now) const {
  return std::ranges::any_of(GetVoters(),
                             [&](const Link& voter) { return voter->IsResponsive(now); });
}

bool ReplicaGroup::HasAvailableVoter(Instant now) const {
  return std::ranges::any_of(GetVoters(),
                             [&](const Link& voter) { return voter->IsAvailable(now); });
}

bool ReplicaGroup::HasMissingVoter(Instant now) const {
  return CountSupportingVoters(now) < GetVoters().size() ||
         std::ranges::any_of(
             GetVoters(),
             [&](const Link& voter) { return voter->IsLost() || !voter->IsResponsive(now); });
}

bool ReplicaGroup::HasOnlyLossyVoters(Instant now) const {
  return CountSupportingVoters(now) == GetVoters().size() &&
         std::ranges::all_of(
             GetVoters(), [](const Link& voter) { return voter->GetLanes()->IsRetransmitting(); });
}

bool ReplicaGroup::IsReplicatedThrough(Seq seq) const {
  return std::ranges::all_of(links_, [seq](const Link& link) {
    return link->IsInSync() && link->GetStatus().contiguous_seq >= seq &&
           link->GetStatus().is_low_on_space == 0;
  });
}

bool ReplicaGroup::HasSpace(Instant now) const {
  size_t low_count = replica_.GetContext().store.IsLowOnSpace() ? 1 : 0;
  size_t absent_count = 0;
  for (const Link& voter : GetVoters()) {
    if (!voter->IsResponsive(now)) {
      ++absent_count;
    } else if (voter->GetStatus().is_low_on_space != 0) {
      ++low_count;
    }
  }
  return low_count == 0 || kReplicaCount - low_count - absent_count >= kQuorumSize;
}

uint64_t ReplicaGroup::GetWriteBehindBytes(Instant now) const {
  std::array<uint64_t, kReplicaCount> limits = {replica_.GetContext().GetWriteBehindBytes(),
                                                GetVoters()[0]->GetWriteBehindBytes(),
                                                GetVoters()[1]->GetWriteBehindBytes()};
  const uint64_t lowest = std::ranges::min(limits);
  for (size_t index = 1; index < kReplicaCount; ++index) {
    if (!GetVoters()[index - 1]->IsResponsive(now)) limits[index] = lowest;
  }
  std::ranges::sort(limits, std::greater());
  return limits[kQuorumSize - 1];
}

bool ReplicaGroup::HasLogSpaceFor(const RecordHeader& header, Instant now) const {
  const auto admits = [&](const Link& voter) {
    return AdmitsRecord(SpaceShortage{voter->GetStatus().is_low_on_space}, header);
  };
  return AdmitsRecord(replica_.GetContext().store.GetSpaceShortage(), header) &&
         (std::ranges::all_of(GetVoters(), admits) ||
          std::ranges::any_of(GetVoters(), [&](const Link& voter) {
            return admits(voter) && voter->IsResponsive(now);
          }));
}

FollowerLink* ReplicaGroup::FindOnlyVoterWithSpace() const {
  const bool is_first_low = links_[0]->GetStatus().is_low_on_space != 0;
  if (is_first_low == (links_[1]->GetStatus().is_low_on_space != 0)) return nullptr;
  return links_[is_first_low ? 1 : 0].get();
}

Status ReplicaGroup::CheckOutstandingBytes(uint64_t payload_bytes, Instant now) const {
  const FollowerLink* voter = FindOnlyVoterWithSpace();
  if (voter == nullptr) return {};
  const FollowerLink& full_voter = *links_[voter == links_[0].get() ? 1 : 0];
  const uint64_t bytes = voter->GetOutstandingBytes();
  const bool has_answered = voter->GetStatus().address.epoch == epoch_;
  if (has_answered &&
      (bytes == 0 || bytes + payload_bytes <= full_voter.GetStatus().max_payload_bytes / 4)) {
    return {};
  }
  if (voter->GetOutstandingTime(now) < kStallTimeout) return Status(StatusCode::kUnavailable);
  return {StatusCode::kNoSpace, "one backup of chunk {} is full, and the other makes no progress",
          replica_.GetChunk()};
}

Status ReplicaGroup::CheckPayloadBytes(uint64_t payload_bytes) const {
  for (const Link& voter : GetVoters()) {
    const uint64_t limit_bytes = voter->GetStatus().max_payload_bytes;
    if (limit_bytes != 0 && payload_bytes > limit_bytes) {
      return {StatusCode::kTooLarge, "length {} exceeds {}, the limit for the log of {}",
              payload_bytes, limit_bytes, voter->GetMember().endpoint.address};
    }
  }
  return {};
}

bool ReplicaGroup::IsUrgent(const FollowerLink& link, Instant now) const {
  bool is_voter = false;
  bool has_other_voter = false;
  for (const Link& voter : GetVoters()) {
    if (voter.get() == &link) {
      is_voter = true;
    } else {
      has_other_voter = voter->IsInSync() && voter->IsResponsive(now);
    }
  }
  return is_voter && !has_other_voter;
}

bool ReplicaGroup::ShouldDeferAppend(FollowerLink& link, Lane lane, Instant now) const {
  return link.IsCongested(lane, now) && std::ranges::any_of(GetVoters(), [&](const Link& voter) {
           return voter->IsInSync() && voter->IsResponsive(now) && !voter->IsCongested(lane, now);
         });
}

Duration ReplicaGroup::GetQuorumDiskLatency(Instant now) const {
  std::array<Duration, kReplicaCount> latencies = {replica_.GetContext().SampleDiskLatency(now)};
  const Duration highest =
      std::max({latencies[0], GetVoters()[0]->GetDiskLatency(), GetVoters()[1]->GetDiskLatency()});
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const FollowerLink& voter = *GetVoters()[index - 1];
    latencies[index] =
        voter.IsInSync() && voter.IsResponsive(now) ? voter.GetDiskLatency() : highest;
  }
  std::ranges::sort(latencies);
  return latencies[kQuorumSize - 1];
}

Seq ReplicaGroup::GetRetainedSeq() const {
  Seq retained_seq = UINT64_MAX;
  for (const Link& link : links_) {
    if (link->GetNeededSeq() >= replica_.GetState().checkpoint_seq) {
      retained_seq = std::min(retained_seq, link->GetNeededSeq());
    }
  }
  return retained_seq;
}

Floor ReplicaGroup::FindCompletePrefix() const {
  std::array<Seq, kReplicaCount> seqs = {replica_.GetState().contiguous_seq};
  for (size_t index = 1; index < kReplicaCount; ++index) {
    const FollowerLink& voter = *GetVoters()[index - 1];
    seqs[index] = voter.MayTakeFloor() ? voter.GetFloorlessSeq() : 0;
  }
  std::ranges::sort(seqs, std::greater());
  return {seqs[kQuorumSize - 1], epoch_};
}

bool ReplicaGroup::HasRolledBackVoter() const {
  const bool is_first_partial = links_[0]->GetStatus().is_partial != 0;
  if (is_first_partial == (links_[1]->GetStatus().is_partial != 0)) return false;
  const FollowerLink& holder = *links_[is_first_partial ? 1 : 0];
  return holder.GetReportedSeq().value_or(kMaxSeq) < replica_.GetCompletePrefix().seq;
}

bool ReplicaGroup::CanRebuildLogFromVoters(Instant now) const {
  return !HasRolledBackVoter() && std::ranges::any_of(GetVoters(), &FollowerLink::IsPartial) &&
         std::ranges::all_of(GetVoters(), [&](const Link& voter) {
           return voter->IsResponsive(now) && !voter->IsInSync();
         });
}

std::vector<InSyncReplica> ReplicaGroup::ListInSync(bool includes_learners) const {
  std::vector<InSyncReplica> replicas = {
      {replica_.GetId(), replica_.GetContext().options.boot_count}};
  for (const Link& link : links_) {
    if (link->IsInSync() && (includes_learners || link->IsVoter())) {
      replicas.push_back({link->GetMember().replica_id, link->GetStatus().boot_count});
    }
  }
  return replicas;
}

void ReplicaGroup::AddLink(const Member& member) {
  if (member.replica_id == replica_.GetId() || FindLink(member.replica_id)) return;
  const bool is_voter = links_.size() < kReplicaCount - 1;
  links_.push_back(std::make_shared<FollowerLink>(replica_, epoch_, member, is_voter));
}

}  // namespace cleat
