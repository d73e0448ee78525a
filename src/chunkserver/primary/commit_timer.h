#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/wait_times.h"

namespace cleat {

// Divides the time from each record's admission to its commit between the disks and replication.
class CommitTimer {
 public:
  explicit CommitTimer(WaitTimes<PrimaryWait>& waits) : waits_(waits) {}

  void RecordAdmission(Seq seq, Instant now) { records_[seq].admitted_at = now; }
  void RecordLocalWrite(Seq seq, Duration latency) {
    if (const auto record = records_.find(seq); record != records_.end()) {
      record->second.local_latency = latency;
    }
  }
  // A local write that outlasts the commit has not delayed it. The backups' writes are not timed
  // singly: `quorum_disk_latency` stands for them.
  void RecordCommit(Seq seq, Duration quorum_disk_latency, Instant now) {
    const Times times = records_.extract(seq).mapped();
    const Duration total = now - times.admitted_at;
    const Duration disk = std::min(total, std::max(times.local_latency, quorum_disk_latency));
    waits_.Add(PrimaryWait::kDisk, disk);
    waits_.Add(PrimaryWait::kReplication, total - disk);
    ++waits_.request_count;
  }

 private:
  struct Times {
    Instant admitted_at;
    Duration local_latency{};
  };

  WaitTimes<PrimaryWait>& waits_;
  absl::flat_hash_map<Seq, Times> records_;  // Holds the uncommitted records.
};

}  // namespace cleat
