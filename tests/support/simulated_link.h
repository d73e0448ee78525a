#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "scheduling/fair_queue.h"
#include "support/scheduler.h"

namespace cleat {

// The finite bandwidth of one direction of a machine's network interface. Connections take turns,
// as under fq. Must outlive the last event that the scheduler runs.
class SimulatedLink {
 public:
  // A link transfers at most this much without a change of connection.
  static constexpr uint64_t kMaxSegmentBytes = 63 * kKiB;

  SimulatedLink(Scheduler& scheduler, Duration time_per_kib)
      : scheduler_(scheduler), time_per_kib_(time_per_kib) {}

  void SetTimePerKib(Duration time_per_kib) { time_per_kib_ = time_per_kib; }
  // As the loss of large packets: each connection is slow by itself, and small messages are not.
  void SetRetransmissionTimePerKib(Duration time_per_kib) {
    retransmission_time_per_kib_ = time_per_kib;
  }

  // The segments of one `connection_id` complete in order.
  void TransferSegment(uint64_t connection_id, uint64_t byte_count, Callback<> on_completion) {
    auto enqueue = [=, this, on_completion = std::move(on_completion)]() mutable {
      segments_.PushBack(connection_id, kQuantumBytes, {byte_count, std::move(on_completion)});
      if (!is_busy_) StartNextSegment();
    };
    if (!retransmission_time_per_kib_) return enqueue();
    Duration& end_time = retransmission_end_times_[connection_id];
    end_time = std::max(end_time, scheduler_.GetTime()) + 1ns +
               *retransmission_time_per_kib_ * static_cast<int64_t>(byte_count / kKiB);
    scheduler_.Schedule(end_time - scheduler_.GetTime(), std::move(enqueue));
  }

 private:
  static constexpr int64_t kQuantumBytes = 16 * kKiB;

  struct Segment {
    uint64_t byte_count = 0;
    Callback<> on_completion;
  };

  void StartNextSegment() {
    is_busy_ = !segments_.IsEmpty();
    if (!is_busy_) return;
    Segment segment = segments_.Pop();
    segments_.Charge(static_cast<int64_t>(segment.byte_count));
    scheduler_.Schedule(ScalePerKib(time_per_kib_, segment.byte_count),
                        [this, on_completion = std::move(segment.on_completion)]() mutable {
                          on_completion();
                          StartNextSegment();
                        });
  }

  Scheduler& scheduler_;
  Duration time_per_kib_;
  std::optional<Duration> retransmission_time_per_kib_;
  std::map<uint64_t, Duration> retransmission_end_times_;  // By connection.
  FairQueue<uint64_t, Segment> segments_;
  bool is_busy_ = false;
};

}  // namespace cleat
