// Chunkservers that start on an empty directory, and later on their real disk again.

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "simulation/faults/faults.h"

namespace cleat {
namespace {

// Kills the node, and exchanges the contents of its drive with `other_disk`.
void ExchangeDisks(FaultContext& context, Node& node, DriveSnapshot& other_disk) {
  spdlog::info("fault: mounting another disk on {}", node.GetName());
  KillNode(context, node);
  SimulatedDrive& drive = node.machine.GetDrive();
  drive.RestoreSnapshot(std::exchange(other_disk, drive.TakeSnapshot()));
}

}  // namespace

// Either disk may be a member when it is unmounted, so this counts as damage.
Task<> AlternateDisks(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = DrawDamageTarget(context);
  if (!ClaimDamage(context, node)) co_return;
  const uint64_t damage_count = context.damage_count;
  DriveSnapshot other_disk;
  for (uint64_t remaining = context.random.DrawChoice({2, 2, 3, 4, 6}); remaining > 0;
       --remaining) {
    ExchangeDisks(context, node, other_disk);
    context.RestartNode(node);
    co_await context.simulation.Sleep(context.DrawDuration() / 2);
    co_await context.WaitForLoad();
    if (context.damage_count != damage_count) co_return;
  }
  co_await ReleaseDamagedNode(context, node, damage_count);
}

Task<> ReturnRolledBackDisk(FaultContext& context) {
  Node& node = DrawDamageTarget(context);
  const std::optional<DriveSnapshot> snapshot = co_await PrepareRollback(context, node);
  if (!snapshot) co_return;
  const uint64_t damage_count = context.damage_count;
  DriveSnapshot other_disk;
  ExchangeDisks(context, node, other_disk);
  context.RestartNode(node);
  co_await context.simulation.Sleep(context.DrawDuration() / 4);
  if (context.damage_count != damage_count) co_return;
  other_disk = *snapshot;
  ExchangeDisks(context, node, other_disk);
  context.RestartNode(node);
  co_await ReleaseDamagedNode(context, node, damage_count);
}

// No chunk has a quorum meanwhile, so no empty directory becomes a member and nothing may be lost.
Task<> StartWithoutDisks(FaultContext& context) {
  co_await context.WaitForLoad();
  if (context.damaged_node != nullptr || context.has_unmounted_disks) co_return;
  std::vector<Node*> nodes = context.cluster.ListNodes(NodeKind::kChunkserver);
  if (context.random.DrawBool()) std::erase(nodes, &context.DrawChunkserver());
  std::vector<DriveSnapshot> other_disks(nodes.size());
  const auto set_unmounted = [&](bool is_unmounted) {
    context.has_unmounted_disks = is_unmounted;
    ++context.damage_count;
    for (size_t index = 0; index < nodes.size(); ++index) {
      ExchangeDisks(context, *nodes[index], other_disks[index]);
    }
  };
  {
    set_unmounted(true);
    const absl::Cleanup mount = [&] { set_unmounted(false); };  // Also on cancellation.
    for (Node* node : nodes) context.RestartNode(*node);
    co_await context.simulation.Sleep(context.DrawDuration());
  }
  for (Node* node : nodes) {
    context.RestartNode(*node);
    co_await context.simulation.Sleep(context.DrawDuration() / 8);
  }
}

}  // namespace cleat
