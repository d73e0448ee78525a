#include "simulation/runner/seed_run.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "base/test_hooks.h"
#include "rpc/heartbeat_methods.h"
#include "simulation/checks/drive_audit.h"
#include "simulation/checks/space_audit.h"
#include "simulation/harness/clone_workload.h"
#include "simulation/harness/message_decoding.h"
#include "simulation/harness/simulation_log.h"
#include "simulation/runner/lagging_survivor.h"
#include "simulation/runner/seed_plan.h"

namespace cleat {
namespace {

constexpr Duration kFailoverAllowance = 5s;
constexpr Duration kProgressTimeout = 60s;
constexpr Duration kVerificationTimeout = 20s;
constexpr Duration kHealthTimeout = 120s;
constexpr Duration kRemainingDataTimeout = 15s;
constexpr Duration kHeartbeatObservationTime = 5s;
constexpr double kMaxClockDrift = 0.02;  // Any two clocks stay within the drift margin of 5%.
constexpr int kMaxVerifyRepairs = 64;

class SeedRun {
 public:
  SeedRun(uint64_t seed, const std::vector<std::string>& fault_names)
      : simulation_(seed), plan_(DrawSeedPlan(random_, fault_names)) {
    spdlog::info("seed {}: {}", seed, DescribePlan(plan_));
    simulation_.GetNetwork().GetOptions() = plan_.network;
  }
  // The clients' processes refer to the workload and the volume.
  ~SeedRun() {
    growth_ = {};
    clone_operations_ = {};
    clone_recoveries_ = {};
    clones_.reset();
    snapshot_operations_ = {};
    forced_recoveries_ = {};
    witness_operator_ = {};
    faults_.reset();
    for (Node* node : cluster_.ListAllNodes()) node->machine.CrashProcesses();
  }

  SeedResult Run() {
    if (const Status status = RunPhases(); !status.ok()) {
      if (status.code() == StatusCode::kTimeout) LogClusterStatus();
      cluster_.GetVerdict().ReportViolation("{}", status);
    }
    GetTestHooks().coverage_counts["simulated_events"] += simulation_.GetEventCount();
    GetTestHooks().coverage_counts["simulated_seconds"] += simulation_.GetTime() / 1s;
    return {cluster_.GetVerdict().GetViolation(), simulation_.GetTraceHash()};
  }

 private:
  Status RunPhases() {
    CLEAT_RETURN_IF_ERROR(StartUp().WithContext("start-up"));
    if (plan_.forces_recovery) CLEAT_RETURN_IF_ERROR(BeginForcedRecovery());
    CLEAT_RETURN_IF_ERROR(plan_.checks_failover_bound ? RunSingleFaults() : RunFaults());
    faults_->RepairAll();
    workload_->Stop();
    if (clones_) clones_->Stop();
    snapshot_operations_ = {};
    if (plan_.has_unlimited_damage) return CheckRemainingData();
    if (faults_->damaged_node != nullptr) witness_operator_ = AbandonLostWitnesses(*faults_);
    const bool has_restored = faults_->restore.IsRunning() || faults_->restore.IsDone();
    // A restored chunk waits for all its members.
    if (faults_->damaged_node == nullptr && !has_restored && !growth_.IsRunning() &&
        random_.DrawBool()) {
      RestartServers();
      // M5. After crashes, a chunk needs either its writer or all three members.
      if (workload_->HasLostLastWriter()) {
        CLEAT_RETURN_IF_ERROR(CheckProgress().WithContext("no progress after the writer's crash"));
        // That may have used a predecessor of the dead writer, which is no witness for it.
        CLEAT_RETURN_IF_ERROR(CheckProgressOf(nullptr).WithContext("no progress of a new writer"));
      }
      CLEAT_RETURN_IF_ERROR(CheckProgressWithImpairedNode());
    }
    RestartServers();
    if (growth_.IsRunning() || plan_.forces_recovery) CLEAT_RETURN_IF_ERROR(ReturnNodesToService());
    CLEAT_RETURN_IF_ERROR(WaitForTask(faults_->restore, "the restore"));
    if (has_restored) CLEAT_RETURN_IF_ERROR(FollowRestoreAdvice());
    // A resize waits for the restored chunks, and for three racks.
    if (growth_.IsRunning()) CLEAT_RETURN_IF_ERROR(ReturnNodesToService());
    CLEAT_RETURN_IF_ERROR(WaitForTask(growth_, "the resize"));
    CLEAT_RETURN_IF_ERROR(CheckProgress().WithContext("no progress after the faults"));
    if (has_restored) CLEAT_RETURN_IF_ERROR(GiveUpRetainedReplicas());
    CLEAT_RETURN_IF_ERROR(ReturnNodesToService());
    CLEAT_RETURN_IF_ERROR(WaitUntilTruncatedFilesAreReplaced());
    CLEAT_RETURN_IF_ERROR(CheckHealth());
    CLEAT_RETURN_IF_ERROR(CheckReplicas());
    if (snapshots_) CLEAT_RETURN_IF_ERROR(CheckSnapshots().WithContext("snapshots"));
    if (clones_) CLEAT_RETURN_IF_ERROR(CheckClones(has_restored).WithContext("clones"));
    if (snapshots_) CLEAT_RETURN_IF_ERROR(AuditFreedSpace(cluster_, *volume_).WithContext("space"));
    return CheckRepairsHadCause();
  }

  Status CheckSnapshots() {
    CLEAT_RETURN_IF_ERROR(RetryWhileFull([&] {
      return MakeCompletedTask(
          cluster_.RunTask(snapshots_->CreateSnapshot(kProgressTimeout)).status());
    }));
    return cluster_.RunTask(snapshots_->CheckAllSnapshots(kProgressTimeout));
  }

  Status CheckClones(bool has_restored) {
    CLEAT_RETURN_IF_ERROR(WaitForTask(clone_operations_, "the last operation"));
    CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
    clone_recoveries_ = {};
    return cluster_.RunTask(clones_->CheckAllClones(has_restored));
  }

  void LogClusterStatus() {
    const auto status = cluster_.RunTask(administrator_.Call(kGetClusterStatus, {}));
    if (status.ok()) spdlog::info("cluster status: {}", status->ShortDebugString());
  }

  Status WaitForTask(const Task<>& task, std::string_view description) {
    if (cluster_.RunUntil([&] { return !task.IsRunning(); }, kProgressTimeout)) return {};
    return {StatusCode::kTimeout, "{} did not finish", description};
  }

  Status StartUp() {
    for (Node* node : cluster_.ListAllNodes()) {
      node->machine.GetClock().SetRate(1 + kMaxClockDrift * (2 * random_.DrawFraction() - 1));
    }
    CLEAT_ASSIGN_OR_RETURN(const VolumeId id,
                           cluster_.RunTask(administrator_.CreateVolume(
                               "volume", plan_.initial_chunk_count * kChunkBytes)));
    volume_.emplace(cluster_.GetVerdict(), "volume", id, plan_.layout);
    if (plan_.initial_chunk_count < plan_.chunk_count) growth_ = GrowVolume();
    workload_.emplace(cluster_, *volume_, plan_.workload);
    faults_.emplace(cluster_, *workload_, *volume_, plan_.max_fault_duration);
    if (plan_.takes_snapshots) {
      snapshot_operations_ = snapshots_.emplace(cluster_, *volume_).RunOperations([this] {
        if (random_.DrawBool()) workload_->StartBurst();
      });
      faults_->snapshots = &*snapshots_;
    }
    if (plan_.makes_clones) {
      clone_operations_ = clones_.emplace(cluster_, *volume_, *snapshots_).RunOperations();
    }
    if (plan_.has_unlimited_damage) faults_->damage_limit = DamageLimit::kAllNodes;
    // Some seeds have faults while the first primaries start.
    return random_.DrawBool(0.1) ? Status() : WaitUntilHealthy();
  }

  // The clones stop changing, so that even a survivor that lags has their exact contents.
  Status PrepareClonesForRecovery() {
    std::ignore = RunFor(5s);
    clones_->Stop();
    CLEAT_RETURN_IF_ERROR(WaitForTask(clone_operations_, "the last operation on a clone"));
    CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
    std::ignore = RunFor(1s);
    clone_recoveries_ = clones_->ForceRecoveries(faults_->recovery_sources);
    return {};
  }

  Status BeginForcedRecovery() {
    CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
    if (clones_) CLEAT_RETURN_IF_ERROR(PrepareClonesForRecovery());
    faults_->damage_limit = DamageLimit::kNoNode;
    AuditForcedRecoveries(cluster_, *volume_);
    const Task<> loss = LoseTwoNodes(*faults_);
    std::ignore = cluster_.RunUntil([&] { return loss.IsDone(); }, kProgressTimeout);
    forced_recoveries_ = ForceRecoveries(*faults_);
    return {};
  }

  // A writer that opens meanwhile must fence the new chunks too (W7).
  Task<> GrowVolume() {
    volume_->acknowledged_size_bytes = plan_.initial_chunk_count * kChunkBytes;
    co_await simulation_.Sleep(random_.DrawDuration({1s, plan_.fault_phase / 2}));
    if (random_.DrawBool()) workload_->StartWriter();
    proto::ResizeVolumeRequest request;
    request.set_name(volume_->name);
    request.set_size_bytes(plan_.chunk_count * kChunkBytes);
    while (faults_->restore.IsRunning()) co_await simulation_.Sleep(200ms);
    if (plan_.HasFault(RestoreStaleMetadata) && random_.DrawBool(0.7) &&
        simulation_.GetTime() < plan_.fault_phase) {
      faults_->StartFault(RestoreDuringCreation(*faults_));
      co_await simulation_.Sleep(10ms);  // Its first backup precedes the resize.
    }
    // It is refused while fewer than three racks are up.
    while (!(co_await administrator_.Call(kResizeVolume, request)).ok()) {
      co_await simulation_.Sleep(200ms);
    }
    volume_->acknowledged_size_bytes = request.size_bytes();
  }

  // After a restore, the size may return later than the chunks that the backup has.
  bool IsSizeComplete() {
    const auto info = cluster_.RunTask(administrator_.GetVolume(volume_->name));
    return info.ok() && info->volume().chunk_count() == plan_.chunk_count;
  }

  // Returns false after a violation.
  bool RunFor(Duration duration) {
    const Duration end_time = simulation_.GetTime() + duration;
    while (cluster_.RunUntil([&] { return faults_->audited_node != nullptr; },
                             end_time - simulation_.GetTime())) {
      Node* node = std::exchange(faults_->audited_node, nullptr);
      // The blocks of a damaged table sector count as newer than every seq.
      const bool is_damaged = node == faults_->damaged_node || plan_.has_unlimited_damage;
      if (is_damaged && faults_->damage_is_latent) continue;
      AuditImages(cluster_, *volume_, *node);
    }
    return !cluster_.GetVerdict().HasViolation();
  }

  const FaultType& DrawFaultType() {
    double total_weight = 0;
    for (const WeightedFault& fault : plan_.faults) total_weight += fault.weight;
    double remaining = random_.DrawFraction() * total_weight;
    for (const WeightedFault& fault : plan_.faults) {
      remaining -= fault.weight;
      if (remaining < 0) return *fault.type;
    }
    return *plan_.faults.back().type;
  }

  Status RunFaults() {
    const Duration end_time = simulation_.GetTime() + plan_.fault_phase;
    const Duration audit_time = random_.DrawDuration({simulation_.GetTime(), end_time});
    bool is_audited = false;
    while (simulation_.GetTime() < end_time &&
           RunFor(random_.DrawDuration({0ms, 2 * plan_.mean_fault_interval}))) {
      const FaultType& type = DrawFaultType();
      ++GetTestHooks().coverage_counts[type.name];
      faults_->StartFault(type.run(*faults_));
      if (!is_audited && !plan_.has_unlimited_damage && simulation_.GetTime() >= audit_time) {
        is_audited = true;
        AuditAfterAcknowledgment();
      }
    }
    return {};
  }

  // A write is most likely to be acknowledged too early at the moment of the acknowledgment.
  void AuditAfterAcknowledgment() {
    workload_->StartBurst();
    const uint64_t count = volume_->history.GetAcknowledgmentCount() + random_.DrawInteger(1, 8);
    std::ignore =
        cluster_.RunUntil([&] { return volume_->history.GetAcknowledgmentCount() >= count; }, 2s);
    if (faults_->has_unmounted_disks) return;
    AuditDurability(cluster_, *volume_, faults_->damaged_node);
  }

  Status RunSingleFaults() {
    if (plan_.has_lagging_survivor) {
      CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
      return CheckStallBesideLaggingNode(*faults_, plan_.survivor_disk_latency);
    }
    const Duration bound = plan_.cluster.controller.lease_duration + kFailoverAllowance;
    const auto get_stall = [&] {
      const RecordedClient* writer = workload_->FindWriter();
      return writer ? writer->GetOldestWriteAge() : Duration();
    };
    const uint64_t node_fault_count = random_.DrawInteger(1, 3);
    const uint64_t client_fault_count = random_.DrawBool(0.3) ? 1 : 0;
    for (uint64_t remaining = node_fault_count + client_fault_count; remaining > 0; --remaining) {
      CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
      workload_->StartBurst();
      RunFor(random_.DrawLogUniformDuration({20us, 100ms}));
      const Duration duration = random_.DrawBool(0.3) ? bound + 1s : faults_->DrawDuration();
      const bool is_last_rollback = remaining == 1 && random_.DrawBool(0.3);
      const auto disable_node = remaining > node_fault_count ? CutOffClients : DisableNode;
      if (!is_last_rollback && disable_node == DisableNode) CLEAT_COVER("single_node_disabled");
      faults_->StartFault(is_last_rollback
                              ? RollBackWithinBoot(*faults_)
                              : disable_node(*faults_, faults_->DrawChunkserver(), duration));
      // The check continues until the writes of the outage are complete.
      for (Duration elapsed{}; elapsed <= duration + 1s || get_stall() > 100ms; elapsed += 100ms) {
        if (!RunFor(100ms)) return {};
        if (get_stall() <= bound) continue;
        return {StatusCode::kTimeout, "a failover delayed a write by over {} s", bound / 1s};
      }
    }
    return {};
  }

  void RestartServers() {
    for (Node* node : cluster_.ListAllNodes()) {
      if (node->kind == NodeKind::kClient) continue;
      // A graceful stop that is still in progress would end the process later.
      if (!node->chunkserver && !node->controller) node->machine.CrashProcesses();
      faults_->RestartNode(*node);
    }
  }

  // A read may fail, but the reader checks every answer that it gets.
  Status CheckRemainingData() {
    RestartServers();
    RecordedClient& reader =
        RecordedClient::Start(cluster_, cluster_.AddClientNode(), *volume_, AccessMode::kReader);
    CLEAT_RETURN_IF_ERROR(cluster_.RunTask(reader.Open(kProgressTimeout)));
    std::vector<Task<Status>> reads;
    reads.reserve(volume_->layout.GetCellCount());
    for (size_t cell = 0; cell < volume_->layout.GetCellCount(); ++cell) {
      reads.push_back(reader.Read({cell, cell + 1}, kRemainingDataTimeout));
    }
    for (Task<Status>& read : reads) std::ignore = cluster_.RunTask(std::move(read));
    return {};
  }

  // Empty if no leader answers.
  std::string GetStatusText() {
    const auto status = cluster_.RunTask(administrator_.Call(kGetClusterStatus, {}));
    return status.ok() ? status->DebugString() : "";
  }

  // Returns the node that the first group of `pattern` matches in `status_text`, or null.
  Node* FindNamedNode(const std::string& status_text, const char* pattern) {
    std::smatch match;
    return std::regex_search(status_text, match, std::regex(pattern))
               ? cluster_.FindNode(match[1].str())
               : nullptr;
  }

  Status EmptyDataDirectory(Node& node) {
    // A restore can forget that the operator has given up a node's later writes.
    if (&node != faults_->damaged_node && &node != faults_->rolled_back_node &&
        !faults_->discarded_nodes.contains(node.GetName())) {
      return {StatusCode::kCorruptData, "the status advises to empty the intact drive of node {}",
              node.GetName()};
    }
    KillNode(*faults_, node);
    node.ReplaceDisk();
    faults_->RestartNode(node);
    return {};
  }

  // Whether its process has not printed "ready", and the status gives no damage as the reason.
  bool IsStarting(const std::string& node_name, const std::string& status_text) {
    return !cluster_.FindNode(node_name)->is_ready &&
           status_text.find(fmt::format("node {} has a damaged store", node_name)) ==
               std::string::npos;
  }

  // Restored chunks also wait if several nodes have new disks, or if they lack replicas. Every node
  // runs on its real disk by now. The checks accept no loss of a write to the forced recovery.
  Status FollowRestoreAdvice() {
    const std::regex advice("may have later writes: ([a-z0-9/]+)");
    const std::regex recovery_advice(
        "lost its replica on node ([a-z0-9/]+),[^`]*`cleat volume force-recover ([a-z0-9-]+)");
    const std::regex deletion_advice(
        "((temporary|recovered)-[0-9a-f]+)( was deleted| has fewer|[^()]*[)] have lost)");
    // A command may wait for an earlier one, so only the time between the commands counts.
    for (Duration idle_time{}; idle_time < kVerificationTimeout; idle_time += 1s) {
      const auto status = cluster_.RunTask(administrator_.Call(kGetClusterStatus, {}));
      const std::string text = status.ok() ? status->DebugString() : "";
      // The leader that has replaced the metadata reports on the old chunks until it resigns.
      const bool is_current = status.ok() && text.find("partly restored") == std::string::npos;
      if (is_current && status->unavailable_chunk_count() == 0 && IsSizeComplete()) break;
      const bool lacks_replicas =
          text.find("of volume has fewer than two known replicas") != std::string::npos;
      if (std::smatch match; std::regex_search(text, match, deletion_advice)) {
        CLEAT_COVER("operator_repeated_deletion");
        proto::DeleteVolumeRequest request;
        request.set_name(match[1]);
        request.set_force(true);
        std::ignore = cluster_.RunTask(administrator_.Call(kDeleteVolume, request));
      } else if (std::regex_search(text, match, recovery_advice) && !IsStarting(match[1], text)) {
        if (faults_->damage_count == 0 && !faults_->has_removed_node) {
          return {StatusCode::kCorruptData, "node {} lost a replica without damage or a removal",
                  match[1].str()};
        }
        std::ignore = cluster_.RunTask(AbandonLostMembers(*faults_, match[2]));
      } else if (std::regex_search(text, match, advice)) {
        CLEAT_COVER("operator_excused_replaced_disk");
        faults_->has_removed_node = true;
        CLEAT_RETURN_IF_ERROR(cluster_.RunTask(administrator_.RemoveNode(match[1])).status());
      } else if (forced_recoveries_.IsRunning() &&
                 (lacks_replicas || (status.ok() && status->live_rack_count() < kReplicaCount))) {
        // The removals above may have left fewer than the three racks that a recovery needs.
        CLEAT_RETURN_IF_ERROR(ReturnNodesToService());
      } else if (lacks_replicas) {
        CLEAT_COVER("operator_recovered_restored_chunk");
        // A forced recovery needs three racks, and a damaged store keeps its node from registering.
        if (Node* node = FindNamedNode(text, "node (\\S+) has a damaged store")) {
          CLEAT_RETURN_IF_ERROR(EmptyDataDirectory(*node));
        }
        CLEAT_RETURN_IF_ERROR(ReturnNodesToService());
        AuditForcedRecoveries(cluster_, *volume_);
        forced_recoveries_ = ForceRecoveries(*faults_);
      }
      if (!RunFor(1s)) break;
    }
    return {};
  }

  // A damaged drive may have lost the records that would explain its replicas after a restore.
  Status GiveUpRetainedReplicas() {
    if (!RunFor(5s)) return {};
    Node* node = FindNamedNode(GetStatusText(),
                               "node (\\S+) (started too late|has a damaged.*it is emptied)");
    // So may one whose writes failed. That is only a warning, and its drive is still needed.
    if (node == nullptr || (node != faults_->damaged_node && faults_->has_failed_drive)) return {};
    CLEAT_COVER("operator_gave_up_retained_replicas");
    AuditDurability(cluster_, *volume_, node);
    // Its chunks may not become healthy before, so only the replicas in sync are compared.
    CLEAT_RETURN_IF_ERROR(CheckReplicas(/*skips_lagging_members=*/true));
    return EmptyDataDirectory(*node);
  }

  // Drains, removals and restores together can leave fewer than three racks in service.
  Status ReturnNodesToService() {
    for (Node* node : cluster_.ListNodes(NodeKind::kChunkserver)) {
      const Status status =
          cluster_.RunTask(administrator_.SetDraining(node->GetName(), false)).status();
      if (status.code() != StatusCode::kNotFound) CLEAT_RETURN_IF_ERROR(status);
      if (status.ok() || !node->is_ready) continue;
      node->machine.CrashProcesses();
      faults_->RestartNode(*node);
    }
    return {};
  }

  // Every write of the last writer completes, and every chunk takes a new write and is readable.
  Status CheckProgress() {
    return CheckProgressOf(final_writer_ ? final_writer_ : workload_->FindWriter());
  }

  // M5, K651. Only the third member is a witness for an unanswered write that a cut or a cancelling
  // discard has passed. Every chunk that does not wait for that reason must make progress.
  Status CheckProgressWithImpairedNode() {
    const auto& counts = GetTestHooks().coverage_counts;
    const auto was_reached = [&counts, initial_counts = counts](std::string_view path) {
      return counts.contains(path) &&
             (!initial_counts.contains(path) || counts.at(path) > initial_counts.at(path));
    };
    // The other causes of WitnessRequest.lacks_acknowledged_records.
    constexpr std::array kOtherPaths = {"merge_lacked_acknowledged_record",
                                        "merge_had_unreadable_record",
                                        "merge_lacked_preceding_write"};
    ImpairNode(*faults_, faults_->DrawChunkserver());
    Status status = CheckProgress();
    std::set<uint64_t> waiting_chunks;
    if (status.code() == StatusCode::kTimeout &&
        (snapshots_ || counts.contains("client_write_cancelled_for_discard")) &&
        was_reached("merge_could_not_order_unanswered_write") &&
        std::ranges::none_of(kOtherPaths, was_reached)) {
      waiting_chunks = ListChunksAwaitingThirdMember();
    }
    if (!waiting_chunks.empty()) {
      CLEAT_COVER("progress_check_excluded_chunk");
      status = CheckProgressOf(final_writer_, waiting_chunks);
    }
    faults_->RepairAll();
    CLEAT_RETURN_IF_ERROR(status.WithContext("no progress with one node impaired"));
    if (waiting_chunks.empty()) return {};
    RestartServers();
    return CheckProgress().WithContext("no progress after the third member's return");
  }

  // Returns the chunks whose primaries report that no writer can be their merge's witness.
  std::set<uint64_t> ListChunksAwaitingThirdMember() {
    std::set<uint64_t> chunk_indexes;
    cluster_.SetMessageObserver([&](const Message& message) {
      const auto heartbeat = MatchMessage(message, kHeartbeat);
      if (!heartbeat) return;
      for (const proto::WitnessRequest& request : heartbeat->body.stats().witness_requests()) {
        if (request.volume_id() == volume_->id.value && request.lacks_acknowledged_records()) {
          chunk_indexes.insert(request.chunk_index());
        }
      }
    });
    RunFor(kHeartbeatObservationTime);
    cluster_.SetMessageObserver(nullptr);
    return chunk_indexes;
  }

  // Opens a new writer if `writer` is null.
  Status CheckProgressOf(RecordedClient* writer, const std::set<uint64_t>& excluded_chunks = {}) {
    // Each earlier writer, forced recovery or restore can fence one attempt. So can the forced
    // recovery of each chunk that is still to come.
    const size_t max_retry_count =
        volume_->writer_count + (forced_recoveries_.IsRunning() ? plan_.chunk_count : 0);
    WriterEpoch fenced_epoch = 0;
    for (size_t retry_count = 0;; ++retry_count) {
      Status status;
      if (writer == nullptr) {
        writer = &RecordedClient::Start(cluster_, cluster_.AddClientNode(), *volume_,
                                        AccessMode::kWriter);
        status = RetryWhileFull([&] { return writer->Open(kProgressTimeout); }).WithContext("open");
      }
      // Whatever fenced the previous attempt has taken a writer epoch, unless it was a forced
      // recovery.
      if (!forced_recoveries_.IsRunning() && fenced_epoch != 0 &&
          writer->GetWriterEpoch() == fenced_epoch + 1) {
        return {StatusCode::kFenced, "writer epoch {} was fenced before a later one existed",
                fenced_epoch};
      }
      if (status.ok()) status = ReadEveryRegion(*writer, excluded_chunks);
      if (status.ok()) status = WriteToEveryRegion(*writer, excluded_chunks);
      // A writer whose opening was delayed by a fault may still fence this one.
      if (status.code() != StatusCode::kFenced || retry_count == max_retry_count) {
        final_writer_ = writer;
        return status;
      }
      fenced_epoch = std::exchange(writer, nullptr)->GetWriterEpoch();
    }
  }

  Status ReadEveryRegion(RecordedClient& client, const std::set<uint64_t>& excluded_chunks = {}) {
    const Status status =
        cluster_.RunTask(client.ReadAll(kProgressTimeout, excluded_chunks)).status();
    // Bit rot may have no good copy within reach until every replica has caught up.
    return status.code() == StatusCode::kCorruptData ? Status() : status;
  }

  Status WriteToEveryRegion(RecordedClient& writer,
                            const std::set<uint64_t>& excluded_chunks = {}) {
    for (const CellSpan region : volume_->layout.GetRegions()) {
      const size_t cell = random_.DrawInteger(region.begin, region.end - 1);
      if (excluded_chunks.contains(volume_->layout.GetChunkIndex(cell))) continue;
      std::ignore = writer.Write({cell, cell + 1});
    }
    return RetryWhileFull([&] { return writer.ResolveWrites(kProgressTimeout, excluded_chunks); });
  }

  // A store notices free space, and a full node loses its primaries, only after a while.
  Status RetryWhileFull(absl::FunctionRef<Task<Status>()> start_request) {
    const Duration deadline = simulation_.GetTime() + kProgressTimeout;
    while (true) {
      Status status = cluster_.RunTask(start_request());
      if (status.code() != StatusCode::kNoSpace || simulation_.GetTime() >= deadline) return status;
      RunFor(100ms);
    }
  }

  Status WaitUntilHealthy() {
    // A removed node does not count as live.
    const size_t live_node_count =
        faults_->has_removed_node ? 0 : cluster_.ListNodes(NodeKind::kChunkserver).size();
    return cluster_.RunTask(administrator_.WaitUntilHealthy(kHealthTimeout, live_node_count));
  }

  // Without a verification, which would repair the blocks whether or not a node had noticed.
  Status WaitUntilTruncatedFilesAreReplaced() {
    for (const auto& [name, size_bytes] : faults_->truncated_file_sizes) {
      const auto is_replaced = [&] {
        const FileContents* file = faults_->damaged_node->machine.GetDrive().FindFile(name);
        // A merged log may have been larger than the one that replaces it.
        const uint64_t new_log_bytes = plan_.cluster.store.log_bytes + kBlockBytes;
        return file == nullptr || file->GetSize() >= size_bytes ||
               (name.ends_with(".log") && file->GetSize() == new_log_bytes);
      };
      if (cluster_.RunUntil(is_replaced, kHealthTimeout)) continue;
      return {StatusCode::kTimeout, "the truncated file {} was not replaced", name};
    }
    return {};
  }

  Status CheckHealth() {
    int repair_count = 0;
    for (uint64_t index = 0; index < plan_.chunk_count;) {
      CLEAT_RETURN_IF_ERROR(WaitUntilHealthy());
      const Status status = cluster_.RunTask(administrator_.VerifyChunk({volume_->id, index}));
      if (status.ok()) {
        ++index;
      } else if (status.code() != StatusCode::kCorruptData || !volume_->may_have_bit_rot ||
                 ++repair_count > kMaxVerifyRepairs) {
        return status.WithContext("verify");
      }
    }
    return {};
  }

  // The system repairs what it finds, which would hide the bug that caused it.
  Status CheckRepairsHadCause() const {
    std::vector<std::string_view> paths = {"replicas_differ"};
    if (faults_->damage_count == 0) {
      paths.insert(paths.end(),
                   {"replica_lost", "disk_identity_replaced", "store_retired_damaged_replica",
                    "store_recovered_damaged_record", "store_found_damaged_table_sector",
                    "lost_file_detected", "store_found_truncated_image",
                    "store_could_not_open_image", "store_found_damaged_tail",
                    "merge_lacked_acknowledged_record", "copied_directory_detected"});
    }
    if (faults_->damage_count == 0 && !faults_->has_long_read_failure) {
      paths.emplace_back("disk_found_unreadable");
    }
    if (faults_->damage_count == 0 && !faults_->has_failed_reads) {
      paths.insert(paths.end(),
                   {"blocks_repaired", "store_read_found_corruption",
                    "store_kept_fragments_of_damaged_block", "store_scrub_found_invalid_log_block",
                    "store_repaired_summary", "merge_had_unreadable_record"});
    }
    if (faults_->damage_count == 0) {
      paths.insert(paths.end(),
                   {"store_kept_block_marked_damaged", "lost_record_passed_on",
                    "store_exported_damaged_blocks", "operator_moved_unknown_directory"});
    }
    if (faults_->damage_count == 0 && !faults_->has_failed_drive)
      paths.emplace_back("store_failed");
    for (const std::string_view path : paths) {
      if (!GetTestHooks().coverage_counts.contains(path)) continue;
      return {StatusCode::kCorruptData, "the path {} was reached without a cause", path};
    }
    return {};
  }

  Status CheckReplicas(bool skips_lagging_members = false) {
    RecordedClient& reader =
        RecordedClient::Start(cluster_, cluster_.AddClientNode(), *volume_, AccessMode::kReader);
    CLEAT_RETURN_IF_ERROR(cluster_.RunTask(reader.Open()));
    CLEAT_ASSIGN_OR_RETURN(const std::vector<std::string> contents,
                           cluster_.RunTask(reader.ReadAll(kProgressTimeout)));
    CLEAT_ASSIGN_OR_RETURN(proto::VolumeInfo info,
                           cluster_.RunTask(administrator_.GetVolume(volume_->name)));
    for (proto::ChunkInfo& chunk : *info.mutable_chunks()) {
      if (skips_lagging_members) *chunk.mutable_replicas() = chunk.in_sync();
    }
    AuditReplicas(cluster_, *volume_, info, contents,
                  faults_->damage_is_latent ? faults_->damaged_node : nullptr);
    return {};
  }

  Simulation simulation_;
  SimulationLog log_{simulation_};
  Random& random_ = simulation_.GetRandom();
  SeedPlan plan_;
  Cluster cluster_{simulation_, plan_.cluster};
  Administrator& administrator_ = cluster_.GetAdministrator();
  std::optional<CheckedVolume> volume_;
  std::optional<Workload> workload_;
  std::optional<FaultContext> faults_;
  RecordedClient* final_writer_ = nullptr;
  std::optional<SnapshotWorkload> snapshots_;
  Task<> snapshot_operations_;
  std::optional<CloneWorkload> clones_;
  Task<> clone_recoveries_;
  Task<> clone_operations_;
  Task<> growth_;
  Task<> forced_recoveries_;
  Task<> witness_operator_;
};

}  // namespace

SeedResult RunSeed(uint64_t seed, const std::vector<std::string>& fault_names) {
  GetTestHooks().coverage_counts.clear();
  return SeedRun(seed, fault_names).Run();
}

}  // namespace cleat
