#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <string>

#include "base/byte_range.h"
#include "client/primary_caller.h"
#include "client/timeout_queue.h"
#include "client/volume_throttle.h"
#include "client/witness_requests.h"
#include "replication/witness.h"

namespace cleat {

// Sends a volume's requests to the primaries of its chunks. It calls the controller only for
// chunks that are stalled, in one batch. If a primary serves but does not answer this client, the
// controller moves it or names relays. Not thread-safe. Its Tasks must not outlive it.
class Router final : private PrimaryCaller::Listener {
 public:
  // `routes` is the response to kOpenVolume. `writer_epoch` is zero for a reader.
  Router(ClusterConnections& cluster, const proto::VolumeRoutes& routes, WriterEpoch writer_epoch);

  Clock& GetClock() { return cluster_.GetClock(); }
  TimeoutQueue& GetTimeouts() { return timeouts_; }
  VolumeId GetVolumeId() const { return volume_id_; }
  uint64_t GetSizeBytes() const { return size_bytes_; }
  uint64_t GetMaxWriteBytes() const { return max_write_bytes_; }

  // See PrimaryCaller::StartCall. The chunk lies within GetSizeBytes. Answers inline only with
  // GetFailure.
  void StartCall(PrimaryCall& call, uint64_t chunk_index, RequestShape shape);
  // The steps of StartCall, for a request that is sent some time after the limits have admitted it.
  // If TryAdmit fails, WaitForAdmission calls `on_admission` with the time that `call` has waited,
  // possibly inline, unless the call is cancelled first.
  bool TryAdmit(RequestShape shape) {
    return !failure_.ok() || throttle_.TryAdmit(shape.payload_bytes);
  }
  void WaitForAdmission(PrimaryCall& call, RequestShape shape,
                        Callback<void(Duration)> on_admission);
  void StartAdmittedCall(PrimaryCall& call, uint64_t chunk_index, RequestShape shape) {
    StartUnthrottledCall(call, chunk_index, shape, &waits_);
  }
  // As StartCall, for a request that the volume's limits do not count.
  void StartUnthrottledCall(PrimaryCall& call, uint64_t chunk_index, RequestShape shape,
                            WaitTimes<ClientWait>* waits = nullptr);
  // As StartUnthrottledCall, also after GetFailure has become an error. Never answers inline.
  void StartCallDespiteFailure(PrimaryCall& call, uint64_t chunk_index, RequestShape shape,
                               WaitTimes<ClientWait>* waits = nullptr);
  // Counts the time for which a request was queued before StartCall.
  void AddQueueTime(Duration time) { waits_.Add(ClientWait::kQueue, time); }

  // Fails with kFenced if this is a writer, and `chunk_epoch` is that of a later one.
  Status CheckWriterEpoch(WriterEpoch chunk_epoch);
  // The highest `chunk_epoch` so far.
  WriterEpoch GetObservedWriterEpoch() const { return observed_writer_epoch_; }
  // The volume's writer epoch when a leader last answered an open or a RefreshSize.
  WriterEpoch GetLeaderWriterEpoch() const { return leader_writer_epoch_; }
  // Returns the result for PrimaryCall::AcceptResponse. See AcknowledgedRecords.
  Result<Duration> RecordAcknowledgment(uint64_t chunk_index, const WriteResponse& response);
  // Zero unless this is the reader of a snapshot.
  SnapshotId GetReadSnapshotId() const { return read_snapshot_id_; }
  // X4. What this writer's requests carry.
  SnapshotId GetSnapshotId() const { return snapshot_id_; }
  // X5. Returns whether `status` asks for a higher snapshot ID. The request must then be repeated.
  bool AdoptSnapshotId(const Status& status);
  // By chunk index.
  std::span<AcknowledgedRecords> GetAcknowledgedRecords() { return acknowledged_records_; }
  WitnessRequests& GetWitnessRequests() { return witness_requests_; }

  // Sets GetFailure if the chunk has a later writer.
  Task<> DetectFence(uint64_t chunk_index);
  // See Volume::IsChunkFull.
  Task<bool> IsChunkFull(uint64_t chunk_index);
  // After a restore, waits while the size is below `required_size_bytes` and may be outdated.
  Task<Status> RefreshSize(Duration timeout, uint64_t required_size_bytes = kMaxVolumeBytes);
  // Fails with kOutOfRange if `range` exceeds the size that the controller reports.
  Task<Status> RefreshSizeAndCheck(ByteRange range, Duration timeout);

  // See Volume::CheckNoForcedRecovery.
  Task<Status> CheckNoForcedRecovery(Duration timeout);

  // kFenced or kNotFound, once the volume is permanently unusable.
  const Status& GetFailure() const { return failure_; }
  // Completes when GetFailure becomes an error. Call once.
  Task<> WaitForFailure() { return failed_.GetTask(); }
  // Returns a kTimeout status that describes the state of the chunks of `range`.
  Status MakeTimeoutError(ByteRange range, Duration timeout) const;

 private:
  void HandleStall() override;
  void HandleFenced(const Status& status) override;

  // Charges the first chunk that has no unanswered charge, and the next whenever the reply is late.
  Task<Result<ChargeResponse>> ChargeLimits(LimitCost cost);
  Task<> ChargeChunk(uint64_t chunk_index, Packet<ChargeRequest> request,
                     Promise<Result<ChargeResponse>> first_result);
  void Fail(const Status& status);
  void ScheduleTick();
  // Keeps a pause of this thread from counting against the servers.
  void DiscountPause();
  void Tick();
  void PollIfDue();
  Task<Status> FetchRoutes(proto::GetRoutesRequest request, Duration timeout);
  void ApplyRoutes(const proto::VolumeRoutes& routes);
  void ApplyAnnouncement(const RouteAnnouncement& route, std::shared_ptr<ShardConnection> primary);

  ClusterConnections& cluster_;
  VolumeId volume_id_;
  uint64_t cluster_id_ = 0;  // Zero until a controller has named it.
  WriterEpoch writer_epoch_;
  SnapshotId snapshot_id_;
  SnapshotId read_snapshot_id_;
  WriterEpoch leader_writer_epoch_;
  WriterEpoch open_epoch_;              // Any forced recovery after the open takes a higher one.
  WriterEpoch recovery_checked_epoch_;  // A leader has reported those through this epoch.
  bool is_opened_before_recovery_ = false;
  WriterEpoch observed_writer_epoch_ = 0;
  uint64_t size_bytes_ = 0;
  // The lowest reported value: a new leader has not heard from every node yet.
  uint64_t max_write_bytes_ = kMaxRequestBytes;
  Status failure_;
  Promise<> failed_;
  Status controller_error_;  // The result of the last call.
  PriorityBudget priority_;
  BurstDetector bursts_;
  TimeoutQueue timeouts_{GetClock()};
  WaitTimes<ClientWait> waits_;  // The next charge reports and resets them.
  std::deque<PrimaryCaller> chunks_;
  std::vector<AcknowledgedRecords> acknowledged_records_;
  WitnessRequests witness_requests_;
  absl::btree_set<uint64_t> active_chunks_;  // Includes every chunk that has calls.
  std::optional<Instant> last_poll_time_;
  Instant tick_time_ = Instant::max();  // When `tick_timer_` is due.
  Timer tick_timer_;                    // Pending while a chunk is active.
  Timer stall_timer_;
  std::array<Task<>, kMaxChargedChunks> charges_;
  VolumeThrottle throttle_{GetClock(), [this](LimitCost cost) { return ChargeLimits(cost); }};
  RouteAnnouncements::Subscription announcements_;
  Task<Status> poll_;
};

}  // namespace cleat
