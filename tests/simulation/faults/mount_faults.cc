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
  node.ReplaceDisk(std::exchange(other_disk, node.machine.GetDrive().TakeSnapshot()));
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

// The empty directories are refused, so no chunk may lose a copy.
Task<> StartWithoutDisks(FaultContext& context) {
  co_await context.WaitForLoad();
  if (context.damaged_node != nullptr || context.has_unmounted_disks) co_return;
  std::vector<Node*> nodes = context.cluster.ListNodes(NodeKind::kChunkserver);
  if (context.random.DrawBool()) std::erase(nodes, &context.DrawChunkserver());
  // The directory of a node's first registration is its disk.
  std::erase_if(nodes, [](const Node* node) { return !node->has_registered; });
  std::vector<DriveSnapshot> other_disks(nodes.size());
  const auto exchange_all_disks = [&] {
    context.has_unmounted_disks = !context.has_unmounted_disks;
    for (size_t index = 0; index < nodes.size(); ++index) {
      ExchangeDisks(context, *nodes[index], other_disks[index]);
      nodes[index]->disk_change =
          context.has_unmounted_disks ? DiskChange::kUnmounted : DiskChange::kNone;
    }
  };
  {
    exchange_all_disks();
    const absl::Cleanup mount = exchange_all_disks;  // Also on cancellation.
    for (Node* node : nodes) context.RestartNode(*node);
    co_await context.simulation.Sleep(context.DrawDuration());
  }
  for (Node* node : nodes) {
    context.RestartNode(*node);
    co_await context.simulation.Sleep(context.DrawDuration() / 8);
  }
}

}  // namespace cleat
