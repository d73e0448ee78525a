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

// Measures the time since an acknowledgment count last changed.
class SilenceTimer {
 public:
  // Call once in each kStallSampleInterval.
  Duration AddSample(uint64_t acknowledgment_count) {
    const bool is_silent = std::exchange(last_count_, acknowledgment_count) == acknowledgment_count;
    return silence_ = is_silent ? silence_ + kStallSampleInterval : Duration();
  }

 private:
  uint64_t last_count_ = 0;
  Duration silence_{};
};

}  // namespace

Status CheckStallBesideLaggingNode(FaultContext& context, Duration disk_latency) {
  const bool has_slow_drive = disk_latency > 0ms;
  Random& random = context.random;
  Node& lagging = context.DrawChunkserver();
  context.StartFault(context.ApplyMessageRule({kReadImage.id, &lagging}, 1h));
  if (has_slow_drive) {
    CLEAT_COVER("stall_checked_beside_slow_drive");
    LatencyModel& latency = lagging.machine.GetDrive().GetOptions().latency;
    spdlog::info("fault: each operation on the drive of {} takes {} ms", lagging.GetName(),
                 disk_latency / 1ms);
    latency.outlier_probability = 1;
    latency.outlier = {disk_latency, disk_latency};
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
  const HistoryChecker& history = context.volume.history;
  SilenceTimer volume_timer;
  std::vector<SilenceTimer> chunk_timers(context.volume.layout.GetChunkCount());
  for (Duration elapsed{}; elapsed < 2 * kLaggingStallBound; elapsed += kStallSampleInterval) {
    context.simulation.RunFor(kStallSampleInterval);
    const RecordedClient* writer = context.workload.FindWriter();
    if (writer == nullptr) continue;
    Duration stall = writer->GetOldestWriteAge();
    // A write may queue for longer behind a slow drive, as long as others to its chunk complete.
    if (has_slow_drive) {
      stall = std::min(stall, volume_timer.AddSample(history.GetAcknowledgmentCount()));
      for (uint64_t index = 0; index < chunk_timers.size(); ++index) {
        const Duration silence =
            chunk_timers[index].AddSample(history.ListAcknowledgedWrites(index).size());
        stall = std::max(stall, std::min(writer->GetOldestWriteAge(index), silence));
      }
    }
    if (stall < kLaggingStallBound) continue;
    return {StatusCode::kTimeout, "the loss of {} beside the lagging {} stalled writes for {} s",
            victim->GetName(), lagging.GetName(), kLaggingStallBound / 1s};
  }
  return {};
}

}  // namespace cleat
