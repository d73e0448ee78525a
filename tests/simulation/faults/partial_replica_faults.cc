// Failures while one replica of a chunk is far behind.

#include <spdlog/spdlog.h>

#include "chunkserver/peer_messages.h"
#include "simulation/faults/faults.h"

namespace cleat {

Task<> FailBesideLaggingReplica(FaultContext& context) {
  Random& random = context.random;
  const FaultContext::Ends ends = co_await context.WaitForMessage(kAppend.id, 1);
  Node& lagging = *ends.receiver;
  const Duration lag = random.DrawDuration({100ms, 600ms});
  const Duration outage = random.DrawDuration({1s, 2s});
  spdlog::info("fault: {} lags for {} ms, and copies no block for another {} ms", lagging.GetName(),
               lag / 1ms, 2 * outage / 1ms);
  context.StartFault(context.ApplyMessageRule({kReadImage.id, &lagging, 0.9}, lag + 2 * outage));
  context.StartFault(context.ApplyMessageRule({kFetch.id, &lagging}, lag));
  context.workload.StartBurst();
  co_await context.ApplyMessageRule({kAppend.id, &lagging}, lag);

  std::vector<Node*> others = context.cluster.ListNodes(NodeKind::kChunkserver);
  std::erase(others, &lagging);
  Node& first = random.DrawBool() ? *ends.sender : *others[random.DrawIndex(others.size())];
  if (&first == ends.sender) context.StartFault(WithholdRecords(context, first, 20ms));
  co_await context.WaitForLoad();
  context.StartFault(DisableNode(context, first, outage));
  for (int count = 0; count < 4; ++count) {
    co_await context.simulation.Sleep(outage / 4);
    context.workload.StartBurst();
  }
  // The first node returns with an old log, and may have to recover with the partial replica.
  if (random.DrawBool(0.3)) context.StartFault(DisableNode(context, lagging, 1ms));
  if (random.DrawBool(0.3)) {
    context.StartFault(
        IsolateNode(context, first, context.cluster.ListNodes(NodeKind::kController), 2 * outage));
  }
  co_await DisableNode(context, context.DrawPrimary(), context.DrawDuration());
}

}  // namespace cleat
