#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/tuning.h"
#include "simulation/faults/faults.h"

namespace cleat {

// The errors change no stored byte and end before a disk is taken out of service, unless its clock
// is fast. So any number of drives may have them, beside any other damage, and the checks accept no
// loss and no failed read.
Task<> FailReadsBriefly(FaultContext& context) {
  if (std::exchange(context.is_failing_reads, true)) co_return;
  const absl::Cleanup finish = [&context] { context.is_failing_reads = false; };
  Random& random = context.random;
  std::vector<Node*> nodes = {&context.DrawChunkserver()};
  if (random.DrawBool(0.3)) nodes = context.cluster.ListNodes(NodeKind::kChunkserver);
  // FailDrive may be using the option.
  std::erase_if(nodes, [](Node* node) {
    return node->machine.GetDrive().GetOptions().read_error_probability > 0;
  });
  context.has_failed_reads = true;
  const double probability = random.DrawChoice({0.05, 0.5, 1.0});
  std::map<const Node*, Instant> start_times;
  for (Node* node : nodes) {
    start_times[node] = node->machine.GetClock().Now();
    spdlog::info("fault: reads of {} fail with probability {}", node->GetName(), probability);
    node->machine.GetDrive().GetOptions().read_error_probability = probability;
  }
  context.workload.StartBurst();
  {
    // Also if the end of all faults cancels this one.
    const absl::Cleanup record_duration = [&] {
      for (Node* node : nodes) {
        context.has_long_read_failure |= node->machine.GetClock().Now() - start_times.at(node) >=
                                         kDiskFailureTimeout - kDiskCheckInterval;
      }
    };
    co_await context.simulation.Sleep(random.DrawDuration({10ms, 1500ms}));
  }
  for (Node* node : nodes) {
    node->machine.GetDrive().GetOptions().read_error_probability = 0;
    // A process that starts meanwhile cannot read its identity file, and exits.
    if (node->fatal_error.code() == StatusCode::kIoError) context.RestartNode(*node);
  }
  co_await context.simulation.Sleep(kReadErrorTimeout / 2 + 1s);  // The next errors are unrelated.
}

}  // namespace cleat
