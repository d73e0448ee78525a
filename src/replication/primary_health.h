#pragma once

#include <optional>

#include "base/ids.h"
#include "base/status.h"
#include "base/tuning.h"

namespace cleat {

// Decides whether another replica would be a better primary than the serving one. A stall that any
// primary would have, such as a slow backup's, is no reason to fail over. It does no I/O and reads
// no clock.
class PrimaryHealth {
 public:
  // The state of the primary at one instant. Each count changes whenever its work progresses.
  struct Sample {
    bool has_uncommitted = false;
    bool lacks_log_space = false;  // A write waits for the local log.
    uint64_t commit_count = 0;
    bool has_responsive_backup = true;
    uint64_t backup_progress = 0;
    bool awaits_full_backup = false;  // It might not start another epoch, so reads would stop too.
    Seq local_contiguous_seq = 0;
    Seq stable_seq = 0;
    Seq last_seq = 0;
    bool is_store_advancing = false;   // The local disk serves other records.
    bool is_queued_at_backup = false;  // A record waits for a backup's disk, which does so too.
    bool awaits_checkpoint = false;
    uint64_t checkpoint_progress = 0;
    bool has_stalled_disk = false;
    Duration disk_latency{};  // That of the write quorum.
    Status read_failure;      // Another replica may be able to serve that read.
    bool has_stalled_read = false;
    bool has_unconfirmed_read = false;
    uint64_t confirmed_round = 0;
    bool lacks_support = false;  // A request has been delayed because no backup supports the lease.
  };

  explicit PrimaryHealth(Instant start_time) : start_time_(start_time) {}

  // Call periodically while any request is open. Fails with the reason to release the epoch.
  Status CheckProgress(const Sample& sample, Instant now);
  // Whether, in the last sample, a record waited behind the load of a member's disk.
  bool HasQueuedRecord() const { return has_queued_record_; }

 private:
  // Detects a value that has stayed the same while it was expected to change.
  class StallDetector {
   public:
    explicit StallDetector(Duration timeout = kStallTimeout) : timeout_(timeout) {}
    bool IsStalled(bool expects_change, uint64_t value, Instant now, Duration min_timeout = {});

   private:
    Duration timeout_;
    uint64_t value_ = 0;
    std::optional<Instant> since_;
  };

  Instant start_time_;
  bool has_queued_record_ = false;
  StallDetector local_queue_wait_{kQueuedRecordDelay};
  StallDetector commit_stall_;
  StallDetector local_stall_;
  StallDetector disk_stall_;
  StallDetector write_stall_{kCheckpointStallTimeout};
  StallDetector checkpoint_stall_{kCheckpointStallTimeout};
  StallDetector confirm_stall_;
  StallDetector support_stall_;
};

}  // namespace cleat
