#include "rpc/call_monitor.h"

#include <algorithm>
#include <utility>

#include "base/tuning.h"

namespace cleat {

void CallMonitor::Poll(Instant now) {
  if (now < next_poll_time_) return;
  const TransferCounters sample = channel_->SampleTransfer();
  if (sample.is_retransmitting) loss_time_ = now;
  if (now > next_poll_time_ + kUnusableServerTimeout ||
      sample.received_bytes < transfer_.received_bytes ||
      sample.acknowledged_bytes < transfer_.acknowledged_bytes) {
    transfer_ = sample;  // The previous sample is old, or that of an earlier connection.
  } else if (sample.received_bytes >= transfer_.received_bytes + kMinCallProgressBytes ||
             sample.HasSentSince(transfer_.acknowledged_bytes)) {
    sent_bytes_ += sample.acknowledged_bytes - transfer_.acknowledged_bytes;
    if (sent_bytes_ >= kSlowTransferBytes) {
      sent_bytes_ = 0;
      // A sample can miss a timeout, so one step without any proves little.
      if (loss_time_ <= std::min(std::exchange(step_time_, now), now - kSlowTransferTimeout / 2)) {
        send_progress_time_ = now;
      }
    }
    transfer_ = sample;
    progress_time_ = now;
  }
  // The server has not been contacted yet, so the delay is not its fault.
  if (sample.is_connect_queued) progress_time_ = send_progress_time_ = now;
  next_poll_time_ = now + kCallProbeInterval;
  probes_.Add(SendProbe(now));
}

Task<bool> CallMonitor::PingServer() {
  co_return (co_await rpc_.FailLostCalls(channel_, kCallProbeTimeout)).ok();
}

Task<> CallMonitor::SendProbe(Instant send_time) {
  if (!co_await PingServer()) co_return;
  confirmed_probe_time_ = std::max(confirmed_probe_time_, send_time);
  progress_time_ = clock_.Now();
}

}  // namespace cleat
