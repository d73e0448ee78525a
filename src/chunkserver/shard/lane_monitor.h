#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "chunkserver/shard/piggyback_queue.h"
#include "rpc/lanes.h"
#include "rpc/rpc.h"

namespace cleat {

// Tells messages that are queued on one lane from messages that were lost. A connection keeps its
// order, so the answer to a barrier shows that no earlier message is still on its way. All chunks
// that use the lane share its barriers. Not thread-safe.
class LaneMonitor {
 public:
  LaneMonitor(Rpc& rpc, Clock& clock, std::shared_ptr<Channel> channel)
      : rpc_(rpc), clock_(clock), channel_(std::move(channel)) {}

  // Sends a barrier, unless a recent one is unanswered.
  void RequestBarrier(Instant now);
  // Whether every message that was sent by `time` has arrived or is lost.
  bool IsDrainedThrough(Instant time) const { return drained_time_ > time; }
  // The age of the oldest unanswered barrier, or zero.
  Duration GetDelay(Instant now) const;
  // That of the last barrier if that is recent, or zero.
  Duration GetRoundTrip(Instant now) const;
  // Call while an answer is overdue. RequestBarrier does so for barriers.
  void SampleQueue(Instant now);
  // Rises with each sample that finds a queue which has advanced.
  uint64_t GetQueueStepCount() const { return queue_step_count_; }

 private:
  Task<> ExchangeBarrier(Instant send_time);

  Rpc& rpc_;
  Clock& clock_;
  std::shared_ptr<Channel> channel_;
  std::deque<Instant> unanswered_send_times_;
  Instant next_send_time_ = Instant::min();
  Instant drained_time_ = Instant::min();
  Duration round_trip_{};
  uint64_t acknowledged_bytes_ = 0;  // At the last step.
  uint64_t queue_step_count_ = 0;
  Instant next_sample_time_ = Instant::min();
  TaskGroup barriers_;
};

// The lanes to one peer shard, with a monitor for each.
class MonitoredLanes {
 public:
  static constexpr std::array kAppendLanes = {Lane::kForeground, Lane::kBacklog, Lane::kBulk};

  MonitoredLanes(Rpc& rpc, Runtime& runtime, const Endpoint& endpoint)
      : lanes_(runtime.network, endpoint, WorkClass::kReplication),
        monitors_{LaneMonitor(rpc, runtime.clock, GetChannel(Lane::kForeground)),
                  LaneMonitor(rpc, runtime.clock, GetChannel(Lane::kBacklog)),
                  LaneMonitor(rpc, runtime.clock, GetChannel(Lane::kBulk)),
                  LaneMonitor(rpc, runtime.clock, GetChannel(Lane::kRepair))},
        piggyback_queue_(runtime) {}

  const std::shared_ptr<Channel>& GetChannel(Lane lane) const { return lanes_.GetChannel(lane); }
  LaneMonitor& GetMonitor(Lane lane) { return monitors_.at(static_cast<size_t>(lane)); }
  // For Lane::kForeground.
  PiggybackQueue& GetPiggybackQueue() { return piggyback_queue_; }

  // The smoothed round trip of the LatencySampler's probes, or zero.
  Duration GetProbeLatency() const { return probe_latency_; }
  void RecordProbeLatency(Duration latency) { probe_latency_ += (latency - probe_latency_) / 16; }

  // Whether a lane of large messages has lost so many packets that TCP has timed out. A link that
  // is only slow or busy does not cause that.
  bool IsRetransmitting() const;

  // Completes once the peer's shard has answered a call. All waiters share those calls.
  Task<> WaitUntilReachable(Rpc& rpc, Clock& clock);

 private:
  struct ReachabilityCheck;

  Lanes lanes_;
  std::weak_ptr<ReachabilityCheck> reachability_check_;  // Owned by its waiters.
  Duration probe_latency_{};
  std::array<LaneMonitor, kAppendLanes.size() + 1> monitors_;
  PiggybackQueue piggyback_queue_;
};

// Shares one MonitoredLanes object for each endpoint among its users. The last user closes it.
class LanePool {
 public:
  LanePool(Rpc& rpc, Runtime& runtime) : rpc_(rpc), runtime_(runtime) {}

  std::shared_ptr<MonitoredLanes> GetLanes(const Endpoint& endpoint);

 private:
  Rpc& rpc_;
  Runtime& runtime_;
  std::map<Endpoint, std::weak_ptr<MonitoredLanes>> entries_;
};

}  // namespace cleat
