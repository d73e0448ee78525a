#include "controller/leader.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/election/leader_advertisement.h"
#include "controller/metadata/cluster_history.h"
#include "controller/metadata/metadata_keys.h"
#include "controller/metadata/metadata_loader.h"
#include "controller/nodes/heartbeat_service.h"
#include "controller/status_report.h"
#include "replication/lease.h"

namespace cleat {
namespace {

// History is kept for at least this long, for backups and for standbys that reconnect.
constexpr Duration kCompactionInterval = 5min;
constexpr size_t kAssignmentsPerSlice = 16;
constexpr size_t kMaxWaitingAssignments = 4096;
constexpr Duration kStatusReviewTimeout = 500ms;
// A leader has probed the leases of the nodes that it does not hear by then.
constexpr Duration kShortTermDuration = 2500ms;

}  // namespace

Task<Result<std::unique_ptr<Leader>>> Leader::Start(Runtime& runtime, Rpc& rpc,
                                                    MetadataStore& store,
                                                    const ControllerOptions& options,
                                                    Leadership& leadership,
                                                    MetadataSnapshot snapshot) {
  auto state = std::make_unique<ClusterState>();
  CLEAT_CO_ASSIGN_OR_RETURN(const uint64_t last_version,
                            co_await LoadMetadata(runtime.clock, std::move(snapshot), *state));
  std::unique_ptr<Leader> leader(
      new Leader(runtime, rpc, store, options, leadership, std::move(state), last_version));
  co_await leader->BeginTerm();
  co_return leader;
}

Leader::Leader(Runtime& runtime, Rpc& rpc, MetadataStore& store, const ControllerOptions& options,
               Leadership& leadership, std::unique_ptr<ClusterState> state, uint64_t last_version)
    : state_(std::move(state)),
      transactions_(runtime, store, leadership, last_version),
      writer_(*state_, transactions_),
      context_{runtime, rpc, store, options, leadership, *state_, transactions_, writer_},
      verifier_(context_, history_),
      backups_(context_, history_),
      assignment_answers_(runtime.clock, kAssignmentsPerSlice, kMaxWaitingAssignments) {}

Task<> Leader::BeginTerm() {
  proto::ClusterRecord cluster = state_->cluster.record;
  cluster.set_format_version(kMetadataFormatVersion);
  if (state_->cluster.revision == 0) {
    cluster.set_cluster_id(context_.GenerateId());
    cluster.set_next_volume_id(1);
  }
  cluster.clear_leader_address();
  cluster.clear_minority_node_count();
  context_.follows_short_term = cluster.is_term_recent();
  cluster.set_is_term_recent(!state_->GetNodes().empty());
  RandomizeVolumeIds(cluster, context_.runtime.random);
  transactions_.SkipToVersion(
      SkipVersions(cluster, transactions_.GetVersion(), context_.runtime.random));
  const Duration lease_duration =
      std::max(Duration(cluster.lease_duration_ns()), context_.options.lease_duration);
  cluster.set_lease_duration_ns(lease_duration.count());
  co_await writer_.WriteCluster(std::move(cluster));

  state_->is_owned_by_leader = true;
  context_.term = transactions_.GetVersion();
  context_.elected_at = context_.Now();
  context_.inherited_lease_expiry =
      ComputeGrantorExpiry(context_.Now(), Leadership::kConfirmationWindow + lease_duration);
  context_.is_frozen = state_->cluster.record.needs_restore();
  state_->AdvanceAllAssignments(context_.term);
  context_.rpc.AddRevocations(state_->revocations.record.credential_ids());
  monitor_.emplace(context_);
  reconciler_.emplace(context_, verifier_);
  balancer_.emplace(context_);
  background_tasks_.Add(RunTicks());
  background_tasks_.Add(UpdateClusterRecord());
  background_tasks_.Add(CompactHistory());
  background_tasks_.Add(AdvertiseLeader(context_));
  spdlog::info("leading cluster {:016x} with {} nodes and {} volumes",
               state_->cluster.record.cluster_id(), state_->GetNodes().size(),
               state_->GetVolumesByName().size());
}

Task<Result<proto::ClusterStatus>> Leader::GetClusterStatus() {
  const Task<> reviews = reconciler_->WaitForReviews();
  co_await WaitWithTimeout(context_.runtime.clock, reviews, kStatusReviewTimeout);
  co_return BuildStatus();
}

proto::ClusterStatus Leader::BuildStatus() const {
  return BuildClusterStatus(context_, verifier_, history_);
}

void Leader::ServeHeartbeat(proto::HeartbeatRequest request, const Responder& responder) {
  // A starting node's check of the cluster names no disk and has no digest.
  if (request.boot_count() != UINT64_MAX) {
    revocations_.CollectList(responder.GetChannel(), request.cluster_id(),
                             request.revocation_digest());
  } else if (request.cluster_id() == state_->cluster.record.cluster_id()) {
    request.clear_known_version();  // Its registration follows, and has both.
  } else {
    revocations_.CollectList(responder.GetChannel(), request.cluster_id(),
                             RevocationService::kUnknownDigest);
  }
  if (request.assignment_version() != 0) {
    AnswerHeartbeat(request, responder);
  } else if (!assignment_answers_.Add([this, request = std::move(request), responder] {
               AnswerHeartbeat(request, responder);
             })) {
    responder.SendStatus({StatusCode::kUnavailable, "too many assignments are being sent"});
  }
}

void Leader::AnswerHeartbeat(const proto::HeartbeatRequest& request, const Responder& responder) {
  Result<proto::HeartbeatResponse> response =
      HandleHeartbeat(context_, verifier_, history_, summaries_, request, responder.GetChannel());
  if (response.ok()) {
    responder.SendResponse(Packet<proto::HeartbeatResponse>{*std::move(response)});
  } else if (response.status().code() != StatusCode::kCancelled) {
    responder.SendStatus(response.status());
  }
}

Task<> Leader::RunTicks() {
  for (;;) {
    co_await Sleep(context_.runtime.clock, NodeMonitor::kTickInterval);
    monitor_->Tick();
    prober_.StartProbes();
    verifier_.Tick();
    reconciler_->ResumeDeferredChunks();
    revocations_.StoreCollectedIds();
    snapshots_.ResumeMarkers();
    clones_.ResumeCreations();
    CheckOwnClock();
  }
}

// If nearly every node disagrees with this clock, then it is the wrong one.
void Leader::CheckOwnClock() {
  size_t up_count = 0;
  size_t disagreeing_count = 0;
  for (const NodeState* node : state_->GetNodes()) {
    up_count += node->is_up ? 1 : 0;
    disagreeing_count += node->is_up && node->session.stats.is_clock_rate_wrong() ? 1 : 0;
  }
  if (disagreeing_count < kQuorumSize || 10 * disagreeing_count < 9 * up_count) return;
  has_wrong_clock_ = true;
  context_.leadership.End({StatusCode::kNotLeader, "{} of {} nodes measure another clock rate",
                           disagreeing_count, up_count});
}

// Stores a freeze, the version of a forced recovery, the term's age, and a
// shorter lease duration once the longer leases have expired.
Task<> Leader::UpdateClusterRecord() {
  const proto::ClusterRecord& stored = state_->cluster.record;
  const int64_t lease_duration_ns = context_.options.lease_duration.count();
  while (!stored.needs_restore()) {
    co_await Sleep(context_.runtime.clock, NodeMonitor::kTickInterval);
    const bool has_shorter_leases = stored.lease_duration_ns() != lease_duration_ns &&
                                    context_.Now() >= context_.inherited_lease_expiry;
    const bool has_forced_recovery =
        stored.forced_recovery_version() < state_->forced_recovery_version;
    const bool is_term_recent =
        stored.is_term_recent() && context_.Now() < context_.elected_at + kShortTermDuration;
    if (!context_.is_frozen && !has_shorter_leases && !has_forced_recovery &&
        is_term_recent == stored.is_term_recent()) {
      continue;
    }
    const Semaphore::Permit lock = co_await state_->cluster.write_lock.Acquire();
    if (backups_.IsRestoring()) continue;
    proto::ClusterRecord cluster = stored;
    cluster.set_needs_restore(context_.is_frozen);
    cluster.set_is_term_recent(is_term_recent);
    cluster.set_forced_recovery_version(state_->forced_recovery_version);
    if (has_shorter_leases) cluster.set_lease_duration_ns(lease_duration_ns);
    co_await writer_.WriteCluster(std::move(cluster));
  }
}

Task<> Leader::CompactHistory() {
  for (Revision compacted = 0;;) {
    const Revision revision = transactions_.GetRevision();
    co_await Sleep(context_.runtime.clock, kCompactionInterval);
    if (revision == compacted) continue;
    if (const Status status = co_await context_.store.Compact(revision); status.ok()) {
      compacted = revision;
    } else {
      spdlog::warn("compacting the metadata store: {}", status);
    }
  }
}

}  // namespace cleat
