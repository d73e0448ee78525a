#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "controller/metadata/metadata_store.h"
#include "support/revision_store.h"
#include "support/simulation.h"

namespace cleat {

// May be changed at any time. The defaults inject no error.
struct EtcdOptions {
  LatencyModel latency = {.usual = {100us, 2ms}};  // Each way.
  Duration request_timeout = 3s;
  // The caller gets kTimeout or kUnavailable. The operation is applied at once, late or never.
  double unknown_outcome_probability = 0;
  DurationRange late_delay = {1ms, 10s};
  double watch_failure_probability = 0;
};

// An etcd cluster in memory, on true time. Declare it after the Simulation, and run no event after
// it is destroyed. Not thread-safe.
class SimulatedEtcd {
 public:
  explicit SimulatedEtcd(Simulation& simulation) : simulation_(simulation) {}
  SimulatedEtcd(const SimulatedEtcd&) = delete;

  // Returns a client, owned by `process`, whose operations complete on the process's first thread.
  MetadataStore& Connect(SimulatedProcess& process, std::string client_name = "");

  EtcdOptions& GetOptions() { return options_; }
  // As a loss of quorum: nothing is answered and no session ends. Afterwards, as in etcd, every
  // session has its whole time to live again.
  void SetAvailable(bool available);
  // Cuts off, or reconnects, the clients with that name. Their sessions keep expiring.
  void SetReachable(const std::string& client_name, bool reachable);
  // Ends every session now, as a forward step of etcd's clock would.
  void ExpireSessions();

  // As `etcdctl snapshot restore` of an earlier GetContents(), or as new members if it is empty.
  // Sessions are kept.
  void ReplaceContents(RevisionStore contents) { contents_ = std::move(contents); }

  const RevisionStore& GetContents() const { return contents_; }
  uint64_t GetReadCount() const { return read_count_; }
  // `observer` runs after each transaction that is applied.
  void SetCommitObserver(Callback<void(const Transaction&)> observer) {
    commit_observer_ = std::move(observer);
  }

 private:
  class Client;
  class Stream;

  struct Session {
    Duration time_to_live{};
    Scheduler::EventId expiry;
  };

  bool IsReachable(const std::string& client_name) const;
  Duration DrawLatency() { return options_.latency.DrawLatency(simulation_.GetRandom()); }
  Result<Revision> Commit(const Transaction& transaction);
  SessionId CreateSession(Duration time_to_live);
  Status RenewSession(SessionId id);
  Status EndSession(SessionId id);
  void NotifyWatchers();

  Simulation& simulation_;
  EtcdOptions options_;
  RevisionStore contents_;
  bool available_ = true;
  uint64_t read_count_ = 0;
  std::set<std::string> unreachable_clients_;
  SessionId next_session_id_ = 1;
  std::map<SessionId, Session> sessions_;
  std::vector<Callback<>> watchers_;
  Callback<void(const Transaction&)> commit_observer_;
};

}  // namespace cleat
