#pragma once

#include <algorithm>
#include <memory>

#include "base/task_group.h"
#include "rpc/rpc.h"

namespace cleat {

// Distinguishes the slow calls of an outbound channel from lost ones, so that a caller neither
// repeats nor gives up work that is advancing. Lost calls fail with kUnavailable. Not thread-safe.
class CallMonitor {
 public:
  CallMonitor(Rpc& rpc, Clock& clock, std::shared_ptr<Channel> channel)
      : rpc_(rpc), clock_(clock), channel_(std::move(channel)) {}
  CallMonitor(const CallMonitor&) = delete;

  const std::shared_ptr<Channel>& GetChannel() const { return channel_; }

  // Call at least once in each kCallProbeInterval, while a call is overdue.
  void Poll(Instant now);
  // Returns whether the server has answered.
  Task<bool> PingServer();
  // Whether the server has confirmed that it holds an unanswered call that began at `send_time`.
  bool IsHeld(Instant send_time) const { return send_time < confirmed_probe_time_; }
  // The last time at which a transfer advanced, or the server reported that it is busy.
  Instant GetProgressTime() const { return std::max(progress_time_, channel_->GetPeerDelayTime()); }
  // The last time at which another kSlowTransferBytes had been sent without a TCP timeout, or the
  // server was busy.
  Instant GetSendProgressTime() const {
    return std::max(send_progress_time_, channel_->GetPeerDelayTime());
  }
  // Whether TCP has timed out since that much was last sent without a timeout.
  bool IsLossy() const { return loss_time_ > send_progress_time_; }

 private:
  Task<> SendProbe(Instant send_time);

  Rpc& rpc_;
  Clock& clock_;
  std::shared_ptr<Channel> channel_;
  TransferCounters transfer_;  // Progress is measured from this sample.
  Instant next_poll_time_ = Instant::min();
  Instant confirmed_probe_time_ = Instant::min();
  Instant progress_time_ = Instant::min();
  Instant send_progress_time_ = Instant::min();
  Instant loss_time_ = Instant::min();
  Instant step_time_ = Instant::min();  // When the last kSlowTransferBytes had been sent.
  uint64_t sent_bytes_ = 0;             // Since then.
  TaskGroup probes_;                    // A probe can be lost too, or wait behind a long transfer.
};

}  // namespace cleat
