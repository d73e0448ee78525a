#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "chunkserver/node/chunkserver.h"
#include "controller/controller.h"
#include "simulation/checks/floor_monitor.h"
#include "simulation/checks/protocol_monitor.h"
#include "simulation/checks/replica_monitor.h"
#include "simulation/checks/verdict.h"
#include "simulation/harness/administrator.h"
#include "support/simulated_etcd.h"
#include "support/simulation.h"

namespace cleat {

struct ClusterOptions {
  size_t chunkserver_count = 3;
  size_t rack_count = 3;
  size_t controller_count = 1;
  bool has_controller_disks = true;  // Otherwise each restart of a controller loses its summaries.
  // Above 1, each drive starts with that many logs, as release 0.1.0 formatted it.
  uint32_t shard_count = 1;
  // If true, the nodes of a rack are the disks of one chunkserver, and share its credential. Each
  // still has a SimulatedMachine, so they fail both separately and together.
  bool has_several_disks = false;
  ControllerOptions controller;
  StoreOptions store = {.log_bytes = 8 * kMiB, .cache_bytes = 1 * kMiB};
  ShardOptions shard;
};

enum class NodeKind : uint8_t { kChunkserver, kController, kClient };

// What has happened to a chunkserver's disk since it was last ready.
enum class DiskChange : uint8_t {
  kNone,       // A refusal of its directory is a violation.
  kUnmounted,  // An admission is one.
  kReplaced,   // The administrator answers a refusal with `cleat node replace-disk`.
};

// A machine that runs one process at a time.
struct Node {
  const std::string& GetName() const { return machine.GetName(); }
  bool IsRunning() const { return process != nullptr && process->IsRunning(); }
  void ReplaceDisk(const DriveSnapshot& contents = {}) {
    machine.GetDrive().RestoreSnapshot(contents);
    disk_change = DiskChange::kReplaced;
  }

  NodeKind kind;
  SimulatedMachine& machine;
  std::string rack;
  DiskChange disk_change = DiskChange::kNone;
  // With both, nothing shows that the directory is its own, so it may be refused.
  bool has_damaged_identity = false;
  bool has_damaged_log = false;
  Task<Result<Empty>> replace_disk_call;
  SimulatedProcess* process = nullptr;
  // These describe the current or last process.
  std::string summary_file;  // Of a controller.
  bool is_ready = false;
  bool has_registered = false;  // In any of its processes.
  uint64_t exit_token = 0;
  Status fatal_error;
  Chunkserver* chunkserver = nullptr;
  Controller* controller = nullptr;
};

// The production controllers and chunkservers on simulated machines, with monitors on their
// network. The constructor starts them.
class Cluster {
 public:
  Cluster(Simulation& simulation, ClusterOptions options);
  Cluster(const Cluster&) = delete;
  ~Cluster();

  Simulation& GetSimulation() { return simulation_; }
  const ClusterOptions& GetOptions() const { return options_; }
  Verdict& GetVerdict() { return verdict_; }
  ProtocolMonitor& GetMonitor() { return monitor_; }
  ReplicaMonitor& GetReplicaMonitor() { return replica_monitor_; }
  // The first cluster in etcd, which clients pin as issued bundles do.
  uint64_t GetClusterId() const { return cluster_id_; }
  SimulatedEtcd& GetEtcd() { return etcd_; }
  Administrator& GetAdministrator() { return *administrator_; }
  const std::vector<std::string>& GetControllerAddresses() const { return controller_addresses_; }

  std::vector<Node*> ListNodes(NodeKind kind);
  std::vector<Node*> ListAllNodes();
  // Returns null if there is none.
  Node* FindNode(std::string_view name);
  Node* FindNode(NodeId id);
  Node& AddClientNode();
  Node& AddChunkserver(size_t rack_index);

  // Starts a chunkserver's or a controller's process, unless it is running.
  void StartNode(Node& node);
  // Hands over primaries or leadership, and then ends the process. Returns at once.
  void StopNodeGracefully(Node& node);
  // As SIGKILL for a chunkserver alone: its watcher reports the exit after `report_delay`.
  // SimulatedMachine::CrashProcesses ends both.
  void KillChunkserver(Node& node, Duration report_delay = {});
  // Blocks both directions between `node` and each of `others`.
  void Isolate(const Node& node, const std::vector<Node*>& others,
               PartitionMode mode = PartitionMode::kDrop);

  // Applies after the monitor has seen the message. Null removes it.
  void SetMessageFilter(MessageFilter filter) { filter_ = std::move(filter); }

  // `observer` sees each message that is sent. Null removes it.
  void SetMessageObserver(Callback<void(const Message&)> observer) {
    message_observer_ = std::move(observer);
  }

  // `observer` runs once for each forced recovery, when the survivor has made its seal durable.
  // Without one, the monitors accept no loss.
  void SetForcedRecoveryObserver(Callback<void(const ChunkRecord&, Node& survivor)> observer) {
    forced_recovery_observer_ = std::move(observer);
  }

  // The stored forced recoveries of `volume`. Each fences the writer of that time on all chunks.
  size_t CountForcedRecoveries(VolumeId volume) const {
    return force_recovered_volumes_.count(volume);
  }

  // `observer` runs when a forced recovery creates a restored chunk again, without a source.
  void SetRecreationObserver(Callback<void(const ChunkRecord&)> observer) {
    recreation_observer_ = std::move(observer);
  }

  // Returns when the chunk was last verified after a restore, or zero. Until then, a primary from
  // before the restore may serve.
  Duration GetVerificationTime(ChunkId chunk) const {
    const auto time = verification_times_.find(chunk);
    return time == verification_times_.end() ? Duration() : time->second;
  }

  // Completes when the next chunk record is written to etcd.
  Task<ChunkRecord> WaitForChunkRecord() { return record_waiters_.emplace_back().GetTask(); }

  // As Scheduler::RunUntil, but a violation also ends it, with the result false.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout);
  // Returns the task's result, or kTimeout.
  template <typename T>
  T RunTask(Task<T> task, Duration timeout = 600s) {
    if (RunUntil([&] { return task.IsDone(); }, timeout)) return task.TakeResult();
    return Status(StatusCode::kTimeout, "no result within {} ms", timeout / 1ms);
  }

 private:
  Node& AddNode(NodeKind kind, std::string_view name_prefix);
  void StartChunkserver(Node& node);
  void RestartOnEmptyDirectory(Node& node);
  void ObserveReadiness(Node& node);
  void ObserveRefusal(Node& node, const Status& refusal);
  void StartController(Node& node);
  void ObserveTransaction(const Transaction& transaction);
  void ObserveSeal(const ReplicaAddress& address);
  std::string DescribeRecord(const ChunkRecord& record);
  FilterAction FilterMessage(const NetworkPort& from, const NetworkPort& to,
                             const Message& message);

  Simulation& simulation_;
  ClusterOptions options_;
  Verdict verdict_;
  ProtocolMonitor monitor_{verdict_};
  ReplicaMonitor replica_monitor_{verdict_};
  FloorMonitor floor_monitor_{verdict_};
  SimulatedEtcd etcd_{simulation_};
  uint64_t cluster_id_ = 0;
  std::deque<Node> nodes_;
  std::vector<std::string> controller_addresses_;
  Administrator* administrator_ = nullptr;
  uint64_t chunkserver_process_count_ = 0;
  MessageFilter filter_;
  Callback<void(const Message&)> message_observer_;
  Callback<void(const ChunkRecord&, Node&)> forced_recovery_observer_;
  std::map<ChunkId, ChunkRecord> unsealed_forced_records_;
  std::multiset<VolumeId> force_recovered_volumes_;
  Callback<void(const ChunkRecord&)> recreation_observer_;
  std::map<ChunkId, bool> is_unverified_;
  std::map<ChunkId, Duration> verification_times_;
  std::vector<Promise<ChunkRecord>> record_waiters_;
};

}  // namespace cleat
