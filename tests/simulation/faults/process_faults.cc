#include <spdlog/spdlog.h>

#include "chunkserver/peer_messages.h"
#include "rpc/client_messages.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

Task<> PauseNode(FaultContext& context, Node& node, Duration duration) {
  if (!node.IsRunning()) co_return;
  spdlog::info("fault: pausing {} for {} ms", node.GetName(), duration / 1ms);
  SimulatedProcess& process = *node.process;
  process.Pause();
  co_await context.simulation.Sleep(duration);
  process.Resume();
}

Task<> KillAndRestart(FaultContext& context, Node& node, Duration duration) {
  KillNode(context, node);
  co_await context.simulation.Sleep(duration);
  context.RestartNode(node);
}

void DisableEitherEnd(FaultContext& context, FaultContext::Ends ends) {
  const uint64_t mask = context.random.DrawChoice({1, 1, 1, 2, 2, 2, 3});
  for (Node* node : {mask & 1 ? ends.sender : nullptr, mask & 2 ? ends.receiver : nullptr}) {
    if (node != nullptr) context.StartFault(DisableNode(context, *node, context.DrawDuration()));
  }
}

}  // namespace

Task<> IsolateNode(FaultContext& context, Node& node, std::vector<Node*> others,
                   Duration duration) {
  spdlog::info("fault: isolating {} from {} nodes for {} ms", node.GetName(), others.size(),
               duration / 1ms);
  context.cluster.Isolate(node, others, context.DrawPartitionMode());
  co_await context.simulation.Sleep(duration);
  for (const Node* other : others) {
    context.simulation.GetNetwork().HealPartition(node.GetName(), other->GetName());
    context.simulation.GetNetwork().HealPartition(other->GetName(), node.GetName());
  }
}

void KillNode(FaultContext& context, Node& node) {
  const double choice = context.random.DrawFraction();
  if (choice < 0.3 && node.kind == NodeKind::kChunkserver) {
    spdlog::info("fault: killing {} but not its watcher", node.GetName());
    context.cluster.KillChunkserver(node);
  } else if (choice < 0.5) {
    spdlog::info("fault: crashing {}", node.GetName());
    node.machine.CrashProcesses();
  } else {
    spdlog::info("fault: cutting the power of {}", node.GetName());
    node.machine.LosePower();
  }
}

Task<> DisableNode(FaultContext& context, Node& node, Duration duration) {
  const double choice = context.random.DrawFraction();
  if (choice < 0.2) return PauseNode(context, node, duration);
  if (choice < 0.4) return IsolateNode(context, node, context.cluster.ListAllNodes(), duration);
  return KillAndRestart(context, node, duration);
}

Task<> DisableServer(FaultContext& context) {
  co_await context.WaitForLoad();
  co_await DisableNode(context, context.DrawServer(), context.DrawDuration());
}

Task<> StopServerGracefully(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = context.DrawServer();
  spdlog::info("fault: stopping {} gracefully", node.GetName());
  context.cluster.StopNodeGracefully(node);
  co_await context.simulation.Sleep(context.DrawDuration());
  node.machine.CrashProcesses();
  context.RestartNode(node);
}

Task<> DelayExitReport(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = context.DrawPrimary();
  if (!node.IsRunning()) co_return;
  const Duration delay = context.random.DrawLogUniformDuration({10ms, 4s});
  spdlog::info("fault: killing {}, and pausing its watcher for {} ms", node.GetName(), delay / 1ms);
  context.cluster.KillChunkserver(node, delay);
  co_await context.simulation.Sleep(context.random.DrawLogUniformDuration({1ms, 100ms}));
  context.RestartNode(node);
}

Task<> CutPowerOfSeveral(FaultContext& context) {
  co_await context.WaitForLoad();
  const double probability = context.random.DrawChoice({0.6, 1.0});
  for (Node* node : context.cluster.ListNodes(NodeKind::kChunkserver)) {
    if (!context.random.DrawBool(probability)) continue;
    context.StartFault(KillAndRestart(context, *node, context.DrawDuration() / 2));
    node->machine.LosePower();
  }
}

Task<> InterruptProtocolStep(FaultContext& context) {
  const uint8_t method_id =
      context.random.DrawChoice({kSeal.id, kStart.id, kStart.id, kFetch.id, kFetch.id,
                                 kBeginCopy.id, kReadImage.id, kReadImage.id, kRepair.id});
  Random& random = context.random;
  const FaultContext::Ends ends =
      co_await context.WaitForMessage(method_id, random.DrawLogUniform(1, 8));
  co_await context.simulation.Sleep(random.DrawLogUniformDuration({1us, 3ms}));
  DisableEitherEnd(context, ends);
}

Task<> InterruptRecoveries(FaultContext& context) {
  context.StartFault(ScatterWrites(context));
  for (uint64_t remaining = context.random.DrawInteger(1, 4); remaining > 0; --remaining) {
    const uint8_t method_id = context.random.DrawChoice({kSeal.id, kSeal.id, kStart.id});
    const FaultContext::Ends ends = co_await context.WaitForMessage(method_id, 1);
    const Duration delay = context.random.DrawLogUniformDuration({10us, 50ms});
    const bool withholds_start = context.random.DrawBool();
    // Long enough for the primary to take a checkpoint.
    const Duration duration = withholds_start ? context.random.DrawDuration({0ms, 400ms}) : delay;
    if (withholds_start) {
      context.StartFault(context.ApplyMessageRule({kStart.id, ends.sender}, duration + 1ms));
    }
    context.workload.StartBurst();
    co_await context.simulation.Sleep(duration);
    context.StartFault(DisableNode(context, *ends.sender, context.DrawDuration()));
  }
}

Task<> PauseThread(FaultContext& context) {
  co_await context.WaitForLoad();
  Node& node = context.DrawChunkserver();
  if (!node.IsRunning()) co_return;
  SimulatedProcess& process = *node.process;
  const auto index = context.random.DrawInteger(0, 1);
  spdlog::info("fault: pausing thread {} of {}", index, node.GetName());
  process.PauseThread(static_cast<uint32_t>(index));
  co_await context.simulation.Sleep(context.DrawDuration());
  process.Resume();
}

Task<> ReplaceWriter(FaultContext& context) {
  if (context.random.DrawBool()) {
    const FaultContext::MessageRule rule = {
        .method_id = context.random.DrawChoice({kAppend.id, kWrite.id}),
        .probability = 0.5,
        .action = FilterAction::kHold};
    // Records may stay uncommitted beyond the wait for cache leases, with which an open ends.
    const Duration duration = context.random.DrawDuration({1ms, 800ms});
    context.StartFault(context.ApplyMessageRule(rule, duration));
    if (context.random.DrawBool()) {
      context.StartFault(context.ApplyMessageRule({kFetch.id}, duration));
    }
  }
  co_await context.WaitForLoad();
  Node& node = context.workload.GetWriterNode();
  spdlog::info("fault: replacing the writer on {}", node.GetName());
  if (context.random.DrawBool()) {
    context.StartFault(DisableNode(context, node, context.DrawDuration()));
  }
  context.workload.StartWriter();
  co_await context.WaitForLoad();
  co_await context.WaitForLoad();
}

Task<> DisturbClock(FaultContext& context) {
  context.cluster.GetMonitor().AllowLeaseOverlap();
  Node& node = context.DrawServer();
  MachineClock& clock = node.machine.GetClock();
  if (context.random.DrawBool(0.3)) {
    const Duration step = context.random.DrawLogUniformDuration({10ms, 1h});
    spdlog::info("fault: stepping the clock of {} by {} ms", node.GetName(), step / 1ms);
    clock.StepForward(step);
    co_return;
  }
  const double rate = context.random.DrawChoice({0.0, 0.1, 0.7, 1.5, 5.0});
  spdlog::info("fault: the clock of {} runs at rate {}", node.GetName(), rate);
  clock.SetRate(rate);
  co_await context.simulation.Sleep(context.DrawDuration());
  clock.SetRate(1);
}

Task<> ReconnectDeposedPrimary(FaultContext& context) {
  Node& node = context.DrawPrimary();
  const Duration silence = context.random.DrawDuration({400ms, 900ms});
  const Duration duration = silence + context.DrawDuration();
  const std::vector<Node*> controllers = context.cluster.ListNodes(NodeKind::kController);
  context.StartFault(IsolateNode(context, node, controllers, duration));
  context.StartFault(IsolateNode(context, context.workload.GetWriterNode(), controllers, duration));
  for (const uint8_t method_id : {kSeal.id, kStart.id, kStatus.id}) {
    context.StartFault(context.ApplyMessageRule({method_id, &node}, duration));
  }
  co_await IsolateNode(context, node, context.cluster.ListNodes(NodeKind::kChunkserver), silence);
  context.workload.StartBurst();
}

Task<> StrandPrimary(FaultContext& context) {
  co_await context.WaitForLoad();
  context.cluster.GetMonitor().AllowLeaseOverlap();
  Node& node = context.DrawPrimary();
  spdlog::info("fault: stranding {} with a stopped clock", node.GetName());
  std::vector<Node*> servers = context.cluster.ListAllNodes();
  std::erase_if(servers, [&](const Node* other) {
    return other->kind == NodeKind::kClient && other != &context.workload.GetWriterNode();
  });
  if (context.random.DrawBool(0.3)) std::erase(servers, &context.workload.GetWriterNode());
  node.machine.GetClock().SetRate(0);
  co_await IsolateNode(context, node, servers, context.DrawDuration() + 1s);
  // Its peers now hear from a primary that still trusts its lease.
  context.workload.StartBurst();
  co_await context.simulation.Sleep(context.DrawDuration() / 4);
  node.machine.GetClock().SetRate(1);
}

}  // namespace cleat
