#pragma once

#include <array>
#include <memory>
#include <vector>

#include "chunkserver/peer_messages.h"
#include "chunkserver/shard/replica.h"
#include "replication/follower_progress.h"

namespace cleat {

// A primary's view of one follower in one epoch, and its connections to it.
class FollowerLink {
 public:
  // `primary` is the local replica. A voter is in sync only if it can vote.
  FollowerLink(const Replica& primary, Epoch epoch, Member member, bool is_voter);

  // Takes a new address or boot count of the same replica.
  void UpdateMember(Member member);

  const Member& GetMember() const { return member_; }
  const ReplicaAddress& GetAddress() const { return address_; }
  const std::shared_ptr<Channel>& GetChannel(Lane lane) const { return lanes_->GetChannel(lane); }
  PiggybackQueue& GetPiggybackQueue() const { return lanes_->GetPiggybackQueue(); }
  const std::shared_ptr<MonitoredLanes>& GetLanes() const { return lanes_; }
  // The latest status, or zeros.
  const StatusMessage& GetStatus() const { return status_; }
  bool IsVoter() const { return is_voter_; }
  bool HasStarted() const { return status_.started_epoch == address_.epoch; }
  // Whether its acknowledgments count towards a quorum, if it is a voter.
  bool CanVote() const { return HasStarted() && status_.can_vote != 0; }
  // Whether it has answered recently, or has been asked nothing.
  bool IsResponsive(Instant now) const { return progress_.IsResponsive(now); }
  // Whether its current process has started the epoch, and is at most briefly behind.
  bool IsInSync() const { return progress_.GetState() == FollowerProgress::State::kInSync; }
  // Whether the controller has given up the replica. Known only while the local one has damage.
  bool IsLost() const { return context_.lost_replicas.contains(member_.replica_id); }
  // Whether it is lost only because its node runs on another disk, and so may return.
  bool IsDetached() const { return context_.detached_replicas.contains(member_.replica_id); }
  // Whether it is in sync and can be expected to answer. An idle follower is asked nothing, so it
  // stays in sync and responsive after its death.
  bool IsAvailable(Instant now) const;
  bool MayTakeFloor() const { return is_voter_ && status_.can_vote != 0; }
  // The prefix that it has held without a floor in this epoch.
  Seq GetFloorlessSeq() const { return floorless_seq_; }
  // The gap-free prefix in its latest status, whichever epoch it has started.
  std::optional<Seq> GetReportedSeq() const { return reported_seq_; }
  bool IsPartial() const { return floorless_seq_ < status_.contiguous_seq; }
  // Whether `lane` has a long queue.
  bool IsCongested(Lane lane, Instant now);
  // See LaneMonitor::GetQueueStepCount.
  uint64_t CountQueueSteps() const {
    return lanes_->GetMonitor(Lane::kBulk).GetQueueStepCount() +
           lanes_->GetMonitor(Lane::kRepair).GetQueueStepCount();
  }
  // What the peer has received on all lanes. A reconnection lowers it.
  uint64_t CountSentBytes() const;
  Duration GetProbeLatency() const { return lanes_->GetProbeLatency(); }
  void RecordProbeLatency(Duration latency) const { lanes_->RecordProbeLatency(latency); }
  // These two are as of the latest status.
  Duration GetDiskLatency() const { return disk_latency_; }
  uint64_t GetWriteBehindBytes() const { return write_behind_bytes_; }
  // Whether it is responsive, and its latest status had StatusTrailer::has_queued_record.
  bool HasQueuedRecord(Instant now) const { return has_queued_record_ && IsResponsive(now); }
  // It needs the records after this seq.
  Seq GetNeededSeq() const { return needed_seq_; }
  void RaiseNeededSeq(Seq seq) { needed_seq_ = std::max(needed_seq_, seq); }

  // The payload counts as outstanding until the follower has it, or its catch-up has advanced.
  void AddOutstandingPayload(const RecordHeader& header, Instant now);
  uint64_t GetOutstandingBytes() const { return outstanding_bytes_; }
  // The age of the oldest such payload, or zero.
  Duration GetOutstandingTime(Instant now) const {
    return outstanding_.empty() ? 0ns : now - outstanding_.front().admission_time;
  }

  // Returns the number of copy rounds that it has begun since it was in sync, this one included.
  int CountCopyRound() { return ++copy_round_count_; }

  // `message` is for this epoch, and the follower has sealed no higher one. Returns whether it
  // shows that catch-up has made progress.
  bool HandleStatus(const Packet<StatusMessage>& message, Instant now);
  // Sends nothing to a follower that would drop the record.
  void SendAppend(const Record& record, Lane lane, CheckpointLimits limits, Instant now);

  // Call periodically with the primary's last seq. Returns whether a message is due: kStart if the
  // follower has not started, otherwise kProbe.
  bool Poll(Seq last_seq, CheckpointLimits limits, Instant now);
  Buffer EncodeFloorTerms(FloorTerms terms, const HistoryForks& forks = {}) const;
  void SendProbe(CheckpointLimits limits, bool is_urgent, FloorTerms terms);
  // Whether polling can stop until the next write.
  bool IsSettled(Seq last_seq, CheckpointLimits limits) const;

 private:
  struct OutstandingPayload {
    Seq seq = 0;
    uint64_t bytes = 0;
    Instant admission_time;
  };

  bool IsConfirmed() const {
    return (is_voter_ ? CanVote() : HasStarted()) && status_.boot_count >= member_.boot_count;
  }
  // Zero unless the primary has established it in this epoch, and the follower supports floors.
  Seq GetCompleteSeq() const;
  bool KnowsLimits(CheckpointLimits limits) const;
  void AdvanceExpectedSeq(Seq last_seq, Instant now);
  void UpdateInSync(Instant now);

  const Replica& primary_;
  ShardContext& context_;
  Member member_;
  bool is_voter_;
  ReplicaAddress address_;
  std::shared_ptr<MonitoredLanes> lanes_;
  StatusMessage status_;
  Duration disk_latency_{};
  uint64_t write_behind_bytes_ = kMaxWriteBehindBytes;
  bool has_queued_record_ = false;
  FollowerProgress progress_;
  uint64_t repair_step_count_ = 0;  // At the last Poll.
  Seq needed_seq_;
  Seq floorless_seq_ = 0;
  std::optional<Seq> reported_seq_;
  int copy_round_count_ = 0;
  std::vector<OutstandingPayload> outstanding_;
  uint64_t outstanding_bytes_ = 0;
  // The records through `expected_seq_` are no longer on their way. `candidate_seq_`, which was the
  // last at `candidate_time_`, is its next value.
  Seq expected_seq_ = 0;
  Seq candidate_seq_ = 0;
  Instant candidate_time_;
  std::array<Seq, MonitoredLanes::kAppendLanes.size()> last_sent_seqs_{};
  Seq last_seq_at_poll_ = 0;
  Instant append_time_;
  Seq sent_retained_seq_ = 0;
  Seq sent_complete_seq_ = 0;
  RejoinTarget rejoin_target_;
  uint64_t sent_rejoin_boot_count_ = 0;
  Instant next_probe_time_ = Instant::min();
  // One record at a time is timed, for metrics. Zero if none is.
  Seq timed_seq_ = 0;
  Instant timed_since_;
};

}  // namespace cleat
