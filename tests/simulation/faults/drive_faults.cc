#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "chunkserver/peer_messages.h"
#include "simulation/faults/faults.h"
#include "store/log/log_file.h"

namespace cleat {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kHealTimeout = 1h;

Task<> ReplaceContents(FaultContext& context, Node& node, DriveSnapshot contents) {
  const uint64_t damage_count = context.damage_count;
  KillNode(context, node);
  node.ReplaceDisk(contents);
  co_await context.simulation.Sleep(context.DrawDuration() / 2);
  context.RestartNode(node);
  co_await ReleaseDamagedNode(context, node, damage_count);
}

// Inverts a bit in a block. In a log, it prefers those that have changed since `earlier`.
void RecordFileDamage(Node& node, std::string_view file_name) {
  node.has_damaged_identity |= file_name == "identity";
  node.has_damaged_log |= file_name.ends_with(".log");
}

void CorruptBlock(FaultContext& context, Node& node, const DriveSnapshot& earlier) {
  SimulatedDrive& drive = node.machine.GetDrive();
  const auto& [name, earlier_contents] = context.random.DrawElement(earlier);
  const FileContents* file = drive.FindFile(name);
  if (file == nullptr) return;
  std::vector<uint64_t> indices = file->ListNonzeroBlocks();
  if (name.ends_with(".log") && context.random.DrawBool()) {
    std::erase_if(indices, [file, &contents = earlier_contents](uint64_t index) {
      return file->GetBlock(index).data.data() == contents.GetBlock(index).data.data();
    });
  }
  if (indices.empty()) return;
  const uint64_t index = context.random.DrawElement(indices);
  const uint64_t offset = index * kBlockBytes + context.random.DrawLogUniform(1, kBlockBytes) - 1;
  if (offset >= file->GetSize()) return;  // A truncated file ends within the block.
  spdlog::info("fault: corrupting byte {} of {} on {}", offset, name, node.GetName());
  RecordFileDamage(node, name);
  drive.CorruptByte(name, offset);
}

Task<> RestartAfterFileLoss(FaultContext& context, Node& node) {
  {
    // Also on cancellation: nothing would restart a process that exits later.
    const absl::Cleanup crash = [process = node.process] { process->Crash(); };
    co_await context.simulation.Sleep(context.DrawDuration());
  }
  context.RestartNode(node);
}

// Stops a node, so that writes may depend on `node` and one witness. Returns the witness.
Task<Node*> StopThirdNode(FaultContext& context, Node& node) {
  std::vector<Node*> others = context.cluster.ListNodes(NodeKind::kChunkserver);
  std::erase(others, &node);
  Node* witness = context.random.DrawElement(others);
  std::erase(others, witness);
  KillNode(context, *context.random.DrawElement(others));
  co_await context.simulation.Sleep(context.random.DrawDuration({500ms, 1500ms}));
  co_return witness;
}

Task<> KillUnderLoad(FaultContext& context, Node& node, Node& witness) {
  co_await context.WaitForLoad();
  KillNode(context, node);
  KillNode(context, witness);
}

Task<> RestartWitnessLast(FaultContext& context, Node& witness) {
  for (Node* node : context.cluster.ListNodes(NodeKind::kChunkserver)) {
    if (node != &witness) context.RestartNode(*node);
  }
  co_await context.simulation.Sleep(context.random.DrawDuration({1s, 3s}));
  context.RestartNode(witness);
}

bool IsImage(std::string_view file_name) { return file_name.ends_with(".image"); }

// Zero, the start of a written block, or an offset within one.
uint64_t DrawTruncatedSize(Random& random, const FileContents& file) {
  const std::vector<uint64_t> indices = file.ListNonzeroBlocks();
  if (indices.empty() || random.DrawBool(0.2)) return 0;
  const uint64_t offset = random.DrawBool() ? 0 : random.DrawLogUniform(1, kBlockBytes - 1);
  return std::min(file.GetSize(), random.DrawElement(indices) * kBlockBytes + offset);
}

}  // namespace

Task<> WaitUntilReady(FaultContext& context, const Node& node) {
  while (!node.IsRunning() || !node.is_ready) co_await context.simulation.Sleep(kPollInterval);
}

Task<> Reboot(FaultContext& context, Node& node) {
  KillNode(context, node);
  context.RestartNode(node);
  return WaitUntilReady(context, node);
}

Node& DrawDamageTarget(FaultContext& context) {
  const bool is_fixed = context.damaged_node && context.damage_limit == DamageLimit::kOneNode;
  return is_fixed ? *context.damaged_node : context.DrawChunkserver();
}

bool ClaimDamage(FaultContext& context, Node& node) {
  if (context.has_unmounted_disks || context.damage_limit == DamageLimit::kNoNode) return false;
  const bool is_second_node = context.damaged_node != nullptr && context.damaged_node != &node;
  if (is_second_node && context.damage_limit == DamageLimit::kOneNode) return false;
  context.damaged_node = &node;
  ++context.damage_count;
  return true;
}

Task<> ReleaseDamagedNode(FaultContext& context, Node& node, uint64_t damage_count) {
  co_await WaitUntilReady(context, node);
  const Status status = co_await context.cluster.GetAdministrator().WaitUntilHealthy(kHealTimeout);
  if (status.ok() && context.damage_count == damage_count && !context.damage_is_latent) {
    spdlog::info("the damage on {} is repaired", node.GetName());
    context.damaged_node = nullptr;
  }
}

Task<std::optional<DriveSnapshot>> PrepareRollback(FaultContext& context, Node& node) {
  // Otherwise its drive already belongs to the boot that registers next.
  if (!node.is_ready) co_return std::nullopt;
  DriveSnapshot snapshot = node.machine.GetDrive().TakeSnapshot();
  const uint64_t damage_count = context.damage_count;
  spdlog::info("fault: taking a snapshot of the drive of {}", node.GetName());
  co_await Reboot(context, node);
  co_await context.simulation.Sleep(context.DrawDuration() / 2);
  co_await context.WaitForLoad();
  if (context.damage_count != damage_count || !ClaimDamage(context, node)) co_return std::nullopt;
  spdlog::info("fault: rolling back the drive of {}", node.GetName());
  context.cluster.GetReplicaMonitor().ObserveRollback(ComputeNodeId(node.GetName()));
  // Earlier damage may have given the directory another disk ID than the snapshot has.
  if (damage_count > 0) node.disk_change = DiskChange::kReplaced;
  co_return snapshot;
}

Task<> SlowDrive(FaultContext& context) {
  Node& node = context.DrawChunkserver();
  LatencyModel& latency = node.machine.GetDrive().GetOptions().latency;
  latency.outlier_probability = context.random.DrawChoice({0.1, 1.0});
  latency.outlier = {5ms, context.random.DrawLogUniformDuration({20ms, 2s})};
  spdlog::info("fault: the drive of {} is slow", node.GetName());
  context.workload.StartBurst();
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  latency.outlier_probability = 0;
}

Task<> HoldDriveOperations(FaultContext& context) {
  Random& random = context.random;
  Node& node = context.DrawChunkserver();
  SimulatedDrive& drive = node.machine.GetDrive();
  const DiskOperationType type =
      random.DrawChoice({DiskOperationType::kWrite, DiskOperationType::kWrite,
                         DiskOperationType::kRead, DiskOperationType::kSync});
  spdlog::info("fault: holding operations of type {} on {}", static_cast<int>(type),
               node.GetName());
  drive.SetFilter([&random, type, probability = random.DrawChoice({0.1, 0.5, 1.0})](
                      const DiskOperation& operation) {
    return operation.type == type && random.DrawBool(probability);
  });
  context.workload.StartBurst();
  co_await context.simulation.Sleep(context.DrawDuration() / 2);
  const bool kills = random.DrawBool(0.4);
  if (kills) KillNode(context, node);
  drive.SetFilter(nullptr);
  drive.ReleaseHeldOperations();
  if (!kills) co_return;
  co_await context.simulation.Sleep(context.DrawDuration());
  context.RestartNode(node);
}

// Log writes are the most frequent, so each type of operation is counted by itself.
Task<> KillDuringDriveOperation(FaultContext& context) {
  Random& random = context.random;
  Node& node = context.DrawChunkserver();
  const DiskOperationType type = random.DrawChoice(
      {DiskOperationType::kWrite, DiskOperationType::kSync, DiskOperationType::kSync,
       DiskOperationType::kPunchHole, DiskOperationType::kDirectory});
  const Promise<> started;
  node.machine.GetDrive().SetFilter([started, type, remaining = random.DrawLogUniform(1, 12)](
                                        const DiskOperation& operation) mutable {
    if (operation.type == type && !started.IsSet() && --remaining == 0) started.Set();
    return false;
  });
  co_await started.GetTask();
  co_await context.simulation.Sleep(random.DrawLogUniformDuration({1us, 1ms}));
  KillNode(context, node);
  co_await context.simulation.Sleep(context.DrawDuration() / 2);
  context.RestartNode(node);
}

Task<> FillDrive(FaultContext& context) {
  context.volume.may_run_out_of_space = true;
  Node& node = context.DrawChunkserver();
  SimulatedDrive& drive = node.machine.GetDrive();
  drive.GetOptions().capacity_bytes =
      drive.GetUsedBytes() + context.random.DrawLogUniform(1, 4096) * kBlockBytes - kBlockBytes;
  spdlog::info("fault: the drive of {} is nearly full", node.GetName());
  context.workload.StartBurst();
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  drive.GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
}

Task<> FillAllDrives(FaultContext& context) {
  context.volume.may_run_out_of_space = true;
  spdlog::info("fault: every drive is full");
  const std::vector<Node*> nodes = context.cluster.ListNodes(NodeKind::kChunkserver);
  for (Node* node : nodes) {
    SimulatedDrive& drive = node->machine.GetDrive();
    drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  }
  context.workload.StartBurst();
  co_await context.simulation.Sleep(context.random.DrawDuration({5s, 10s}));
  for (Node* node : nodes) {
    node->machine.GetDrive().GetOptions().capacity_bytes = DriveOptions().capacity_bytes;
  }
}

// A failed write or sync loses nothing that was durable, so several drives may have them at once.
Task<> FailDrive(FaultContext& context) {
  Random& random = context.random;
  Node& node = context.DrawChunkserver();
  const bool fails_reads = random.DrawBool(0.3) && ClaimDamage(context, node);
  if (fails_reads) context.damage_is_latent = context.volume.may_have_bit_rot = true;
  context.has_failed_drive = true;
  DriveOptions& options = node.machine.GetDrive().GetOptions();
  double& probability = fails_reads         ? options.read_error_probability
                        : random.DrawBool() ? options.write_error_probability
                                            : options.sync_error_probability;
  probability = random.DrawChoice({0.05, 1.0});
  spdlog::info("fault: the drive of {} fails (sync {}, write {}, read {})", node.GetName(),
               options.sync_error_probability, options.write_error_probability,
               options.read_error_probability);
  context.workload.StartBurst();
  co_await context.simulation.Sleep(context.DrawDuration());
  probability = 0;
  KillNode(context, node);
  context.RestartNode(node);
}

void ImpairNode(FaultContext& context, Node& node) {
  SimulatedDrive& drive = node.machine.GetDrive();
  const uint64_t choice = context.random.DrawIndex(8);
  spdlog::info("fault: impairment {} of {}", choice, node.GetName());
  if (choice == 0) {
    node.process->Pause();
  } else if (choice == 1) {
    context.cluster.Isolate(node, context.cluster.ListNodes(NodeKind::kChunkserver));
  } else if (choice == 2) {
    context.volume.may_run_out_of_space = true;
    drive.GetOptions().capacity_bytes = drive.GetUsedBytes();
  } else if (choice == 3) {
    drive.SetFilter([](const DiskOperation&) { return true; });
  } else if (choice == 4) {
    context.has_failed_drive = true;
    drive.GetOptions().write_error_probability = 1;
  } else {
    KillNode(context, node);
  }
}

Task<> WipeDrive(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = DrawDamageTarget(context);
  if (!ClaimDamage(context, node)) co_return;
  spdlog::info("fault: wiping the drive of {}", node.GetName());
  node.disk_change = DiskChange::kReplaced;
  co_await ReplaceContents(context, node, {});
}

Task<> DeleteFiles(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = DrawDamageTarget(context);
  if (!node.IsRunning() || !node.is_ready || !ClaimDamage(context, node)) co_return;
  const uint64_t damage_count = context.damage_count;
  const auto suffix = context.random.DrawChoice<std::string_view>({"", "", ".log", ".image"});
  spdlog::info("fault: deleting the files *{} of {}", suffix, node.GetName());
  RecordFileDamage(node, suffix);
  node.machine.GetDrive().DeleteFiles(suffix);
  if (suffix.empty()) node.disk_change = DiskChange::kReplaced;
  co_await RestartAfterFileLoss(context, node);
  co_await ReleaseDamagedNode(context, node, damage_count);
}

// The copy is exact, so the node loses nothing.
Task<> ReplaceImageWithCopy(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = DrawDamageTarget(context);
  SimulatedDrive& drive = node.machine.GetDrive();
  std::vector<std::string> names = drive.ListFileNames();
  std::erase_if(names, std::not_fn(IsImage));
  if (names.empty() || !node.IsRunning() || !node.is_ready || !ClaimDamage(context, node))
    co_return;
  const uint64_t damage_count = context.damage_count;
  const std::string& name = context.random.DrawElement(names);
  spdlog::info("fault: replacing {} on {} with a copy", name, node.GetName());
  drive.ReplaceFile(name, *drive.FindFile(name));
  co_await RestartAfterFileLoss(context, node);
  co_await ReleaseDamagedNode(context, node, damage_count);
}

Task<> TruncateFile(FaultContext& context) {
  co_await context.WaitForLoad();
  Random& random = context.random;
  Node& node = DrawDamageTarget(context);
  if (!node.IsRunning() || !node.is_ready || !ClaimDamage(context, node)) co_return;
  context.damage_is_latent = context.volume.may_have_bit_rot = true;
  if (random.DrawBool(0.3)) KillNode(context, node);
  SimulatedDrive& drive = node.machine.GetDrive();
  std::vector<std::string> names = drive.ListFileNames();
  if (random.DrawBool()) std::erase_if(names, std::not_fn(IsImage));
  if (!names.empty()) {
    const std::string& name = random.DrawElement(names);
    FileContents& file = *drive.FindFile(name);
    const uint64_t size_bytes = DrawTruncatedSize(random, file);
    spdlog::info("fault: truncating {} on {} to {} bytes", name, node.GetName(), size_bytes);
    if (name.starts_with("shard-")) context.truncated_file_sizes.emplace(name, file.GetSize());
    RecordFileDamage(node, name);
    file.Truncate(size_bytes);
    context.has_truncated_file = true;
    if (IsImage(name) && node.IsRunning()) co_return;
  }
  co_await RestartAfterFileLoss(context, node);
}

// The snapshot predates a registration, so the boot counter reveals the rollback (M3).
Task<> RollBackDrive(FaultContext& context) {
  Node& node = DrawDamageTarget(context);
  if (const auto snapshot = co_await PrepareRollback(context, node)) {
    co_await ReplaceContents(context, node, *snapshot);
  }
}

// The snapshot may be only moments old, so no log position need reveal the rollback (M5).
Task<> RollBackLastWrites(FaultContext& context) {
  Node& node = DrawDamageTarget(context);
  if (!node.is_ready) co_return;
  const uint64_t damage_count = context.damage_count;
  Node& witness = *co_await StopThirdNode(context, node);
  const DriveSnapshot snapshot = node.machine.GetDrive().TakeDurableSnapshot();
  const bool was_ready = node.is_ready;
  if (context.snapshots != nullptr && context.random.DrawBool()) {
    // The rollback may then remove only markers, of which no writer knows.
    std::ignore = co_await context.snapshots->CreateSnapshot(1s);
    KillNode(context, node);
    KillNode(context, witness);
  } else {
    co_await KillUnderLoad(context, node, witness);
  }
  if (context.random.DrawBool(0.3)) {
    KillNode(context, context.workload.GetWriterNode());
    context.workload.StartWriter();
  }
  const bool rolls_back =
      was_ready && context.damage_count == damage_count && ClaimDamage(context, node);
  if (rolls_back) {
    spdlog::info("fault: rolling back the last writes of {}", node.GetName());
    context.cluster.GetReplicaMonitor().ForgetReplicas(ComputeNodeId(node.GetName()));
    if (context.random.DrawBool()) {
      context.cluster.GetMonitor().ObserveRollback();
      node.ReplaceDisk(snapshot);
    } else {
      node.machine.GetDrive().RestoreCopy(snapshot);
      node.disk_change = DiskChange::kReplaced;
    }
  }
  co_await RestartWitnessLast(context, witness);
  if (rolls_back) co_await ReleaseDamagedNode(context, node, damage_count + 1);
}

namespace {

// No boot count or position reveals the rollback, so only the merge of all three logs is safe.
Task<> RollBackUnseenAcrossRestore(FaultContext& context, Node& node, proto::BackupPage backup) {
  const uint64_t damage_count = context.damage_count;
  Node& witness = *co_await StopThirdNode(context, node);
  const DriveSnapshot snapshot = node.machine.GetDrive().TakeDurableSnapshot();
  const uint64_t exit_token = node.is_ready ? node.exit_token : 0;
  co_await KillUnderLoad(context, node, witness);
  const bool is_first_restore = !context.restore.IsRunning() && !context.restore.IsDone();
  StartRestore(context, backup);
  const Duration deadline = context.simulation.GetTime() + 500ms;  // No chunk is verified by then.
  while (context.restore.IsRunning()) co_await context.simulation.Sleep(1ms);
  if (is_first_restore && context.restore.IsDone() && context.simulation.GetTime() < deadline &&
      node.exit_token == exit_token && context.damage_count == damage_count &&
      ClaimDamage(context, node)) {
    spdlog::info("fault: rolling back the last writes of {}", node.GetName());
    context.cluster.GetReplicaMonitor().ForgetReplicas(ComputeNodeId(node.GetName()));
    node.ReplaceDisk(snapshot);
  }
  co_await RestartWitnessLast(context, witness);
  co_await context.ApplyMessageRule({kSeal.id, &witness}, context.random.DrawDuration({1s, 10s}));
}

}  // namespace

Task<> RollBackBeforeRestore(FaultContext& context) {
  const auto backup = co_await context.cluster.GetAdministrator().Call(kBackUpMetadata, {});
  Node& node = DrawDamageTarget(context);
  Node& lagging_node = context.DrawChunkserver();
  if (!backup.ok() || &node == &lagging_node) co_return;
  if (context.random.DrawBool()) {
    co_return co_await RollBackUnseenAcrossRestore(context, node, *backup);
  }
  co_await Reboot(context, node);
  KillNode(context, lagging_node);
  if (const auto snapshot = co_await PrepareRollback(context, node)) {
    context.StartFault(ReplaceContents(context, node, *snapshot));
    StartRestore(context, *backup);
    co_await context.simulation.Sleep(context.DrawDuration() / 2);
  }
  context.RestartNode(lagging_node);
}

Task<> RollBackWithinBoot(FaultContext& context) {
  Node& node = context.DrawPrimary();
  const DriveSnapshot snapshot = node.machine.GetDrive().TakeSnapshot();
  context.workload.StartBurst();
  FaultContext::Ends ends;
  while (ends.sender != &node && ends.receiver != &node) {
    ends = co_await context.WaitForMessage(kAppend.id, 1);
  }
  const Duration age = context.random.DrawBool()
                           ? context.random.DrawDuration({0ms, 1s})
                           : context.random.DrawLogUniformDuration({10us, 1s});
  co_await context.simulation.Sleep(age);
  if (!ClaimDamage(context, node)) co_return;
  context.cluster.GetMonitor().ObserveRollback();
  // Until a peer has seen the log position, the replicas keep their IDs.
  if (age < 300ms)
    context.cluster.GetReplicaMonitor().ForgetReplicas(ComputeNodeId(node.GetName()));
  spdlog::info("fault: rolling back the drive of {} within one boot", node.GetName());
  co_await ReplaceContents(context, node, snapshot);
}

Task<> CorruptDrive(FaultContext& context) {
  Node& node = DrawDamageTarget(context);
  const DriveSnapshot earlier = node.machine.GetDrive().TakeDurableSnapshot();
  co_await context.WaitForLoad();
  if (earlier.empty() || !ClaimDamage(context, node)) co_return;
  context.damage_is_latent = context.volume.may_have_bit_rot = true;
  for (uint64_t count = context.random.DrawLogUniform(1, 16); count > 0; --count) {
    CorruptBlock(context, node, earlier);
  }
}

// The last batch holds acknowledged records, and no later batch declares it durable (M4).
Task<> CorruptLastBatch(FaultContext& context) {
  Node& node = DrawDamageTarget(context);
  Node& witness = *co_await StopThirdNode(context, node);
  co_await KillUnderLoad(context, node, witness);
  SimulatedDrive& drive = node.machine.GetDrive();
  const std::string name = GetLogFileName(0);
  const FileContents* log = drive.FindFile(name);
  if (log != nullptr && ClaimDamage(context, node)) {
    context.damage_is_latent = context.volume.may_have_bit_rot = true;
    std::vector<uint64_t> indices = log->ListNonzeroBlocks();
    std::erase_if(indices, [](uint64_t index) { return index * kBlockBytes < kSuperblockBytes; });
    if (!indices.empty()) {
      const uint64_t index = std::ranges::max(indices, {}, [log](uint64_t index) {
        return ParseLogBlockHeader(log->GetBlock(index).data.view()).position;
      });
      const uint64_t offset =
          index * kBlockBytes + context.random.DrawLogUniform(1, kBlockBytes) - 1;
      spdlog::info("fault: corrupting byte {} of the log on {}", offset, node.GetName());
      RecordFileDamage(node, name);
      if (offset < log->GetSize()) drive.CorruptByte(name, offset);
    }
  }
  co_await RestartWitnessLast(context, witness);
}

}  // namespace cleat
