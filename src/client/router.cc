#include "client/router.h"

#include <algorithm>
#include <functional>

#include "base/tuning.h"
#include "client/awaited_call.h"
#include "client/chunk_parts.h"
#include "client/retry_delay.h"
#include "client/volume.h"
#include "replication/snapshot_table.h"
#include "rpc/disk_latency.h"

namespace cleat {
namespace {

template <typename Request>
Task<Result<ChargeResponse>> SendCharge(Router& router, uint64_t chunk_index,
                                        Method<Request, ChargeResponse> method,
                                        Packet<Request> request) {
  AwaitedPrimaryCall call(router, chunk_index, method, std::move(request));
  CLEAT_CO_RETURN_IF_ERROR(co_await call.CallPrimaryUnthrottled());
  co_return call.GetResponse();
}

}  // namespace

Router::Router(ClusterConnections& cluster, const proto::VolumeRoutes& routes,
               WriterEpoch writer_epoch)
    : cluster_(cluster),
      volume_id_{routes.volume_id()},
      writer_epoch_(writer_epoch),
      snapshot_id_(routes.snapshot_id()),
      read_snapshot_id_(routes.snapshot().snapshot_id()),
      leader_writer_epoch_(routes.writer_epoch()),
      open_epoch_(std::max(routes.writer_epoch(), routes.recovery_writer_epoch())),
      recovery_checked_epoch_(open_epoch_),
      tick_timer_(cluster.GetClock()),
      stall_timer_(cluster.GetClock()) {
  ApplyRoutes(routes);
  announcements_ = cluster.GetRouteAnnouncements().AddHandler(
      volume_id_, std::bind_front(&Router::ApplyAnnouncement, this));
}

void Router::StartCall(PrimaryCall& call, uint64_t chunk_index, RequestShape shape) {
  if (TryAdmit(shape)) return StartAdmittedCall(call, chunk_index, shape);
  WaitForAdmission(call, shape,
                   [=, this, &call](Duration) { StartAdmittedCall(call, chunk_index, shape); });
}

void Router::WaitForAdmission(PrimaryCall& call, RequestShape shape,
                              Callback<void(Duration)> on_admission) {
  call.throttle_entry_ = throttle_.RunWhenAdmitted(
      shape,
      [this, start_time = GetClock().Now(), on_admission = std::move(on_admission)]() mutable {
        const Duration wait_time = GetClock().Now() - start_time;
        waits_.Add(ClientWait::kVolumeLimit, wait_time);
        on_admission(wait_time);
      });
}

void Router::StartUnthrottledCall(PrimaryCall& call, uint64_t chunk_index, RequestShape shape,
                                  WaitTimes<ClientWait>* waits) {
  if (!failure_.ok()) return call.HandleAnswer(failure_);
  StartCallDespiteFailure(call, chunk_index, shape, waits);
}

void Router::StartCallDespiteFailure(PrimaryCall& call, uint64_t chunk_index, RequestShape shape,
                                     WaitTimes<ClientWait>* waits) {
  CLEAT_CHECK(chunk_index < chunks_.size());
  active_chunks_.insert(chunk_index);
  if (!tick_timer_.IsPending()) ScheduleTick();
  chunks_[chunk_index].StartCall(call, shape, waits);
}

Status Router::CheckWriterEpoch(WriterEpoch chunk_epoch) {
  observed_writer_epoch_ = std::max(observed_writer_epoch_, chunk_epoch);
  if (writer_epoch_ == 0 || chunk_epoch <= writer_epoch_) return {};
  return {StatusCode::kFenced, "writer epoch {} was fenced by writer epoch {}", writer_epoch_,
          chunk_epoch};
}

Result<Duration> Router::RecordAcknowledgment(uint64_t chunk_index, const WriteResponse& response) {
  if (response.epoch == 0) {
    return Status(StatusCode::kUnsupportedVersion,
                  "the primary of chunk {} runs release 0.2.0; upgrade it to 0.3.0 or later",
                  chunk_index);
  }
  if (!acknowledged_records_[chunk_index].AddAcknowledgment(
          {response.epoch, response.seq, response.prefix_seq})) {
    return Status(StatusCode::kNotPrimary, "epoch {} has ended", response.epoch);
  }
  return ClampDiskLatency(response.disk_latency);
}

bool Router::AdoptSnapshotId(const Status& status) {
  const std::optional<SnapshotId> id = ParseStaleSnapshotError(status);
  if (id) snapshot_id_ = std::max(snapshot_id_, *id);
  return id.has_value();
}

Task<> Router::DetectFence(uint64_t chunk_index) {
  const ReadRequest request{{volume_id_, chunk_index}, {0, 1}};
  AwaitedPrimaryCall call(*this, chunk_index, kFindLeadingRun, {request});
  std::ignore = co_await call.CallPrimaryUnthrottled({0, /*is_read=*/true});
}

Task<bool> Router::IsChunkFull(uint64_t chunk_index) {
  AwaitedPrimaryCall call(*this, chunk_index, kCheckSpace, {ChunkId{volume_id_, chunk_index}});
  const Status status = co_await call.CallPrimaryUnthrottled();
  co_return status.code() == StatusCode::kNoSpace;
}

Task<Status> Router::RefreshSize(Duration timeout, uint64_t required_size_bytes) {
  if (!failure_.ok()) return MakeCompletedTask(failure_);
  proto::GetRoutesRequest request;
  request.set_required_size_bytes(required_size_bytes);
  request.set_needs_max_write_bytes(writer_epoch_ != 0);
  request.add_chunk_indexes(0);  // An empty list would select every chunk.
  return FetchRoutes(std::move(request), timeout);
}

Task<Status> Router::RefreshSizeAndCheck(ByteRange range, Duration timeout) {
  CLEAT_CO_RETURN_IF_ERROR(co_await RefreshSize(timeout, range.offset + range.length));
  co_return range.FitsWithin(size_bytes_) ? Status() : MakeOutOfRangeError(range, size_bytes_);
}

Task<Status> Router::CheckNoForcedRecovery(Duration timeout) {
  if (writer_epoch_ != 0 || read_snapshot_id_ != 0) co_return Status();
  if (observed_writer_epoch_ > recovery_checked_epoch_) {
    CLEAT_CO_RETURN_IF_ERROR(co_await RefreshSize(timeout, /*required_size_bytes=*/0));
  }
  if (is_opened_before_recovery_) {
    Fail({StatusCode::kFenced,
          "a forced recovery may have undone writes that this reader has read; open the volume "
          "again"});
  }
  co_return failure_;
}

Status Router::MakeTimeoutError(ByteRange range, Duration timeout) const {
  std::string cause;
  for (const ChunkPart& part : SplitIntoParts(range.Intersect({0, size_bytes_}))) {
    if (const PrimaryCaller& chunk = chunks_[part.chunk_index]; chunk.HasCalls()) {
      cause = fmt::format("; chunk {}: {}", part.chunk_index, chunk.DescribeState());
      break;
    }
  }
  if (!controller_error_.ok()) cause += fmt::format("; {}", controller_error_);
  return {StatusCode::kTimeout, "offset {} with length {} did not complete within {} ms{}",
          range.offset,         range.length,
          timeout / 1ms,        cause};
}

// The timer batches the chunks that one disconnect stalls.
void Router::HandleStall() {
  if (!stall_timer_.IsPending()) stall_timer_.Start(0ns, [this] { PollIfDue(); });
}

void Router::HandleFenced(const Status& status) { Fail(status); }

Task<Result<ChargeResponse>> Router::ChargeLimits(LimitCost cost) {
  Packet<ChargeRequest> request{.body = {volume_id_, cost, throttle_.GetLimits()},
                                .trailer = Buffer::CopyFrom(ViewBytes(waits_))};
  waits_ = {};
  const Promise<Result<ChargeResponse>> first_result;
  const Task<Result<ChargeResponse>> result = first_result.GetTask();
  for (size_t index = 0; !result.IsDone();) {
    const size_t chunk_count =
        std::min(chunks_.size(), throttle_.GetLimits() == VolumeLimits() ? 1 : charges_.size());
    while (index < chunk_count && charges_[index].IsRunning()) ++index;
    if (index < chunk_count) {
      charges_[index] = ChargeChunk(index, request, first_result);
      request.trailer = {};
    } else {
      index = 0;
    }
    co_await WaitWithTimeout(GetClock(), result, kLateReplyTime);
  }
  co_return co_await result;
}

Task<> Router::ChargeChunk(uint64_t chunk_index, Packet<ChargeRequest> request,
                           Promise<Result<ChargeResponse>> first_result) {
  const Task<Result<ChargeResponse>> call =
      chunk_index == 0
          ? SendCharge(*this, 0, kCharge, request)
          : SendCharge(*this, chunk_index, kChargeFallback,
                       {.body = {request.body, chunk_index}, .trailer = request.trailer});
  const Result<ChargeResponse> result = co_await call;
  if (!first_result.IsSet()) first_result.Set(result);
}

void Router::Fail(const Status& status) {
  // The calls that have started since a fence end only if the volume is deleted.
  if (!failure_.ok() && status.code() != StatusCode::kNotFound) return;
  const bool is_first_failure = failure_.ok();
  if (is_first_failure) failure_ = status;
  for (const uint64_t index : active_chunks_) chunks_[index].FailCalls(failure_);
  if (!is_first_failure) return;
  throttle_.SetLimits({});  // The requests that wait for it fail at once.
  failed_.Set();
}

void Router::ScheduleTick() {
  DiscountPause();
  tick_time_ = GetClock().Now() + kRequestTickInterval;
  tick_timer_.Start(kRequestTickInterval, [this] { Tick(); });
}

void Router::DiscountPause() {
  const Instant now = GetClock().Now();
  if (now - kLateReplyTime < tick_time_) return;
  const Duration pause = now - std::exchange(tick_time_, now);
  for (const uint64_t index : active_chunks_) chunks_[index].ExtendServerTimeout(pause);
}

void Router::Tick() {
  const Instant now = GetClock().Now();
  DiscountPause();
  absl::erase_if(active_chunks_, [this](uint64_t index) { return !chunks_[index].HasCalls(); });
  if (active_chunks_.empty()) {
    tick_time_ = Instant::max();
    timeouts_.StopTimerIfEmpty();
    return;
  }
  for (const uint64_t index : active_chunks_) chunks_[index].Tick(now);
  if (std::ranges::any_of(active_chunks_,
                          [this](uint64_t index) { return chunks_[index].HasCallOverLimit(); })) {
    throttle_.ReserveShare();
  }
  PollIfDue();
  ScheduleTick();
}

void Router::PollIfDue() {
  if (poll_.IsRunning()) return;
  const Instant now = GetClock().Now();
  DiscountPause();
  proto::GetRoutesRequest request;
  Duration shortest_stall = Duration::max();
  for (const uint64_t index : active_chunks_) {
    if (const std::optional<Duration> stall = chunks_[index].GetStall(now)) {
      request.add_chunk_indexes(index);
      proto::ChunkEpoch& known = *request.add_known_epochs();
      known.set_index(index);
      known.set_epoch(chunks_[index].GetEpoch());
      shortest_stall = std::min(shortest_stall, *stall);
      if (*stall >= kUnusableServerTimeout) request.add_stalled_chunk_indexes(index);
      if (!chunks_[index].IsServerUnusable(now)) continue;
      proto::ChunkEpoch& report = *request.add_unanswered_chunks();
      report.set_index(index);
      report.set_epoch(chunks_[index].GetEpoch());
      if (chunks_[index].IsPathCongested(now)) request.add_congested_chunk_indexes(index);
    }
  }
  if (request.chunk_indexes().empty()) return;
  // Half a tick of tolerance, or a delay of two ticks would often take three.
  const Duration delay =
      std::max(GetRetryDelay(shortest_stall), kRequestTickInterval) - kRequestTickInterval / 2;
  if (last_poll_time_ && now < *last_poll_time_ + delay) return;
  last_poll_time_ = now;
  // A poll that no leader answers starts again, with the chunks that are stalled by then.
  poll_ = FetchRoutes(std::move(request), kRoutePollTimeout);
}

Task<Status> Router::FetchRoutes(proto::GetRoutesRequest request, Duration timeout) {
  request.set_volume_id(volume_id_.value);
  request.set_cluster_id(cluster_id_);
  request.set_snapshot_id(read_snapshot_id_);
  request.set_is_writer(writer_epoch_ != 0);
  const bool needs_leader = request.known_epochs().empty();
  const Instant start_time = GetClock().Now();
  const auto routes = co_await cluster_.GetRouteSource().GetRoutes(std::move(request), timeout);
  // Without a controller, the primaries may have had no lease.
  if (GetClock().Now() - start_time >= kUnusableServerTimeout / 2 &&
      !(routes.ok() && routes->is_leader_unreachable())) {
    for (const uint64_t index : active_chunks_) chunks_[index].RestartServerTimeout();
  }
  controller_error_ = routes.status();
  if (routes.ok()) {
    ApplyRoutes(*routes);
    if (needs_leader) leader_writer_epoch_ = routes->writer_epoch();
    is_opened_before_recovery_ |= routes->recovery_writer_epoch() > open_epoch_;
    if (needs_leader && !routes->is_recovery_epoch_unknown()) {
      recovery_checked_epoch_ = routes->writer_epoch();
    }
  } else if (routes.status().code() == StatusCode::kNotFound) {
    Fail(Status(StatusCode::kNotFound, "the {}volume (ID {}) was deleted",
                read_snapshot_id_ == 0 ? "" : "snapshot of the ", volume_id_));
  }
  co_return failure_.ok() ? routes.status() : failure_;
}

void Router::ApplyAnnouncement(const RouteAnnouncement& route,
                               std::shared_ptr<ShardConnection> primary) {
  if (route.cluster_id != cluster_id_ || route.chunk.index >= chunks_.size()) return;
  PrimaryCaller& chunk = chunks_[route.chunk.index];
  // The controller has named the primary before that had its grant.
  if (route.epoch == chunk.GetEpoch()) chunk.ResendOldestRefused();
  chunk.UpdateRoute(route.epoch, std::move(primary));
}

// The writer epoch in `routes` is ignored: a duplicate of this writer's own kOpenVolume raises it
// too. Only a chunk decides that a writer is fenced.
void Router::ApplyRoutes(const proto::VolumeRoutes& routes) {
  if (cluster_id_ == 0) cluster_id_ = routes.cluster_id();
  size_bytes_ = std::clamp(routes.size_bytes(), size_bytes_, kMaxVolumeBytes);
  if (routes.max_write_bytes() != 0) {
    max_write_bytes_ = std::min(max_write_bytes_, routes.max_write_bytes());
  }
  if (failure_.ok()) throttle_.SetLimits(DecodeLimits(routes));
  PrimaryCaller::Listener& listener = *this;
  while (chunks_.size() * kChunkBytes < size_bytes_)
    chunks_.emplace_back(GetClock(), cluster_.GetRpc(), priority_, bursts_, listener);
  acknowledged_records_.resize(chunks_.size());
  for (const proto::ChunkRoute& route : routes.chunks()) {
    if (route.index() >= chunks_.size()) continue;
    const auto connect = [&](uint32_t server_index,
                             bool is_relay) -> std::shared_ptr<ShardConnection> {
      if (!std::cmp_less(server_index, routes.servers_size())) return nullptr;
      const proto::ServerRoute& server = routes.servers(static_cast<int>(server_index));
      const uint32_t shard_index =
          GetShardIndex({volume_id_, route.index()}, std::max(server.shard_count(), 1U));
      return cluster_.GetShard({server.address(), GetShardThreadIndex(shard_index), cluster_id_},
                               is_relay);
    };
    PrimaryCaller& chunk = chunks_[route.index()];
    chunk.UpdateRoute(route.epoch(), route.has_server_index()
                                         ? connect(route.server_index(), /*is_relay=*/false)
                                         : nullptr);
    if (writer_epoch_ != 0 && route.needs_witness()) {
      witness_requests_.AddRequest(route.index(), route.epoch());
    }
    if (route.is_unavailable()) chunk.RestartServerTimeout();
    std::vector<std::shared_ptr<ShardConnection>> relays;
    for (const uint32_t index : route.relay_indexes()) {
      if (auto relay = connect(index, /*is_relay=*/true)) relays.push_back(std::move(relay));
    }
    if (!relays.empty()) chunk.SwitchServer(relays);
  }
}

}  // namespace cleat
