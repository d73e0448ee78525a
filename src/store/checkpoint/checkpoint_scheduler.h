#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <memory>

#include "base/concurrency.h"
#include "base/task_group.h"
#include "store/checkpoint/checkpoint_source.h"
#include "store/log/log.h"

namespace cleat {

// Decides when each replica of a shard is checkpointed, and how fast.
//
// A replica is due once one to two `interval_bytes` have been logged since it had work, so that
// overwrites coalesce and payloads are still cached, or once the log is idle. Checkpoints advance
// a little faster than the log's smoothed rate, by a factor that rises with their backlog. When
// something waits for one, or the log is half full or idle, only the DiskScheduler's depth limits
// them. Not thread-safe.
class CheckpointScheduler {
 public:
  using Urgency = std::shared_ptr<void>;

  CheckpointScheduler(Clock& clock, DiskScheduler& disk, Log& log, uint64_t cache_bytes,
                      size_t max_open_image_count);

  // Call after each append, and whenever the source's need may have risen or has ended for good.
  void Update(CheckpointSource& source);
  // The log lacks space: runs the checkpoints that are waiting, without pacing.
  void FreeLogSpace();
  // The disk lacks space: as above, and no peer's retention delays a discard.
  void FreeDiskSpace();
  // Whether a checkpoint that has not failed is running or waiting.
  bool HasWork() const { return !running_.empty() || !waiting_.empty(); }

  // Whether a checkpoint has failed and is being retried.
  bool IsStalled() const { return stalled_count_ > 0; }
  // Whether one of those last failed with kNoSpace, which a quota or a lack of inodes causes too.
  bool LacksSpace() const { return no_space_count_ > 0; }
  // No checkpoint is paced while the result exists. It may outlive the scheduler.
  Urgency SuspendPacing();
  // Paced checkpoints begin and end in rounds, so that their metadata entries share log writes.
  // Completes in a slice of its own.
  Task<> WaitForRound();
  Semaphore& GetSubmissionLock() { return submission_lock_; }

 private:
  struct Candidate {
    std::shared_ptr<CheckpointSource> source;
    uint64_t appended_bytes = 0;  // The log's count when the source began to wait.
  };

  void Poll();
  void Enqueue(const std::shared_ptr<CheckpointSource>& source, uint64_t appended_bytes);
  // `start_bytes` is a Candidate::appended_bytes.
  uint64_t GetBacklogBytes(uint64_t start_bytes) const;
  bool IsDue(const Candidate& candidate) const;
  bool StartNext();
  Task<> Run(Candidate candidate);
  void UpdatePace();
  void LimitRetention();
  void StartTimer();

  Clock& clock_;
  DiskScheduler& disk_;
  Log& log_;
  const uint64_t interval_bytes_;
  const size_t max_running_count_;  // Each checkpoint holds a descriptor.
  std::deque<Candidate> waiting_;
  std::deque<std::shared_ptr<CheckpointSource>> urgent_;
  absl::btree_map<uint64_t, std::shared_ptr<CheckpointSource>> retained_;  // By image ID.
  absl::btree_multiset<uint64_t> running_;  // Each one's Candidate::appended_bytes.
  size_t stalled_count_ = 0;
  size_t no_space_count_ = 0;         // See LacksSpace.
  uint64_t idle_appended_bytes_ = 0;  // The log is idle while its count is this.
  uint64_t due_appended_bytes_ = 0;   // A candidate with a lower count is due, whatever its age.
  uint64_t next_retention_check_bytes_ = 0;
  uint64_t next_poll_bytes_ = 0;
  bool is_polling_ = false;
  bool is_paced_ = false;
  uint64_t paced_cost_ = 0;  // Log::GetAppendedCost at the last UpdatePace.
  uint64_t next_round_bytes_ = 0;
  const Urgency urgency_ = std::make_shared<bool>();
  Condition round_began_;
  Semaphore submission_lock_{1};
  Timer timer_;
  TaskGroup tasks_;
};

}  // namespace cleat
