#include "chunkserver/node/heartbeat_loop.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/node/checked_file.h"
#include "chunkserver/node/disk_monitor.h"
#include "chunkserver/node/startup.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr Duration kMaxHeartbeatTimeout = 2 * kHeartbeatTimeout;
// A deposed leader answers for at most 2 s. The fence ends, so that a wrong term does no lasting
// harm.
constexpr Duration kLeaseFenceDuration = 3s;
// A stopping node waits for a new leader until this long after the last answer.
constexpr Duration kMaxElectionDuration = 10s;
// A new leader has heard from the running nodes by then.
constexpr Duration kNodeDiscoveryDuration = 3s;

}  // namespace

HeartbeatLoop::HeartbeatLoop(NodeContext& context, RevocationArchive& revocations)
    : context_(context),
      revocations_(revocations),
      peers_(
          context, [this] { RequestHeartbeat(); },
          [this](const auto& peer) {
            AddStartupRelay(peer);
            sender_.AddPeer(peer);
          }),
      archive_(context, [this] { RequestHeartbeat(); }),
      summary_(context, [this] { RequestHeartbeat(); }),
      assignment_(context, peers_, archive_),
      reports_(context, archive_) {
  context.rpc.Listen(kRequestHeartbeat, [this](const auto&, const auto&) { RequestHeartbeat(); });
  context.rpc.Serve(kRelaySealedMessage, [this](auto request, const Responder& responder) {
    if (failure_count_ > 0)
      return responder.SendStatus({StatusCode::kUnavailable, "heartbeats are failing"});
    relayed_calls_.Add(
        RelayToLeader(context_, std::move(request.body), responder, sender_.GetRelayPeer()));
  });
}

Task<Status> HeartbeatLoop::Run(Callback<> on_ready) {
  // At the same time, since a failover may be waiting for this node's first heartbeat.
  const Task<> summary_load = summary_.Load();
  co_await archive_.Load();
  co_await summary_load;
  const Task<> file_scrubs = RunFileScrubs();
  next_periodic_at_ = context_.Now();
  for (;;) {
    heartbeat_requested_ = {};
    const bool is_periodic = context_.Now() >= next_periodic_at_;
    if (is_periodic) next_periodic_at_ = context_.Now() + interval_;
    co_await reports_.Collect(is_periodic);
    if (is_periodic && !context_.is_stopping_shards && context_.applied_version != 0) {
      archive_.RemoveIf(
          [&](ChunkId id) { return !assignment_.Contains(id) && !reports_.IsUnassigned(id); });
    }

    const bool is_large =
        needs_whole_assignment_ || next_report_kind_ == proto::HeartbeatRequest::COMPLETE;
    proto::HeartbeatRequest request = BuildRequest();
    const Instant sent_at = context_.Now();
    if (sent_at >= fence_expiry_) min_renewal_term_ = 0;
    const std::shared_ptr<Channel> controller = context_.controllers.GetLeaderChannel();
    auto response = co_await sender_.SendHeartbeat(
        std::move(request), is_large && failure_count_ == 0 ? kLargeHeartbeatTimeout : timeout_);
    if (response.status().code() == StatusCode::kTimeout && !round_trip_probe_.IsRunning()) {
      round_trip_probe_ = MeasureRoundTrip(controller);
      peers_.SendPaddedPings();
    }
    if (response.ok() && response->term() < context_.term) {
      CLEAT_COVER("deposed_leader_ignored");
      response = Status(StatusCode::kNotLeader, "a later leader has been elected");
    }
    CLEAT_CO_RETURN_IF_ERROR(co_await (response.ok() ? HandleResponse(*std::move(response), sent_at)
                                                     : HandleFailure(response.status())));
    if (context_.applied_version != 0 && std::exchange(startup_relay_, nullptr)) {
      context_.controllers.SetFallback(nullptr);
    }
    if (context_.applied_version != 0 && on_ready) std::exchange(on_ready, nullptr)();
    revocations_.SaveIfChanged();
    heartbeat_finished_.NotifyAll();
    if (failure_count_ == 0) co_await WaitForNextHeartbeat(sent_at);
  }
}

Task<> HeartbeatLoop::RunFileScrubs() {
  for (;;) {
    co_await Sleep(context_.runtime.clock, context_.options.shard.GetDiskScrubDelay());
    if (context_.is_stopping_shards) co_return;
    co_await ScrubIdentityFile();
    co_await archive_.Scrub();
    co_await summary_.Scrub();
    co_await revocations_.Scrub();
    co_await versions_.Scrub();
  }
}

Task<> HeartbeatLoop::ScrubIdentityFile() {
  const std::string name(kIdentityFileName);
  if (!co_await IsCheckedFileLost(context_.disk, name) || context_.is_stopping_shards) co_return;
  // A wiped directory must stay empty.
  const Status status = co_await OverwriteCheckedFile(
      context_.disk, name, context_.identity.SerializeAsString(), OpenMode::kExisting);
  spdlog::warn("the identity file is damaged or unreadable; rewriting it: {}", status);
}

void HeartbeatLoop::RequestHeartbeat() {
  if (!heartbeat_requested_.IsSet()) heartbeat_requested_.Set();
}

Task<uint64_t> HeartbeatLoop::CountDependentChunks() {
  conditions_.set_is_stopping(true);
  Clock& clock = context_.runtime.clock;
  for (;; co_await Sleep(clock, kStoppingHeartbeatInterval)) {
    const Task<> exchange = ExchangeHeartbeat();
    while (!co_await WaitWithTimeout(clock, exchange, kMaxHeartbeatTimeout)) {
      if (!IsLeaderExpected()) co_return 0;
    }
    if (IsControllerUnreachable()) co_return 0;
    // A leader does not count the chunks whose members it has not heard from.
    if (dependent_chunk_count_ > 0 || clock.Now() >= term_changed_at_ + kNodeDiscoveryDuration) {
      co_return dependent_chunk_count_;
    }
  }
}

Task<> HeartbeatLoop::HandOverPrimaries() {
  conditions_.set_is_stopping(true);
  RequestHeartbeat();
  while (!is_handover_finished_ && !IsControllerUnreachable()) co_await heartbeat_finished_.Wait();
}

Task<> HeartbeatLoop::ReportStoppedShards(const Status& disk_failure) {
  conditions_.set_has_stopped_shards(true);
  if (!disk_failure.ok()) conditions_.set_disk_failure(std::string(disk_failure.message()));
  return ExchangeHeartbeat();
}

Task<> HeartbeatLoop::ExchangeHeartbeat() {
  RequestHeartbeat();
  const uint64_t last_sequence = sequence_;
  while (answered_sequence_ <= last_sequence && !IsControllerUnreachable()) {
    co_await heartbeat_finished_.Wait();
  }
}

void HeartbeatLoop::ReportDiskHang(const Status& hang) {
  if (conditions_.has_stopped_shards()) return;
  if (hang.ok()) {
    spdlog::info("the disk answers again");
    conditions_.clear_disk_failure();
  } else {
    spdlog::error("the disk is out of service until it answers: {}", hang);
    conditions_.set_disk_failure(std::string(hang.message()));
  }
  RequestHeartbeat();
}

void HeartbeatLoop::AddStartupRelay(const std::shared_ptr<Channel>& peer) {
  if (context_.applied_version != 0) return;
  if (!startup_relay_) {
    startup_relay_ = std::make_shared<StartupRelayChannel>(context_);
    context_.controllers.SetFallback(startup_relay_);
  }
  startup_relay_->AddPeer(peer);
}

proto::HeartbeatRequest HeartbeatLoop::BuildRequest() {
  proto::HeartbeatRequest request;
  request.set_cluster_id(context_.identity.cluster_id());
  request.set_node_id(context_.id.value);
  request.set_boot_count(context_.identity.boot_count());
  request.set_sequence(++sequence_);
  request.set_timely_sequence(timely_sequence_);
  request.set_term(context_.term);
  request.set_known_version(context_.known_version);
  request.set_assignment_version(needs_whole_assignment_ ? 0 : context_.applied_version);
  request.set_revocation_digest(context_.rpc.GetRevocations().GetDigest());
  request.set_report_kind(next_report_kind_);
  *request.mutable_stats() = conditions_;
  request.mutable_stats()->set_can_hand_over_directly(true);
  request.mutable_stats()->set_exit_token(context_.options.exit_token);
  request.mutable_stats()->set_controller_address(context_.controllers.GetLeaderAddress());
  reports_.AddStats(*request.mutable_stats());
  versions_.AddStats(*request.mutable_stats());
  if (const std::optional<OwnCredential> own = context_.runtime.network.PollOwnCredential()) {
    proto::NodeStats& stats = *request.mutable_stats();
    stats.set_credential_expiration_seconds(own->expiration.certificate_time.time_since_epoch() /
                                            1s);
    stats.set_authority_expiration_seconds(own->expiration.authority_time.time_since_epoch() / 1s);
  }
  reports_.AddReport(request);
  summary_.AddToRequest(request);
  peers_.AddWithdrawals(request);
  return request;
}

Task<Status> HeartbeatLoop::HandleFailure(Status status) {
  // The controller may or may not have the last difference.
  next_report_kind_ = proto::HeartbeatRequest::NONE;
  if (status.code() == StatusCode::kNotFound) {
    CLEAT_COVER("registered_again");
    status = co_await RegisterAgain(context_);
    if (status.ok()) co_return status;
  }
  if (status.code() == StatusCode::kFenced) co_return status;
  const size_t controller_count = context_.controllers.GetControllerCount();
  if (status.code() == StatusCode::kNotLeader) standby_sequence_ = sequence_;
  if (++failure_count_ % kHeartbeatFailuresPerWarning == controller_count) {
    spdlog::warn("heartbeats are failing: {}", status);
  }
  if (failure_count_ % controller_count == 0 || !ControllerClient::IsRetryable(status)) {
    const Duration jitter(context_.runtime.random() % kSharedRetryDelay.count());
    co_await Sleep(context_.runtime.clock, kSharedRetryDelay / 2 + jitter);
  }
  co_return Status();
}

Task<Status> HeartbeatLoop::HandleResponse(proto::HeartbeatResponse response, Instant sent_at) {
  // The leader renews no lease until it learns that its responses arrive again.
  if (std::exchange(failure_count_, 0) > 0 && !response.is_lease_renewed()) RequestHeartbeat();
  UpdateTimeout(context_.Now() - sent_at);
  if (answered_sequence_ != 0 && response.term() != context_.term)
    term_changed_at_ = context_.Now();
  answered_sequence_ = sequence_;
  answered_at_ = context_.Now();
  dependent_chunk_count_ = response.dependent_chunk_count();
  versions_.ApplyResponse(response);
  if (std::exchange(context_.term, response.term()) != response.term()) {
    clock_rate_ = {};  // The wrong clock may have been the earlier leader's.
    RequestHeartbeat();
  }
  next_report_kind_ = response.needs_complete_report() ? proto::HeartbeatRequest::COMPLETE
                                                       : proto::HeartbeatRequest::DIFFERENCE;
  if (response.needs_complete_report()) RequestHeartbeat();
  peers_.ApplyReleases(response);
  summary_.Apply(response);
  if (response.is_removed()) conditions_.set_was_removed(true);

  const ClockRateMonitor::Sample sample{sent_at, context_.Now(),
                                        Instant(Duration(response.clock_ns()))};
  peers_.AlignPings(sample);
  clock_rate_.AddSample(sample);
  if (clock_rate_.IsRateWrong() != conditions_.is_clock_rate_wrong()) {
    CLEAT_COVER("clock_rate_verdict_changed");
    spdlog::warn("the clock rate is {} the drift margin",
                 clock_rate_.IsRateWrong() ? "outside" : "again within");
    conditions_.set_is_clock_rate_wrong(clock_rate_.IsRateWrong());
    RequestHeartbeat();
  }
  const Duration lease_duration(response.lease_duration_ns());
  if (context_.Now() < ComputeHolderExpiry(sent_at, lease_duration)) timely_sequence_ = sequence_;
  interval_ = GetHeartbeatInterval(lease_duration);
  next_periodic_at_ = std::min(next_periodic_at_, sent_at + interval_);

  Result<AssignmentUpdate> update = assignment_.Apply(response);
  needs_whole_assignment_ = !update.ok();
  if (!update.ok()) {
    CLEAT_COVER("whole_assignment_requested");
    if (!response.is_complete()) RequestHeartbeat();
    co_return response.is_complete() ? update.status() : Status();
  }
  if (response.is_lease_renewed() && !clock_rate_.IsRateWrong() &&
      response.term() >= min_renewal_term_) {
    if (lease_expiry_ != Instant::min() && context_.Now() > lease_expiry_) {
      spdlog::warn("the lease had expired for {} ms", (context_.Now() - lease_expiry_) / 1ms);
    }
    lease_expiry_ = std::max(lease_expiry_, ComputeHolderExpiry(sent_at, lease_duration));
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await UpdateShard(*std::move(update)));
  is_handover_finished_ = response.is_handover_finished();
  co_return Status();
}

// The timeout grows only for a path that is slow, so a dead leader is given up as soon as ever.
Task<> HeartbeatLoop::MeasureRoundTrip(std::shared_ptr<Channel> controller) {
  const Instant sent_at = context_.Now();
  const auto response =
      co_await context_.rpc.Call(std::move(controller), kGetLeaderAccess, {}, kMaxHeartbeatTimeout);
  if (response.ok()) UpdateTimeout(context_.Now() - sent_at);
}

void HeartbeatLoop::UpdateTimeout(Duration round_trip) {
  timeout_ = std::clamp(2 * round_trip, kHeartbeatTimeout, kMaxHeartbeatTimeout);
}

Instant HeartbeatLoop::FenceLease(uint64_t term) {
  if (term > context_.term) {
    min_renewal_term_ = std::max(min_renewal_term_, term);
    fence_expiry_ = context_.Now() + kLeaseFenceDuration;
  }
  return lease_expiry_;
}

Task<Status> HeartbeatLoop::UpdateShard(AssignmentUpdate update) {
  const uint64_t version = update.version;
  update.lease_expiry = lease_expiry_;
  update.peers = peers_.ListMembers();
  // The replicas that it leaves behind are reported, and then deleted, without a delay.
  if (!update.unassigned.empty() || update.is_complete) RequestHeartbeat();
  CLEAT_CO_RETURN_IF_ERROR(co_await context_.shard.ApplyAssignment(std::move(update)));
  if (std::exchange(context_.applied_version, version) != version) {
    peers_.PingUnsupportivePeers();
    if (peers_.IsAwaitingRelease()) RequestHeartbeat();
  }
  co_return Status();
}

Task<> HeartbeatLoop::WaitForNextHeartbeat(Instant sent_at) {
  Clock& clock = context_.runtime.clock;
  const Task<> request = heartbeat_requested_.GetTask();
  Duration delay =
      conditions_.is_stopping() ? kStoppingHeartbeatInterval : next_periodic_at_ - clock.Now();
  // A peer does not relay kRequestHeartbeat.
  if (sender_.IsRelayed()) delay = std::min(delay, kMinHeartbeatInterval);
  if (delay > 0s) co_await WaitWithTimeout(clock, request, delay);
  const Instant earliest =
      sent_at + kReportSpacingPerChunk * static_cast<int64_t>(assignment_.GetChunkCount());
  if (const Duration spacing = earliest - clock.Now(); spacing > 0s) co_await Sleep(clock, spacing);
}

bool HeartbeatLoop::IsControllerUnreachable() const {
  return failure_count_ > 2 * context_.controllers.GetControllerCount() && !IsLeaderExpected();
}

bool HeartbeatLoop::IsLeaderExpected() const {
  const bool reaches_standby =
      standby_sequence_ > answered_sequence_ &&
      sequence_ - standby_sequence_ <= 2 * context_.controllers.GetControllerCount();
  return !conditions_.has_stopped_shards() && (reaches_standby || dependent_chunk_count_ > 0) &&
         context_.Now() < answered_at_ + kMaxElectionDuration;
}

}  // namespace cleat
