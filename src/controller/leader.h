#pragma once

#include <memory>

#include "controller/change_ledger.h"
#include "controller/nodes/node_monitor.h"
#include "controller/nodes/peer_prober.h"
#include "controller/placement/balancer.h"
#include "controller/placement/reconciler.h"
#include "controller/restore/backup_service.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/summary_publisher.h"
#include "controller/revocation_service.h"
#include "controller/sliced_queue.h"
#include "controller/snapshots/clone_service.h"
#include "controller/snapshots/snapshot_service.h"

namespace cleat {

// Everything that a controller has only while it leads. Not thread-safe.
class Leader {
 public:
  // Loads `snapshot`, which includes the election, and stores the first transaction of the term.
  static Task<Result<std::unique_ptr<Leader>>> Start(Runtime& runtime, Rpc& rpc,
                                                     MetadataStore& store,
                                                     const ControllerOptions& options,
                                                     Leadership& leadership,
                                                     MetadataSnapshot snapshot);

  LeaderContext& GetContext() { return context_; }
  ReportedHistory& GetReportedHistory() { return history_; }
  SummaryPublisher& GetSummaryPublisher() { return summaries_; }
  RestoreVerifier& GetRestoreVerifier() { return verifier_; }
  BackupService& GetBackupService() { return backups_; }
  RevocationService& GetRevocationService() { return revocations_; }
  SnapshotService& GetSnapshotService() { return snapshots_; }
  CloneService& GetCloneService() { return clones_; }
  ChangeLedger& GetChangeLedger() { return ledger_; }
  // Lets pending reviews of chunks finish first.
  Task<Result<proto::ClusterStatus>> GetClusterStatus();
  proto::ClusterStatus BuildStatus() const;
  // Responds, unless the heartbeat is a duplicate or is late.
  void ServeHeartbeat(proto::HeartbeatRequest request, const Responder& responder);
  void HandleDisconnect(const Channel& channel) { monitor_->HandleDisconnect(channel); }
  // Whether the leadership ended because this machine's clock disagrees with the nodes' clocks.
  bool HasWrongClock() const { return has_wrong_clock_; }

  // Keeps `task` running until it completes or the leader is destroyed.
  void AddRequest(Task<> task) { requests_.Add(std::move(task)); }

 private:
  Leader(Runtime& runtime, Rpc& rpc, MetadataStore& store, const ControllerOptions& options,
         Leadership& leadership, std::unique_ptr<ClusterState> state, uint64_t last_version);

  void AnswerHeartbeat(const proto::HeartbeatRequest& request, const Responder& responder);
  Task<> BeginTerm();
  Task<> RunTicks();
  void CheckOwnClock();
  Task<> UpdateClusterRecord();
  Task<> CompactHistory();

  std::unique_ptr<ClusterState> state_;
  TransactionQueue transactions_;
  MetadataWriter writer_;
  LeaderContext context_;
  ReportedHistory history_;
  SummaryPublisher summaries_{*state_};
  RestoreVerifier verifier_;
  BackupService backups_;
  RevocationService revocations_{context_};
  SnapshotService snapshots_{context_, verifier_};
  CloneService clones_{context_};
  ChangeLedger ledger_{context_};
  PeerProber prober_{context_};
  bool has_wrong_clock_ = false;
  // These start with the term.
  std::optional<NodeMonitor> monitor_;
  std::optional<Reconciler> reconciler_;
  std::optional<Balancer> balancer_;
  // Each costs a scan of the node's chunks, and after a cold start every node asks for one.
  SlicedQueue assignment_answers_;
  TaskGroup background_tasks_;
  TaskGroup requests_;
};

}  // namespace cleat
