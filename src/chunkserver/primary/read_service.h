#pragma once

#include <array>

#include "base/tuning.h"
#include "chunkserver/primary/client_reply.h"
#include "chunkserver/primary/read_confirmer.h"
#include "chunkserver/scrub/damage_repairer.h"
#include "chunkserver/scrub/upgrade_verifier.h"
#include "rpc/client_messages.h"

namespace cleat {

// Answers the reads of a serving primary from the local replica, once a backup has confirmed the
// epoch (D1, D2). Damaged blocks are repaired first. Destroying it answers every open read.
class ReadService {
 public:
  ReadService(Replica& replica, const ReplicaGroup& group, const Sequencer& sequencer,
              DamageRepairer& repairer, UpgradeVerifier& upgrade_verifier)
      : replica_(replica),
        context_(replica.GetContext()),
        group_(group),
        sequencer_(sequencer),
        repairer_(repairer),
        upgrade_verifier_(upgrade_verifier),
        confirmer_(group) {}

  // The caller has checked the lease. A `snapshot_id` of zero selects the live chunk.
  void Read(ByteRange range, ClientReply reply, SnapshotId snapshot_id = 0);
  void ListChanges(const ListChangesRequest& request, ClientReply reply);
  void FindLeadingRun(ByteRange range, ClientReply reply);

  ReadConfirmer& GetConfirmer() { return confirmer_; }
  // The error of a local read that another replica may be able to serve.
  const Status& GetFailure() const { return failure_; }
  // Call periodically. Returns whether a disk read has made no progress for a kReadStallPeriod.
  bool DetectStall(Instant now);
  bool IsBusy() const;

 private:
  struct ReadCounts {
    uint32_t total = 0;
    uint32_t foreground = 0;
  };

  struct PendingRead : FreeListAllocated {
    ByteRange range;
    ClientReply reply;
    ByteBudget::Reservation reservation;
    uint64_t round = 0;  // See ReadConfirmer.
    Instant start_time;  // Of the present step: the local read, or the wait for the confirmation.
    Semaphore::Permit bulk_permit;
    Packet<ReadResponse> response;
    SnapshotId snapshot_id = 0;
  };

  // Answers `reply` and returns null if the shard has no memory for `payload_bytes`.
  std::unique_ptr<PendingRead> AdmitRead(ByteRange range, uint64_t payload_bytes,
                                         ClientReply reply);
  // Suspends only for the disk, or if the read is large.
  Task<> ReadLocalReplica(std::unique_ptr<PendingRead> read);
  Task<> SendChanges(std::unique_ptr<PendingRead> read, ListChangesRequest request);
  Task<Result<ReadBytes>> ReadOnce(ByteRange range, WorkClass work_class,
                                   SnapshotId snapshot_id = 0);
  // Includes `data` in `read_counts_` until it completes.
  Task<Result<ReadBytes>> TrackDiskRead(Task<Result<ReadBytes>> data, WorkClass work_class);
  // Continues a read that has failed with `status`. Fails with kCorruptData or kUnavailable.
  Task<Result<ReadBytes>> RepairAndRead(ByteRange range, WorkClass work_class, Status status);
  // Both require the confirmation of `read.round`.
  void SendData(PendingRead& read);
  void SendLeadingRun(PendingRead& read);

  Replica& replica_;
  ShardContext& context_;
  const ReplicaGroup& group_;
  const Sequencer& sequencer_;
  DamageRepairer& repairer_;
  UpgradeVerifier& upgrade_verifier_;
  ReadConfirmer confirmer_;
  Status failure_;
  // Disk reads in progress, by the parity of the period in which they began.
  std::array<ReadCounts, 2> read_counts_{};
  size_t read_period_ = 0;
  int slow_sample_balance_ = 0;  // The samples of a slow disk in this period, less the others.
  Instant next_read_period_time_ = Instant::min();
  TaskGroup tasks_;
};

}  // namespace cleat
