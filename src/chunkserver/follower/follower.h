#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>

#include "base/pooled_containers.h"
#include "chunkserver/catch_up/log_sync.h"

namespace cleat {

// The role of a backup or a learner in one epoch. It logs what the primary sends (W3), and fetches
// what a probe shows to be missing; the primary never retransmits. It exists only while its epoch
// is the replica's sealed epoch.
class Follower {
 public:
  Follower(Replica& replica, Epoch epoch)
      : replica_(replica), epoch_(epoch), sync_(replica, epoch) {}

  // The caller has verified the payload's checksum.
  void HandleAppend(const std::shared_ptr<Channel>& channel, Packet<AppendMessage>&& message,
                    BlockCrcs&& block_crcs);
  // See RecordLog::SetDurabilityHandler.
  void HandleDurableRecord(const RecordHeader& header);
  void HandleStart(const std::shared_ptr<Channel>& channel, const Packet<StartMessage>& message);
  void HandleProbe(const std::shared_ptr<Channel>& channel, const Packet<ProbeMessage>& message);
  // Sends a status that the primary has not asked for, if a primary is known.
  void ReportStatus();

 private:
  struct BacklogEntry {
    std::shared_ptr<Channel> channel;
    Record record;
    ByteBudget::Reservation reservation;
    Instant arrival_time;
  };

  struct PendingRecord {
    std::shared_ptr<Channel> channel;
    Instant start_time;
  };

  // Every record through the result is logged or on its way to the disk.
  Seq AdvanceReceivedSeq();
  bool IsWithinDistance(const RecordHeader& header) const;
  Status CheckCapacity(const Record& record);
  void AppendRecord(const std::shared_ptr<Channel>& channel, Record&& record);
  void QueueAcknowledgment(std::shared_ptr<Channel> channel, Seq seq);
  void SendAcknowledgments();
  bool MayUseReserve(const BacklogEntry& entry) const;
  Task<> DrainBacklog();
  Task<> AppendBacklogOutsideLog();
  // Returns whether a floor is being raised, which excludes `sync_task_`.
  bool ConsiderFloor(Floor offer);
  Task<> RaiseFloor(Floor floor);
  Task<> StartEpoch(MergedLog log, FloorTerms terms, uint64_t repeated_write_count);
  Task<> CatchUp();
  void SetPrimary(const std::shared_ptr<Channel>& channel, ReplicaId primary_id, bool is_urgent);
  // See kQueuedRecordDelay.
  bool HasQueuedRecord() const;
  void SendStatus(Channel& channel, Seq durable_seq);

  Replica& replica_;
  Epoch epoch_;
  std::shared_ptr<Channel> primary_channel_;
  Seq received_seq_ = 0;
  // Appends that left no gap. While it rises, the missing records are late, not lost.
  uint64_t ordered_append_count_ = 0;
  uint64_t progress_at_probe_ = UINT64_MAX;
  Seq rejoin_seq_ = UINT64_MAX;  // See RejoinTarget.
  Seq expected_seq_ = 0;
  Seq acknowledged_prefix_ = 0;  // The last `contiguous_seq` that an append reported.
  PooledMap<Seq, PendingRecord> pending_records_;  // On their way to the disk.
  absl::InlinedVector<std::pair<std::shared_ptr<Channel>, Seq>, 2> unacknowledged_records_;
  BatchQueue::Entry acknowledgment_{[this] { SendAcknowledgments(); }};
  std::deque<BacklogEntry> backlog_;
  LogSync sync_;
  Task<> sync_task_;
  Task<> floor_task_;
  Task<> drain_task_;
};

// Returns the state of `replica`, in answer to a message of `epoch`.
StatusMessage BuildStatus(const Replica& replica, Epoch epoch);

}  // namespace cleat
