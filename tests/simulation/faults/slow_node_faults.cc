#include <spdlog/spdlog.h>

#include "simulation/faults/faults.h"

namespace cleat {
namespace {

Task<> DelayDrive(FaultContext& context, Node& node, Duration duration) {
  const Duration latency = context.random.DrawLogUniformDuration({2ms, 200ms});
  spdlog::info("fault: the drive of {} takes {} ms", node.GetName(), latency / 1ms);
  DriveOptions& options = node.machine.GetDrive().GetOptions();
  options.latency.usual = {latency, latency};
  co_await context.simulation.Sleep(duration);
  options.latency.usual = DriveOptions().latency.usual;
}

Task<> DelayLink(FaultContext& context, Node& node, Duration duration) {
  const Duration delay = context.random.DrawLogUniformDuration({100us, 50ms});
  const double loss = context.random.DrawChoice({0.0, 0.02, 0.1});
  spdlog::info("fault: the link of {} has a delay of {} us, and a loss of {} that TCP repairs",
               node.GetName(), delay / 1us, loss);
  auto& latencies = context.simulation.GetNetwork().GetOptions().added_latencies;
  latencies[node.GetName()] = {{delay, delay}, loss, {200ms, 600ms}};
  co_await context.simulation.Sleep(duration);
  latencies.erase(node.GetName());
}

Task<> ThrottleProcess(FaultContext& context, Node& node, Duration duration) {
  const Duration pause = context.random.DrawLogUniformDuration({5ms, 200ms});
  spdlog::info("fault: pausing {} repeatedly for {} ms", node.GetName(), pause / 1ms);
  for (Duration elapsed{}; elapsed < duration && node.IsRunning(); elapsed += 2 * pause) {
    SimulatedProcess& process = *node.process;
    process.Pause();
    co_await context.simulation.Sleep(pause);
    process.Resume();
    co_await context.simulation.Sleep(pause);
  }
}

}  // namespace

Task<> SlowDownNode(FaultContext& context) {
  const auto inject = context.random.DrawChoice({DelayDrive, DelayLink, ThrottleProcess});
  Node& node = context.DrawChunkserver();
  return inject(context, node, context.random.DrawDuration({3s, 8s}));
}

}  // namespace cleat
