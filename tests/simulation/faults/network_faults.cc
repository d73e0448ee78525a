#include <spdlog/spdlog.h>

#include "base/tuning.h"
#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "rpc/routing_methods.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

double DrawProbability(Random& random) { return random.DrawChoice({0.0, 0.0, 0.01, 0.05, 0.3}); }

}  // namespace

Task<> PartitionRandomLinks(FaultContext& context) {
  co_await context.WaitForLoad();
  SimulatedNetwork& network = context.simulation.GetNetwork();
  const std::vector<Node*> nodes = context.cluster.ListAllNodes();
  const Node* center = context.random.DrawBool(0.7) ? &context.DrawServer() : nullptr;
  const double probability = center ? 0.5 : context.random.DrawChoice({0.05, 0.2});
  const PartitionMode mode = context.DrawPartitionMode();
  std::vector<std::pair<Node*, Node*>> links;
  for (Node* from : nodes) {
    for (Node* to : nodes) {
      if (from == to || (center != nullptr && from != center && to != center)) continue;
      if (!context.random.DrawBool(probability)) continue;
      spdlog::info("fault: blocking {} -> {}", from->GetName(), to->GetName());
      network.Partition(from->GetName(), to->GetName(), mode);
      links.emplace_back(from, to);
    }
  }
  co_await context.simulation.Sleep(context.DrawDuration());
  for (const auto& [from, to] : links) network.HealPartition(from->GetName(), to->GetName());
}

Task<> CutOffClients(FaultContext& context, Node& node, Duration duration) {
  return IsolateNode(context, node, context.cluster.ListNodes(NodeKind::kClient), duration);
}

Task<> CutClientsFromPrimary(FaultContext& context) {
  co_await context.WaitForLoad();
  const Duration duration = kUnusableServerTimeout + 2 * context.DrawDuration();
  co_await CutOffClients(context, context.DrawPrimary(), duration);
}

Task<> DegradeNetwork(FaultContext& context) {
  Random& random = context.random;
  NetworkOptions& options = context.simulation.GetNetwork().GetOptions();
  options.loss_probability = DrawProbability(random);
  options.disconnect_probability = DrawProbability(random) / 4;
  options.duplicate_probability = DrawProbability(random);
  options.reorder_probability = DrawProbability(random);
  options.reorder_delay.max = random.DrawLogUniformDuration({1ms, 5s});
  spdlog::info("fault: loss {}, disconnects {}, duplicates {}, reordering {} by up to {} ms",
               options.loss_probability, options.disconnect_probability,
               options.duplicate_probability, options.reorder_probability,
               options.reorder_delay.max / 1ms);
  context.workload.StartBurst();
  co_await context.simulation.Sleep(context.DrawDuration());
  options.loss_probability = options.disconnect_probability = 0;
  options.duplicate_probability = options.reorder_probability = 0;
}

Task<> DisturbMethod(FaultContext& context) {
  Random& random = context.random;
  const FaultContext::MessageRule rule = {
      .method_id = random.DrawChoice({kWrite.id, kWrite.id, kWrite.id, kFence.id, kRead.id,
                                      kAppend.id, kAppend.id, kAppend.id, kStart.id, kStart.id,
                                      kProbe.id, kStatus.id, kConfirm.id, kSeal.id, kFetch.id,
                                      kBeginCopy.id, kReadImage.id, kOpenVolume.id, kGetRoutes.id}),
      .node = random.DrawBool(0.7) ? &context.DrawChunkserver() : nullptr,
      .probability = random.DrawChoice({0.1, 0.5, 1.0}),
      .action = random.DrawChoice(
          {FilterAction::kDrop, FilterAction::kHold, FilterAction::kDeliverAndHold})};
  context.workload.StartBurst();
  return context.ApplyMessageRule(rule, context.DrawDuration());
}

Task<> DelayOpens(FaultContext& context) {
  Random& random = context.random;
  const Duration duration = context.DrawDuration();
  for (const uint8_t method_id : {kOpenVolume.id, kReportUse.id}) {
    context.StartFault(context.ApplyMessageRule(
        {.method_id = method_id,
         .probability = random.DrawChoice({0.3, 1.0}),
         .action = random.DrawChoice({FilterAction::kHold, FilterAction::kDeliverAndHold})},
        duration));
  }
  context.workload.StartWriter();
  if (random.DrawBool(0.3)) {
    co_await context.simulation.Sleep(random.DrawLogUniformDuration({100us, 300ms}));
    KillNode(context, context.workload.GetWriterNode());
  } else {
    co_await context.simulation.Sleep(duration / 2);
  }
  context.workload.StartWriter();
}

Task<> WithholdRecords(FaultContext& context, Node& primary, Duration duration) {
  Random& random = context.random;
  context.StartFault(context.ApplyMessageRule({kFetch.id, &primary}, duration));
  for (const Node* node : context.cluster.ListNodes(NodeKind::kChunkserver)) {
    const double probability = random.DrawChoice({0.0, 0.3, 0.7, 1.0, 1.0});
    if (node == &primary || probability == 0) continue;
    context.StartFault(context.ApplyMessageRule({kAppend.id, node, probability}, duration));
  }
  if (random.DrawBool(0.6)) co_return;
  SimulatedDrive& drive = primary.machine.GetDrive();
  drive.SetFilter(
      [](const DiskOperation& operation) { return operation.type == DiskOperationType::kWrite; });
  co_await context.simulation.Sleep(duration);
  drive.SetFilter(nullptr);
  drive.ReleaseHeldOperations();
}

Task<> ScatterWrites(FaultContext& context) {
  Node& primary = context.DrawPrimary();
  const Duration duration = context.random.DrawLogUniformDuration({1ms, 300ms});
  context.StartFault(WithholdRecords(context, primary, duration));
  context.workload.StartBurst();
  co_await context.simulation.Sleep(duration - 1ns);
  // Retries would write the same bytes again, and so hide a record that one replica wrongly keeps.
  if (context.random.DrawBool(0.2)) {
    context.workload.GetWriterNode().machine.CrashProcesses();
    context.workload.StartWriter();
  }
  co_await DisableNode(context, primary, context.DrawDuration());
}

Task<> DelayCopy(FaultContext& context) {
  Random& random = context.random;
  Node& node = *(co_await context.WaitForMessage(kBeginCopy.id, 1)).sender;
  const Duration duration = random.DrawDuration({50ms, 500ms});
  context.StartFault(context.ApplyMessageRule({kFetch.id, &node}, duration + 50ms));
  context.workload.StartBurst();
  co_await context.ApplyMessageRule({kReadImage.id, &node, 1, FilterAction::kHold}, duration);
  co_await context.simulation.Sleep(random.DrawDuration({0ms, 20ms}));
  context.audited_node = &node;
  if (random.DrawBool()) context.StartFault(DisableServer(context));
}

Task<> DisturbEtcd(FaultContext& context) {
  SimulatedEtcd& etcd = context.cluster.GetEtcd();
  const std::string controller_name = context.DrawController().GetName();
  const uint64_t choice = context.random.DrawIndex(5);
  spdlog::info("fault: etcd disturbance {}, {}", choice, controller_name);
  if (choice == 0) {
    etcd.SetAvailable(false);
  } else if (choice == 1) {
    etcd.SetReachable(controller_name, false);
  } else if (choice == 2) {
    context.cluster.GetMonitor().AllowLeaseOverlap();  // As a step of etcd's clock.
    etcd.ExpireSessions();
  } else {
    etcd.GetOptions().unknown_outcome_probability = context.random.DrawChoice({0.1, 0.5});
    etcd.GetOptions().watch_failure_probability = DrawProbability(context.random);
    etcd.GetOptions().latency.outlier_probability = DrawProbability(context.random);
  }
  co_await context.simulation.Sleep(2 * context.DrawDuration());
  etcd.SetAvailable(true);
  etcd.SetReachable(controller_name, true);
  etcd.GetOptions() = {};
}

}  // namespace cleat
