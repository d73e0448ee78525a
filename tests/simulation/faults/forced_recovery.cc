// The loss of two replicas, and the operator who forces their chunks' recovery.

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "rpc/admin_methods.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

constexpr Duration kOperatorInterval = 300ms;
// Exceeds a failover, and the catch-up of the few records that a healthy replica may lack.
constexpr Duration kCatchUpTime = 3s;

Task<> GiveUpNode(FaultContext& context, Node& node) {
  if (context.random.DrawBool()) {
    // It returns with its old replicas, before or after the recovery.
    spdlog::info("fault: removing {}", node.GetName());
    context.has_removed_node = true;
    std::ignore = co_await context.cluster.GetAdministrator().RemoveNode(node.GetName());
  } else {
    spdlog::info("fault: wiping the drive of {}", node.GetName());
    node.machine.GetDrive().Wipe();
  }
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  context.RestartNode(node);
}

}  // namespace

Task<> LoseTwoNodes(FaultContext& context) {
  const auto volume = co_await context.cluster.GetAdministrator().GetVolume(context.volume.name);
  CLEAT_CHECK(volume.ok());
  const auto& members = volume->chunks(0).replicas();
  const int index = static_cast<int>(context.random.DrawIndex(kReplicaCount));
  Node& first = *context.cluster.FindNode(members[index]);
  Node& second = *context.cluster.FindNode(members[(index + 1) % members.size()]);
  co_await context.WaitForLoad();
  KillNode(context, first);
  // From then on, the other two members of its chunks both have each committed record.
  co_await context.simulation.Sleep(kCatchUpTime);
  co_await context.WaitForLoad();
  KillNode(context, second);
  context.damaged_node = &second;
  ++context.damage_count;
  for (Node* node : {&first, &second}) context.StartFault(GiveUpNode(context, *node));
}

Task<> ForceRecoveries(FaultContext& context) {
  Administrator& administrator = context.cluster.GetAdministrator();
  while (true) {
    co_await context.simulation.Sleep(kOperatorInterval);
    proto::ForceRecoveryRequest request;
    request.set_name(context.volume.name);
    const auto plan = co_await administrator.Call(kForceRecovery, request);
    if (!plan.ok() || plan->chunks().empty()) continue;
    request.set_volume_id(plan->volume_id());
    for (const auto& chunk : plan->chunks()) request.add_chunk_indexes(chunk.index());
    ++context.volume.writer_count;  // The recovery fences the writer.
    const Status status = (co_await administrator.Call(kForceRecovery, request)).status();
    spdlog::info("forcing the recovery of {} chunks: {}", plan->chunks_size(), status);
    if (status.ok()) CLEAT_COVER("operator_forced_recovery");
  }
}

}  // namespace cleat
