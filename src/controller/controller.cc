#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "controller/election/leader_monitor.h"
#include "controller/election/leader_relay.h"
#include "controller/election/standby_routes.h"
#include "controller/metadata/cluster_history.h"
#include "controller/metadata/metadata_keys.h"
#include "controller/metadata/metadata_loader.h"
#include "controller/nodes/node_service.h"
#include "controller/request_router.h"
#include "controller/restore/summary_keeper.h"
#include "rpc/admin_methods.h"
#include "rpc/controller_client.h"
#include "rpc/heartbeat_methods.h"
#include "rpc/revocation_exchange.h"

namespace cleat {
namespace {

// The watch reports a vacancy sooner, unless its etcd member is cut off.
constexpr Duration kVacancyPollInterval = 1s;
constexpr Duration kMetadataContactLifetime = 3 * kVacancyPollInterval;
constexpr Duration kElectionRetryDelay = 200ms;
constexpr Duration kCredentialCheckInterval = 600ms;
// Longer than a session lives, so that another controller gets its turn.
constexpr Duration kStepDownDelay = 5s;
// etcd may be stopping too. A standby then takes over when the session expires.
constexpr Duration kResignationTimeout = 2s;
// A deletion or a forced recovery changes the cluster record, and is saved within the first
// interval.
constexpr Duration kClusterRecordPollInterval = 100ms;
constexpr Duration kSummarySaveInterval = 1s;
constexpr Duration kSummarySendInterval = 100ms;

// From a standby to the leader of restored metadata.
constexpr Method<proto::SummaryList, Empty> kAddSummaries{79, kControllers};

Status ValidateOptions(const ControllerOptions& options) {
  CLEAT_RETURN_IF_ERROR(ValidateName("controller", options.name));
  if (options.lease_duration < 1s || options.lease_duration > 1h) {
    return {StatusCode::kInvalidArgument, "lease_duration must be from 1s to 1h, not {}ms",
            options.lease_duration / 1ms};
  }
  if (options.rebuild_delay < 0s || options.rack_rebuild_delay < 0s ||
      options.balance_interval < 100ms || options.max_copies_per_node == 0) {
    return {StatusCode::kInvalidArgument,
            "the rebuild delays must not be negative, balance_interval must be at least 100ms, and "
            "max_copies_per_node at least 1"};
  }
  return {};
}

class ElectedController final : public Controller {
 public:
  ElectedController(Runtime& runtime, MetadataStore& store, ControllerOptions options,
                    const SummaryStorage& storage)
      : runtime_(runtime),
        store_(store),
        options_(std::move(options)),
        rpc_(runtime),
        summaries_(storage) {
    own_record_.set_name(options_.name);
    own_record_.set_process_token(runtime.random());
    ServeControllerMethods(
        runtime.clock, rpc_, leader_,
        [this](NodeId node, uint64_t cluster_id) {
          if (monitor_) monitor_->RecordRefusedHeartbeat(node, cluster_id);
        },
        std::bind_front(&ElectedController::FindStandbyRoutes, this));
    ServeRevocations(rpc_, kGetRevocations, [this] { return DescribeServedCluster(); });
    rpc_.Serve(kGetControllerState, [this](const Packet<Empty>&, const Responder& responder) {
      responder.SendResponse(Packet<proto::ControllerState>{DescribeState()});
    });
    rpc_.Serve(kListKeptSummaries, [this](const Packet<Empty>&, const Responder& responder) {
      responder.SendResponse(Packet<proto::SummaryList>{summaries_.ListReducedSummaries()});
    });
    rpc_.Serve(kAddSummaries, [this](const auto& list, const Responder& responder) {
      if (!IsLeader()) return responder.SendStatus(Status(StatusCode::kNotLeader));
      for (const std::string& summary : list.body.summaries())
        leader_->GetRestoreVerifier().AddSummary(summary);
      responder.SendStatus({});
    });
    if (storage.save_contents) summary_updates_ = UpdateSummaries();
    runner_ = Run();
  }

  bool IsLeader() const override { return leader_ && leadership_->IsConfirmed(); }

  ControllerMetrics CollectMetrics() const override {
    if (!IsLeader()) return {DescribeState()};
    return {DescribeState(), leader_->BuildStatus(), ListNodes(leader_->GetContext().state)};
  }

  Task<> Resign() override {
    EndStandby();
    runner_ = {};
    leader_.reset();
    co_await EndSession();
  }

 private:
  proto::ControllerState DescribeState() const {
    proto::ControllerState state;
    state.set_name(options_.name);
    state.set_is_leader(IsLeader());
    state.set_metadata_format_version(kMetadataFormatVersion);
    for (std::string& problem : store_.ListProblems())
      state.add_metadata_problems(std::move(problem));
    const std::string holder = "controller " + options_.name;
    CertificateList certificates = store_.ListCertificates(holder);
    if (const std::optional<OwnCredential> own = runtime_.network.PollOwnCredential()) {
      AddCredential(certificates, holder, own->expiration);
    }
    state.mutable_certificates()->Add(certificates.begin(), certificates.end());
    const MetadataSpace space = store_.GetSpace();
    state.set_metadata_size_bytes(space.size_bytes);
    state.set_metadata_quota_bytes(space.quota_bytes);
    state.set_has_metadata_alarm(!space.alarm.empty());
    if (!metadata_error_.ok()) {
      state.set_election_error(
          fmt::format("{}; run the release that wrote the metadata", metadata_error_));
    } else if (const Status status = CheckOwnCredential(); !status.ok()) {
      state.set_election_error(std::string(status.message()));
    } else if (!IsLeader() && !space.alarm.empty()) {
      state.set_election_error(space.alarm);
    } else if (!IsLeader() &&
               runtime_.clock.Now() >= metadata_contact_at_ + kMetadataContactLifetime) {
      state.set_election_error(
          "etcd is unreachable or has no quorum; start a majority of its members");
    }
    return state;
  }

  proto::ServedCluster DescribeServedCluster() const {
    proto::ServedCluster served;
    if (!IsLeader() && runtime_.clock.Now() >= standby_cluster_seen_at_ + kMetadataContactLifetime)
      return served;
    const proto::ClusterRecord& cluster =
        IsLeader() ? leader_->GetContext().state.cluster.record : standby_cluster_;
    served.set_cluster_id(cluster.cluster_id());
    *served.mutable_replaced_cluster_ids() = cluster.replaced_cluster_ids();
    served.set_has_had_volumes(!HasNeverHadVolumes(cluster));
    return served;
  }

  // A copy without the store's present leader key may be of an etcd that has been replaced.
  void UpdateStandbyCluster(const MetadataCache& cache, const KeyValue& leader_key) {
    const StoredValue* cached_key = cache.FindValue(kLeaderKey);
    const StoredValue* cluster = cache.FindValue(kClusterKey);
    const bool is_current = cached_key == nullptr
                                ? leader_key.mod_revision == 0
                                : cached_key->mod_revision == leader_key.mod_revision &&
                                      cached_key->value == leader_key.value;
    if (is_current && cluster != nullptr && standby_cluster_.ParseFromString(cluster->value)) {
      standby_cluster_seen_at_ = runtime_.clock.Now();
      relay_.SetLeader(standby_cluster_.leader_address(), standby_cluster_.cluster_id());
      if (standby_cluster_.restore_version() != 0 &&
          std::exchange(summary_leader_revision_, leader_key.mod_revision) !=
              leader_key.mod_revision) {
        summary_sender_ = SendSummariesToLeader();
      }
    }
  }

  // Epochs decide what commits, so an outdated route costs only time.
  std::optional<proto::VolumeRoutes> FindStandbyRoutes(const proto::GetRoutesRequest& request,
                                                       const PeerIdentity& peer) const {
    if (request.known_epochs().empty() || standby_cache_ == nullptr || request.cluster_id() == 0 ||
        request.cluster_id() != DescribeServedCluster().cluster_id()) {
      return std::nullopt;
    }
    return FindCachedRoutes(*standby_cache_, request, peer);
  }

  void EndStandby() {
    monitor_.reset();
    standby_cache_ = nullptr;
    summary_sender_ = {};
    summary_leader_revision_ = 0;
    relay_.SetLeader({}, 0);
  }

  // As safe as an expired session: see Leadership.
  bool ShouldPreempt(const proto::LeaderRecord& holder) const {
    // A standby whose copy is behind would take long to lead.
    if (runtime_.clock.Now() >= standby_cluster_seen_at_ + kMetadataContactLifetime) return false;
    const Status status = monitor_->CheckHolder(standby_cluster_);
    if (status.ok()) return false;
    CLEAT_COVER("leader_preempted");
    spdlog::warn("taking the leadership from controller {}: {}", holder.name(), status);
    return true;
  }

  // A leader that no peer accepts would keep the other controllers from leading.
  Status CheckOwnCredential() const {
    const std::optional<OwnCredential> own = runtime_.network.PollOwnCredential();
    if (own && rpc_.GetRevocations().Contains(own->credential_id)) {
      return {StatusCode::kPermissionDenied, "its credential {:016x} is revoked; replace it",
              own->credential_id};
    }
    if (own && GetTimeUntilExpired(own->expiration.GetEarliestTime()) <= 0s) {
      return {StatusCode::kPermissionDenied,
              "its credential or its authority has expired; renew it"};
    }
    return {};
  }

  Task<> EndLeadershipIfCredentialIsInvalid() {
    for (bool has_failed = false;;) {
      co_await Sleep(runtime_.clock, kCredentialCheckInterval);
      // One failure may be about the previous file, if a revocation closely follows a rotation.
      const Status status = CheckOwnCredential();
      if (std::exchange(has_failed, !status.ok()) && !status.ok())
        co_return leadership_->End(status);
    }
  }

  // A standby refuses revoked peers too, and its list must not depend on the leader.
  void AddCachedRevocations(const MetadataCache& cache) {
    const StoredValue* stored = cache.FindValue(kRevocationKey);
    if (stored == nullptr ||
        std::exchange(revocation_revision_, stored->mod_revision) == stored->mod_revision)
      return;
    proto::RevocationRecord record;
    if (record.ParseFromString(stored->value)) rpc_.AddRevocations(record.credential_ids());
  }

  // Returns zero while this controller has no copy of the metadata.
  Revision GetClusterRevision() const {
    if (leader_) return leader_->GetContext().state.cluster.revision;
    if (standby_cache_ == nullptr || !standby_cache_->IsLoaded()) return 0;
    const StoredValue* cluster = standby_cache_->FindValue(kClusterKey);
    return cluster == nullptr ? 0 : cluster->mod_revision;
  }

  Task<> UpdateSummaries() {
    Revision saved_revision = 0;
    for (Instant saved_at = runtime_.clock.Now();;) {
      co_await Sleep(runtime_.clock, kClusterRecordPollInterval);
      const Revision revision = GetClusterRevision();
      const bool is_due =
          revision != saved_revision || runtime_.clock.Now() >= saved_at + kSummarySaveInterval;
      if (revision == 0 || !is_due) continue;
      saved_revision = revision;
      saved_at = runtime_.clock.Now();
      if (leader_) {
        summaries_.SetCurrentSummary(leader_->GetContext().state);
      } else {
        co_await summaries_.SetCurrentSummary(runtime_.clock, *standby_cache_);
      }
    }
  }

  Task<> SendSummariesToLeader() {
    for (std::deque<std::string> sent;; co_await Sleep(runtime_.clock, kSummarySendInterval)) {
      const auto& summaries = summaries_.GetEarlierSummaries();
      const auto next = std::ranges::find_if(
          summaries.rbegin(), summaries.rend(),
          [&](const auto& summary) { return std::ranges::count(sent, summary) == 0; });
      const std::shared_ptr<Channel> leader = relay_.GetLeaderChannel();
      if (next == summaries.rend() || !leader) continue;
      Packet<proto::SummaryList> list;
      list.body.add_summaries(sent.emplace_back(*next));
      const auto response =
          co_await rpc_.Call(leader, kAddSummaries, std::move(list), kVacancyPollInterval);
      if (!response.ok() && ControllerClient::IsRetryable(response.status())) sent.pop_back();
    }
  }

  void AddEarlierSummaries() {
    // An administrator may have rehearsed a restore, as if on a disk that joined after each one.
    proto::SummaryList adopted;
    std::ignore = adopted.ParseFromString(leader_->GetContext().state.recovery_summaries);
    for (const std::string& summary : adopted.summaries()) {
      leader_->GetRestoreVerifier().AddSummary(summary, UINT64_MAX);
    }
    for (const std::string& summary : summaries_.GetEarlierSummaries())
      leader_->GetRestoreVerifier().AddSummary(summary);
  }

  Task<> KeepSummaryOfSnapshot(MetadataSnapshot snapshot) {
    ClusterState state;
    if ((co_await LoadMetadata(runtime_.clock, std::move(snapshot), state)).ok()) {
      summaries_.AddEarlierSummary(state);
      if (leader_) AddEarlierSummaries();
    }
  }

  Task<> Run() {
    for (;;) {
      MetadataCache cache(runtime_, store_, [this](MetadataSnapshot snapshot) {
        summary_loads_.Add(KeepSummaryOfSnapshot(std::move(snapshot)));
      });
      monitor_.emplace(runtime_.clock, cache);
      standby_cache_ = &cache;
      co_await Campaign(cache);
      EndStandby();
      const Task<> term = RunTerm(cache);
      const Task<> credential_checks = EndLeadershipIfCredentialIsInvalid();
      co_await leadership_->WaitUntilEnded();
      const bool should_step_down = credential_checks.IsDone() ||
                                    (!leader_ ? !metadata_error_.ok() : leader_->HasWrongClock());
      if (leader_) summaries_.AddEarlierSummary(leader_->GetContext().state);
      leader_.reset();
      if (should_step_down) {
        co_await EndSession();
        co_await Sleep(runtime_.clock, kStepDownDelay);
      }
    }
  }

  Task<> Campaign(MetadataCache& cache) {
    for (bool has_warned = false;;) {
      const Task<> change = cache.WaitForLeaderChange();
      AddCachedRevocations(cache);
      const bool is_candidate = cache.IsLoaded() && CheckOwnCredential().ok();
      const Result<bool> is_elected = is_candidate ? co_await TryToLead(cache) : false;
      if (is_elected.status().code() == StatusCode::kOutOfRange) {
        spdlog::warn("reloading the metadata: {}", is_elected.status());
        cache.Reload();
        standby_cluster_seen_at_ = Instant::min();
      } else if (!is_elected.ok()) {
        if (!std::exchange(has_warned, true)) spdlog::warn("election: {}", is_elected.status());
        co_await Sleep(runtime_.clock, kElectionRetryDelay);
      } else if (*is_elected) {
        co_return;
      } else {
        co_await WaitWithTimeout(runtime_.clock, change, kVacancyPollInterval);
      }
    }
  }

  Task<Result<bool>> TryToLead(const MetadataCache& cache) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        const KeyValue key, co_await ReadKey(store_, std::string(kLeaderKey), cache.GetRevision()));
    UpdateStandbyCluster(cache, key);
    metadata_contact_at_ = runtime_.clock.Now();
    if (!first_seen_revision_) first_seen_revision_ = key.mod_revision;
    // This process, or the one that it replaces, need not wait for its own session to expire.
    proto::LeaderRecord holder;
    const bool is_own = holder.ParseFromString(key.value) && holder.name() == options_.name &&
                        (holder.process_token() == own_record_.process_token() ||
                         key.mod_revision == *first_seen_revision_);
    monitor_->RecordHolder(holder, standby_cluster_.restore_version());
    const bool is_held = key.mod_revision != 0 && !is_own;
    if (is_held && !ShouldPreempt(holder)) co_return false;
    own_record_.set_preemption_count(is_held ? monitor_->GetNextPreemptionCount() : 0);
    auto leadership = co_await Leadership::Acquire(
        runtime_, store_, own_record_.SerializeAsString(), key.mod_revision);
    if (leadership.status().code() == StatusCode::kConflict) co_return false;
    CLEAT_CO_ASSIGN_OR_RETURN(leadership_, std::move(leadership));
    co_return true;
  }

  Task<> RunTerm(MetadataCache& cache) {
    metadata_error_ = {};
    MetadataSnapshot snapshot = co_await cache.TakeSnapshot(leadership_->GetRevision());
    auto leader =
        co_await Leader::Start(runtime_, rpc_, store_, options_, *leadership_, std::move(snapshot));
    if (!leader.ok()) {
      spdlog::error("cannot lead: {}", leader.status());
      metadata_error_ = leader.status();
      leadership_->End(leader.status());
    } else if (!leadership_->HasEnded()) {
      leader_ = *std::move(leader);
      AddEarlierSummaries();
    }
  }

  Task<> EndSession() {
    if (!leadership_) co_return;
    leadership_->End({StatusCode::kCancelled, "resigning"});
    const Task<Status> ending = store_.EndSession(leadership_->GetSession());
    co_await WaitWithTimeout(runtime_.clock, ending, kResignationTimeout);
  }

  Runtime& runtime_;
  MetadataStore& store_;
  const ControllerOptions options_;
  proto::LeaderRecord own_record_;
  std::optional<Revision> first_seen_revision_;
  Revision revocation_revision_ = 0;  // Identifies the last cached list that was added.
  Instant metadata_contact_at_ = Instant::min();
  proto::ClusterRecord standby_cluster_;
  Instant standby_cluster_seen_at_ = Instant::min();
  Status metadata_error_;  // Why the last term could not load the metadata.
  Rpc rpc_;
  LeaderRelay relay_{runtime_, rpc_,
                     [this] { return IsLeader() ? DescribeServedCluster().cluster_id() : 0; }};
  std::optional<LeaderMonitor> monitor_;          // While this is a standby.
  const MetadataCache* standby_cache_ = nullptr;  // Likewise.
  std::unique_ptr<Leadership> leadership_;
  std::unique_ptr<Leader> leader_;
  SummaryKeeper summaries_;
  TaskGroup summary_loads_;
  Revision summary_leader_revision_ = 0;  // Identifies the leader of `summary_sender_`.
  Task<> summary_sender_;
  Task<> runner_;
  Task<> summary_updates_;
};

}  // namespace

Result<std::unique_ptr<Controller>> Controller::Create(Runtime& runtime, MetadataStore& store,
                                                       ControllerOptions options,
                                                       const SummaryStorage& storage) {
  CLEAT_RETURN_IF_ERROR(ValidateOptions(options));
  return std::make_unique<ElectedController>(runtime, store, std::move(options), storage);
}

}  // namespace cleat
