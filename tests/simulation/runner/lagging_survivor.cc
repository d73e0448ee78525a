#include "simulation/runner/lagging_survivor.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "chunkserver/peer_messages.h"
#include "simulation/faults/faults.h"

namespace cleat {
namespace {

constexpr Duration kLaggingStallBound = 3s;
constexpr Duration kStallSampleInterval = 50ms;

void RunBursts(FaultContext& context, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
    context.workload.StartBurst();
    context.simulation.RunFor(500ms);
  }
}

}  // namespace

Status CheckStallBesideLaggingNode(FaultContext& context, bool has_slow_drive) {
  Random& random = context.random;
  Node& lagging = context.DrawChunkserver();
  context.StartFault(context.ApplyMessageRule({kReadImage.id, &lagging}, 1h));
  if (has_slow_drive) {
    CLEAT_COVER("stall_checked_beside_slow_drive");
    LatencyModel& latency = lagging.machine.GetDrive().GetOptions().latency;
    const Duration delay = random.DrawChoice<Duration>({20ms, 50ms, 200ms});
    spdlog::info("fault: each operation on the drive of {} takes {} ms", lagging.GetName(),
                 delay / 1ms);
    latency.outlier_probability = 1;
    latency.outlier = {delay, delay};
    RunBursts(context, random.DrawDuration({2s, 8s}));
  } else {
    CLEAT_COVER("stall_checked_after_absence");
    KillNode(context, lagging);
    RunBursts(context, random.DrawDuration({2s, 8s}));
    context.RestartNode(lagging);
    std::ignore = context.cluster.RunUntil([&] { return lagging.is_ready; }, 10s);
    context.simulation.RunFor(random.DrawLogUniformDuration({1ms, 1s}));
  }

  Node* victim = &lagging;
  while (victim == &lagging) victim = &context.DrawChunkserver();
  context.workload.StartBurst();
  KillNode(context, *victim);
  uint64_t acknowledgment_count = 0;
  Duration silence{};
  for (Duration elapsed{}; elapsed < 2 * kLaggingStallBound; elapsed += kStallSampleInterval) {
    context.simulation.RunFor(kStallSampleInterval);
    const uint64_t count = context.volume.history.GetAcknowledgmentCount();
    silence = std::exchange(acknowledgment_count, count) == count ? silence + kStallSampleInterval
                                                                  : Duration();
    const RecordedClient* writer = context.workload.FindWriter();
    const Duration age = writer ? writer->GetOldestWriteAge() : Duration();
    // A write may queue for longer behind a slow drive, as long as others complete.
    if ((has_slow_drive ? std::min(age, silence) : age) < kLaggingStallBound) continue;
    return {StatusCode::kTimeout, "the loss of {} beside the lagging {} stalled writes for {} s",
            victim->GetName(), lagging.GetName(), kLaggingStallBound / 1s};
  }
  return {};
}

}  // namespace cleat
