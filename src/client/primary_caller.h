#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/pooled_containers.h"
#include "base/tuning.h"
#include "base/wait_times.h"
#include "client/burst_detector.h"
#include "client/cluster_connections.h"
#include "client/primary_call.h"
#include "scheduling/congestion_window.h"
#include "scheduling/priority_budget.h"

namespace cleat {

// Repeats the requests for one chunk until its primary gives each a definitive answer. A request is
// repeated only if it was refused or lost, or if its server has changed. Not thread-safe.
class PrimaryCaller {
 public:
  // Its methods may call this object, but must not destroy it or its calls.
  class Listener {
   public:
    virtual ~Listener() = default;
    // GetStall has begun to return a value, before the next Tick would show that.
    virtual void HandleStall() = 0;
    virtual void HandleFenced(const Status& status) = 0;
  };

  // `priority` and `bursts` are shared by the chunks of the volume.
  PrimaryCaller(Clock& clock, Rpc& rpc, PriorityBudget& priority, BurstDetector& bursts,
                Listener& listener)
      : clock_(clock), rpc_(rpc), priority_(priority), bursts_(bursts), listener_(listener) {}
  PrimaryCaller(const PrimaryCaller&) = delete;

  // A foreground request is sent at once. The others of one flow are first sent, and resent to a
  // new primary, in the order of the calls. Never answers inline. The answer is counted in
  // `waits`, unless that is null.
  void StartCall(PrimaryCall& call, RequestShape shape, WaitTimes<ClientWait>* waits);

  // `primary` is null if the chunk has none. Ignores a route that is older than the current one.
  void UpdateRoute(Epoch epoch, std::shared_ptr<ShardConnection> primary);
  // If IsServerUnusable, continues with the next of `relays`, and after the last with the primary.
  void SwitchServer(std::vector<std::shared_ptr<ShardConnection>> relays);
  // The server is not at fault for the wait so far.
  void RestartServerTimeout();
  // The server is not at fault for `pause`, during which this thread did not run.
  void ExtendServerTimeout(Duration pause);
  // Resends what is due. To be called periodically while HasCalls.
  void Tick(Instant now);
  // The server may accept what it has refused.
  void ResendOldestRefused();
  void FailCalls(const Status& status);

  bool HasCalls() const { return !calls_.empty(); }
  // Whether the server has refused an incomplete call for the volume's limits.
  bool HasCallOverLimit() const { return over_limit_index_ && calls_.contains(*over_limit_index_); }
  // The time since the last definitive answer, if there is reason to refresh the route.
  std::optional<Duration> GetStall(Instant now) const;
  // Whether the oldest call has made no progress for too long, even if later ones have.
  bool IsServerUnusable(Instant now) const {
    return GetOldestCallDelay(now) >= kUnusableServerTimeout;
  }
  // Whether the server is the primary, and has recently accepted overdue payloads from this client.
  // TCP can starve a connection of such a path for longer than any timeout (K480).
  bool IsPathCongested(Instant now) const;
  Epoch GetEpoch() const { return epoch_; }
  std::string DescribeState() const;

 private:
  friend class PrimaryCall;

  // In the order of StartCall.
  using CallMap = PooledMap<uint64_t, PrimaryCall*>;

  // The calls of one RequestShape::GetFlowIndex that are not on the foreground lane.
  struct Flow {
    CongestionWindow window;
    CallMap waiting_calls;
  };

  // Sends all calls to `server`, which may be null.
  void SetServer(std::shared_ptr<ShardConnection> server);
  // The time without progress, beyond what the transfer of its payload may take.
  Duration GetOldestCallDelay(Instant now) const;
  Flow& GetFlow(const PrimaryCall& call);
  void SendOrWait(PrimaryCall& call, Instant now);
  void SendWaiting(Flow& flow, Instant now);
  void SendInWindow(PrimaryCall& call, Instant now);
  void Send(PrimaryCall& call, Instant now);
  Task<> SendWhenPermitted(PrimaryCall& call, Task<Semaphore::Permit> permit);
  void StartAttempt(PrimaryCall& call, Instant now);
  static void EndAttempt(PrimaryCall& call);
  void HandleResponse(PrimaryCall& call, const Result<Duration>& disk_latency);
  void HandleRefusal(PrimaryCall& call, const Status& status);
  void RecordLatency(const PrimaryCall& call, Duration latency, Duration disk_latency);
  // Updates `path_latency_` during a backlog, which has no foreground requests. Call it only while
  // the window is small, or it would measure its own queue.
  Task<> MeasurePath();
  void ResendWithoutWindow(PrimaryCall& call);
  void ResendRefused(CallMap::iterator refused);
  void ResendRefusedInRotation();
  CallMonitor& GetMonitor(const PrimaryCall& call) const;
  void MonitorOverdueCalls(Instant now);
  void RecordProgress(const PrimaryCall& oldest, Instant now);
  void RecordFailure(const Status& status);
  void DiscardProgress();
  void Unregister(PrimaryCall& call);

  Clock& clock_;
  Rpc& rpc_;
  PriorityBudget& priority_;
  BurstDetector& bursts_;
  Listener& listener_;
  Epoch epoch_ = 0;
  std::shared_ptr<ShardConnection> primary_;
  std::string previous_primary_address_;
  std::shared_ptr<ShardConnection> server_;  // `primary_`, or a relay to it.
  size_t next_relay_index_ = 0;
  Instant relay_expiry_;
  // When the oldest call was last answered, advanced by any later time without calls. A
  // cancellation keeps it, or a reader with short timeouts would never give up on a server.
  Instant oldest_call_since_;
  Instant idle_since_;
  // Of the oldest call's current attempt. It stops counting once an attempt has failed after
  // kUnusableServerTimeout, or a path on which each attempt advances and then fails would be kept.
  Instant progress_time_ = Instant::min();
  bool ignores_progress_ = false;
  int failed_attempt_count_ = 0;  // Of the oldest call, while IsPathCongested.
  // When the foreground lane last advanced while the oldest call was a bulk one in transit.
  Instant server_contact_time_ = Instant::min();
  int64_t write_timeout_factor_ = 1;  // Doubles until there is an answer.
  uint64_t next_call_index_ = 0;
  CallMap calls_;
  Instant min_attempt_time_;                          // No unanswered attempt is older.
  std::array<Flow, RequestShape::kFlowCount> flows_;  // For `server_`.
  // The latency of the last foreground request that had few others before it, or of any faster
  // request since. It shows how long the path takes without this chunk's backlog.
  Duration path_latency_ = kMaxPathLatency;
  // Calls whose last response was a transient error. While the primary refuses, the oldest is
  // resent once per retry delay; each definitive answer then releases two, so the rate follows the
  // primary's. The oldest has priority, since later writes may depend on it. The others are resent
  // in rotation, since the primary may keep refusing only the oldest.
  CallMap refused_calls_;
  uint64_t rotation_index_ = 0;  // Identifies the call that was last resent in rotation.
  std::optional<uint64_t> over_limit_index_;  // See HasCallOverLimit.
  uint64_t probe_count_ = 0;
  Instant next_probe_time_;
  std::optional<Instant> unanswered_since_;
  Status transient_error_;  // Cleared by a definitive answer.
  Task<> path_probe_;
};

}  // namespace cleat
