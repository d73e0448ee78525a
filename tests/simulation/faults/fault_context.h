#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <set>
#include <string>

#include "base/task_group.h"
#include "simulation/harness/snapshot_workload.h"
#include "simulation/harness/workload.h"

namespace cleat {

// On how many machines at a time the drive faults may destroy data.
enum class DamageLimit : uint8_t { kNoNode, kOneNode, kAllNodes };

// What the faults of one run share. A fault is a coroutine that injects, waits and repairs. Faults
// overlap, also on one machine, and any of them may be cancelled by RepairAll.
class FaultContext {
 public:
  // The ends of a message.
  struct Ends {
    Node* sender = nullptr;
    Node* receiver = nullptr;
  };

  // Applies `action` to a share of the messages of one method.
  struct MessageRule {
    uint8_t method_id = 0;
    const Node* node = nullptr;  // Either end. Null for all.
    double probability = 1;
    FilterAction action = FilterAction::kDrop;
  };

  FaultContext(Cluster& target_cluster, Workload& target_workload, CheckedVolume& target_volume,
               Duration max_duration);
  FaultContext(const FaultContext&) = delete;
  ~FaultContext();

  Duration DrawDuration();
  // Prefers the primary of a chunk.
  Node& DrawChunkserver();
  Node& DrawPrimary();
  // Prefers the leader.
  Node& DrawController();
  Node& DrawServer();
  PartitionMode DrawPartitionMode();

  // Starts a burst of requests, and completes while they are in flight.
  Task<> WaitForLoad();
  // Completes right after the `count`th next message of the method is sent.
  Task<Ends> WaitForMessage(uint8_t method_id, uint64_t count);
  Task<> ApplyMessageRule(MessageRule rule, Duration duration);

  void StartFault(Task<> fault) { faults_.Add(std::move(fault)); }
  // Cancels the faults and undoes their effects, other than damage to a drive. Starts no process.
  void RepairAll();
  // Starts the node's process. It is a violation if the last one exited without a cause.
  void RestartNode(Node& node);

  Cluster& cluster;
  Workload& workload;
  CheckedVolume& volume;
  Simulation& simulation;
  Random& random;
  DamageLimit damage_limit = DamageLimit::kOneNode;
  // The last machine that may have lost data.
  Node* damaged_node = nullptr;
  Node* rolled_back_node = nullptr;  // It was rolled back in the same fault as a `damaged_node`.
  bool damage_is_latent = false;     // The system may not have noticed it yet.
  uint64_t damage_count = 0;
  // The original sizes of the truncated logs and images of `damaged_node`, by file name.
  std::map<std::string, uint64_t> truncated_file_sizes;
  bool has_truncated_file = false;
  bool has_unmounted_disks = false;        // No drive may be damaged meanwhile.
  std::set<std::string> recovery_sources;  // The nodes that a plan of a forced recovery has listed.
  std::set<std::string> discarded_nodes;   // A forced recovery has given up their replicas.
  bool has_failed_drive = false;
  bool has_failed_reads = false;  // By FailReadsBriefly.
  bool is_failing_reads = false;
  // On the fast clock of a machine that had them, those errors lasted for kDiskFailureTimeout.
  bool has_long_read_failure = false;
  SnapshotWorkload* snapshots = nullptr;  // Null unless the seed takes snapshots.
  bool has_removed_node = false;
  Node* audited_node = nullptr;  // Set by a fault to request AuditImages, which resets it.
  // A restore of the metadata. RepairAll does not cancel it, because it must be finished.
  Task<> restore;
  Duration restore_end_time{};  // Valid if `restore` is done.
  bool has_second_restore = false;

 private:
  struct MessageTrigger {
    uint8_t method_id = 0;
    uint64_t remaining_count = 0;
    Promise<Ends> promise;
  };

  FilterAction FilterMessage(const NetworkPort& from, const NetworkPort& to,
                             const Message& message);

  Duration max_duration_;
  NetworkOptions normal_network_options_;
  std::list<MessageRule> rules_;
  std::list<MessageTrigger> triggers_;
  TaskGroup faults_;
};

}  // namespace cleat
