#include "simulation/harness/cluster.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "chunkserver/node/checked_file.h"
#include "chunkserver/node/disk_monitor.h"
#include "chunkserver/node/exit_report.h"
#include "controller/metadata/metadata_keys.h"
#include "rpc/heartbeat.pb.h"
#include "rpc/metadata.pb.h"
#include "rpc/node_name.h"
#include "simulation/harness/message_decoding.h"

namespace cleat {
namespace {

constexpr Duration kHandoverTimeout = 2s;

std::string MakeAddress(const Node& node) { return node.GetName() + ":7000"; }

void ScheduleCrash(Simulation& simulation, SimulatedProcess& process) {
  simulation.Schedule({}, [&process] { process.Crash(); });
}

Task<> StopChunkserver(Chunkserver& chunkserver) {
  co_await chunkserver.PrepareStop(/*timeout=*/30s, [] {});
  co_await chunkserver.Stop(kHandoverTimeout);
}

Task<> CrashAfter(Task<> shutdown, Simulation& simulation, SimulatedProcess& process) {
  co_await shutdown;
  ScheduleCrash(simulation, process);
}

DriveSnapshot FormatShardedDrive(const std::string& node_name, const ClusterOptions& options) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.AddMachine(node_name);
  Disk& disk = machine.StartProcess().GetDisk();
  proto::DiskIdentity identity;
  identity.set_node_name(node_name);
  identity.set_disk_id(ComputeNodeId(node_name).value);
  identity.set_shard_count(options.shard_count);
  identity.set_is_formatted(true);
  const Status status = simulation.RunUntilDone(
      OverwriteCheckedFile(disk, std::string(kIdentityFileName), identity.SerializeAsString()));
  CLEAT_CHECK(status.ok());
  for (uint32_t index = 0; index < options.shard_count; ++index) {
    CLEAT_CHECK(
        simulation.RunUntilDone(Store::Format(disk, {index, options.store.log_bytes})).ok());
  }
  return machine.GetDrive().TakeSnapshot();
}

Task<> ReportExitAfter(Duration delay, Runtime& runtime, ExitedProcess process) {
  co_await Sleep(runtime.clock, delay);
  co_await ReportExit(runtime, std::move(process));
}

}  // namespace

Cluster::Cluster(Simulation& simulation, ClusterOptions options)
    : simulation_(simulation), options_(std::move(options)) {
  simulation_.GetNetwork().SetFilter(
      [this](const NetworkPort& from, const NetworkPort& to, const Message& message) {
        return FilterMessage(from, to, message);
      });
  etcd_.SetCommitObserver(
      [this](const Transaction& transaction) { ObserveTransaction(transaction); });
  for (size_t index = 0; index < options_.controller_count; ++index) {
    Node& node = AddNode(NodeKind::kController, "controller");
    controller_addresses_.push_back(MakeAddress(node));
    StartNode(node);
  }
  for (size_t index = 0; index < options_.chunkserver_count; ++index) {
    AddChunkserver(index % options_.rack_count);
  }
  SimulatedProcess& process = simulation_.AddMachine("administrator")
                                  .StartProcess({.identity = {.role = Role::kAdministrator}});
  administrator_ = &process.Emplace<Administrator>(process.GetRuntime(), controller_addresses_);
}

Cluster::~Cluster() {
  simulation_.GetNetwork().SetFilter(nullptr);
  for (Node& node : nodes_) node.machine.CrashProcesses();
}

std::vector<Node*> Cluster::ListNodes(NodeKind kind) {
  std::vector<Node*> nodes = ListAllNodes();
  std::erase_if(nodes, [kind](const Node* node) { return node->kind != kind; });
  return nodes;
}

std::vector<Node*> Cluster::ListAllNodes() {
  std::vector<Node*> nodes;
  nodes.reserve(nodes_.size());
  for (Node& node : nodes_) nodes.push_back(&node);
  return nodes;
}

Node* Cluster::FindNode(std::string_view name) {
  const auto node = std::ranges::find(nodes_, name, &Node::GetName);
  return node == nodes_.end() ? nullptr : &*node;
}

Node* Cluster::FindNode(NodeId id) {
  const auto node = std::ranges::find_if(
      nodes_, [id](const Node& other) { return ComputeNodeId(other.GetName()) == id; });
  return node == nodes_.end() ? nullptr : &*node;
}

Node& Cluster::AddClientNode() { return AddNode(NodeKind::kClient, "client"); }

Node& Cluster::AddChunkserver(size_t rack_index) {
  const std::string rack = fmt::format("rack{}", rack_index);
  std::string name = fmt::format("server{}", ListNodes(NodeKind::kChunkserver).size());
  if (const auto first = std::ranges::find(nodes_, rack, &Node::rack);
      options_.has_several_disks && first != nodes_.end()) {
    name = GetNodeName(first->GetName(), std::ranges::count(nodes_, rack, &Node::rack));
  }
  Node& node =
      nodes_.emplace_back(Node{NodeKind::kChunkserver, simulation_.AddMachine(name), rack});
  if (options_.shard_count > 1) {
    node.machine.GetDrive().RestoreSnapshot(FormatShardedDrive(name, options_));
  }
  StartNode(node);
  return node;
}

void Cluster::StartNode(Node& node) {
  if (node.IsRunning()) return;
  spdlog::info("starting {}", node.GetName());
  node.is_ready = false;
  node.fatal_error = {};
  if (node.kind == NodeKind::kChunkserver) StartChunkserver(node);
  if (node.kind == NodeKind::kController) StartController(node);
}

void Cluster::StopNodeGracefully(Node& node) {
  if (!node.IsRunning()) return;
  SimulatedProcess& process = *node.process;
  process.GetLoop()->Post([this, &process, chunkserver = std::exchange(node.chunkserver, nullptr),
                           controller = std::exchange(node.controller, nullptr)] {
    if (chunkserver == nullptr && controller == nullptr) return;
    process.Emplace<Task<>>(CrashAfter(
        chunkserver ? StopChunkserver(*chunkserver) : controller->Resign(), simulation_, process));
  });
}

void Cluster::KillChunkserver(Node& node, Duration report_delay) {
  if (!node.IsRunning()) return;
  node.process->Crash();
  SimulatedProcess& watcher = node.machine.StartProcess(
      {.identity = {.role = Role::kChunkserver,
                    .name = std::string(GetChunkserverName(node.GetName()))}});
  watcher.Emplace<Task<>>(
      ReportExitAfter(report_delay, watcher.GetRuntime(),
                      {node.exit_token, {node.GetName()}, controller_addresses_}));
}

void Cluster::Isolate(const Node& node, const std::vector<Node*>& others, PartitionMode mode) {
  for (const Node* other : others) {
    if (other == &node) continue;
    simulation_.GetNetwork().Partition(node.GetName(), other->GetName(), mode);
    simulation_.GetNetwork().Partition(other->GetName(), node.GetName(), mode);
  }
}

bool Cluster::RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  return simulation_.RunUntil([&] { return verdict_.HasViolation() || predicate(); }, timeout) &&
         !verdict_.HasViolation();
}

Node& Cluster::AddNode(NodeKind kind, std::string_view name_prefix) {
  const std::string name = fmt::format("{}{}", name_prefix, ListNodes(kind).size());
  return nodes_.emplace_back(Node{kind, simulation_.AddMachine(name)});
}

void Cluster::StartChunkserver(Node& node) {
  ShardOptions shard_options = options_.shard;
  node.exit_token = ++chunkserver_process_count_;
  const PeerIdentity identity = {.role = Role::kChunkserver,
                                 .name = std::string(GetChunkserverName(node.GetName()))};
  SimulatedProcess& process = node.machine.StartProcess(
      {.address = MakeAddress(node), .thread_count = 2, .identity = identity});
  node.process = &process;
  ChunkserverEvents events = {
      .on_ready = [this, &node] { ObserveReadiness(node); },
      .on_fatal_error =
          [this, &node, &process](const Status& status) {
            spdlog::info("{} exits: {}", node.GetName(), status);
            node.fatal_error = status;
            ScheduleCrash(simulation_, process);
            if (!node.has_registered && status.message().ends_with("move it away")) {
              simulation_.Schedule({}, [this, &node] { RestartOnEmptyDirectory(node); });
            }
          },
      .on_directory_refused = [this,
                               &node](const Status& refusal) { ObserveRefusal(node, refusal); }};
  auto chunkserver = Chunkserver::Create({&process.GetRuntime(), &process.GetDisk()},
                                         {&process.GetRuntime(1), &process.GetDisk(1)},
                                         {.name = node.GetName(),
                                          .rack = node.rack,
                                          .advertised_address = MakeAddress(node),
                                          .controller_addresses = controller_addresses_,
                                          .exit_token = node.exit_token,
                                          .new_relay_key = fmt::format("{:032}", node.exit_token),
                                          .store = options_.store,
                                          .shard = shard_options},
                                         std::move(events));
  if (!chunkserver.ok()) {
    verdict_.ReportViolation("{} cannot start: {}", node.GetName(), chunkserver.status());
    return;
  }
  node.chunkserver = process.Emplace<std::unique_ptr<Chunkserver>>(*std::move(chunkserver)).get();
}

// The damaged directory of an unknown node may be another cluster's, so its operator must decide.
void Cluster::RestartOnEmptyDirectory(Node& node) {
  CLEAT_COVER("operator_moved_unknown_directory");
  node.machine.CrashProcesses();
  node.ReplaceDisk();
  StartNode(node);
}

void Cluster::ObserveReadiness(Node& node) {
  node.is_ready = node.has_registered = true;
  // The node has written its identity file and opened its log.
  node.has_damaged_identity = node.has_damaged_log = false;
  node.replace_disk_call = {};
  administrator_->AddJoinedNode(node.GetName());
  if (std::exchange(node.disk_change, DiskChange::kNone) == DiskChange::kUnmounted) {
    verdict_.ReportViolation("{} was admitted without its disk", node.GetName());
  }
}

void Cluster::ObserveRefusal(Node& node, const Status& refusal) {
  if (node.disk_change == DiskChange::kNone && node.has_damaged_identity && node.has_damaged_log) {
    node.disk_change = DiskChange::kReplaced;
  }
  if (node.disk_change == DiskChange::kNone) {
    verdict_.ReportViolation("the node's own disk was refused: {}", refusal);
  } else if (node.disk_change == DiskChange::kReplaced && !node.replace_disk_call.IsRunning()) {
    CLEAT_COVER("operator_replaced_disk");
    node.replace_disk_call = administrator_->ReplaceDisk(node.GetName());
  }
}

void Cluster::StartController(Node& node) {
  SimulatedProcess& process =
      node.machine.StartProcess({.address = MakeAddress(node),
                                 .identity = {.role = Role::kController, .name = node.GetName()}});
  node.process = &process;
  ControllerOptions options = options_.controller;
  options.name = node.GetName();
  SummaryStorage storage{.initial_contents = node.summary_file};
  if (options_.has_controller_disks)
    storage.save_contents = [&node](std::string contents) {
      node.summary_file = std::move(contents);
    };
  auto controller = Controller::Create(process.GetRuntime(), etcd_.Connect(process, node.GetName()),
                                       options, storage);
  if (!controller.ok()) {
    verdict_.ReportViolation("{} cannot start: {}", node.GetName(), controller.status());
    return;
  }
  node.controller = process.Emplace<std::unique_ptr<Controller>>(*std::move(controller)).get();
}

void Cluster::ObserveTransaction(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (proto::ClusterRecord cluster; cluster_id_ == 0 && put.key == kClusterKey) {
      CLEAT_CHECK(cluster.ParseFromString(put.value));
      cluster_id_ = cluster.cluster_id();
    }
    if (!put.key.starts_with(kChunkKeyPrefix)) continue;
    const ChunkRecord record = DecodeChunkRecords(put.value)->front();
    if (spdlog::should_log(spdlog::level::info)) spdlog::info("etcd: {}", DescribeRecord(record));
    replica_monitor_.ObserveRecord(record);
    if (record.IsForcedRecovery() && record.version == record.GetForcedVersion() &&
        record.is_unverified == 0) {
      unsealed_forced_records_[record.chunk] = record;
      force_recovered_volumes_.insert(record.chunk.volume);
    } else if (!record.IsForcedRecovery() && record.is_unverified == 0) {
      // A restore has undone it before it began, so no loss is accepted.
      unsealed_forced_records_.erase(record.chunk);
    }
    // A verification grants no epoch.
    const bool was_unverified =
        std::exchange(is_unverified_[record.chunk], record.is_unverified != 0);
    if (was_unverified) verification_times_[record.chunk] = simulation_.GetTime();
    if (was_unverified && record.primary_index != kNoIndex && !record.IsForcedRecovery() &&
        recreation_observer_) {
      recreation_observer_(record);
    }
    for (const Promise<ChunkRecord>& waiter : std::exchange(record_waiters_, {}))
      waiter.Set(record);
  }
}

void Cluster::ObserveSeal(const ReplicaAddress& address) {
  const auto entry = unsealed_forced_records_.find(address.chunk);
  if (entry == unsealed_forced_records_.end() || !forced_recovery_observer_) return;
  const ChunkRecord record = entry->second;
  const bool is_new_member =
      std::ranges::count(record.replicas, address.replica_id, &ReplicaRecord::id) > 0;
  if (address.epoch < record.epoch || !is_new_member) return;
  unsealed_forced_records_.erase(entry);
  forced_recovery_observer_(record, *FindNode(record.replicas[record.GetSurvivorIndex()].node));
}

std::string Cluster::DescribeRecord(const ChunkRecord& record) {
  std::string text =
      fmt::format("chunk={} epoch={} learner_phase={} unverified={}", record.chunk, record.epoch,
                  static_cast<int>(record.learner_phase), record.is_unverified);
  for (uint8_t index = 0; index < kReplicaSlotCount; ++index) {
    const Node* node = FindNode(record.replicas[index].node);
    if (node == nullptr) continue;
    text += fmt::format(" {}{}", node->GetName(), index == record.primary_index ? "(primary)" : "");
  }
  return text;
}

FilterAction Cluster::FilterMessage(const NetworkPort& from, const NetworkPort& to,
                                    const Message& message) {
  if (message_observer_) message_observer_(message);
  if (spdlog::should_log(spdlog::level::trace)) {
    spdlog::trace("{} -> {}: {}", from.machine, to.machine, DescribeMessage(message));
  }
  if (const auto seal = MatchMessage(message, kSeal)) ObserveSeal(seal->body);
  monitor_.ObserveMessage(from, message);
  replica_monitor_.ObserveMessage(message);
  floor_monitor_.ObserveMessage(message);
  return filter_ ? filter_(from, to, message) : FilterAction::kDeliver;
}

}  // namespace cleat
