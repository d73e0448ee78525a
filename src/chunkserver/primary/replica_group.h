#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "chunkserver/primary/follower_link.h"
#include "chunkserver/shard/replica.h"

namespace cleat {

// The followers of one primary: the other members, whose votes count, and the learners.
class ReplicaGroup {
 public:
  using Link = std::shared_ptr<FollowerLink>;

  // The voters are fixed for the epoch: `next_members` if the grant has any, otherwise `members`.
  ReplicaGroup(Replica& replica, Epoch epoch, const Grant& grant);

  // Takes new addresses, boot counts and learners.
  void Update(const Grant& grant);
  // Whether `grant` shows that the controller has stored the voters as the chunk's members.
  bool IsStoredIn(const Grant& grant) const;
  // M1. Whether `voter` is not yet stored as a member. The two that stay are then the only quorum.
  bool IsJoining(const FollowerLink& voter) const { return &voter == joining_voter_; }

  // The voters come first. As CommitTracker members they have indexes 1 and 2.
  const std::vector<Link>& GetLinks() const { return links_; }
  std::span<const Link> GetVoters() const { return std::span(links_).first(kReplicaCount - 1); }
  std::optional<size_t> FindLink(ReplicaId replica_id) const;

  // Whether a voter supports the lease (L4).
  bool IsSupported(Instant now) const;
  size_t CountSupportingVoters(Instant now) const;
  bool HasResponsiveVoter(Instant now) const;
  // See FollowerLink::IsAvailable.
  bool HasAvailableVoter(Instant now) const;
  // Whether a voter is lost or does not answer.
  bool HasMissingVoter(Instant now) const;
  // Whether both voters answer pings, while the links to both lose many packets.
  bool HasOnlyLossyVoters(Instant now) const;
  // Whether every follower is in sync, has disk space, and has acknowledged the log through `seq`.
  bool IsReplicatedThrough(Seq seq) const;
  // Whether a quorum, counting this replica, has disk space for more writes.
  bool HasSpace(Instant now) const;
  // The highest limit for a WriteResponse that a quorum of responsive members permits.
  uint64_t GetWriteBehindBytes(Instant now) const;
  // Whether no SpaceShortage keeps a quorum, counting this replica, from logging `header`.
  bool HasLogSpaceFor(const RecordHeader& header, Instant now) const;
  // Returns null unless exactly one voter is low on space.
  FollowerLink* FindOnlyVoterWithSpace() const;
  // C6. If that voter fails, no epoch starts until the full one has logged its outstanding
  // payloads. Fails with kUnavailable if one more might not fit, and with kNoSpace if that has
  // lasted.
  Status CheckOutstandingBytes(uint64_t payload_bytes, Instant now) const;
  // Fails with kTooLarge if a voter has reported a log that is too small for `payload_bytes`. Such
  // a record could neither commit nor be recovered.
  Status CheckPayloadBytes(uint64_t payload_bytes) const;
  // Whether the chunk has no write quorum without `link`.
  bool IsUrgent(const FollowerLink& link, Instant now) const;
  // Whether a record should not be sent to `link`, because `lane` is congested
  // and the record can commit without it. The follower fetches it later, at its own pace.
  bool ShouldDeferAppend(FollowerLink& link, Lane lane, Instant now) const;
  // The latency of the slower disk in the fastest write quorum.
  Duration GetQuorumDiskLatency(Instant now) const;
  // The lowest seq after which a follower needs records that the local log still has.
  Seq GetRetainedSeq() const;
  // P1.
  Floor FindCompletePrefix() const;
  // Whether no voter is in sync, but a partial one and the other could form the log without this
  // replica's image (P4).
  bool CanRebuildLogFromVoters(Instant now) const;
  // Whether one voter is partial, and the other lacks records that it has held by P2.
  bool HasRolledBackVoter() const;
  std::vector<InSyncReplica> ListInSync(bool includes_learners) const;

 private:
  void AddLink(const Member& member);

  Replica& replica_;
  Epoch epoch_;
  std::vector<Link> links_;
  const FollowerLink* joining_voter_ = nullptr;
};

}  // namespace cleat
