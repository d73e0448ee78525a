#pragma once

#include "base/task_group.h"
#include "io/runtime.h"
#include "store/log/batch_ring.h"
#include "store/log/log_limits.h"
#include "store/read_error_streak.h"

namespace cleat {

class Log;

// Frees a log's space: advances the tail, copies needed entries forward (C2), and writes the idle
// marker.
//
// Copy-forward cannot deadlock. Appends always leave `max_batch_bytes` free, and one step moves
// whole batches into a single batch that is no larger than they were, nor than that reserve.
class LogReclaimer {
 public:
  LogReclaimer(Runtime& runtime, Log& log, BatchRing& ring);

  // Call whenever space may have been freed, or may be needed.
  void ScheduleReclaim();
  // Call after each durable batch.
  void StartIdleTimer();
  void CancelIdleTimer() { idle_timer_.Cancel(); }
  void RequestSuperblock();
  // Advances the tail to `position`, which is at most the head, even if no space is needed. A read
  // error cancels the request.
  void RequestTail(uint64_t position);

 private:
  // Those between the tail and the oldest batch that is needed.
  uint64_t CountUnusedBytes();
  bool NeedsSuperblock();
  bool NeedsCopyForward();
  bool NeedsCopiesForSpace();
  Task<> Reclaim();
  Task<bool> CopyForward();

  Runtime& runtime_;
  Log& log_;
  BatchRing& ring_;
  const LogLimits& limits_;
  ReadErrorStreak copy_errors_;
  uint64_t requested_tail_position_ = 0;
  bool is_reclaiming_ = false;
  bool needs_idle_marker_ = false;
  bool is_superblock_requested_ = false;
  Timer idle_timer_;
  TaskGroup tasks_;
};

}  // namespace cleat
