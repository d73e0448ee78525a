#pragma once

#include <optional>

#include "base/check.h"
#include "base/ids.h"
#include "base/pooled_containers.h"
#include "base/wait_times.h"

namespace cleat {

// Divides the time from each record's admission to its commit between the disks and replication.
class CommitTimer {
 public:
  explicit CommitTimer(WaitTimes<PrimaryWait>& waits) : waits_(waits) {}

  void RecordAdmission(Seq seq, Instant now) {
    records_.emplace_hint(records_.end(), seq, Times{now});
  }
  // Returns the time since the record's admission.
  Duration RecordLocalWrite(Seq seq, Instant now) {
    const auto record = records_.find(seq);
    CLEAT_CHECK(record != records_.end());
    const Duration latency = now - record->second.admitted_at;
    record->second.local_latency = latency;
    if (record->second.is_committed) records_.erase(record);
    return latency;
  }
  // A local write that outlasts the commit has not delayed it. The backups' writes are not timed
  // singly: `quorum_disk_latency` stands for them.
  void RecordCommit(Seq seq, Duration quorum_disk_latency, Instant now) {
    const auto record = records_.find(seq);
    CLEAT_CHECK(record != records_.end());
    Times& times = record->second;
    const Duration total = now - times.admitted_at;
    const Duration disk =
        std::min(total, std::max(times.local_latency.value_or(0ns), quorum_disk_latency));
    waits_.Add(PrimaryWait::kDisk, disk);
    waits_.Add(PrimaryWait::kReplication, total - disk);
    ++waits_.request_count;
    times.is_committed = true;
    if (times.local_latency) records_.erase(record);
  }

 private:
  struct Times {
    Instant admitted_at;
    std::optional<Duration> local_latency;
    bool is_committed = false;
  };

  WaitTimes<PrimaryWait>& waits_;
  PooledMap<Seq, Times> records_;  // Holds a record until it is committed and durable locally.
};

}  // namespace cleat
