#include "simulation/faults/fault_context.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "simulation/harness/message_decoding.h"

namespace cleat {

FaultContext::FaultContext(Cluster& target_cluster, Workload& target_workload,
                           CheckedVolume& target_volume, Duration max_duration)
    : cluster(target_cluster),
      workload(target_workload),
      volume(target_volume),
      simulation(cluster.GetSimulation()),
      random(simulation.GetRandom()),
      max_duration_(max_duration),
      normal_network_options_(simulation.GetNetwork().GetOptions()) {
  cluster.SetMessageFilter(
      [this](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        return FilterMessage(from, to, message);
      });
}

FaultContext::~FaultContext() { cluster.SetMessageFilter(nullptr); }

Duration FaultContext::DrawDuration() {
  // Most faults outlast the support period, and so cause a failover.
  return random.DrawBool(0.3) ? random.DrawLogUniformDuration({100us, 500ms})
                              : random.DrawLogUniformDuration({500ms, max_duration_});
}

Node& FaultContext::DrawChunkserver() {
  if (random.DrawBool(0.4)) return DrawPrimary();
  const std::vector<Node*> nodes = cluster.ListNodes(NodeKind::kChunkserver);
  return *random.DrawElement(nodes);
}

Node& FaultContext::DrawPrimary() {
  const size_t cell = random.DrawIndex(volume.layout.GetCellCount());
  Node* node = cluster.FindNode(
      cluster.GetMonitor().FindPrimaryMachine({volume.id, volume.layout.GetChunkIndex(cell)}));
  return node != nullptr ? *node : *cluster.ListNodes(NodeKind::kChunkserver).front();
}

Node& FaultContext::DrawController() {
  const std::vector<Node*> nodes = cluster.ListNodes(NodeKind::kController);
  for (Node* node : nodes) {
    const bool is_leader = node->IsRunning() && node->controller && node->controller->IsLeader();
    if (is_leader && random.DrawBool(0.8)) return *node;
  }
  return *random.DrawElement(nodes);
}

Node& FaultContext::DrawServer() {
  return random.DrawBool(0.85) ? DrawChunkserver() : DrawController();
}

PartitionMode FaultContext::DrawPartitionMode() {
  return random.DrawChoice(
      {PartitionMode::kDrop, PartitionMode::kDisconnect, PartitionMode::kDelay});
}

Task<> FaultContext::WaitForLoad() {
  workload.StartBurst();
  return simulation.Sleep(random.DrawLogUniformDuration({20us, 10ms}));
}

Task<FaultContext::Ends> FaultContext::WaitForMessage(uint8_t method_id, uint64_t count) {
  const Ends ends =
      co_await triggers_.emplace_back(MessageTrigger{method_id, count}).promise.GetTask();
  co_await simulation.Sleep({});  // Leaves the sender's event, so that the caller may crash it.
  co_return ends;
}

Task<> FaultContext::ApplyMessageRule(MessageRule rule, Duration duration) {
  spdlog::info("fault: action {} on {:.2f} of the messages of method {} at {} for {} ms",
               static_cast<int>(rule.action), rule.probability, rule.method_id,
               rule.node ? rule.node->GetName() : "every node", duration / 1ms);
  const auto entry = rules_.insert(rules_.end(), rule);
  co_await simulation.Sleep(duration);
  rules_.erase(entry);
  if (rule.action != FilterAction::kDrop) simulation.GetNetwork().ReleaseHeldMessages();
}

void FaultContext::RepairAll() {
  spdlog::info("all faults end");
  faults_.CancelAll();
  rules_.clear();
  triggers_.clear();
  SimulatedNetwork& network = simulation.GetNetwork();
  network.GetOptions() = normal_network_options_;
  network.HealAllPartitions();
  network.ReleaseHeldMessages();
  cluster.GetEtcd().GetOptions() = {};
  cluster.GetEtcd().SetAvailable(true);
  for (Node* node : cluster.ListAllNodes()) {
    SimulatedDrive& drive = node->machine.GetDrive();
    const DriveOptions& options = drive.GetOptions();
    // A failed drive stays out of service until its process restarts.
    if (options.read_error_probability + options.write_error_probability +
            options.sync_error_probability >
        0) {
      node->machine.CrashProcesses();
    }
    drive.GetOptions() = {};
    drive.SetFilter(nullptr);
    drive.ReleaseHeldOperations();
    node->machine.GetClock().SetRate(1);
    cluster.GetEtcd().SetReachable(node->GetName(), true);
    if (node->IsRunning()) node->process->Resume();
  }
}

void FaultContext::RestartNode(Node& node) {
  if (node.IsRunning()) return;
  const StatusCode code = node.fatal_error.code();
  const bool has_lost_file =
      code == StatusCode::kNotFound || (code == StatusCode::kCorruptData && has_truncated_file);
  const bool is_damaged = &node == damaged_node || damage_limit == DamageLimit::kAllNodes;
  // Without its log and its identity, the directory could be anyone's. The operator empties it.
  const bool is_unidentified =
      is_damaged && has_truncated_file &&
      node.fatal_error.message().find("has no identity file") != std::string::npos;
  if (is_unidentified) node.ReplaceDisk();
  const bool is_expected =
      node.fatal_error.ok() || is_unidentified || (has_lost_file && is_damaged) ||
      (code == StatusCode::kNoSpace && volume.may_run_out_of_space) ||
      (code == StatusCode::kIoError && (has_failed_drive || (has_failed_reads && !node.is_ready)));
  if (!is_expected) {
    cluster.GetVerdict().ReportViolation("{} exited: {}", node.GetName(), node.fatal_error);
  }
  cluster.StartNode(node);
}

FilterAction FaultContext::FilterMessage(const NetworkPort& from, const NetworkPort& to,
                                         const Message& message) {
  const uint16_t method_id = GetEnvelope(message).method_id;
  std::erase_if(triggers_, [&](MessageTrigger& trigger) {
    if (trigger.method_id != method_id || --trigger.remaining_count > 0) return false;
    trigger.promise.Set(Ends{cluster.FindNode(from.machine), cluster.FindNode(to.machine)});
    return true;
  });
  for (const MessageRule& rule : rules_) {
    if (rule.method_id != method_id) continue;
    const bool matches_node = rule.node == nullptr || rule.node->GetName() == from.machine ||
                              rule.node->GetName() == to.machine;
    if (matches_node && random.DrawBool(rule.probability)) return rule.action;
  }
  return FilterAction::kDeliver;
}

}  // namespace cleat
